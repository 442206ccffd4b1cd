package configload

import (
	"fmt"
	"time"

	"vasterline.dev/vasterline/api/client"
)

// Result is the judgement of a History.
type Result struct {
	// OutcomeCounts counts the writes.
	OutcomeCounts map[client.Outcome]int
	ReadCount     int
	// LostCount is the number of acknowledged writes that a later audit did not show.
	LostCount      int
	IsLinearizable bool
	Violations     []Violation
}

// Violation is one observation that a correct store cannot produce.
type Violation struct {
	Time    time.Duration
	Message string
}

func (r *Result) addViolation(at time.Duration, format string, arguments ...any) {
	r.Violations = append(r.Violations, Violation{at, fmt.Sprintf(format, arguments...)})
}

// Check judges the history. It does no I/O.
func (h *History) Check() *Result {
	result := &Result{OutcomeCounts: map[client.Outcome]int{}}
	observations := h.findObservations()
	for index := range h.Operations {
		operation := &h.Operations[index]
		if !operation.IsWrite() {
			result.ReadCount++
			if operation.Value == Inconsistent {
				result.addViolation(operation.End, "replica %d showed a half-applied batch on register %d", operation.Replica, operation.Register)
			}
			continue
		}
		result.OutcomeCounts[operation.Outcome]++
		if first, isApplied := observations[operation.Value]; isApplied {
			h.checkAppliedWrite(result, operation, first.time)
		}
	}
	h.checkRegisters(result, observations)
	result.IsLinearizable = len(result.Violations) == 0
	for index := range h.Operations {
		if write := &h.Operations[index]; write.Outcome == client.Invalid {
			result.addViolation(write.End, "a valid write was rejected: %v: %s", write, write.Error)
		}
	}
	return result
}

// observation is the first proof that a write was applied.
type observation struct {
	time     time.Duration
	revision uint64
}

// findObservations returns an element for each write that was acknowledged or seen.
func (h *History) findObservations() map[WriteID]observation {
	observations := map[WriteID]observation{}
	addObservation := func(version Version, at time.Duration) {
		if earliest, found := observations[version.Value]; !found || at < earliest.time {
			observations[version.Value] = observation{at, version.Revision}
		}
	}
	for _, operation := range h.Operations {
		if operation.Kind == Read || operation.Outcome == client.Applied {
			addObservation(Version{operation.Value, operation.Revision}, operation.End)
		}
	}
	for _, audit := range h.Audits {
		for _, version := range audit.Markers {
			addObservation(version, audit.End)
		}
	}
	return observations
}

func (h *History) checkAppliedWrite(result *Result, write *Operation, appliedTime time.Duration) {
	if write.Outcome != client.Applied && write.Outcome != client.Unknown {
		result.addViolation(appliedTime, "a write that was answered as not applied is visible: %v", write)
		return
	}
	for _, audit := range h.Audits {
		// A marker is reused only by writes with higher IDs.
		if audit.Start <= appliedTime || audit.Markers[write.Marker].Value >= write.Value && audit.Markers[write.Marker].Value != Inconsistent {
			continue
		}
		if write.Outcome == client.Applied {
			result.LostCount++
		}
		result.addViolation(audit.End, "a write that was acknowledged or read is lost: %v", write)
		return
	}
}
