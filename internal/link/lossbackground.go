package link

import "time"

const (
	// backgroundSamples is the memory of a backgroundMeter.
	backgroundSamples = 3000
	// Under negligibleLoss, background loss is no likely cause of a gap.
	negligibleLoss = backgroundLoss / 10
)

// backgroundMeter measures the loss of a pool's clean paths.
type backgroundMeter struct {
	samples lossSamples
	// pastRates were taken at snapshotAt and incidentDuration before it.
	pastRates  [2]float64
	snapshotAt time.Duration
}

func (m *backgroundMeter) addSamples(now time.Duration, samples lossSamples) {
	if now-m.snapshotAt > incidentDuration {
		m.pastRates, m.snapshotAt = [2]float64{m.samples.getRate(), m.pastRates[0]}, now
	}
	m.samples = m.samples.add(samples)
	m.samples = m.samples.scale(backgroundSamples / max(m.samples.sentCount, backgroundSamples))
}

// getRate returns the rate from before the fault if there is one, because lossy paths count as clean
// until their verdict.
func (m *backgroundMeter) getRate(hasFault bool) float64 {
	if hasFault {
		return min(m.samples.getRate(), m.pastRates[1])
	}
	return m.samples.getRate()
}

// verdictThreshold is the evidence that makes a path lossy, in a pool without background loss.
type verdictThreshold struct{ gapCount, confidence float64 }

// isReached needs more confidence the more the pool's clean paths lose, up to verdictConfidence.
func (t verdictThreshold) isReached(samples lossSamples, backgroundRate float64) bool {
	weight := min(max(backgroundRate-negligibleLoss, 0)/backgroundLoss, 1)
	return samples.gapCount >= t.gapCount &&
		samples.getLossyConfidence() >= max(t.confidence, min(t.confidence+weight*verdictConfidence, verdictConfidence))
}
