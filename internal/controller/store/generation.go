package store

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"vasterline.dev/vasterline/internal/statefile"
)

// supersededFileName holds the generation of a restore that has replaced the log beside it.
const supersededFileName = "raft.superseded"

// checkGeneration reports whether a peer belongs to this replica's generation.
func (s *Store) checkGeneration(generation uint8) bool {
	if generation <= s.marker.Generation {
		return generation == s.marker.Generation
	}
	if s.hasState {
		// The file keeps the old replicas from forming a majority later, while the restored one is unreachable.
		err := statefile.Write(s.options.Directories.Data, supersededFileName, fmt.Append(nil, generation))
		s.stop(errors.Join(s.newSupersededError(generation), err))
		return false
	}
	s.marker, s.nextBatch.isMarkerDirty = newMarker(generation), true
	s.storeHello(membership{})
	s.updatePeers(membership{})
	return true
}

func (s *Store) newSupersededError(generation uint8) error {
	return fmt.Errorf("the cluster was restored to generation %d, but this replica has generation %d: to rejoin, empty its data directory %s",
		generation, s.marker.Generation, s.options.Directories.Data)
}

// checkSuperseded fails if an earlier process has learned of a restore.
func (s *Store) checkSuperseded() error {
	generation, err := s.disk.readSupersedingGeneration()
	if generation > s.marker.Generation {
		return s.newSupersededError(generation)
	}
	return err
}

// readSupersedingGeneration returns 0 if the replica has learned of no restore.
func (d *disk) readSupersedingGeneration() (uint8, error) {
	path := filepath.Join(d.directories.Data, supersededFileName)
	content, readErr := os.ReadFile(path)
	if errors.Is(readErr, fs.ErrNotExist) {
		return 0, nil
	}
	generation, err := strconv.ParseUint(string(content), 10, 8)
	if err := errors.Join(readErr, err); err != nil {
		return 0, fmt.Errorf("read %s: %w", path, err)
	}
	return uint8(generation), nil
}

// announceGeneration sends a hello to a replica from before the restore. That is no member, so no sender dials it.
// Each of its frames repeats the call.
func (s *Store) announceGeneration(id uint64, outdated *hello) {
	index := outdated.Membership.findMember(id)
	if index < 0 {
		return
	}
	if _, isRunning := s.generationAnnouncements.LoadOrStore(id, nil); isRunning {
		return
	}
	s.workers.Go(func() {
		defer s.generationAnnouncements.Delete(id)
		ctx, cancel := context.WithTimeout(s.lifetime, dialTimeout)
		defer cancel()
		member := outdated.Membership.Members[index]
		conn, err := s.options.Dial(ctx, member)
		if err == nil {
			context.AfterFunc(ctx, func() { conn.Close() })
			writer := bufio.NewWriter(conn)
			err = errors.Join(new(recordChain).writeRecord(writer, recordHello, encodeJSON(s.hello.Load())), writer.Flush())
		}
		s.options.Logger.Warn("a replica from before the restore is running: erase it", "replica", member.Name, "error", err)
		<-ctx.Done() // Closing the connection discards what has not been delivered.
	})
}
