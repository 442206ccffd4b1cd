package mesh

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"vasterline.dev/vasterline/internal/udpio"
)

const (
	loadInterval = 32 * time.Millisecond
	// A worker that receives busyMessageRate messages a second would spend about half of a core on
	// wake-ups and single sends. It is then busy for at least minBusyTime: it polls every turnInterval
	// instead of waiting for its sockets, holds packets, and hands them to the owners of their peers.
	busyMessageRate = 25_000
	minBusyTime     = 250 * time.Millisecond
	turnInterval    = 200 * time.Microsecond
	// maxCountedDelay keeps the backlog of one stall from moving many peers.
	maxCountedDelay = 64 * time.Millisecond
)

// workerLoad measures one worker, in intervals.
type workerLoad struct {
	intervalStart time.Duration
	// These are totals of the current interval.
	messageCount int
	delay        time.Duration
	idleTime     time.Duration
	// previousDelay is the mean of the last interval.
	previousDelay time.Duration
	busyUntil     time.Duration
	// offerCount is how many more sites the worker may offer to others in this interval.
	offerCount int

	// Other workers read these.
	_      cpu.CacheLinePad
	isBusy atomic.Bool
	// slack is the moving average of idleTime, less the growth of the messages' delay and a part of that delay. The
	// idle time ends well before a worker is overloaded, and the delay rises only then.
	slack atomic.Int64
	_     cpu.CacheLinePad
}

// recordMessages counts the messages of a batch, and starts the next interval when it is due.
func (w *Worker) recordMessages(messages []udpio.Message) {
	m := &w.load
	for index := range messages {
		m.delay += messages[index].Age
	}
	elapsed := w.now - m.intervalStart
	m.messageCount += len(messages)
	// A surge ends the interval as soon as it has the messages of a whole one.
	if isSurge := !m.isBusy.Load() && float64(m.messageCount) >= busyMessageRate*loadInterval.Seconds(); elapsed < loadInterval && !isSurge {
		return
	}
	// Owners change with isBusy, so half of the rate keeps a worker busy.
	rate, wasBusy := float64(m.messageCount)/elapsed.Seconds(), m.isBusy.Load()
	if rate >= busyMessageRate || wasBusy && rate >= busyMessageRate/2 {
		m.busyUntil = w.now + minBusyTime
	}
	switch isBusy := w.now < m.busyUntil; {
	case isBusy && !wasBusy:
		w.node.cores.AddBusy(1)
		w.node.busyWorkerCount.Add(1)
	case wasBusy && !isBusy:
		w.node.cores.AddBusy(-1)
		w.node.busyWorkerCount.Add(-1)
	}
	m.isBusy.Store(w.now < m.busyUntil)
	delay := min(m.delay/time.Duration(max(m.messageCount, 1)), maxCountedDelay)
	slack := min(m.idleTime, loadInterval) - (delay - m.previousDelay) - delay/4
	m.previousDelay = delay
	m.slack.Store((m.slack.Load() + int64(slack)) / 2)
	m.intervalStart, m.messageCount, m.delay, m.idleTime, m.offerCount = w.now, 0, 0, 0, offersPerInterval
}

// maySleep is false for a worker that needs most of a core. The kernel sometimes wakes a thread on the CPU of
// another worker and leaves it there for 100 ms, which only workers with little load absorb.
func (m *workerLoad) maySleep() bool {
	return max(time.Duration(m.slack.Load()), m.idleTime) > loadInterval/3
}
