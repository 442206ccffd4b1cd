package supervisor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"vasterline.dev/vasterline/internal/lab/scenario"
)

const maxSnapshotAttempts = 100

// diskPreparations holds what a restart does to the data directory, by the event's `disk` value.
var diskPreparations = map[string]func(*node) error{
	scenario.DiskEmpty: func(n *node) error {
		return errors.Join(os.RemoveAll(n.getPath(dataName)), os.Mkdir(n.getPath(dataName), 0o700))
	},
	scenario.DiskStale: func(n *node) error { return mirrorDirectory(n.getPath(snapshotName), n.getPath(dataName)) },
}

// snapshotDisks keeps the current files of every controller and PoP for `disk: stale`.
func (l *Lab) snapshotDisks() error {
	for _, n := range slices.Concat(l.controllers, l.members) {
		if err := mirrorDirectory(n.getPath(dataName), n.getPath(snapshotName)); err != nil {
			return err
		}
	}
	return nil
}

// mirrorDirectory gives destination exactly the files of source. It overwrites them in place, so
// that a node cannot detect the rollback from a new inode number.
func mirrorDirectory(source, destination string) error {
	files, err := readConsistently(source)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(destination, 0o700); err != nil {
		return err
	}
	for name, content := range files {
		path := filepath.Join(destination, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)); err != nil {
			return err
		}
	}
	return walkFiles(destination, func(name string) error {
		if _, exists := files[name]; exists {
			return nil
		}
		return os.Remove(filepath.Join(destination, name))
	})
}

// readConsistently reads a running node's files until two readings agree. Pausing the node instead
// would be a fault that the scenario does not list.
func readConsistently(directory string) (map[string][]byte, error) {
	var previous map[string][]byte
	var err error
	for range maxSnapshotAttempts {
		files := map[string][]byte{}
		err = walkFiles(directory, func(name string) (err error) {
			files[name], err = os.ReadFile(filepath.Join(directory, name))
			return err
		})
		if err == nil && reflect.DeepEqual(files, previous) {
			return files, nil
		}
		previous = files
	}
	return nil, errors.Join(fmt.Errorf("no two of %d readings of %s agree", maxSnapshotAttempts, directory), err)
}

// walkFiles calls visit with the relative path of each regular file.
func walkFiles(directory string, visit func(name string) error) error {
	return fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		return visit(name)
	})
}
