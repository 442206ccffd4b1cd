package traffic

import (
	"container/heap"
	"runtime"
	"sync"
	"time"

	"vasterline.dev/vasterline/internal/lab/evidence"
	"vasterline.dev/vasterline/internal/lab/plan"
)

const (
	// minSleep batches the packets of a busy generator: a wake-up costs more than a packet.
	minSleep = 500 * time.Microsecond
	// standbyInterval is how often the standby thread wakes, and the lateness at which it sends.
	standbyInterval = 1500 * time.Microsecond
)

// generator merges the schedules of many flows, so that one timer serves them all. It is open loop:
// a late packet is still sent and does not shift the later ones.
type generator struct {
	flows []plan.Flow
	// mutex guards cursors and serializes the calls of send.
	mutex   sync.Mutex
	cursors cursorHeap
}

// cursor is the next packet of one flow.
type cursor struct {
	dueTime        time.Duration
	flow, sequence int
}

// cursorHeap has a constant size: a finished flow stays in it, due at evidence.Forever.
type cursorHeap []cursor

func (h cursorHeap) Len() int           { return len(h) }
func (h cursorHeap) Less(i, j int) bool { return h[i].dueTime < h[j].dueTime }
func (h cursorHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (cursorHeap) Push(any)             { panic("cursorHeap has a constant size") }
func (cursorHeap) Pop() any             { panic("cursorHeap has a constant size") }

// newGenerator schedules the flows whose source site satisfies isLocal.
func newGenerator(flows []plan.Flow, isLocal func(site int) bool) *generator {
	g := &generator{flows: flows, cursors: cursorHeap{{dueTime: evidence.Forever}}}
	for index := range flows {
		if flow := &flows[index]; flow.PacketCount > 0 && isLocal(flow.Source) {
			g.cursors = append(g.cursors, cursor{dueTime: flow.Start, flow: index})
		}
	}
	heap.Init(&g.cursors)
	return g
}

// run sends every packet. origin is the clock reading of time 0.
func (g *generator) run(origin time.Duration, send func(flow, sequence int)) {
	for dueTime := time.Duration(0); dueTime != evidence.Forever; {
		time.Sleep(max(origin+dueTime-evidence.ReadClock(), minSleep))
		g.mutex.Lock()
		dueTime = g.sendDuePackets(evidence.ReadClock()-origin, send)
		g.mutex.Unlock()
	}
}

// runStandby sends the packets for which run is late, because its thread is busy or descheduled. It
// keeps its processor while it sleeps: an idle one would make the runtime wake a thread for each edge.
func (g *generator) runStandby(origin time.Duration, send func(flow, sequence int)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + 1))
	for dueTime := time.Duration(0); dueTime != evidence.Forever; evidence.SleepThread(standbyInterval) {
		if !g.mutex.TryLock() {
			continue
		}
		now := evidence.ReadClock() - origin
		dueTime = g.cursors[0].dueTime
		isLate := now-standbyInterval > dueTime
		if isLate {
			g.sendDuePackets(now, send)
		}
		g.mutex.Unlock()
		if isLate {
			runtime.Gosched() // the edges that it woke are queued on this processor
		}
	}
}

// sendDuePackets calls send for each packet that is due at now, and returns the next due time.
func (g *generator) sendDuePackets(now time.Duration, send func(flow, sequence int)) time.Duration {
	for next := &g.cursors[0]; next.dueTime <= now; heap.Fix(&g.cursors, 0) {
		send(next.flow, next.sequence)
		next.sequence++
		next.dueTime = evidence.Forever
		if flow := &g.flows[next.flow]; next.sequence < flow.PacketCount {
			next.dueTime = flow.DueTime(next.sequence)
		}
	}
	return g.cursors[0].dueTime
}
