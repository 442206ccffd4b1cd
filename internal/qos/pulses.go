package qos

import (
	"sync/atomic"
	"time"
)

const (
	// pulseWindow is about the size of a provider's queue.
	pulseWindow      = 50 * time.Millisecond
	pulseWindowCount = 32
	// A pulse has over twice the rate of the windows before and after it. It exceeds them by at least
	// minPulseFraction of the route's limit, and by minPulseBytes in a window.
	minPulseFraction, minPulseBytes = 0.25, 12_000
	// Pulses recur if recurringPulseCount have ended within pulseLifetime. Fewer are more likely stalls of a host.
	recurringPulseCount, pulseLifetime = 3, 8 * time.Second
)

// PulseDetector finds recurring pulses that a Demand, as a mean, does not show. The pulses of several
// ingresses can overflow a port on which the means fit. It is safe for concurrent use, with one caller of Update.
type PulseDetector struct {
	peakBps     atomic.Uint64
	windowBytes [pulseWindowCount]atomic.Uint32

	nextWindow time.Duration
	// extremeBytes is the largest window of the pulse if isInPulse is set, and otherwise the smallest since the last pulse.
	extremeBytes float64
	isInPulse    bool
	// peakBytes is the largest window of recent pulses. It lasts until peakExpiresAt, so that it causes few epochs.
	peakBytes     float64
	peakExpiresAt time.Duration
	// expiryTimes belong to the latest pulses, oldest first.
	expiryTimes [recurringPulseCount]time.Duration
}

// CountPacket counts an offered packet.
func (d *PulseDetector) CountPacket(now time.Duration, wireBytes int) {
	d.windowBytes[uint64(now/pulseWindow)%pulseWindowCount].Add(uint32(wireBytes))
}

// GetPeakRate returns the rate of the pulses in bit/s as of the last Update, or 0 unless they recur.
func (d *PulseDetector) GetPeakRate() uint64 { return d.peakBps.Load() }

// Update evaluates the windows that have ended, for a route with limitBps.
func (d *PulseDetector) Update(now time.Duration, limitBps float64) {
	minStepBytes := max(minPulseFraction*limitBps/8*pulseWindow.Seconds(), minPulseBytes)
	for d.nextWindow = max(d.nextWindow, now/pulseWindow-pulseWindowCount+1); d.nextWindow < now/pulseWindow; d.nextWindow++ {
		byteCount := float64(d.windowBytes[uint64(d.nextWindow)%pulseWindowCount].Swap(0))
		lowBytes, highBytes := min(byteCount, d.extremeBytes), max(byteCount, d.extremeBytes)
		switch {
		case d.isInPulse == (byteCount > d.extremeBytes):
			d.extremeBytes = byteCount
		case highBytes-lowBytes > max(lowBytes, minStepBytes):
			if d.isInPulse {
				d.recordPulse(now)
			}
			d.extremeBytes, d.isInPulse = byteCount, !d.isInPulse
		}
	}
	var peakBps uint64
	if now < d.expiryTimes[0] {
		peakBps = uint64(8 * d.peakBytes / pulseWindow.Seconds())
	}
	d.peakBps.Store(peakBps)
}

func (d *PulseDetector) recordPulse(now time.Duration) {
	copy(d.expiryTimes[:], d.expiryTimes[1:])
	d.expiryTimes[recurringPulseCount-1] = now + pulseLifetime
	if d.extremeBytes >= d.peakBytes || now >= d.peakExpiresAt {
		d.peakBytes, d.peakExpiresAt = d.extremeBytes, now+pulseLifetime
	}
}
