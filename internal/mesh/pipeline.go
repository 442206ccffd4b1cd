package mesh

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"vasterline.dev/vasterline/internal/drop"
	"vasterline.dev/vasterline/internal/session"
	"vasterline.dev/vasterline/internal/udpio"
)

// One flow stays on one worker, so one core would limit it. When long trains keep it busy, the
// worker therefore runs on several goroutines. Each takes a batch through all steps, which keeps it
// in that core's cache. They read, handle and send in the order of the batches, and verify and seal
// in parallel (journal/forwarding-designs.md).
const (
	// MaxRunners is the most goroutines of one worker.
	MaxRunners = 3
	// A worker gets another runner for each loadPerRunner of every loadInterval that it spends on long
	// batches. Runners poll instead of waiting, because a wake-up takes as long as a batch.
	loadInterval  = 4 * time.Millisecond
	loadPerRunner = loadInterval / 2
	// A further runner ends when the node has had no idle core for maxSaturationTime.
	maxSaturationTime = 500 * time.Microsecond
	// maxSpinTime outlasts one step of a batch. A runner parks only if the one before it is not running.
	maxSpinTime = 300 * time.Microsecond
)

// BatchKind describes the result of a read.
type BatchKind uint8

// Batch kinds.
const (
	BatchEmpty BatchKind = iota
	BatchOrdinary
	// BatchLong has so many bytes per system call that the ciphers are much of its cost.
	BatchLong
)

// Source is the input of a worker. It has one set of buffers for each index below MaxRunners.
type Source interface {
	// ReadBatch is called for one batch at a time.
	ReadBatch(bufferIndex int, mayWait bool) (BatchKind, error)
	// PrepareBatch does work of HandleBatch in advance. Calls are concurrent, and may be omitted.
	PrepareBatch(bufferIndex int)
	// HandleBatch is called for one batch at a time, in order. Only it may use the worker.
	HandleBatch(bufferIndex int)
}

// sequencer is a lock that is granted in the order of the callers' tickets, starting with 0.
type sequencer struct {
	current     atomic.Uint64
	parkedCount atomic.Int32
	mutex       sync.Mutex
	advanced    sync.Cond
}

// lock adds the time that it waits to waitTime.
func (s *sequencer) lock(ticket uint64, waitTime *time.Duration) {
	if s.current.Load() == ticket {
		return
	}
	start := time.Now()
	defer func() { *waitTime += time.Since(start) }()
	for time.Since(start) < maxSpinTime {
		if s.current.Load() == ticket {
			return
		}
		yieldCore()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.parkedCount.Add(1)
	for s.current.Load() != ticket {
		s.advanced.Wait()
	}
	s.parkedCount.Add(-1)
}

func (s *sequencer) unlock() {
	if s.current.Add(1); s.parkedCount.Load() > 0 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.advanced.Broadcast()
	}
}

// yieldCore belongs in every polling loop. The kernel may queue a woken thread behind the caller even
// while another core is idle, and the pipeline then stalls for a time slice.
func yieldCore() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }

// pipeline orders the runners of one worker.
type pipeline struct {
	source                     Source
	reading, handling, sending sequencer
	readCount                  atomic.Uint64
	// batchCount is guarded by reading.
	batchCount uint64
	// workTime has been spent on long batches since intervalStart, and load is its moving average per
	// loadInterval. They are guarded by sending.
	workTime, intervalStart, load time.Duration
	// maxRunnerIndex follows from load.
	maxRunnerIndex atomic.Int32
	runners        [MaxRunners]*runner
	// activeRunners is a bitmap by index. Runner 0 is the goroutine of RunSource.
	activeRunners atomic.Uint32
	group         sync.WaitGroup
}

// runner holds the buffers of one goroutine of a worker.
type runner struct {
	index int
	// run is bound once, so that starting the runner does not allocate.
	run func()
	// trains are those of the runner's batch that are not expedited, and messages their sealed form.
	trains   []finishedTrain
	messages []udpio.Message
	unsealed []recordLocation
	scratch  session.Scratch
}

func (r *runner) addTrain(finished finishedTrain) {
	start := len(r.unsealed)
	r.unsealed = append(r.unsealed, finished.unsealed...)
	clear(finished.unsealed)
	finished.unsealed = r.unsealed[start:]
	r.trains = append(r.trains, finished)
}

// RunSource processes the batches of source until a read fails.
func (w *Worker) RunSource(source Source) error {
	p := &w.pipeline
	for _, step := range [...]*sequencer{&p.reading, &p.handling, &p.sending} {
		step.advanced.L = &step.mutex
	}
	p.source, p.runners[0] = source, &runner{}
	p.activeRunners.Store(1)
	w.node.busyCount.Add(1)
	defer p.group.Wait()
	// A read beside other runners may have consumed a Wake, so the next one does not wait.
	for wasAlone := false; ; {
		w.startRunner()
		isAlone := p.activeRunners.Load() == 1
		if err := w.runBatch(p.runners[0], isAlone, isAlone && wasAlone); err != nil {
			return err
		}
		wasAlone = isAlone
	}
}

func (w *Worker) runBatch(r *runner, isAlone, mayWait bool) error {
	p := &w.pipeline
	var startedAt, waitTime time.Duration
	p.reading.lock(p.readCount.Add(1)-1, &waitTime)
	kind, err := w.readBatch(r, mayWait)
	ticket := p.batchCount
	// An empty batch only runs timers, which any other batch in the pipeline does too.
	if err != nil || kind == BatchEmpty && (r.index > 0 || p.sending.current.Load() != ticket) {
		p.reading.unlock()
		yieldCore()
		return err
	}
	p.batchCount++
	p.reading.unlock()

	if kind == BatchLong {
		startedAt, waitTime = w.node.Now(), 0
	}
	if !isAlone {
		p.source.PrepareBatch(r.index)
	}
	p.handling.lock(ticket, &waitTime)
	// The pool returns its newest buffer first, so the runner gets those in its own cache back.
	for _, sent := range r.messages {
		w.trains.pool.addFreeBuffer(sent.Data)
	}
	if w.runner = nil; !isAlone {
		w.runner = r
	}
	w.now = w.node.Now()
	p.source.HandleBatch(r.index)
	p.handling.unlock()

	r.messages = r.messages[:0]
	for _, finished := range r.trains {
		r.messages = append(r.messages, finished.seal(&r.scratch))
	}
	clear(r.trains)
	r.trains, r.unsealed = r.trains[:0], r.unsealed[:0]
	p.sending.lock(ticket, &waitTime)
	if len(r.messages) > 0 {
		w.node.Drops.Add(drop.SendFailed, w.conn.Send(r.messages))
	}
	if kind == BatchLong {
		p.workTime += w.node.Now() - startedAt - waitTime
	}
	if kind == BatchLong || p.maxRunnerIndex.Load() > 0 {
		p.updateLoad(w.node.Now())
	}
	p.sending.unlock()
	return nil
}

func (p *pipeline) updateLoad(now time.Duration) {
	const smoothingTime = 4 * loadInterval
	if elapsed := now - p.intervalStart; elapsed >= loadInterval {
		p.load += (p.workTime*loadInterval/elapsed - p.load) * min(elapsed, smoothingTime) / smoothingTime
		p.workTime, p.intervalStart = 0, now
		p.maxRunnerIndex.Store(int32(min(p.load/loadPerRunner, MaxRunners-1)))
	}
}

func (w *Worker) readBatch(r *runner, mayWait bool) (BatchKind, error) {
	if mayWait {
		w.node.busyCount.Add(-1)
		defer w.node.busyCount.Add(1)
	}
	return w.pipeline.source.ReadBatch(r.index, mayWait)
}

// startRunner adds a runner if the load needs one. One core must stay idle, because the runtime
// wakes the other workers only from there, or else every 10 ms.
func (w *Worker) startRunner() {
	p := &w.pipeline
	index := bits.TrailingZeros32(^p.activeRunners.Load())
	if index > int(p.maxRunnerIndex.Load()) || w.node.countIdleCores() < 2 {
		return
	}
	p.activeRunners.Or(1 << index)
	if p.runners[index] == nil {
		added := &runner{index: index}
		added.run = func() { w.runWhileLoaded(added) }
		p.runners[index] = added
	}
	w.node.busyCount.Add(1)
	p.group.Add(1)
	go p.runners[index].run()
	// An idle P sleeps before it steals the newest goroutine of a busy one, so the runner must not be that.
	go func() {}()
}

// runWhileLoaded ends at an error, which runner 0 then gets too.
func (w *Worker) runWhileLoaded(r *runner) {
	for deadline := w.node.Now() + maxSaturationTime; r.index <= int(w.pipeline.maxRunnerIndex.Load()); {
		now := w.node.Now()
		if w.node.countIdleCores() > 0 {
			deadline = now + maxSaturationTime
		}
		if now > deadline || w.runBatch(r, false, false) != nil {
			break
		}
	}
	w.node.busyCount.Add(-1)
	w.pipeline.activeRunners.And(^uint32(1 << r.index))
	w.pipeline.group.Done()
}

func (n *Node) countIdleCores() int { return n.coreCount - int(n.busyCount.Load()) }
