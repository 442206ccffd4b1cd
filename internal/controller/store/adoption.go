package store

import (
	"bytes"
	"encoding/json"
	"slices"
	"time"
)

// maxAdoptionSize leaves room for a snapshot and a repeated adoption in one record of the log.
const maxAdoptionSize = maxRecordSize / 3

// adoption is the first line of an entryAdoption. The machine state of a diverged replica follows it.
type adoption struct {
	// BaseIndex is the index up to which the state has every write of the cluster.
	BaseIndex uint64  `json:"base_index"`
	Revision  uint64  `json:"revision"`
	History   history `json:"history"`
}

// proposeAdoption offers this replica's state to a cluster that has lost some of its writes and made no others.
func (s *Store) proposeAdoption(leader *peer) {
	if time.Since(s.lastAdoptionTime) < commitTimeout+time.Duration(s.snapshotSize+s.uncompactedSize)*stallTimeoutPerByte {
		return
	}
	s.lastAdoptionTime = time.Now()
	notice := leader.receivedSummary.Notice
	offer := adoption{BaseIndex: notice.Cluster.History.Last.Index, History: s.cluster.History}
	s.machineTasks = append(s.machineTasks, func() {
		offer.Revision = s.options.Machine.Revision()
		state, err := s.options.Machine.Snapshot()()
		if err != nil || len(state) > maxAdoptionSize {
			s.options.Logger.Error("cannot return lost writes to the cluster: restore it from an offline backup of this replica",
				"state_bytes", len(state), "limit_bytes", maxAdoptionSize, "error", err)
			return
		}
		message := s.buildProposalMessage(&proposal{
			header: entryHeader{Kind: entryAdoption, Term: notice.Term}, payload: slices.Concat(encodeJSON(offer), []byte{'\n'}, state),
		})
		s.postEvent(func() {
			if message.To = new(leader.member.ID); !s.sendFrame(leader, message) {
				s.lastAdoptionTime = time.Time{}
			}
		})
	})
}

// applyAdoption returns the state that replaces the machine's, or nil if that would undo a write.
// It lifts a fence that the state accounts for.
func (c *clusterState) applyAdoption(payload []byte) (*Seed, error) {
	var offer adoption
	line, state, _ := bytes.Cut(payload, []byte{'\n'})
	if err := json.Unmarshal(line, &offer); err != nil || c.History.LastWriteIndex > offer.BaseIndex {
		return nil, err
	}
	h := &c.History
	// A PoP's high-water mark may still name an entry of a log that was adopted earlier.
	termEnds := slices.Concat(offer.History.AdoptedTermEnds, offer.History.listTermEnds())
	h.LastWrite, h.AdoptedTermEnds = offer.History.LastWrite, slices.DeleteFunc(termEnds, func(end entryID) bool { return end.Term < h.FirstTerm })
	h.LastWriteIndex, h.AdoptionIndex = h.Last.Index, h.Last.Index
	if c.Fence != nil && c.Fence.Generation == c.Generation && c.Fence.Revision <= offer.Revision {
		c.Fence = nil
	}
	return &Seed{Generation: c.Generation, State: state}, nil
}
