package link

import "time"

const (
	// HoldDown is how long something must work after its first failure before traffic returns.
	HoldDown = 2500 * time.Millisecond

	// A failure that ends within falseAlarmDuration was a late or lost acknowledgement. One that
	// ends within minFlapDuration may have been a burst of loss, so it is held down but not counted.
	falseAlarmDuration = 100 * time.Millisecond
	minFlapDuration    = 300 * time.Millisecond

	// flapMemory is how long a failure counts against the next one. It starts at the verdict, and
	// leaves time for that and for an epoch, so that traffic is back a minute after the failure began.
	flapMemory = 55 * time.Second
	// secondHoldDown doubles with each further flap.
	secondHoldDown = 15 * time.Second
)

// Damper keeps traffic away from a path, port, route or site that has just recovered, for longer
// the more often it fails. The zero value has never failed.
type Damper struct {
	failedAt   time.Duration // 0 unless a failure is in progress
	lastFlapAt time.Duration
	flapCount  int
	releaseAt  time.Duration
}

// RecordFailure starts a failure, unless an earlier one is in progress.
func (d *Damper) RecordFailure(now time.Duration) {
	if d.failedAt == 0 || now < d.failedAt {
		d.failedAt = now
	}
}

// CancelFailure forgets the failure in progress, because it had another cause.
func (d *Damper) CancelFailure() { d.failedAt = 0 }

// ForgetFlaps makes the next failure a first one, because it has another cause than the earlier ones.
func (d *Damper) ForgetFlaps() { d.lastFlapAt = 0 }

// RecordRecovery ends the failure in progress, because something sent at sentAt arrived.
// firstHoldDown applies unless the failure is a repeated one. It reports whether there was a
// failure other than a false alarm.
func (d *Damper) RecordRecovery(now, sentAt, firstHoldDown time.Duration) bool {
	failedAt := d.failedAt
	d.failedAt = 0
	if failedAt == 0 || sentAt-failedAt < falseAlarmDuration {
		return false
	}
	d.releaseAt = max(d.releaseAt, sentAt+firstHoldDown)
	if sentAt-failedAt < minFlapDuration {
		return true
	}
	if failedAt-d.lastFlapAt > flapMemory {
		d.flapCount = 0
	} else {
		d.releaseAt = max(d.releaseAt, min(now+secondHoldDown<<min(d.flapCount, 2), d.lastFlapAt+flapMemory))
		d.flapCount++
	}
	d.lastFlapAt = failedAt
	return true
}

// ReleaseTime returns the end of the latest hold-down.
func (d *Damper) ReleaseTime() time.Duration { return d.releaseAt }
