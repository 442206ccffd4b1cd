package incident

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	historyv1 "vasterline.dev/vasterline/api/vasterline/history/v1"
	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/controller/history"
	"vasterline.dev/vasterline/internal/controller/monitor"
)

const (
	// A loss ratio is replaced by each later estimate for refinementTime, and then only by one that is
	// worse by worseningFactor. Otherwise a lossy link would rewrite its incident for as long as it lasts.
	refinementTime  = 30 * time.Second
	worseningFactor = 1.5
	// A changed incident is written again after half its age, but at the latest after maxWriteDelay and writeDelayPerSite.
	maxWriteDelay, writeDelayPerSite = 10 * time.Second, 100 * time.Millisecond
	// An open incident is written again after refreshInterval even without a change, so that it does not expire.
	refreshInterval = history.Retention / 8
)

// openIncident is an incident that has not ended.
type openIncident struct {
	*vasterlinev1.Incident
	subjects map[monitor.Subject]bool
	// faults collects the root causes in the observation that is being evaluated.
	faults   []monitor.Fault
	severity float64
	// impacts is by site ID.
	impacts               map[uint32]*trackedImpact
	observedAt, writtenAt time.Time
	hasChanged            bool
	// No impact ends before heldUntil, because a new leader lacks the reports of some sites.
	heldUntil time.Time
}

type trackedImpact struct {
	*vasterlinev1.SiteImpact
	siteID, tenantID uint32
	severity         float64
	// routePriority is that of the class of Route.
	routePriority             uint32
	observedAt, unreachableAt time.Time
}

func newOpenIncident(header *vasterlinev1.Incident) *openIncident {
	return &openIncident{Incident: header, subjects: map[monitor.Subject]bool{}, impacts: map[uint32]*trackedImpact{}}
}

// decodeIncident returns an incident without subjects.
func decodeIncident(record *historyv1.Record, observedAt time.Time) *openIncident {
	decoded := newOpenIncident(proto.CloneOf(record.Incident))
	decoded.observedAt, decoded.severity = observedAt, record.Severity
	for index, siteID := range record.SiteIds {
		decoded.impacts[siteID] = &trackedImpact{
			SiteImpact: decodeImpact(record, index), siteID: siteID, tenantID: record.TenantIds[index], severity: min(record.Severity, 1), observedAt: observedAt,
		}
	}
	return decoded
}

func decodeImpact(record *historyv1.Record, index int) *vasterlinev1.SiteImpact {
	decoded := &vasterlinev1.SiteImpact{}
	_ = proto.Unmarshal(record.Impacts[index], decoded) // It is the output of encodeRecord, and the history has checksums.
	return decoded
}

func (i *openIncident) addSubject(current *monitor.Observation, fault monitor.Fault) {
	i.subjects[fault.Subject], i.hasChanged = true, true
	for _, id := range fault.PoPs {
		name := current.GetPoPName(id)
		if index, found := slices.BinarySearch(i.Pops, name); !found && name != "" {
			i.Pops = slices.Insert(i.Pops, index, name)
		}
	}
}

// replacesCause reports whether a cause with severity describes an incident better than the recorded one.
func replacesCause(severity, recordedSeverity float64, age time.Duration) bool {
	if max(severity, recordedSeverity) >= 1 {
		return severity > recordedSeverity
	}
	return age < refinementTime && severity > recordedSeverity/worseningFactor || severity > recordedSeverity*worseningFactor
}

func (i *openIncident) updateState(current *monitor.Observation) {
	if len(i.faults) > 0 {
		severity := 0.0
		for _, fault := range i.faults {
			severity += fault.Severity
		}
		if i.Cause == "" || replacesCause(severity, i.severity, current.Time.Sub(i.StartTime.AsTime())) {
			i.setText(&i.Cause, current.SummarizeFaults(i.faults))
			i.severity = severity
		}
		i.observedAt, i.faults = current.Time, nil
	}
	hasReports := current.HasReports() && current.Time.After(i.heldUntil)
	for _, impact := range i.impacts {
		if impact.EndTime == nil && (hasReports && impact.observedAt.Before(current.Time) || len(i.subjects) == 0) {
			impact.EndTime, i.hasChanged = timestamppb.New(impact.observedAt.Add(monitor.Interval)), true
		}
	}
	if len(i.subjects) == 0 {
		i.EndTime = timestamppb.New(i.observedAt.Add(monitor.Interval))
	}
}

func (i *openIncident) setText(field *string, value string) {
	*field, i.hasChanged = value, i.hasChanged || *field != value
}

func (i *openIncident) isWriteDue(now time.Time) bool {
	delay := refreshInterval
	if i.hasChanged {
		delay = min(i.writtenAt.Sub(i.StartTime.AsTime())/2, maxWriteDelay+time.Duration(len(i.impacts))*writeDelayPerSite)
	}
	return i.EndTime != nil || now.Sub(i.writtenAt) >= delay
}

func (i *openIncident) encodeRecord(current *monitor.Observation) *historyv1.Record {
	i.writtenAt, i.hasChanged = current.Time, false
	record := &historyv1.Record{Incident: proto.CloneOf(i.Incident), Epoch: uint64(current.Epoch), Severity: i.severity}
	for subject := range i.subjects {
		record.Subjects = append(record.Subjects, uint64(subject))
	}
	for _, impact := range slices.SortedFunc(maps.Values(i.impacts), compareImpacts) {
		encoded, _ := proto.Marshal(impact.SiteImpact) // Its strings are made of validated names.
		record.Impacts, record.SiteIds, record.TenantIds = append(record.Impacts, encoded), append(record.SiteIds, impact.siteID), append(record.TenantIds, impact.tenantID)
		impactPeriod := newPeriod(impact.StartTime, impact.EndTime)
		record.StartTimesMs, record.EndTimesMs = append(record.StartTimesMs, impactPeriod.startMs), append(record.EndTimesMs, impactPeriod.endMs)
	}
	return record
}

func compareImpacts(left, right *trackedImpact) int {
	return cmp.Or(cmp.Compare(right.UnreachableSeconds, left.UnreachableSeconds), cmp.Compare(right.MovedToPop, left.MovedToPop), cmp.Compare(left.Site, right.Site))
}
