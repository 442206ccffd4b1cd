package store

import (
	"slices"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"
)

// retainedTermCount is the number of elections after which a returning replica can no longer be checked.
const retainedTermCount = 16384

// entryID identifies a log entry, and with it all earlier ones. Raft's term and index do not suffice: a
// replica that forgets its vote can elect a second leader in the same term.
type entryID struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
	// TermDigest is the hash of the term's first entry with data, or 0 if none is known.
	TermDigest uint64 `json:"term_digest,omitempty"`
}

// history summarizes the entries that a state results from. Its slices are immutable.
type history struct {
	// FirstTerm is the oldest term that is described. Its start may be unknown.
	FirstTerm uint64 `json:"first_term"`
	// TermEnds has the last entry of each term before that of Last.
	TermEnds []entryID `json:"term_ends,omitempty"`
	Last     entryID   `json:"last"`
	// LastWrite is the last command or membership change. After an adoption it is an entry of the adopted
	// log, while LastWriteIndex is always an index of this one.
	LastWrite      entryID `json:"last_write"`
	LastWriteIndex uint64  `json:"last_write_index"`
	// AdoptedTermEnds describes the log whose state replaced this log's at AdoptionIndex.
	AdoptedTermEnds []entryID `json:"adopted_term_ends,omitempty"`
	AdoptionIndex   uint64    `json:"adoption_index,omitempty"`
}

// newHistory describes a seed, or a snapshot of version 0.1.0.
func newHistory(term, index uint64) history {
	last := entryID{Term: term, Index: index}
	return history{FirstTerm: term, Last: last, LastWrite: last, LastWriteIndex: index}
}

func (h *history) appendEntry(entry *raftpb.Entry) {
	if entry.GetTerm() != h.Last.Term {
		h.TermEnds = h.listTermEnds()[max(len(h.TermEnds)+1-retainedTermCount, 0):]
		h.FirstTerm, h.Last = h.TermEnds[0].Term, entryID{Term: entry.GetTerm()}
	}
	h.Last.Index = entry.GetIndex()
	if h.Last.TermDigest == 0 && h.Last.Term != h.FirstTerm && len(entry.Data) > 0 {
		h.Last.TermDigest = xxhash.Sum64(entry.Data)
	}
}

// recordWrite marks the last entry as one that a client may have seen acknowledged.
func (h *history) recordWrite() { h.LastWrite, h.LastWriteIndex = h.Last, h.Last.Index }

func (h *history) listTermEnds() []entryID { return append(slices.Clip(h.TermEnds), h.Last) }

// containsEntry reports whether the log has the entry, or may have had it before FirstTerm.
func (h *history) containsEntry(id entryID) bool {
	return id.Term < h.FirstTerm || slices.ContainsFunc(h.listTermEnds(), id.isInTermEndingAt)
}

// reflectsEntry reports whether the state includes the effect of the entry.
func (h *history) reflectsEntry(id entryID) bool {
	return h.containsEntry(id) || slices.ContainsFunc(h.AdoptedTermEnds, id.isInTermEndingAt)
}

func (id entryID) isInTermEndingAt(end entryID) bool {
	return id.Term == end.Term && id.Index <= end.Index && (id.TermDigest == end.TermDigest || id.TermDigest == 0 || end.TermDigest == 0)
}
