package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	// queueTimeout is how long a request waits for a leader while a majority is reachable.
	queueTimeout = 3 * time.Second
	// commitTimeout is how long a small request waits after it was sent to a leader.
	commitTimeout = 8 * time.Second
	// retryInterval paces the operations that Raft may drop silently.
	retryInterval = 500 * time.Millisecond
	// maxBatchSize limits the entries that share a message. One entry may be larger.
	maxBatchSize = 1 << 20
)

// requests holds the callers that wait in Propose and Barrier.
type requests struct {
	sequence    uint64
	queued      []*proposal          // in no log, so they can still be refused
	submitted   map[uint64]*proposal // by sequence
	unconfirmed []*proposal          // applied; see confirmation.go
	reads       []*read

	hasNewReads  bool
	lastReadSent time.Time
}

type outcome struct {
	result any
	err    error
}

type request struct {
	ctx      context.Context
	deadline time.Time
	done     chan outcome // receives once
}

func newRequest(ctx context.Context) request {
	return request{ctx: ctx, deadline: time.Now().Add(queueTimeout), done: make(chan outcome, 1)}
}

func (r *request) isExpired() bool { return r.ctx.Err() != nil || time.Now().After(r.deadline) }

func newInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w: %s", ErrRefused, ErrInvalid, fmt.Sprintf(format, arguments...))
}

// runRequest calls enqueue in the event loop and waits. If the wait is interrupted, the error wraps interruptErr.
func (s *Store) runRequest(r *request, interruptErr error, enqueue func()) (any, error) {
	if err := errors.Join(r.ctx.Err(), context.Cause(s.lifetime)); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	s.postEvent(func() {
		if s.isServing() && !s.isStopping() {
			enqueue()
		} else {
			s.refuseRequest(r)
		}
	})
	select {
	case outcome := <-r.done:
		return outcome.result, outcome.err
	case <-r.ctx.Done():
	case <-s.lifetime.Done():
	}
	if len(r.done) > 0 {
		outcome := <-r.done
		return outcome.result, outcome.err
	}
	return nil, fmt.Errorf("%w: %w", interruptErr, errors.Join(r.ctx.Err(), context.Cause(s.lifetime)))
}

func (s *Store) refuseRequest(r *request) {
	r.done <- outcome{err: fmt.Errorf("%w: %s", ErrRefused, s.describeFailure())}
}

func (s *Store) describeFailure() string {
	switch {
	case s.isStopping():
		return "this replica is stopping"
	case s.state == StateNoMajority:
		return "no majority of intact replicas is reachable"
	case s.state == StateRecovering && s.isUnconfirmedCopy():
		return unconfirmedCopyMessage
	case s.state == StateRecovering:
		return "this replica's data directory is empty or rolled back, and it has not caught up from an intact majority"
	case s.state == StateDiverged:
		return "this replica has committed entries that the leader lacks"
	case s.state == StateDiskStall:
		return "a disk write on this replica has timed out"
	case s.state == StateRemoved:
		return "this replica was removed from the cluster"
	default:
		return "timeout while waiting for the leader"
	}
}

// canReachLeader reports whether a message to the leader would be sent now.
func (s *Store) canReachLeader() bool {
	if s.state == StateLeader {
		return s.node.BasicStatus().LeadTransferee == raft.None
	}
	leader := s.peers[s.node.BasicStatus().Lead]
	return s.state == StateFollower && leader != nil && leader.bulk.isConnected.Load()
}

func (s *Store) expireRequests() {
	refuseIfExpired := func(r *request) bool {
		isExpired := !s.isServing() || r.isExpired()
		if isExpired {
			s.refuseRequest(r)
		}
		return isExpired
	}
	s.queued = slices.DeleteFunc(s.queued, func(p *proposal) bool { return refuseIfExpired(&p.request) })
	s.reads = slices.DeleteFunc(s.reads, func(r *read) bool { return refuseIfExpired(&r.request) })
	s.unconfirmed = slices.DeleteFunc(s.unconfirmed, func(p *proposal) bool {
		isExpired := !s.isServing() || p.isExpired()
		if isExpired {
			s.abandonProposal(p, s.describeFailure())
		}
		return isExpired
	})
	for _, p := range s.submitted {
		if !s.isServing() || p.isExpired() {
			s.abandonProposal(p, s.describeFailure())
		} else if p.kind == entryMembership && time.Since(p.lastSent) >= retryInterval {
			s.sendMembershipChange(p)
		}
	}
}
