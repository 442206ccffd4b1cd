// Package scheduler admits a node's control datagrams, which are all that carry no customer packet.
// It performs no I/O and queues nothing: a sender that is refused asks again later, with fresh content.
package scheduler

import (
	"sync"
	"time"
)

// Priority orders control datagrams. Greater is more important.
type Priority uint8

// Priorities.
const (
	// Measurement is for loss tests and size probes.
	Measurement Priority = iota
	// Transfer is for data that the recipient pulls piece by piece, and for traces.
	Transfer
	// Detection is for probes of something that is believed to work.
	Detection
	// Repair is for notices, handshakes, and probes that traffic waits for.
	Repair
	priorityCount
)

const maxRate, maxBurst = 4000, 4000

// Scheduler is a token bucket of which each Priority may use a larger share than the one below.
// It is safe for concurrent use, and the zero value is ready.
type Scheduler struct {
	mutex  sync.Mutex
	fullAt time.Duration
}

// Admit reports whether datagramCount datagrams may leave now, and charges them if so.
func (s *Scheduler) Admit(now time.Duration, priority Priority, datagramCount int) bool {
	const cost = time.Second / maxRate
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.fullAt-now >= cost*maxBurst*time.Duration(priority+1)/time.Duration(priorityCount) {
		return false
	}
	s.fullAt = max(s.fullAt, now) + time.Duration(datagramCount)*cost
	return true
}
