package evidence

import "time"

// HostTimes divides the time of the lab's cores.
type HostTimes struct {
	Steal, Idle, Interrupts, Programs time.Duration
	// Supervisor is the part of Programs that the lab's first process has used.
	Supervisor time.Duration
}

// Sub returns the times since earlier.
func (t HostTimes) Sub(earlier HostTimes) HostTimes {
	return HostTimes{t.Steal - earlier.Steal, t.Idle - earlier.Idle, t.Interrupts - earlier.Interrupts, t.Programs - earlier.Programs, t.Supervisor - earlier.Supervisor}
}
