package configload

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"vasterline.dev/vasterline/api/client"
	"vasterline.dev/vasterline/internal/lab/evidence"
)

const (
	// minSegmentSize keeps Porcupine's memory, which is quadratic in a history's length, small.
	minSegmentSize = 100
	segmentTimeout = 10 * time.Second
)

// checkRegisters checks the linearizability of each register.
func (h *History) checkRegisters(result *Result, observations map[WriteID]observation) {
	registers := map[int][]Operation{}
	for _, operation := range h.resolveOperations(observations) {
		registers[operation.Register] = append(registers[operation.Register], operation)
	}
	for _, register := range slices.Sorted(maps.Keys(registers)) {
		operations, initial := registers[register], Absent
		slices.SortFunc(operations, func(a, b Operation) int { return cmp.Compare(a.Start, b.Start) })
		for len(operations) > 0 {
			segment := operations[:findSegmentEnd(operations)]
			if !checkSegment(result, initial, segment) {
				break
			}
			operations, initial = operations[len(segment):], segment[len(segment)-1].Value
		}
	}
}

// resolveOperations returns the operations that constrain a register. Each write with an unknown
// outcome would double Porcupine's search, so it is either applied, because it was seen, or left
// out, because the final audit shows that it had no effect. Without a final audit, the history is
// cut off at the first such write that could have had one.
func (h *History) resolveOperations(observations map[WriteID]observation) []Operation {
	var resolved []Operation
	cutoff, auditedUntil := evidence.Forever, time.Duration(0)
	if len(h.Audits) > 0 {
		auditedUntil = h.Audits[len(h.Audits)-1].Start
	}
	for _, operation := range h.Operations {
		first, isSeen := observations[operation.Value]
		switch {
		case !operation.IsWrite() || operation.Outcome == client.Applied || operation.Outcome == client.Conflict:
			resolved = append(resolved, operation)
		case operation.Outcome == client.Unknown && isSeen:
			operation.Outcome, operation.End, operation.Revision = client.Applied, max(first.time, operation.Start), first.revision
			resolved = append(resolved, operation)
		case operation.Outcome == client.Unknown && h.FinalAuditError != "":
			cutoff = min(cutoff, max(operation.Start, auditedUntil))
		}
	}
	resolved = slices.DeleteFunc(resolved, func(operation Operation) bool {
		return operation.Start > cutoff || operation.End > cutoff && operation.Outcome != client.Applied
	})
	for index := range resolved {
		if operation := &resolved[index]; operation.End > cutoff {
			operation.Outcome, operation.End = client.Unknown, evidence.Forever
		}
	}
	return resolved
}

// findSegmentEnd returns the length of a prefix that can be checked by itself: one that ends with
// a read that overlaps no other operation, and therefore fixes the register's value.
func findSegmentEnd(operations []Operation) int {
	var latestEnd time.Duration
	for index, operation := range operations[:len(operations)-1] {
		if index >= minSegmentSize && operation.Kind == Read && latestEnd < operation.Start && operation.End < operations[index+1].Start {
			return index + 1
		}
		latestEnd = max(latestEnd, operation.End)
	}
	return len(operations)
}

// applyOperation is the sequential specification of a register.
func applyOperation(value WriteID, operation *Operation) (isLegal bool, next WriteID) {
	isConditionMet := !operation.IsConditional || operation.Expected == value
	switch {
	case operation.Kind == Read:
		return operation.Value == value, value
	case operation.Kind == ReadClass:
		return operation.Value == reduceToClassValue(value), value
	case operation.Outcome == client.Conflict:
		return !isConditionMet, value
	case !isConditionMet:
		return operation.Outcome == client.Unknown, value
	case operation.Kind == Delete:
		return true, Absent
	default:
		return true, operation.Value
	}
}

// newModel also requires the applied writes to take effect in the order of their revisions. That
// can only reject more histories, and it saves trying each order of the many writes that a
// paused replica applies when it resumes.
func newModel(initial WriteID, segment []Operation) porcupine.Model {
	var revisions []uint64
	for _, operation := range segment {
		if operation.Outcome == client.Applied {
			revisions = append(revisions, operation.Revision)
		}
	}
	slices.Sort(revisions)
	type state struct {
		value        WriteID
		appliedCount int
	}
	return porcupine.Model{
		Init: func() any { return state{value: initial} },
		Step: func(previous, input, _ any) (bool, any) {
			current, operation := previous.(state), input.(*Operation)
			isLegal, value := applyOperation(current.value, operation)
			if operation.Outcome != client.Applied {
				return isLegal, state{value, current.appliedCount}
			}
			return isLegal && operation.Revision == revisions[current.appliedCount], state{value, current.appliedCount + 1}
		},
	}
}

// findGreedyOrder reports whether model accepts the order that takes each operation as early as it is legal, and a write only
// when nothing else is. That finds any order that exists, unless a write's outcome is unknown. segment is sorted by start.
func findGreedyOrder(model porcupine.Model, segment []Operation) bool {
	state, remaining := model.Init(), slices.Clone(segment)
	for len(remaining) > 0 {
		chosen, chosenState, earliestEnd := -1, state, evidence.Forever
		for index := 0; index < len(remaining) && remaining[index].Start <= earliestEnd; index++ {
			earliestEnd = min(earliestEnd, remaining[index].End)
			if isLegal, next := model.Step(state, &remaining[index], nil); isLegal && (chosen < 0 || next == state) {
				chosen, chosenState = index, next
			}
		}
		if chosen < 0 {
			return false
		}
		state, remaining = chosenState, slices.Delete(remaining, chosen, chosen+1)
	}
	return true
}

func checkSegment(result *Result, initial WriteID, segment []Operation) bool {
	if findGreedyOrder(newModel(initial, segment), segment) {
		return true
	}
	history := make([]porcupine.Operation, len(segment))
	for index := range segment {
		history[index] = porcupine.Operation{Input: &segment[index], Call: int64(segment[index].Start), Return: int64(segment[index].End)}
	}
	verdict, details := porcupine.CheckOperationsVerbose(newModel(initial, segment), history, segmentTimeout)
	switch verdict {
	case porcupine.Illegal:
		operation := findFirstUnordered(segment, details.PartialLinearizations()[0])
		result.addViolation(operation.End, "not linearizable: no order of the other operations explains %v", operation)
	case porcupine.Unknown:
		result.addViolation(segment[0].Start, "no linearization of %d operations on register %d was found within %v",
			len(segment), segment[0].Register, segmentTimeout)
	}
	return verdict == porcupine.Ok
}

// findFirstUnordered returns the first operation to end that the longest partial order lacks.
func findFirstUnordered(segment []Operation, partialOrders [][]int) *Operation {
	var longest []int
	for _, order := range partialOrders {
		if len(order) > len(longest) {
			longest = order
		}
	}
	var first *Operation
	for index := range segment {
		if (first == nil || segment[index].End < first.End) && !slices.Contains(longest, index) {
			first = &segment[index]
		}
	}
	return first
}
