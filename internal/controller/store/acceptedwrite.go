package store

// A command that the machine rejects changes nothing, so a repair may discard it, and no PoP may name it.

// writeProgress is what the machine has applied. Only its goroutine replaces the value.
type writeProgress struct {
	lastAccepted entryID
	// applying is the command in Machine.Apply, if any, and baseRevision the revision before it.
	applying     entryID
	baseRevision uint64
}

func (s *Store) getLastAcceptedWrite() entryID { return s.writeProgress.Load().lastAccepted }

func (s *Store) setLastAcceptedWrite(write entryID) {
	s.writeProgress.Store(&writeProgress{lastAccepted: write})
}

// GetLastWrite identifies a committed history that includes every revision that the machine has shown.
func (s *Store) GetLastWrite() WriteID {
	current := s.writeProgress.Load()
	if current.applying != (entryID{}) && s.options.Machine.Revision() > current.baseRevision {
		return WriteID(current.applying)
	}
	return WriteID(current.lastAccepted)
}

// applyEffect runs in the machine's goroutine.
func (s *Store) applyEffect(e *effect) error {
	if e.write == (entryID{}) {
		return e.updateMachine(s.options.Machine)
	}
	if e.header.Kind != entryCommand || s.options.IsRejection == nil {
		s.setLastAcceptedWrite(e.write)
		return e.updateMachine(s.options.Machine)
	}
	lastAccepted := s.getLastAcceptedWrite()
	s.writeProgress.Store(&writeProgress{lastAccepted: lastAccepted, applying: e.write, baseRevision: s.options.Machine.Revision()})
	err := e.updateMachine(s.options.Machine)
	if !s.options.IsRejection(e.outcome.result) {
		lastAccepted = e.write
	}
	s.setLastAcceptedWrite(lastAccepted)
	return err
}

// hasNoAcceptedWriteAfter reports whether write is the last one of h, or is followed only by commands that the machine has rejected.
func (s *Store) hasNoAcceptedWriteAfter(h history, write entryID) bool {
	return write == h.LastWrite || s.appliedIndex >= h.LastWriteIndex && write == s.getLastAcceptedWrite()
}
