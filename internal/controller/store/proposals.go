package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

type proposal struct {
	request
	kind                    entryKind
	payload                 []byte
	needsHighWaterMarkCheck bool
	// changeType and memberID describe an entryMembership to Raft.
	changeType raftpb.ConfChangeType
	memberID   uint64

	header   entryHeader
	lastSent time.Time
	// index and result are those of the applied entry.
	index  uint64
	result any
}

// Propose replicates a command and returns the result of the local machine's Apply. A write that is
// interrupted by an election is retried, and applied at most once. The caller must not modify command.
func (s *Store) Propose(ctx context.Context, command []byte) (any, error) {
	if len(command) > MaxCommandSize {
		return nil, newInvalidError("command size %d exceeds the limit of %d bytes", len(command), MaxCommandSize)
	}
	start := time.Now()
	result, err := s.proposeEntry(ctx, &proposal{kind: entryCommand, payload: command, needsHighWaterMarkCheck: true})
	if errors.Is(err, errHighWaterMarkAhead) { // Only once: under load, the PoPs may always be ahead of a slow replica.
		if err = s.checkObservedHighWaterMark(ctx); err == nil {
			result, err = s.proposeEntry(ctx, &proposal{kind: entryCommand, payload: command})
		}
	}
	s.metrics.observeWrite(time.Since(start), err)
	return result, err
}

func (s *Store) proposeEntry(ctx context.Context, p *proposal) (any, error) {
	p.request = newRequest(ctx)
	return s.runRequest(&p.request, ErrUnknownOutcome, func() { s.queued = append(s.queued, p) })
}

func (s *Store) submitProposals() {
	if len(s.queued) == 0 || !s.canReachLeader() {
		return
	}
	term := s.node.BasicStatus().GetTerm()
	var batch []*proposal
	batchSize := 0
	isHighWaterMarkAhead := len(s.listPendingHighWaterMarks()) > 0
	for _, p := range s.queued {
		if isHighWaterMarkAhead && p.needsHighWaterMarkCheck {
			p.done <- outcome{err: errHighWaterMarkAhead}
			continue
		}
		s.sequence++
		p.header = entryHeader{Kind: p.kind, BootID: s.bootID, Sequence: s.sequence, Term: term}
		p.deadline = time.Now().Add(commitTimeout + time.Duration(len(p.payload))*timeoutPerByte)
		s.submitted[s.sequence] = p
		if p.kind == entryMembership {
			s.sendMembershipChange(p)
			continue
		}
		if batch, batchSize = append(batch, p), batchSize+len(p.payload); batchSize >= maxBatchSize {
			s.sendProposals(batch)
			batch, batchSize = nil, 0
		}
	}
	if len(batch) > 0 {
		s.sendProposals(batch)
	}
	s.queued = nil
}

func (p *proposal) encodeEntry() []byte {
	header := p.header
	if header.Kind == entryProbe {
		header.Term = 0
	}
	return append(appendFixed(nil, &header), p.payload...)
}

func (s *Store) buildProposalMessage(batch ...*proposal) *raftpb.Message {
	message := &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(s.options.ID)}
	for _, p := range batch {
		message.Entries = append(message.Entries, &raftpb.Entry{Data: p.encodeEntry()})
	}
	return message
}

func (s *Store) sendProposals(batch []*proposal) {
	if err := s.node.Step(s.buildProposalMessage(batch...)); err != nil {
		for _, p := range batch {
			s.finishProposal(p, outcome{err: fmt.Errorf("%w: the leader is overloaded: %w", ErrRefused, err)})
		}
	}
}

func (s *Store) finishProposal(p *proposal, result outcome) {
	delete(s.submitted, p.header.Sequence)
	p.done <- result
}

func (s *Store) completeProposals(entries []*raftpb.Entry, effects []effect) {
	for i, effect := range effects {
		switch p := s.submitted[effect.header.Sequence]; {
		case p == nil || effect.header.BootID != s.bootID:
		case effect.write == entryID{}:
			s.finishProposal(p, effect.outcome)
		default:
			delete(s.submitted, p.header.Sequence)
			p.index, p.result, s.unconfirmed = entries[i].GetIndex(), effect.outcome.result, append(s.unconfirmed, p)
		}
	}
}

// requeueProposals retries the proposals that can no longer be applied. See entryHeader.Term.
func (s *Store) requeueProposals(appliedTerm uint64) {
	for sequence, p := range s.submitted {
		if p.header.Term < appliedTerm {
			delete(s.submitted, sequence)
			s.queued = append(s.queued, p)
		}
	}
}

func (s *Store) abandonProposal(p *proposal, reason string) {
	s.finishProposal(p, outcome{err: fmt.Errorf("%w: %s", ErrUnknownOutcome, reason)})
}
