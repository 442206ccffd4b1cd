package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"
)

// highWaterMarkTimeout is how long a replica that starts without all voters waits for PoPs. A PoP needs up to 1 s
// to notice the restart, then 0.5 s and three round trips to connect.
const highWaterMarkTimeout = 3 * time.Second

// errHighWaterMarkAhead returns a command to Propose, which checks the high-water mark before it tries again.
var errHighWaterMarkAhead = errors.New("a PoP is ahead of this replica")

// fence is the proof that the cluster lost data.
type fence struct {
	HighWaterMark
	// Replica names the replica that holds the data. If it is empty, a PoP holds HighWaterMark.
	Replica string `json:"replica,omitempty"`
	// BaseIndex is the index of the state that lacked the data.
	BaseIndex uint64 `json:"base_index,omitempty"`
}

func newFenceProposal(proof fence, base clusterState) *proposal {
	proof.BaseIndex = base.History.Last.Index
	return &proposal{kind: entryFence, payload: encodeJSON(proof)}
}

// applyFence ignores a proof that an adoption has overtaken.
func (c *clusterState) applyFence(payload []byte) error {
	proof := &fence{}
	err := json.Unmarshal(payload, proof)
	if proof.Generation >= c.getHighestGeneration() && proof.BaseIndex >= c.History.AdoptionIndex {
		c.Fence = proof
	}
	return err
}

func (c *clusterState) checkFence() error {
	switch {
	case c.Fence == nil:
		return nil
	case c.Fence.Replica != "":
		return fmt.Errorf("%w: %w: replica %q holds writes that the others lack; if this lasts, they conflict with later writes, and the cluster must be restored",
			ErrRefused, ErrFenced, c.Fence.Replica)
	default:
		return fmt.Errorf("%w: %w: a PoP holds generation %d, term %d, revision %d; start every replica, or restore the cluster from a backup",
			ErrRefused, ErrFenced, c.Fence.Generation, c.Fence.Term, c.Fence.Revision)
	}
}

// ObserveHighWaterMark makes every unanswered read and unsent write on this replica pass CheckHighWaterMark first.
func (s *Store) ObserveHighWaterMark(highWaterMark HighWaterMark) {
	s.highWaterMarkMutex.Lock()
	defer s.highWaterMarkMutex.Unlock()
	if highest := &s.highestHighWaterMark; highWaterMark.Generation > highest.Generation {
		*highest = highWaterMark
	} else if highWaterMark.Generation == highest.Generation {
		highest.Term, highest.Revision = max(highest.Term, highWaterMark.Term), max(highest.Revision, highWaterMark.Revision)
	}
}

func (s *Store) getHighestHighWaterMark() HighWaterMark {
	s.highWaterMarkMutex.Lock()
	defer s.highWaterMarkMutex.Unlock()
	return s.highestHighWaterMark
}

// isTermUsed reports whether a PoP has followed a leader of term. Before this replica's own leadership,
// that is a leader which a rollback erased, and whose epoch numbers must not repeat.
func (s *Store) isTermUsed(term uint64) bool {
	highWaterMark := s.getHighestHighWaterMark()
	return highWaterMark.Generation == s.cluster.Generation && highWaterMark.Term == term
}

// checkObservedHighWaterMark returns only errors that wrap ErrRefused.
func (s *Store) checkObservedHighWaterMark(ctx context.Context) error {
	err := s.CheckHighWaterMark(ctx, s.getHighestHighWaterMark())
	if errors.Is(err, ErrUnknownOutcome) { // That is the outcome of the fence, not of the caller's request.
		return fmt.Errorf("%w: %w", ErrRefused, ErrFenced)
	}
	return err
}

// hasAskedPoPs reports whether every PoP has reported what it holds, or highWaterMarkTimeout has passed.
func (s *Store) hasAskedPoPs() bool {
	if s.majorityContactTime.IsZero() {
		s.majorityContactTime = time.Now()
	}
	return s.options.HasAllHighWaterMarks == nil || time.Since(s.majorityContactTime) >= highWaterMarkTimeout ||
		s.appliedIndex >= s.node.BasicStatus().GetCommit() && s.options.HasAllHighWaterMarks()
}

// CheckHighWaterMark compares what a PoP holds with the cluster's state. If the PoP is ahead of a linearizable
// read, a majority has lost data: CheckHighWaterMark then fences the cluster, which refuses service until
// an adoption or Restore, and returns ErrFenced. Any other error means that the check must be repeated.
// It does no I/O when the high-water mark is not ahead of this replica.
func (s *Store) CheckHighWaterMark(ctx context.Context, highWaterMark HighWaterMark) error {
	if status := s.Status(); !s.isHighWaterMarkAhead(highWaterMark, status.Generation, status.Term) {
		return nil
	}
	view, err := s.readCluster(ctx)
	if err != nil || !s.isHighWaterMarkAhead(highWaterMark, view.cluster.Generation, view.term) {
		return err
	}
	if view.cluster.Fence != nil && highWaterMark.Generation <= view.cluster.getHighestGeneration() {
		return view.cluster.checkFence()
	}
	_, err = s.proposeEntry(ctx, newFenceProposal(fence{HighWaterMark: highWaterMark}, view.cluster))
	return err
}

func (s *Store) isHighWaterMarkAhead(highWaterMark HighWaterMark, generation uint8, term uint64) bool {
	return highWaterMark.Generation > generation ||
		highWaterMark.Generation == generation && (highWaterMark.Term > term || highWaterMark.Revision > s.options.Machine.Revision())
}
