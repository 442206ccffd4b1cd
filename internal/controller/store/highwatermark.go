package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
)

// errHighWaterMarkAhead returns a command to Propose, which checks the high-water mark before it tries again.
var errHighWaterMarkAhead = errors.New("a PoP is ahead of this replica")

// highWaterMarks is what any goroutine needs to compare the PoPs with this replica.
type highWaterMarks struct {
	// committedCluster is never behind the machine.
	committedCluster atomic.Pointer[clusterState]

	highWaterMarkMutex   sync.Mutex
	highestHighWaterMark HighWaterMark
	// pendingHighWaterMarks has the newest of each term and history, while it is ahead of this replica.
	pendingHighWaterMarks []HighWaterMark
}

// publishCluster must precede the machine tasks of the entries in s.cluster.
func (s *Store) publishCluster() {
	if published := s.committedCluster.Load(); published == nil || published.History.Last != s.cluster.History.Last {
		s.committedCluster.Store(new(s.cluster))
	}
}

// FindCommittedTerm returns the term of the last committed entry, or 0 if this replica's state may be rolled back.
func (s *Store) FindCommittedTerm() uint64 {
	status, cluster := s.Status(), s.committedCluster.Load()
	isIntact := status.IsServing() || status.State == StateElecting || status.State == StateNoMajority
	if !isIntact || cluster.Fence != nil || len(s.listPendingHighWaterMarks()) > 0 {
		return 0
	}
	return cluster.History.Last.Term
}

// ObserveHighWaterMark makes every unanswered read and unsent write on this replica pass CheckHighWaterMark first.
func (s *Store) ObserveHighWaterMark(observed HighWaterMark) {
	s.highWaterMarkMutex.Lock()
	defer s.highWaterMarkMutex.Unlock()
	if highest := &s.highestHighWaterMark; observed.Generation > highest.Generation {
		*highest = observed
	} else if observed.Generation == highest.Generation {
		highest.Term, highest.Revision = max(highest.Term, observed.Term), max(highest.Revision, observed.Revision)
	}
	for index := range s.pendingHighWaterMarks {
		if pending := &s.pendingHighWaterMarks[index]; pending.Generation == observed.Generation && pending.Term == observed.Term &&
			pending.LastWrite.Term == observed.LastWrite.Term && pending.LastWrite.TermDigest == observed.LastWrite.TermDigest {
			pending.Revision, pending.LastWrite.Index = max(pending.Revision, observed.Revision), max(pending.LastWrite.Index, observed.LastWrite.Index)
			return
		}
	}
	s.pendingHighWaterMarks = append(s.pendingHighWaterMarks, observed)
}

func (s *Store) getHighestHighWaterMark() HighWaterMark {
	s.highWaterMarkMutex.Lock()
	defer s.highWaterMarkMutex.Unlock()
	return s.highestHighWaterMark
}

// listPendingHighWaterMarks returns the observed high-water marks that are ahead of this replica.
func (s *Store) listPendingHighWaterMarks() []HighWaterMark {
	s.highWaterMarkMutex.Lock()
	defer s.highWaterMarkMutex.Unlock()
	s.pendingHighWaterMarks = slices.DeleteFunc(s.pendingHighWaterMarks, func(pending HighWaterMark) bool {
		return !s.isHighWaterMarkAhead(pending, s.committedCluster.Load(), s.Status().Term)
	})
	return slices.Clone(s.pendingHighWaterMarks)
}

// isTermUsed reports whether a PoP has followed a leader of term. Before this replica's own leadership,
// that is a leader which a rollback erased, and whose epoch numbers must not repeat.
func (s *Store) isTermUsed(term uint64) bool {
	highWaterMark := s.getHighestHighWaterMark()
	return highWaterMark.Generation == s.cluster.Generation && highWaterMark.Term == term
}

// checkObservedHighWaterMark returns only errors that wrap ErrRefused.
func (s *Store) checkObservedHighWaterMark(ctx context.Context) error {
	for _, pending := range s.listPendingHighWaterMarks() {
		err := s.CheckHighWaterMark(ctx, pending)
		if errors.Is(err, ErrUnknownOutcome) { // That is the outcome of the fence, not of the caller's request.
			return fmt.Errorf("%w: %w", ErrRefused, ErrFenced)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// CheckHighWaterMark compares what a PoP holds with the cluster's state. If the PoP has something that a linearizable
// read lacks, a majority has lost data: CheckHighWaterMark then fences the cluster, which refuses service until
// an adoption or Restore, and returns ErrFenced. Any other error means that the check must be repeated.
// It does no I/O when the high-water mark is not ahead of this replica.
func (s *Store) CheckHighWaterMark(ctx context.Context, highWaterMark HighWaterMark) error {
	cluster, term := s.committedCluster.Load(), s.Status().Term
	if cluster.isFromEarlierRestore(highWaterMark) && highWaterMark.Term >= term {
		s.postEvent(func() { s.advanceTerm(highWaterMark.Term + 1) }) // Otherwise the PoP's epoch would exceed the leader's.
		return fmt.Errorf("%w: an earlier restore has used term %d of generation %d", ErrRefused, highWaterMark.Term, highWaterMark.Generation)
	}
	if !s.isHighWaterMarkAhead(highWaterMark, cluster, term) {
		return nil
	}
	view, err := s.readCluster(ctx)
	if err != nil || !s.isHighWaterMarkAhead(highWaterMark, &view.cluster, view.term) {
		return err
	}
	if view.cluster.Fence != nil && highWaterMark.Generation <= view.cluster.getHighestGeneration() {
		return view.cluster.checkFence()
	}
	_, err = s.proposeEntry(ctx, newFenceProposal(fence{HighWaterMark: highWaterMark}, view.cluster))
	return err
}

// isFromEarlierRestore reports whether another host was restored to the same generation before this cluster.
func (c *clusterState) isFromEarlierRestore(highWaterMark HighWaterMark) bool {
	return highWaterMark.Generation == c.Generation && highWaterMark.Revision < c.FirstRevision
}

func (s *Store) isHighWaterMarkAhead(highWaterMark HighWaterMark, cluster *clusterState, term uint64) bool {
	if highWaterMark.Generation != cluster.Generation || cluster.isFromEarlierRestore(highWaterMark) {
		return highWaterMark.Generation > cluster.Generation
	}
	// A rolled-back cluster reaches the same term and revision again, but never the same write.
	return highWaterMark.Term > term || highWaterMark.Revision > s.options.Machine.Revision() ||
		highWaterMark.LastWrite != WriteID{} && !cluster.History.reflectsEntry(entryID(highWaterMark.LastWrite))
}
