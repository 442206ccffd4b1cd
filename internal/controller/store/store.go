package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

var errStopped = errors.New("the replica has stopped")

// Store is one replica. Its exported methods are safe for concurrent use.
//
// One goroutine, the event loop in Run, owns Raft and never blocks. The disk, the state machine and each
// connection have their own goroutines, so heartbeats continue during a large write.
type Store struct {
	options Options
	bootID  uint64
	disk    *disk
	metrics metrics
	hello   atomic.Pointer[hello]
	status  atomic.Pointer[Status]
	events  chan func()
	workers sync.WaitGroup
	// lifetime outlasts Run's context by the leadership transfer. stop ends it, with Run's error.
	lifetime context.Context
	stop     context.CancelCauseFunc

	highWaterMarks
	writeProgress atomic.Pointer[writeProgress]
	// singleHellos has the IDs for which sendSingleHello is running.
	singleHellos sync.Map

	// The remaining fields belong to the event loop.
	node  *raft.RawNode
	state State
	peers map[uint64]*peer
	// removedPeers are still connected, so that they learn when their removal is stored as committed.
	removedPeers map[*peer]bool

	marker   marker
	position position // the durable position
	// storedCommitIndex is the commit index that was stored with the entries. Raft's own can be ahead of the
	// disk, and then covers stored entries that are about to be replaced.
	storedCommitIndex uint64
	// hasState is false until the replica has loaded or been sent a snapshot.
	hasState           bool
	lastAdoptionTime   time.Time
	requestsLeadership bool // see logSummary
	// hasUnsavedRecords is set when marker.Peers changes, which is too frequent for a sync of its own.
	hasUnsavedRecords bool

	nextBatch     diskBatch
	nextResponses []*raftpb.Message // released when nextBatch is durable
	diskDeadline  time.Time         // zero while the disk is idle

	cluster                       clusterState // includes the entries in machineTasks
	machineTasks                  []func()
	appliedTerm, appliedIndex     uint64
	uncompactedSize, snapshotSize int
	compactionSize                int

	lastProbe   position
	probeReport probeReport

	popContact PoPContact
	// bestPoPContactTime is the last time at which this replica did not lead, or no peer reached more PoPs.
	bestPoPContactTime time.Time

	verification
	election
	requests
}

// Open loads a replica and restores the machine from its snapshot. The caller must then call Run.
// An empty data directory is valid: the replica waits until the cluster sends it the state.
func Open(options Options) (*Store, error) {
	if options.ID == 0 {
		return nil, errors.New("replica ID must not be 0")
	}
	disk, stored, err := openDisk(options.Directories)
	if err != nil {
		return nil, err
	}
	s := &Store{
		options: options, bootID: rand.Uint64() | 1, disk: disk, marker: stored, metrics: newMetrics(),
		events: make(chan func(), 1024), peers: map[uint64]*peer{}, removedPeers: map[*peer]bool{}, compactionSize: defaultCompactionSize,
		state: StateStopped, requests: requests{submitted: map[uint64]*proposal{}}, probeReport: probeReport{},
	}
	if err := s.loadState(); err != nil {
		disk.close()
		return nil, fmt.Errorf("load %s: %w", disk.getLogPath(), err)
	}
	s.lifetime, s.stop = context.WithCancelCause(context.Background())
	s.publishStatus()
	return s, nil
}

func (s *Store) loadState() error {
	if err := errors.Join(s.checkMarker(), s.checkSuperseded()); err != nil {
		return err
	}
	snapshot, cluster, state, err := s.disk.loadSnapshot()
	if err != nil {
		return err
	}
	if s.hasState = !raft.IsEmptySnap(snapshot); s.hasState {
		if err := s.options.Machine.Restore(cluster.Generation, state); err != nil {
			return err
		}
	}
	// The rewrite drops a torn tail, and syncs records that a killed process left in the page cache.
	if err := s.disk.rewriteLog(snapshot); err != nil {
		return err
	}
	if err := s.disk.storeBatch(diskBatch{marker: s.marker, isMarkerDirty: true}); err != nil {
		return err
	}
	s.cluster, s.snapshotSize = cluster, len(state)
	s.setLastAcceptedWrite(cluster.SnapshotWrite)
	s.appliedTerm, s.appliedIndex = snapshot.Metadata.GetTerm(), snapshot.Metadata.GetIndex()
	s.publishCluster()
	s.storeHello(cluster.Membership)
	s.node, err = raft.NewRawNode(&raft.Config{
		ID:                        s.options.ID,
		Storage:                   s.disk.memory,
		Applied:                   s.appliedIndex,
		AsyncStorageWrites:        true,
		HeartbeatTick:             heartbeatTicks,
		ElectionTick:              int(transferTimeout / tickInterval),
		PreVote:                   true,
		CheckQuorum:               true,
		StepDownOnRemoval:         true,
		MaxSizePerMsg:             maxBatchSize,
		MaxInflightMsgs:           sendQueueLength / 4,
		MaxInflightBytes:          MaxCommandSize,
		MaxUncommittedEntriesSize: 4 * MaxCommandSize,
		Logger:                    &raft.DefaultLogger{Logger: slog.NewLogLogger(s.options.Logger.Handler(), slog.LevelDebug)},
	})
	if err != nil {
		return err
	}
	s.advanceTerm(s.marker.Floor.Term)
	return nil
}

// Run serves until ctx ends, transfers the leadership if it has it, and releases all resources.
// It returns early, with an error, when the disk or the state machine fails.
func (s *Store) Run(ctx context.Context) error {
	machineTasks := make(chan func())
	s.workers.Go(func() {
		for task := range machineTasks {
			if s.lifetime.Err() == nil { // No command may follow a failed restore.
				task()
			}
		}
	})
	s.workers.Go(s.acceptConnections)
	defer context.AfterFunc(ctx, func() { s.postEvent(s.beginShutdown) })()

	s.startTime, s.bestPoPContactTime = time.Now(), time.Now()
	s.election = election{timerStart: time.Now(), lastLeaderTerm: s.marker.Floor.Term}
	s.updatePeers(s.cluster.Membership)
	s.runEventLoop(machineTasks)

	s.state = StateStopped
	s.publishStatus()
	close(machineTasks)
	s.options.Listener.Close()
	s.workers.Wait()
	s.disk.close()
	if err := context.Cause(s.lifetime); !errors.Is(err, errStopped) {
		return err
	}
	return nil
}

func (s *Store) runEventLoop(machineTasks chan<- func()) {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for tickCount := 0; s.lifetime.Err() == nil; {
		s.checkPeerLogs()
		s.acknowledgeConfirmedWrites()
		s.updateState()
		s.submitProposals()
		s.submitReads()
		for s.node.HasReady() {
			s.handleReady(s.node.Ready())
		}
		s.startDiskBatch()
		s.publishCluster()

		var taskReceiver chan<- func()
		var task func()
		if len(s.machineTasks) > 0 {
			taskReceiver, task = machineTasks, s.machineTasks[0]
		}
		select {
		case taskReceiver <- task:
			s.machineTasks[0], s.machineTasks = nil, s.machineTasks[1:]
		case event := <-s.events:
			event()
			for range len(s.events) { // Queued events share one Ready.
				(<-s.events)()
			}
		case <-ticker.C:
			tickCount++
			s.handleTick(tickCount)
		case <-s.lifetime.Done():
		}
	}
}

func (s *Store) handleTick(tickCount int) {
	s.tickElection()
	s.tickDivergence()
	s.tickProgress()
	s.tickClock()
	s.updateProbeReport()
	s.expireRequests()
	if tickCount%heartbeatTicks == 0 {
		s.sendPeriodicFrames()
	}
	if tickCount%int(retryInterval/tickInterval) == 0 {
		s.promoteLearner()
		s.tickPoPContact()
		if s.hasUnsavedRecords {
			s.hasUnsavedRecords, s.nextBatch.isMarkerDirty = false, true
		}
	}
	s.publishStatus()
}

// postEvent runs event in the event loop, unless the replica stops first.
func (s *Store) postEvent(event func()) {
	select {
	case s.events <- event:
	case <-s.lifetime.Done():
	}
}

// stepNode passes a message to Raft. Raft rejects only messages that it would be correct to lose.
func (s *Store) stepNode(message *raftpb.Message) {
	if err := s.node.Step(message); err != nil {
		s.options.Logger.Debug("Raft message ignored", "type", message.GetType(), "from", message.GetFrom(), "error", err)
	}
}
