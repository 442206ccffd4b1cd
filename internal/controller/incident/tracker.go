// Package incident groups the faults that the monitor observes by their cause, records which sites they
// affect, and answers queries about them (journal/incident-history.md).
package incident

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	historyv1 "vasterline.dev/vasterline/api/vasterline/history/v1"
	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/controller/history"
	"vasterline.dev/vasterline/internal/controller/monitor"
)

const (
	// An observation is evaluated together with those windowRadius before and after it. The earlier one
	// has the routes before any repair. The later one has the root cause: the paths to a dead PoP fail
	// about 2 s before its reports time out.
	windowRadius = 3
	// groupingTime is how long an incident takes in new faults of its kind.
	groupingTime = 5 * time.Second
	// clearDelay is how long a fault must be absent to have ended. It covers a new leader's wait for all site reports.
	clearDelay = 8 * time.Second
	// adoptionInterval is how often the history is searched for the open incidents of other leaders.
	adoptionInterval = time.Minute
)

// Tracker maintains the incidents of one leadership term. It is not safe for concurrent use.
type Tracker struct {
	store  *history.Store
	window []*monitor.Observation
	open   []*openIncident
	// owners has the root causes of the open incidents.
	owners map[monitor.Subject]*ownedFault
	// wasExplained has the faults of the last evaluation that had another root cause.
	wasExplained map[monitor.Subject]bool
	lastID       uint64
	adoptedAt    time.Time
	// checkpoint is the last that was stored, at first by an earlier leader. It may be nil.
	checkpoint *historyv1.Checkpoint
}

// ownedFault is a root cause and its incident.
type ownedFault struct {
	monitor.Fault
	incident   *openIncident
	cause      *cause
	observedAt time.Time
}

// NewTracker returns a tracker that writes to store.
func NewTracker(store *history.Store) *Tracker {
	return &Tracker{store: store, owners: map[monitor.Subject]*ownedFault{}}
}

// HandleObservation must get each observation of the term, in order.
func (t *Tracker) HandleObservation(latest *monitor.Observation) {
	if t.window = append(t.window, latest); len(t.window) > 2*windowRadius+1 {
		t.window = slices.Delete(t.window, 0, 1)
	}
	if len(t.window) == 1 {
		t.checkpoint = t.store.GetCheckpoint()
	}
	e := evaluation{before: t.window[0], current: t.window[max(len(t.window)-1-windowRadius, 0)], after: latest}
	if len(t.window) > windowRadius {
		if t.adoptedAt.IsZero() {
			t.storePendingIncidents(e.current.Time)
		}
		if e.current.Time.Sub(t.adoptedAt) >= adoptionInterval {
			t.adoptIncidents(e.current.Time)
		}
		t.evaluateFaults(e, e.current.Faults)
		t.updateIncidents(e.current)
	}
	t.updateCheckpoint(e)
}

func (t *Tracker) evaluateFaults(e evaluation, faults []monitor.Fault) {
	failedPaths, isExplained := map[monitor.Subject]*ownedFault{}, map[monitor.Subject]bool{}
	for _, fault := range faults {
		root := t.assignFault(e, fault)
		isExplained[fault.Subject] = root.Subject != fault.Subject
		if root.GetKind() == vasterlinev1.Incident_PROVIDER {
			root.incident.addPoPs(e.current, fault)
		}
		switch {
		case fault.Site != nil:
			e.recordSiteImpact(root, fault.Site)
		case fault.GetKind() == vasterlinev1.Incident_POP:
			e.recordPoPImpacts(root)
		case fault.GetKind() == vasterlinev1.Incident_MEMBER:
			e.recordMemberImpacts(root)
		case fault.GetKind() == vasterlinev1.Incident_PATH:
			failedPaths[fault.Subject] = root
		}
	}
	t.wasExplained = isExplained
	e.recordRouteImpacts(failedPaths)
}

func (t *Tracker) findRootCause(e evaluation, fault monitor.Fault) monitor.Fault {
	since := e.before.Time
	if t.owners[e.current.FindRootCause(fault, e.current.Time).Subject] != nil { // It must not prolong a cause that has ended.
		since = e.current.Time
	} else if t.wasExplained[fault.Subject] { // It may outlast its cause, but a cause that has ended explains no new fault.
		since = time.Time{}
	}
	fault = e.current.FindRootCause(fault, since)
	// Only a path that is down can be the first sign of a dead PoP.
	isLossyPath := fault.GetKind() == vasterlinev1.Incident_PATH && fault.Severity < 1
	if later := e.after.FindRootCause(fault, since); !isLossyPath || later.GetKind() != vasterlinev1.Incident_POP {
		return later
	}
	return fault
}

// assignFault returns the root cause of fault. One that precedes a wider fault keeps its own incident and description.
func (t *Tracker) assignFault(e evaluation, fault monitor.Fault) *ownedFault {
	now := e.current.Time
	// A site that has returned must not keep its incident open for as long as its primary PoP is down.
	lacksOnlyPrimary := fault.GetKind() == vasterlinev1.Incident_SITE && !fault.IsDown()
	if owned, wider := t.owners[fault.Subject], t.findRootCause(e, fault); owned == nil || lacksOnlyPrimary {
		fault = wider
	} else if wider.Subject != fault.Subject && fault.Site == nil {
		if fault, owned.observedAt, owned.incident.observedAt = wider, now, now; owned.cause != nil {
			owned.cause.observedAt = now
		}
	}
	root := t.owners[fault.Subject]
	if root == nil {
		root = &ownedFault{incident: t.selectIncident(fault.GetKind(), now)}
		t.owners[fault.Subject] = root
		root.incident.subjects[fault.Subject], root.incident.hasChanged = true, true
		root.incident.addPoPs(e.current, fault)
	}
	if root.Subject == 0 || !root.observedAt.Equal(now) {
		root.Fault, root.cause, root.observedAt = fault, root.incident.recordCause(e.current, fault), now
	}
	return root
}

func (t *Tracker) selectIncident(kind vasterlinev1.Incident_Kind, now time.Time) *openIncident {
	for _, candidate := range slices.Backward(t.open) {
		if candidate.Kind == kind && now.Sub(candidate.StartTime.AsTime()).Abs() <= groupingTime {
			return candidate
		}
	}
	t.lastID = max(t.lastID+1, uint64(now.UnixMilli()))
	t.open = append(t.open, newOpenIncident(&vasterlinev1.Incident{Id: t.lastID, Kind: kind, StartTime: timestamppb.New(now)}))
	return t.open[len(t.open)-1]
}

// adoptIncidents continues those that earlier leaders have left open. One that arrives after the
// start of the term was known only to a replica that has been away, and ends where it began.
func (t *Tracker) adoptIncidents(now time.Time) {
	isTracked := map[uint64]bool{}
	for _, tracked := range t.open {
		isTracked[tracked.Id] = true
	}
	for id, record := range t.store.AllIncidents {
		if t.lastID = max(t.lastID, id); record.Incident.EndTime != nil || isTracked[id] {
			continue
		}
		if !t.adoptedAt.IsZero() {
			t.open = append(t.open, decodeIncident(record, record.Incident.StartTime.AsTime()))
			continue
		}
		adopted := decodeIncident(record, t.findLastObservation(id, now))
		adopted.heldUntil = now.Add(clearDelay)
		for _, subject := range record.Subjects {
			if subject := monitor.Subject(subject); t.owners[subject] == nil {
				t.owners[subject], adopted.subjects[subject] = &ownedFault{incident: adopted, observedAt: now}, true
			}
		}
		t.open = append(t.open, adopted)
	}
	t.adoptedAt = now
}

func (t *Tracker) updateIncidents(current *monitor.Observation) {
	// Without reports, nothing is known to have recovered.
	hasReports := current.HasReports()
	hasEnded := func(observedAt time.Time) bool { return hasReports && current.Time.Sub(observedAt) > clearDelay }
	maps.DeleteFunc(t.owners, func(subject monitor.Subject, root *ownedFault) bool {
		if hasEnded(root.observedAt) {
			delete(root.incident.subjects, subject)
		}
		return hasEnded(root.observedAt)
	})
	t.open = slices.DeleteFunc(t.open, func(tracked *openIncident) bool {
		isNew := tracked.Cause == ""
		tracked.updateState(current)
		if isNew || tracked.EndTime != nil {
			t.addEvent(current, tracked.Incident)
		}
		if tracked.isWriteDue(current.Time) {
			t.store.PutIncident(tracked.encodeRecord(current))
		}
		return tracked.EndTime != nil
	})
}

// addEvent marks the start or the end of an incident, unless the planner has events for its kind.
func (t *Tracker) addEvent(current *monitor.Observation, changed *vasterlinev1.Incident) {
	switch changed.Kind {
	case vasterlinev1.Incident_PROVIDER, vasterlinev1.Incident_MEMBER, vasterlinev1.Incident_SITE, vasterlinev1.Incident_UPLINK:
		event := &vasterlinev1.NetworkEvent{
			Time: timestamppb.Now(), Kind: vasterlinev1.NetworkEvent_FAILURE, Message: changed.Cause, Pops: slices.Clone(changed.Pops), Epoch: current.Epoch.String(),
		}
		if changed.EndTime != nil {
			duration := changed.EndTime.AsTime().Sub(changed.StartTime.AsTime()).Round(time.Second)
			event.Kind, event.Message = vasterlinev1.NetworkEvent_RECOVERY, "ended after "+duration.String()+": "+changed.Cause
		}
		t.store.AddEvent(event)
	default:
	}
}
