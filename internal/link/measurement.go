package link

import (
	"time"

	"vasterline.dev/vasterline/internal/health"
	"vasterline.dev/vasterline/internal/wire"
)

// Measurement describes one outbound path to the controller and to operators.
type Measurement struct {
	Provider wire.ProviderID
	// State is health.Down only once the failure cannot be a false alarm, so that one causes no epoch.
	Quality health.State
	// IsSuspect means that the peer has fallen silent on the path, and no probe has been answered since.
	IsSuspect bool
	// RawDelay is the base delay, the offset between the two clocks included.
	RawDelay wire.Timestamp
	// DelayExcess is how far jitter may have raised RawDelay, if the path is busy.
	DelayExcess time.Duration
	// RoundTrip is the base delay plus the delay of the fastest inbound path.
	RoundTrip time.Duration
	LossRate  float64
	// IsHeard means that the opposite path delivers, with InboundRawDelay.
	IsHeard         bool
	InboundRawDelay wire.Timestamp
	// SentBytes and ReceivedBytes are cumulative and include IP and UDP headers.
	SentBytes, ReceivedBytes uint64
}

// AppendMeasurements appends one measurement per path, in provider order.
func (l *Link) AppendMeasurements(now time.Duration, measurements []Measurement) []Measurement {
	for _, current := range l.paths {
		roundTrip := Never
		for _, reverse := range l.paths {
			if reverse.inbound.isHeard(now) {
				roundTrip = min(roundTrip, addRawDelays(current.delay.getConfirmedBase(), reverse.inbound.getRawDelay()))
			}
		}
		if roundTrip == Never {
			roundTrip = current.delay.roundTrip
		}
		measurements = append(measurements, Measurement{
			Provider:        current.provider,
			Quality:         l.getConfirmedState(now, current),
			IsSuspect:       current.isSuspect(),
			RawDelay:        current.delay.getConfirmedBase(),
			DelayExcess:     current.delay.getExcessBound(),
			RoundTrip:       roundTrip,
			LossRate:        max(current.loss.rate, 0),
			IsHeard:         current.isStillHeard(now),
			InboundRawDelay: current.inbound.getRawDelay(),
			SentBytes:       current.sentBytes,
			ReceivedBytes:   current.receivedBytes,
		})
	}
	return measurements
}

// isStillHeard ignores the datagrams that were in flight when both directions failed.
func (p *path) isStillHeard(now time.Duration) bool {
	return p.inbound.isHeard(now) && p.inbound.lastReceivedAt > p.liveness.downAt
}

func (l *Link) getConfirmedState(now time.Duration, p *path) health.State {
	if !p.liveness.isAlive && now < p.getConfirmationTime() && !l.isPortDown(p) && l.hasAlivePath() {
		return l.rankWorkingPath(now, p)
	}
	return l.rankPath(now, p)
}
