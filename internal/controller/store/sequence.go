package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

const (
	sequenceFilePrefix = "raft.sequence."
	// overwrittenFileID is the FileID of a marker that was overwritten in place. It matches no file.
	overwrittenFileID = "overwritten"
)

// sequenceFile is an empty file whose name follows marker.Sequence, and never precedes it. A copy over the
// existing marker keeps the inode, but either leaves this file with a higher number or replaces it.
type sequenceFile struct{ directory, name, id string }

// formatSequenceFileName returns names that sort by sequence.
func formatSequenceFileName(sequence uint64) string {
	return fmt.Sprintf("%s%020d", sequenceFilePrefix, sequence)
}

// openSequenceFile keeps the file with the highest number, or creates one. The caller must sync directory.
func openSequenceFile(directory string) (sequenceFile, error) {
	f := sequenceFile{directory: directory, name: formatSequenceFileName(0)}
	names, err := fs.Glob(os.DirFS(directory), sequenceFilePrefix+"*")
	for index, name := range names {
		if f.name = name; index < len(names)-1 {
			err = errors.Join(err, os.Remove(filepath.Join(directory, name)))
		}
	}
	if err != nil {
		return f, err
	}
	file, err := os.OpenFile(filepath.Join(directory, f.name), os.O_CREATE, 0o600)
	if err != nil {
		return f, err
	}
	defer file.Close()
	f.id, err = getFileID(file)
	return f, err
}

// checkMarker turns a marker that was overwritten into a copy.
func (f *sequenceFile) checkMarker(m *marker) {
	isOld, isReplaced := m.Sequence > 0 && formatSequenceFileName(m.Sequence) < f.name, m.SequenceFileID != "" && m.SequenceFileID != f.id
	if isOld || isReplaced {
		m.FileID = overwrittenFileID
	}
}

// setSequence does not sync: a name that a power loss leaves too low raises no false alarm.
func (f *sequenceFile) setSequence(sequence uint64) error {
	previous := f.name
	f.name = formatSequenceFileName(sequence)
	return os.Rename(filepath.Join(f.directory, previous), filepath.Join(f.directory, f.name))
}
