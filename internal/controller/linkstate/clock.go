package linkstate

import (
	"math"
	"slices"
	"time"

	"vasterline.dev/vasterline/internal/solver"
)

// A raw delay from i to j is the true delay plus offset(j) - offset(i), modulo 2^32. Whatever
// offsets are subtracted, their errors cancel along a route except at its two ends, so routes
// between the same PoPs rank exactly, provided that all paths use the same offsets.
//
// That is why there are two time bases. Delay filters hold samples of different ages, so they work
// in a frame that follows only each clock's drift. The fitted offset, which jumps when the set of
// working paths changes, is applied afterwards, to all paths at once.

const (
	driftTimeConstant = 5 * time.Second
	// maxDriftStepMicros bounds what one jump of the fit adds to the drift estimate.
	maxDriftStepMicros = 200
	// maxFitStepMicros is the jump beyond which two fits cannot describe the same clock.
	maxFitStepMicros = 1e6
)

type clockState struct {
	bootID       uint32
	fittedAt     time.Time
	offsetMicros uint32
	driftPPM     float64
	// correctionMicros is the fitted offset less the offset of the filters' frame.
	correctionMicros float64
	// publishedCorrectionMicros follows correctionMicros with a dead band.
	publishedCorrectionMicros float64
}

func (c *clockState) getFrameOffset() uint32 {
	return c.offsetMicros - uint32(int64(c.correctionMicros))
}

func (c *clockState) hasFit(bootID uint32) bool { return !c.fittedAt.IsZero() && c.bootID == bootID }

func (c *clockState) predictOffset(now time.Time) uint32 {
	return c.offsetMicros + uint32(int64(math.Round(c.driftPPM*now.Sub(c.fittedAt).Seconds())))
}

// update is an alpha-beta tracker: what the drift does not explain goes into the correction.
func (c *clockState) update(bootID, offsetMicros uint32, now time.Time) {
	step := float64(int32(offsetMicros - c.predictOffset(now)))
	if c.hasFit(bootID) && math.Abs(step) < maxFitStepMicros {
		c.correctionMicros += step
		c.driftPPM += min(max(step, -maxDriftStepMicros), maxDriftStepMicros) / max(driftTimeConstant, now.Sub(c.fittedAt)).Seconds()
	}
	c.bootID, c.offsetMicros, c.fittedAt = bootID, offsetMicros, now
	if math.Abs(c.correctionMicros-c.publishedCorrectionMicros) > 2*minDeadBandMicros {
		c.publishedCorrectionMicros = math.Round(c.correctionMicros)
	}
}

// observation says that a PoP's offset is that of peer plus differenceMicros, if the fastest paths
// between the two are symmetric.
type observation struct {
	peer             int
	differenceMicros uint32
}

// clockFit is one estimate of all offsets. Each is the median over the PoP's peers, so a minority
// of asymmetric pairs has no effect.
type clockFit struct {
	observations [][]observation
	offsets      []uint32
	isFitted     []bool
	residuals    []int32
}

func (d *Database) fitClocks(now time.Time) {
	bootIDs := d.findBootIDs()
	fit := clockFit{observations: make([][]observation, len(d.pops)), offsets: make([]uint32, len(d.pops)), isFitted: make([]bool, len(d.pops))}
	for from, pop := range d.pops {
		if !pop.isReporting(now) || pop.bootID != bootIDs[from] {
			continue
		}
		for to := range pop.peers {
			if peer := &pop.peers[to]; peer.status.isReachable() && peer.bootID == bootIDs[to] {
				fastest := peer.findFastestSample()
				// Two minima make a steadier round trip than the reported one, which follows inbound queues.
				if other := d.pops[to]; other.isReporting(now) && other.bootID == peer.bootID && other.peers[from].bootID == pop.bootID &&
					other.peers[from].status.isReachable() {
					fastest.roundTripMicros = fastest.rawMicros + other.peers[from].findFastestSample().rawMicros
				}
				difference := fastest.rawMicros - uint32(int32(fastest.roundTripMicros)/2)
				fit.observations[to] = append(fit.observations[to], observation{from, difference})
				fit.observations[from] = append(fit.observations[from], observation{to, -difference})
			}
		}
	}
	// A root with a previous fit keeps the offsets of its component comparable over time.
	for _, needsFit := range [...]bool{true, false} {
		for root, pop := range d.pops {
			if !fit.isFitted[root] && len(fit.observations[root]) > 0 && pop.clock.hasFit(bootIDs[root]) == needsFit {
				fit.fitComponent(root, pop.clock.predictOffset(now))
			}
		}
	}
	for index, pop := range d.pops {
		if fit.isFitted[index] {
			pop.clock.update(bootIDs[index], fit.offsets[index], now)
		}
	}
}

// findBootIDs returns each PoP's own boot ID, unless its peers have much newer information.
func (d *Database) findBootIDs() []uint32 {
	bootIDs := make([]uint32, len(d.pops))
	for index, pop := range d.pops {
		bootIDs[index] = pop.bootID
		newest := pop.reportedAt.Add(ReportTimeout)
		for _, reporter := range d.pops {
			if reporter.reportedAt.After(newest) && reporter.peers[index].status.isReachable() {
				bootIDs[index], newest = reporter.peers[index].bootID, reporter.reportedAt
			}
		}
	}
	return bootIDs
}

// findFastestSample requires a path that is not down.
func (p *peerState) findFastestSample() delaySample {
	var fastest *delaySample
	for provider, state := range p.status.states {
		if sample := &p.samples[provider]; state != solver.PathDown && (fastest == nil || int32(sample.rawMicros-fastest.rawMicros) < 0) {
			fastest = sample
		}
	}
	return *fastest
}

// fitComponent assigns offsets in breadth-first order, and then refines them with all peers known.
func (f *clockFit) fitComponent(root int, rootOffset uint32) {
	const sweepCount = 2
	f.isFitted[root] = true
	members := []int{root}
	for head := 0; head < len(members); head++ {
		for _, next := range f.observations[members[head]] {
			if !f.isFitted[next.peer] {
				f.offsets[next.peer], f.isFitted[next.peer] = f.computeMedianOffset(next.peer), true
				members = append(members, next.peer)
			}
		}
	}
	for range sweepCount {
		for _, pop := range members {
			f.offsets[pop] = f.computeMedianOffset(pop)
		}
	}
	shift := rootOffset - f.offsets[root]
	for _, pop := range members {
		f.offsets[pop] += shift
	}
}

// computeMedianOffset requires a fitted peer. It sorts differences, because offsets wrap.
func (f *clockFit) computeMedianOffset(pop int) uint32 {
	var reference uint32
	f.residuals = f.residuals[:0]
	for _, o := range f.observations[pop] {
		if !f.isFitted[o.peer] {
			continue
		}
		estimate := f.offsets[o.peer] + o.differenceMicros
		if len(f.residuals) == 0 {
			reference = estimate
		}
		f.residuals = append(f.residuals, int32(estimate-reference))
	}
	slices.Sort(f.residuals)
	count := len(f.residuals)
	return reference + uint32((int64(f.residuals[(count-1)/2])+int64(f.residuals[count/2]))/2)
}
