// Package failover chooses among an epoch's routes and a site's PoPs without the controller. Its
// evidence is notices from other PoPs, replies to probes, and each PoP's set of reachable PoPs.
//
// It performs no I/O, and takes the node's clock as an argument.
package failover

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"vasterline.dev/vasterline/internal/link"
	"vasterline.dev/vasterline/internal/wire"
)

// State grades a route, or an egress PoP's link to a site. Greater is better.
type State uint32

// States.
const (
	Failed State = iota
	// Unconfirmed has not failed, but there is reason to doubt it and no probe has been answered since.
	Unconfirmed
	Impaired
	// Recovering answers probes and is in hold-down.
	Recovering
	Working
)

// Tracker is one ingress PoP's knowledge of what works. It is safe for concurrent use.
type Tracker struct {
	self wire.PoPID
	// version changes whenever Select may give another result.
	version                    atomic.Uint64
	nextPollAt, earliestPollAt atomic.Int64
	// sites holds only the sites that have been in doubt. Each shard is copied on write.
	sites [256]siteShard

	mutex   sync.Mutex
	routes  map[wire.SegmentList]*RouteTarget
	targets map[uint32]target
	lastID  uint32
	// pending holds the targets that are not Working or await a reply.
	pending    map[target]struct{}
	suspicions map[wire.PoPID]suspicion
	// confirmUntil holds, for an undrained PoP, until when new routes with it start as Unconfirmed.
	confirmUntil map[wire.PoPID]time.Duration
	neighbors    map[wire.PoPID]Neighbor
	reachable    map[wire.PoPID]wire.PoPSet
	// silentUntil holds when the silence of each hop expires.
	silentUntil map[hop]time.Duration
	probeBudget *rate.Limiter
	cleanupAt   time.Duration
}

// Neighbor describes the direct link from the ingress to another PoP.
type Neighbor struct {
	State     State
	RoundTrip time.Duration
	// IsSilent is link.Selection.IsSilent.
	IsSilent bool
}

// NewTracker returns the tracker of the ingress PoP self.
func NewTracker(self wire.PoPID) *Tracker {
	return &Tracker{
		probeBudget:  rate.NewLimiter(maxProbeRate, maxProbeBurst),
		self:         self,
		routes:       map[wire.SegmentList]*RouteTarget{},
		targets:      map[uint32]target{},
		pending:      map[target]struct{}{},
		suspicions:   map[wire.PoPID]suspicion{},
		confirmUntil: map[wire.PoPID]time.Duration{},
		neighbors:    map[wire.PoPID]Neighbor{},
		reachable:    map[wire.PoPID]wire.PoPSet{},
		silentUntil:  map[hop]time.Duration{},
	}
}

// SetNeighbor records the state of the direct link to pop.
func (t *Tracker) SetNeighbor(now time.Duration, pop wire.PoPID, neighbor Neighbor) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.neighbors[pop]
	t.neighbors[pop] = neighbor
	if neighbor.IsSilent && !previous.IsSilent {
		t.setSilence(now, hop{t.self, pop}, link.Never)
	} else if previous.IsSilent && !neighbor.IsSilent {
		t.setSilence(now, hop{t.self, pop}, now)
	}
	if previous.State == neighbor.State {
		return
	}
	t.version.Add(1)
	if neighbor.State == Failed {
		delete(t.reachable, pop)
		t.suspectPoP(now, pop)
	}
}

// SetReachable records the PoPs to which pop has a working path. It does not retain reachable.
func (t *Tracker) SetReachable(pop wire.PoPID, reachable wire.PoPSet) (hasChanged bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if known, ok := t.reachable[pop]; !ok || !bytes.Equal(known, reachable) {
		t.reachable[pop] = bytes.Clone(reachable)
		t.version.Add(1)
		return true
	}
	return false
}

// IsClosedGroup reports whether every PoP of group is known to reach only group and the ingress.
func (t *Tracker) IsClosedGroup(group wire.PoPSet) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for member := range t.neighbors {
		if !group.Contains(member) {
			continue
		}
		reachable, isKnown := t.reachable[member]
		for other := range t.neighbors {
			if !isKnown || reachable.Contains(other) && !group.Contains(other) {
				return false
			}
		}
	}
	return true
}
