package store

import (
	"time"
)

// Status returns this replica's view of the cluster as of the last tick. The caller must not modify it.
func (s *Store) Status() Status { return *s.status.Load() }

func (s *Store) publishStatus() {
	basic := s.node.BasicStatus()
	status := &Status{
		ID: s.options.ID, State: s.state, Generation: s.marker.Generation, Term: basic.GetTerm(),
		LeaderID: basic.Lead, CommitIndex: basic.GetCommit(), AppliedIndex: s.appliedIndex, confirmedIndex: s.computeConfirmedIndex(),
	}
	if s.cluster.Fence != nil && s.isServing() {
		status.State = StateFenced // Raft continues, so that every replica learns of the fence.
	}
	for _, member := range s.getMembership().Members {
		p := s.peers[member.ID]
		if member.ID == s.options.ID {
			p = &peer{
				software: s.options.Software, lastContact: time.Now(), progress: progress{start: time.Now()},
				header: s.buildFrameHeader(member.ID), probeReport: s.probeReport,
			}
		} else if p == nil {
			p = &peer{}
		}
		status.Members = append(status.Members, MemberStatus{
			Member: member, IsReachable: p.isReachable(), IsRecovering: p.header.IsRecovering, IsCopied: time.Since(p.copyTime) < contactTimeout,
			LastIndex: p.header.Position.LogIndex, LastContact: p.lastContact, Software: p.software,
			IsStalled: p.isStalled() || member.ID == s.options.ID && s.isDiskStalled(), header: p.header, probeReport: p.probeReport, clock: p.clock,
		})
	}
	s.status.Store(status)
}

// countVoters counts the voters other than excludedID, and those of them that are reachable, and neither recovering nor stalled.
func (s Status) countVoters(excludedID uint64) (voterCount, intactCount uint64) {
	for _, member := range s.Members {
		if member.ID != excludedID && !member.IsLearner {
			voterCount++
			if member.IsReachable && !member.IsRecovering && !member.IsStalled {
				intactCount++
			}
		}
	}
	return voterCount, intactCount
}

// IsServing reports whether the replica leads or follows a leader.
func (s Status) IsServing() bool { return s.State == StateLeader || s.State == StateFollower }
