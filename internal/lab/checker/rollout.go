package checker

import (
	"slices"
	"time"

	"vasterline.dev/vasterline/internal/lab/evidence"
	"vasterline.dev/vasterline/internal/lab/report"
	"vasterline.dev/vasterline/internal/wire"
)

// installation is an epoch at one ingress PoP.
type installation struct {
	pop   int
	epoch wire.Epoch
}

// findInstallationTimes returns when each PoP first stamped a packet with each epoch.
func (c *checker) findInstallationTimes() map[installation]time.Duration {
	times := map[installation]time.Duration{}
	for _, trace := range c.Run.Wire.Traces {
		for _, stamp := range trace.Stamps {
			storeMinimum(times, installation{getIngress(stamp.Segments), stamp.Epoch}, stamp.Start)
		}
	}
	return times
}

func storeMinimum[K comparable](times map[K]time.Duration, key K, at time.Duration) {
	if first, found := times[key]; !found || at < first {
		times[key] = at
	}
}

// listNewEpochsMs returns, sorted, when each epoch that first appeared in the interval did so.
func listNewEpochsMs(installedAt map[installation]time.Duration, interval evidence.Interval) []float64 {
	firstTimes, offsetsMs := map[wire.Epoch]time.Duration{}, []float64{}
	for installed, at := range installedAt {
		storeMinimum(firstTimes, installed.epoch, at)
	}
	for _, at := range firstTimes {
		if interval.Contains(at) {
			offsetsMs = append(offsetsMs, toMilliseconds(at-interval.Start))
		}
	}
	slices.Sort(offsetsMs)
	return offsetsMs
}

// measureRepair finds the epochs that, in the interval, took a flow off a list with a path that is down.
func (c *checker) measureRepair(installedAt map[installation]time.Duration, interval evidence.Interval) report.Repair {
	repairsMs, epochs := make([]float64, len(c.Network.PoPs)), map[wire.Epoch]bool{}
	for _, trace := range c.Run.Wire.Traces {
		for index := 1; index < len(trace.Stamps); index++ {
			before, after := trace.Stamps[index-1], trace.Stamps[index]
			pop, current := getIngress(after.Segments), c.findPhase(after.Start)
			if at := installedAt[installation{pop, after.Epoch}]; interval.Contains(at) && before.Epoch != after.Epoch &&
				current.hasDownPath(before.Segments) && !current.hasDownPath(after.Segments) {
				repairsMs[pop], epochs[after.Epoch] = max(repairsMs[pop], toMilliseconds(at-interval.Start)), true
			}
		}
	}
	repairsMs = slices.DeleteFunc(repairsMs, func(repairMs float64) bool { return repairMs == 0 })
	return report.Repair{Ms: summarizeValues(repairsMs), Epochs: len(epochs)}
}

func (p *phase) hasDownPath(list wire.SegmentList) bool {
	for hop := range iterateHops(list) {
		if hop.Provider < len(p.network.Providers) && p.getPath(hop).Down {
			return true
		}
	}
	return false
}

// measureEnforcement returns how long ingress PoPs kept sending to the sites deleted in the interval.
func (c *checker) measureEnforcement(interval evidence.Interval) report.Distribution {
	var delaysMs []float64
	for _, flow := range c.flows {
		change := flow.destinationOwners[len(flow.destinationOwners)-1]
		if spans := flow.spans[0]; change.Owner == evidence.NoSite && interval.Contains(change.Start) && len(spans) > 0 {
			delaysMs = append(delaysMs, toMilliseconds(max(spans[len(spans)-1].Last-change.End, 0)))
		}
	}
	return summarizeValues(delaysMs)
}
