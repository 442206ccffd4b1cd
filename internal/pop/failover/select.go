package failover

import (
	"math"
	"time"

	"vasterline.dev/vasterline/internal/route"
	"vasterline.dev/vasterline/internal/wire"
)

// choiceLifetime is how often a Choice in use is made again, which keeps its targets probed.
const choiceLifetime = probeRetention / 2

// Choice is the routes that one class uses to one egress PoP right now. It is immutable, and all
// its lists belong to Table's epoch.
type Choice struct {
	Table *route.Table
	// Class is the class whose entry the routes come from.
	Class wire.ClassID
	// State is that of the best route.
	State  State
	Routes []Route

	version   uint64
	expiresAt time.Duration
}

// Route is an allocation of the epoch, with the list that stands in for it if it has failed.
type Route struct {
	// Planned is the route as the controller published it.
	Planned route.Route
	// Copies[1] is empty unless the class has two copies.
	Copies [2]Candidate
}

// Candidate is a segment list with its target.
type Candidate struct {
	Segments wire.SegmentList
	Target   *RouteTarget
	// hopState grades the list by its links alone, and state also by its target.
	state, hopState State
}

// isBetterThan prefers a route that only lacks a reply to one that crosses a failed link.
func (c Candidate) isBetterThan(other Candidate) bool {
	return c.state > other.state || c.state == Unconfirmed && other.state == Unconfirmed && c.hopState > other.hopState
}

// IsCurrent reports whether Select would return choice again. choice may be nil.
func (t *Tracker) IsCurrent(now time.Duration, choice *Choice, table *route.Table) bool {
	return choice != nil && choice.Table == table && choice.version == t.version.Load() && now < choice.expiresAt
}

// Select chooses the routes to egress from the entry of the first of classes that has one. A class
// can be newer than the epoch. Without any entry, it uses the routes of last resort.
func (t *Tracker) Select(now time.Duration, table *route.Table, egress wire.PoPID, classes ...wire.ClassID) *Choice {
	entry := findEntry(table, egress, classes)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	choice := &Choice{Table: table, Class: entry.Class, expiresAt: now + choiceLifetime}
	evaluate := func(list wire.SegmentList) Candidate {
		target := t.getRouteTarget(now, table.Epoch, list.RemoveProviders())
		target.epoch = table.Epoch
		target.neededAt.Store(int64(now))
		hopState := t.evaluateHops(list).state
		return Candidate{list, target, min(target.State(), hopState), hopState}
	}
	for _, planned := range entry.Routes {
		chosen := Route{planned, t.selectCopies(table, entry, planned, evaluate)}
		choice.State = max(choice.State, chosen.Copies[0].state, chosen.Copies[1].state)
		choice.Routes = append(choice.Routes, chosen)
	}
	choice.version = t.version.Load()
	return choice
}

func (t *Tracker) selectCopies(table *route.Table, entry *route.Entry, planned route.Route, evaluate func(wire.SegmentList) Candidate) [2]Candidate {
	if planned.SecondCopy.Len() == 0 {
		return [2]Candidate{t.selectCandidate(table, entry, planned.Segments, wire.SegmentList{}, evaluate)}
	}
	// Only the planned copies are known to be independent, and a flap of one costs no packet.
	first, second := evaluate(planned.Segments), evaluate(planned.SecondCopy)
	if min(first.state, second.state) < Recovering || max(first.state, second.state) < Working {
		first = t.selectCandidate(table, entry, planned.Segments, wire.SegmentList{}, evaluate)
		second = t.selectCandidate(table, entry, planned.SecondCopy, first.Segments, evaluate)
	}
	return [2]Candidate{first, second}
}

// AppendControlRoutes appends the routes of class to send a message to pop on: none if none is thought to
// work. Unlike Select it starts no probes, which would cause notices, which need control routes.
func (t *Tracker) AppendControlRoutes(lists []wire.SegmentList, table *route.Table, pop wire.PoPID, class wire.ClassID) []wire.SegmentList {
	entry := findEntry(table, pop, []wire.ClassID{class})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	best := t.selectCandidate(table, entry, entry.Routes[0].Segments, wire.SegmentList{}, t.evaluateHops)
	if best.state <= Unconfirmed {
		return lists
	}
	lists = append(lists, best.Segments)
	// Only neighbors send reachable sets, so a later hop can fail unnoticed.
	for _, backup := range entry.Backups {
		if best.Segments.Len() > 3 && backup != best.Segments && t.evaluateHops(backup).state > Unconfirmed {
			lists = append(lists, backup)
		}
	}
	return lists
}

func findEntry(table *route.Table, egress wire.PoPID, classes []wire.ClassID) *route.Entry {
	for _, class := range classes {
		if entry := table.Find(egress, class); entry != nil && len(entry.Routes) > 0 {
			return entry
		}
	}
	direct := route.Route{Segments: wire.NewSegmentList(table.Ingress, egress), LimitBps: math.MaxInt64}
	return &route.Entry{Egress: egress, Class: classes[0], Routes: []route.Route{direct}}
}

// selectCandidate returns the first working list other than excluded, or else the best one.
func (t *Tracker) selectCandidate(table *route.Table, entry *route.Entry, planned, excluded wire.SegmentList, evaluate func(wire.SegmentList) Candidate) Candidate {
	best := evaluate(planned)
	consider := func(list wire.SegmentList) {
		if best.state == Working || list == excluded {
			return
		}
		if candidate := evaluate(list); candidate.isBetterThan(best) {
			best = candidate
		}
	}
	for _, backup := range entry.Backups {
		consider(backup)
	}
	for _, sibling := range entry.Routes {
		consider(sibling.Segments)
	}
	consider(wire.NewSegmentList(t.self, entry.Egress))
	if best.state < Recovering {
		if detour, ok := t.findDetour(table, entry.Egress); ok {
			consider(detour)
		}
	}
	return best
}

// findDetour returns the route through the nearest PoP that is known to reach egress.
func (t *Tracker) findDetour(table *route.Table, egress wire.PoPID) (detour wire.SegmentList, ok bool) {
	var roundTrip time.Duration
	for _, transit := range table.TransitPoPs {
		neighbor := t.neighbors[transit]
		if transit == egress || neighbor.State != Working || !t.reachable[transit].Contains(egress) || ok && neighbor.RoundTrip >= roundTrip {
			continue
		}
		list := wire.NewSegmentList(t.self, transit, egress)
		if target := t.routes[list]; target == nil || target.State() != Failed {
			detour, roundTrip, ok = list, neighbor.RoundTrip, true
		}
	}
	return detour, ok
}

// evaluateHops grades list by the direct link and the reachable sets alone.
func (t *Tracker) evaluateHops(list wire.SegmentList) Candidate {
	state := t.neighbors[list[1].PoP()].State
	for index := 2; index < list.Len(); index++ {
		if reachable, isKnown := t.reachable[list[index-1].PoP()]; isKnown && !reachable.Contains(list[index].PoP()) {
			state = min(state, Unconfirmed)
		}
	}
	return Candidate{Segments: list, state: state}
}
