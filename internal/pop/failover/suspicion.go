package failover

import (
	"slices"
	"time"

	"vasterline.dev/vasterline/internal/wire"
)

// suspicionDuration bridges the time until every PoP's reachable set shows a failure.
const suspicionDuration = 3 * time.Second

// suspicion is the guess that a hop has failed because the PoP behind it has.
type suspicion struct {
	startedAt time.Duration
	isRefuted bool
}

func (s suspicion) isRecent(now time.Duration) bool { return now-s.startedAt < suspicionDuration }

func (s suspicion) isActive(now time.Duration) bool { return s.isRecent(now) && !s.isRefuted }

// suspectPoP sends traffic straight to a route or egress without pop, instead of trying each route
// through it in turn. A cable cut fails many hops to a PoP that works, so only the first one counts.
func (t *Tracker) suspectPoP(now time.Duration, pop wire.PoPID) {
	if previous := t.suspicions[pop]; previous.isRefuted && previous.isRecent(now) {
		return
	}
	t.suspicions[pop] = suspicion{startedAt: now}
	t.unconfirmRoutes(now, pop)
}

// HandleUndrain makes each route with pop pass its own probe before it is used. pop may have just
// restarted, and each of its neighbors replaces the lost session at a different time.
// Of the calls for the revision and for the epoch of one undrain, only the first counts.
func (t *Tracker) HandleUndrain(now time.Duration, pop wire.PoPID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if pop != t.self && now >= t.confirmUntil[pop] {
		t.confirmUntil[pop] = now + suspicionDuration
		t.unconfirmRoutes(now, pop)
	}
}

func (t *Tracker) unconfirmRoutes(now time.Duration, pop wire.PoPID) {
	for _, target := range t.routes {
		if target.containsPoP(pop) && getAge(&target.expeditedAt, now) > busyDuration {
			t.lowerRoute(now, target, Unconfirmed)
		}
	}
}

func (t *Tracker) needsConfirmation(now time.Duration, pops wire.SegmentList) bool {
	// Without a direct link, nothing but a probe shows that the egress still holds the session.
	return t.neighbors[pops.Egress()].State == Failed ||
		slices.ContainsFunc(pops[1:pops.Len()], func(segment wire.Segment) bool {
			return t.suspicions[segment.PoP()].isActive(now) || now < t.confirmUntil[segment.PoP()]
		})
}

// refuteSuspicions notes that a probe sent at sentAt has passed pops. The other routes through
// those PoPs then need no probe of their own.
func (t *Tracker) refuteSuspicions(now, sentAt time.Duration, pops wire.SegmentList) {
	for _, segment := range pops[1:max(pops.Len(), 1)] {
		refuted := t.suspicions[segment.PoP()]
		if !refuted.isActive(now) || sentAt < refuted.startedAt {
			continue
		}
		t.suspicions[segment.PoP()] = suspicion{refuted.startedAt, true}
		for _, target := range t.routes {
			if target.State() == Unconfirmed && target.containsPoP(segment.PoP()) && !t.needsConfirmation(now, target.pops) {
				t.setRouteState(target, Recovering)
				t.releaseRoute(now, target)
				t.removeIfSettled(target)
			}
		}
	}
}
