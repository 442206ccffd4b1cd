package store

import (
	"encoding/json"
	"fmt"
	"time"
)

// highWaterMarkTimeout is how long a replica that starts without all voters waits for PoPs. A PoP needs up to 1 s
// to notice the restart, then 0.5 s and three round trips to connect.
const highWaterMarkTimeout = 3 * time.Second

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

// hasAskedPoPs reports whether every PoP has reported what it holds, or highWaterMarkTimeout has passed.
func (s *Store) hasAskedPoPs() bool {
	if s.majorityContactTime.IsZero() {
		s.majorityContactTime = time.Now()
	}
	return s.options.HasAllHighWaterMarks == nil || time.Since(s.majorityContactTime) >= highWaterMarkTimeout ||
		s.appliedIndex >= s.node.BasicStatus().GetCommit() && s.options.HasAllHighWaterMarks()
}
