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
)

// workerLoad measures one worker, in intervals.
type workerLoad struct {
	intervalStart time.Duration
	// These are totals of the current interval.
	messageCount int
	delay        time.Duration
	busyUntil    time.Duration
	// offerCount is how many more sites the worker may offer to others in this interval.
	offerCount int

	// Other workers read these.
	_      cpu.CacheLinePad
	isBusy atomic.Bool
	// meanDelay is how long messages wait for the worker. Idle time would say less: a worker fills it
	// with shorter turns long before it is overloaded.
	meanDelay atomic.Int64
	_         cpu.CacheLinePad
}

// recordMessages counts the messages of a batch, and starts the next interval when it is due.
func (w *Worker) recordMessages(messages []udpio.Message) {
	m := &w.load
	for index := range messages {
		m.delay += messages[index].Age
	}
	elapsed := w.now - m.intervalStart
	if m.messageCount += len(messages); elapsed < loadInterval {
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
	case wasBusy && !isBusy:
		w.node.cores.AddBusy(-1)
	}
	m.isBusy.Store(w.now < m.busyUntil)
	m.meanDelay.Store(int64(m.delay) / int64(max(m.messageCount, 1)))
	m.intervalStart, m.messageCount, m.delay, m.offerCount = w.now, 0, 0, offersPerInterval
}
