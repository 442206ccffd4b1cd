package configload

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vasterline.dev/vasterline/api/client"
	"vasterline.dev/vasterline/internal/lab/evidence"
)

func newPut(id WriteID, outcome client.Outcome) Operation {
	return Operation{Kind: Put, Value: id, Outcome: outcome, Revision: uint64(id), Marker: int(id)}
}

func newConditionalWrite(kind Kind, id, expected WriteID, outcome client.Outcome) Operation {
	return Operation{Kind: kind, Value: id, Outcome: outcome, Revision: uint64(id), Marker: int(id), IsConditional: true, Expected: expected}
}

func newRead(value WriteID) Operation {
	return Operation{Kind: Read, Value: value, Revision: uint64(value)}
}

// newSequentialHistory runs operations one after another. The final audit shows auditedWrites, and
// fails if that is nil.
func newSequentialHistory(operations []Operation, auditedWrites []WriteID) *History {
	for index := range operations {
		operations[index].Interval = evidence.Interval{Start: time.Duration(2 * index), End: time.Duration(2*index + 1)}
	}
	if auditedWrites == nil {
		return &History{Operations: operations, FinalAuditError: "unavailable"}
	}
	audit := Audit{Interval: evidence.Interval{Start: time.Second, End: 2 * time.Second}, Markers: map[int]Version{}}
	for _, id := range auditedWrites {
		audit.Markers[int(id)] = Version{id, uint64(id)}
	}
	return &History{Operations: operations, Audits: []Audit{audit}}
}

func TestCheck(t *testing.T) {
	first, second, unknown := newPut(1, client.Applied), newPut(2, client.Applied), newPut(2, client.Unknown)
	both, onlyFirst := []WriteID{1, 2}, []WriteID{1}
	for name, test := range map[string]struct {
		operations        []Operation
		auditedWrites     []WriteID
		expectedViolation string
	}{
		"correct":                   {[]Operation{newRead(Absent), first, newRead(1), newConditionalWrite(Delete, 2, 1, client.Applied), newRead(Absent)}, both, ""},
		"unknown, applied late":     {[]Operation{first, unknown, newRead(1), newRead(2)}, both, ""},
		"unknown, never applied":    {[]Operation{first, unknown, newRead(1)}, onlyFirst, ""},
		"unknown explains conflict": {[]Operation{first, unknown, newConditionalWrite(Put, 3, 1, client.Conflict)}, both, ""},
		"unknown delete, no audit":  {[]Operation{first, newConditionalWrite(Delete, 2, 1, client.Unknown), newRead(Absent)}, nil, ""},
		"stale read":                {[]Operation{first, second, newRead(1)}, both, "explains read 1"},
		"stale read, no audit":      {[]Operation{first, newRead(Absent), unknown}, nil, "explains read 0"},
		"stale class":               {[]Operation{first, second, {Kind: ReadClass, Value: reduceToClassValue(1)}}, both, "explains class read"},
		"unknown, then rolled back": {[]Operation{first, unknown, newRead(2), newRead(1)}, both, "explains read 1"},
		"lost and overwritten":      {[]Operation{first, second, newRead(2)}, []WriteID{2}, "is lost: put 1"},
		"read without its marker":   {[]Operation{first, unknown, newRead(2)}, onlyFirst, "is lost: put 2"},
		"refused but applied":       {[]Operation{first, newPut(2, client.Refused)}, both, "not applied is visible"},
		"false conflict":            {[]Operation{first, newConditionalWrite(Put, 2, 1, client.Conflict)}, onlyFirst, "explains put 2"},
		"missed conflict":           {[]Operation{first, newConditionalWrite(Put, 2, Absent, client.Applied)}, both, "explains put 2"},
		"half-applied batch":        {[]Operation{first, newRead(Inconsistent)}, onlyFirst, "half-applied"},
		"valid write rejected":      {[]Operation{first, newPut(2, client.Invalid)}, onlyFirst, "rejected"},
	} {
		t.Run(name, func(t *testing.T) {
			result := newSequentialHistory(test.operations, test.auditedWrites).Check()
			if test.expectedViolation == "" {
				assert.Empty(t, result.Violations)
				assert.True(t, result.IsLinearizable)
				return
			}
			require.NotEmpty(t, result.Violations)
			assert.Contains(t, result.Violations[0].Message, test.expectedViolation)
		})
	}
}

func TestManyConcurrentWrites(t *testing.T) {
	const writeCount = 60
	history := &History{Operations: []Operation{{Kind: Read, Value: writeCount, Interval: evidence.Interval{Start: time.Hour, End: time.Hour}}}}
	for id := WriteID(1); id <= writeCount; id++ {
		write := newPut(id, client.Applied)
		// The first write to be sent is the last to be applied.
		write.Interval = evidence.Interval{Start: time.Duration(writeCount - id), End: time.Minute}
		history.Operations = append(history.Operations, write)
	}
	assert.Empty(t, history.Check().Violations)
}

// simulateHistory returns the history of a correct store at 100 operations a second, each up to
// 400 ms long. Of the writes, 4% time out, and half of those are applied.
func simulateHistory(duration time.Duration) *History {
	random := rand.New(rand.NewPCG(1, 2))
	var values [minRegisterCount]WriteID
	var pool markerPool
	history, markers := &History{}, map[int]Version{}
	for index := range int(duration / (10 * time.Millisecond)) {
		register, commitTime := random.IntN(len(values)), time.Duration(index)*10*time.Millisecond
		operation := newRead(values[register])
		if draw := random.IntN(250); draw < 50 {
			operation = newPut(WriteID(index+1), client.Applied)
			operation.Marker = pool.acquireMarker()
			if draw < 2 {
				operation.Outcome = client.Unknown
			}
			if draw > 0 {
				values[register], markers[operation.Marker] = operation.Value, Version{operation.Value, operation.Revision}
			}
		}
		operation.Register = register
		operation.Start = commitTime - time.Duration(random.IntN(200))*time.Millisecond
		operation.End = commitTime + time.Duration(random.IntN(200))*time.Millisecond
		history.Operations = append(history.Operations, operation)
		if operation.IsWrite() {
			pool.unaudited = append(pool.unaudited, operation)
		}
		if (commitTime+10*time.Millisecond)%auditInterval == 0 {
			audit := Audit{evidence.Interval{Start: commitTime + 1, End: commitTime + 2}, maps.Clone(markers)}
			pool.releaseMarkers(&audit)
			history.Audits = append(history.Audits, audit)
		}
	}
	return history
}

func TestLongHistory(t *testing.T) {
	history := simulateHistory(2 * time.Minute)
	require.Empty(t, history.Check().Violations)
	history.Operations = append(history.Operations, Operation{Kind: Read, Interval: evidence.Interval{Start: time.Minute, End: time.Minute + 1}})
	assert.Len(t, history.Check().Violations, 1)
}

func BenchmarkCheckOneHour(b *testing.B) {
	history := simulateHistory(time.Hour)
	for b.Loop() {
		require.Empty(b, history.Check().Violations)
	}
}

// Each subset of the slow reads is a state of a search, which takes them in the wrong order first.
func TestManyConcurrentReadsNeedNoSearch(t *testing.T) {
	write := newPut(1, client.Applied)
	write.Interval = evidence.Interval{Start: 0, End: time.Minute}
	history := &History{Operations: []Operation{write}}
	for index := range 61 {
		read := newRead(WriteID(1 - index/60))
		read.Interval = evidence.Interval{Start: time.Duration(1 + index), End: time.Minute}
		history.Operations = append(history.Operations, read)
	}
	assert.Empty(t, history.Check().Violations)
}
