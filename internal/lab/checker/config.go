package checker

import (
	"slices"
	"time"

	"vasterline.dev/vasterline/api/client"
	"vasterline.dev/vasterline/internal/lab/configload"
	"vasterline.dev/vasterline/internal/lab/evidence"
	"vasterline.dev/vasterline/internal/lab/report"
)

// checkConfig judges durable_config, and the part of headless_forwarding that is about writes.
func (c *checker) checkConfig() {
	if c.Config == nil {
		c.report.Config.Linearizable = true
		return
	}
	result := c.Config.Check()
	for _, violation := range result.Violations {
		c.addViolation(report.DurableConfig, violation.Time, nil, "%s", violation.Message)
	}
	if c.Config.FinalAuditError != "" && !c.isMajorityDamaged(c.Run.Duration) {
		c.addViolation(report.DurableConfig, c.Run.Duration, nil, "no replica answered the final read: %s", c.Config.FinalAuditError)
	}
	var latenciesMs []float64
	for index := range c.Config.Operations {
		if write := &c.Config.Operations[index]; write.IsWrite() {
			c.checkWriteOutcome(write)
			if write.Outcome == client.Applied {
				latenciesMs = append(latenciesMs, toMilliseconds(write.End-write.Start))
			}
		}
	}
	c.checkWriteAvailability()
	c.markTested(report.DurableConfig, len(latenciesMs) > 0)
	c.report.Config = report.Config{
		Acknowledged:   result.OutcomeCounts[client.Applied],
		Refused:        result.OutcomeCounts[client.Refused],
		Conflicts:      result.OutcomeCounts[client.Conflict],
		Unknown:        result.OutcomeCounts[client.Unknown],
		Lost:           result.LostCount,
		Linearizable:   result.IsLinearizable,
		Reads:          result.ReadCount,
		WriteLatencyMs: summarizeValues(latenciesMs),
	}
}

// hasQuorum reports whether a majority could communicate at any time in the interval.
func (c *checker) hasQuorum(interval evidence.Interval) bool {
	phases := c.phases[c.findPhaseIndex(interval.Start) : c.findPhaseIndex(interval.End)+1]
	return interval.Start < 0 || slices.ContainsFunc(phases, func(p *phase) bool { return p.hasQuorum })
}

// checkWriteOutcome requires a write without a majority to be refused.
func (c *checker) checkWriteOutcome(write *configload.Operation) {
	hadQuorumWithin := func(duration time.Duration) bool {
		return c.hasQuorum(evidence.Interval{Start: write.Start - duration, End: write.End + eventLatenessTolerance})
	}
	if hadQuorumWithin(eventLatenessTolerance) {
		return
	}
	c.markTested(report.HeadlessForwarding, true)
	wasDown, _ := c.findOutage(evidence.RoleController, write.Replica, 0, evidence.Interval{Start: write.Start - settleTime, End: write.End})
	if write.Outcome == client.Applied || write.Outcome == client.Unknown && !wasDown && !hadQuorumWithin(settleTime) {
		c.addViolation(report.HeadlessForwarding, write.End, nil, "a write was not refused although no majority existed: %v", write)
	}
}

// checkWriteAvailability keeps a controller from passing by refusing everything.
func (c *checker) checkWriteAvailability() {
	// Some replicas may be cut off. With 3 of 7, this many random writes all reach those once in 10^7.
	const minWriteCount = 20
	for _, interval := range c.stable {
		writeCount, hasAppliedWrite := 0, false
		for index := range c.Config.Operations {
			if write := &c.Config.Operations[index]; write.IsWrite() && interval.Contains(write.Start) && interval.Contains(write.End) {
				writeCount++
				hasAppliedWrite = hasAppliedWrite || write.Outcome == client.Applied
			}
		}
		if !hasAppliedWrite && writeCount >= minWriteCount && c.findPhase(interval.Start).hasIntactQuorum && !c.isMajorityDamaged(interval.Start) {
			c.addViolation(report.DurableConfig, interval.Start, nil,
				"none of %d writes was acknowledged while the run was stable and a majority existed", writeCount)
		}
	}
}

// measureWriteUnavailability returns the longest time from the start of a write in the window to
// the next acknowledgement of any write that started no earlier than the window.
func (c *checker) measureWriteUnavailability(window evidence.Interval) (longest time.Duration) {
	if c.Config == nil {
		return 0
	}
	var startTimes []time.Duration
	acknowledgedTimes := []time.Duration{c.Run.Duration}
	for index := range c.Config.Operations {
		write := &c.Config.Operations[index]
		if !write.IsWrite() || write.Start < window.Start || write.Outcome == client.Conflict {
			continue
		}
		if write.Outcome == client.Applied {
			acknowledgedTimes = append(acknowledgedTimes, write.End)
		}
		if write.Start < min(window.End, c.Run.Duration) {
			startTimes = append(startTimes, write.Start)
		}
	}
	slices.Sort(acknowledgedTimes)
	for _, start := range startTimes {
		next, _ := slices.BinarySearch(acknowledgedTimes, start)
		longest = max(longest, acknowledgedTimes[next]-start)
	}
	return longest
}
