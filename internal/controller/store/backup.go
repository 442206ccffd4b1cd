package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"go.etcd.io/raft/v3/raftpb"
)

// ErrIncompleteBackup is returned by WriteOfflineBackup for a damaged, rolled-back, removed or fenced replica.
var ErrIncompleteBackup = errors.New("this replica may lack acknowledged writes")

// Bootstrap creates a new cluster in a replica's directories. With several members, each of them
// must be bootstrapped with an identical seed. It refuses a replica that has ever held data,
// even if its data directory has been emptied since.
func Bootstrap(directories Directories, seed Seed) error {
	d, stored, err := openDisk(directories)
	if err != nil {
		return err
	}
	defer d.close()
	if d.position != (position{}) {
		return fmt.Errorf("cannot create a cluster: %s already holds one", d.getLogPath())
	}
	if stored.Floor != (position{}) {
		return fmt.Errorf("cannot create a cluster: %s shows that this replica already belongs to one", d.markerFile.Name())
	}
	return d.storeSeed(seed)
}

// Restore replaces the state of a stopped replica with seed, whose only member must be that replica.
// Other replicas then join with empty data directories. It returns the new generation, which exceeds
// seed.Generation and every generation that the directories record. It keeps the old log as raft.log.previous.
func Restore(directories Directories, seed Seed) (uint8, error) {
	if len(seed.Members) != 1 {
		return 0, fmt.Errorf("a restored cluster starts with 1 replica, not %d", len(seed.Members))
	}
	d, stored, err := openDisk(directories)
	if err != nil {
		return 0, err
	}
	defer d.close()
	if seed.Generation, err = d.selectGeneration(stored, seed.Generation); err != nil {
		return 0, err
	}
	return seed.Generation, d.storeSeed(seed)
}

// SelectGeneration returns the generation that Restore gives to a backup of backupGeneration.
func SelectGeneration(directories Directories, backupGeneration uint8) (uint8, error) {
	d, stored, err := openDisk(directories)
	if err != nil {
		return 0, err
	}
	defer d.close()
	return d.selectGeneration(stored, backupGeneration)
}

func (d *disk) selectGeneration(stored marker, backupGeneration uint8) (uint8, error) {
	cluster, _, _, logErr := d.replayLog()
	supersedingGeneration, err := d.readSupersedingGeneration()
	highest := max(backupGeneration, stored.Generation, cluster.getHighestGeneration(), supersedingGeneration.Generation)
	if highest == math.MaxUint8 {
		return 0, fmt.Errorf("cannot restore: generation %d is the limit", highest)
	}
	return highest + 1, errors.Join(logErr, err)
}

// storeSeed replaces the log with a committed snapshot at term 1, index 1.
func (d *disk) storeSeed(seed Seed) error {
	first := uint64(1)
	members, err := newMembership(first, seed.Members)
	if err != nil {
		return err
	}
	if err := d.preserveLog(previousLogFileName); err != nil {
		return err
	}
	d.clearMemory()
	generation := generationID{seed.Generation, seed.FirstRevision}
	snapshot := buildSnapshot(first, first, clusterState{generationID: generation, Membership: members}, seed.State)
	batch := diskBatch{marker: newMarker(generation), messages: []*raftpb.Message{{Snapshot: snapshot, Term: &first, Commit: &first}}}
	batch.marker.IsComplete = true
	return d.storeBatch(batch)
}

// replayLog returns the cluster state after all stored entries, the snapshot's machine state and the
// effects to apply to it. It includes entries not known to be committed: they may have been acknowledged.
func (d *disk) replayLog() (clusterState, []byte, []effect, error) {
	_, cluster, state, snapshotErr := d.loadSnapshot()
	entries, entriesErr := d.getEntries(d.snapshotIndex, math.MaxUint64)
	err := errors.Join(snapshotErr, entriesErr)
	effects := make([]effect, len(entries))
	for i := 0; i < len(entries) && err == nil; i++ {
		effects[i], err = cluster.applyEntry(entries[i])
	}
	return cluster, state, effects, err
}

// WriteBackup writes a backup that includes every write acknowledged before the call.
func (s *Store) WriteBackup(ctx context.Context, writer io.Writer) error {
	if err := s.Barrier(ctx); err != nil {
		return err
	}
	var cluster clusterState
	capture := newRequest(ctx)
	encodeState, err := s.runRequest(&capture, ErrRefused, func() {
		cluster = s.cluster
		s.machineTasks = append(s.machineTasks, func() { capture.done <- outcome{result: s.options.Machine.Snapshot()} })
	})
	if err != nil {
		return err
	}
	return encodeBackup(writer, cluster, encodeState.(func() ([]byte, error)))
}

// WriteOfflineBackup writes a backup from the log of a stopped replica, by replaying it into machine.
// It recovers the state of a cluster that has permanently lost its majority. If the replica's files show
// that the state may lack acknowledged writes, it writes the backup and returns ErrIncompleteBackup.
func WriteOfflineBackup(directories Directories, machine StateMachine, writer io.Writer) error {
	d, stored, err := openDisk(directories)
	if err != nil {
		return err
	}
	defer d.close()
	if d.snapshotIndex == 0 {
		return fmt.Errorf("%s is missing or holds no valid snapshot", d.getLogPath())
	}
	cluster, state, effects, err := d.replayLog()
	if err != nil {
		return err
	}
	if err := machine.Restore(cluster.Generation, state); err != nil {
		return err
	}
	for _, effect := range effects {
		if err := effect.updateMachine(machine); err != nil {
			return err
		}
	}
	if err := encodeBackup(writer, cluster, machine.Snapshot()); err != nil {
		return err
	}
	if reason := d.describeDataLoss(stored, cluster); reason != "" {
		return fmt.Errorf("%w: %s", ErrIncompleteBackup, reason)
	}
	return nil
}

// describeDataLoss returns the evidence that the loaded log lacks acknowledged writes, or "" if there is none.
func (d *disk) describeDataLoss(stored marker, cluster clusterState) string {
	isBehind := d.position.compareLog(stored.Floor) < 0
	switch supersedingGeneration, err := d.readSupersedingGeneration(); {
	case err != nil:
		return err.Error()
	case cluster.isBefore(supersedingGeneration):
		return fmt.Sprintf("the cluster was restored to %s without it", supersedingGeneration.formatGeneration())
	case cluster.isBefore(stored.generationID):
		return fmt.Sprintf("%s has %s, expected %s", d.getLogPath(), cluster.formatGeneration(), stored.formatGeneration())
	case isBehind && d.hasInvalidTail:
		return fmt.Sprintf("%s is corrupt after index %d, expected entries up to index %d", d.getLogPath(), d.position.LogIndex, stored.Floor.LogIndex)
	case isBehind:
		return fmt.Sprintf("%s is rolled back to index %d, expected entries up to index %d", d.getLogPath(), d.position.LogIndex, stored.Floor.LogIndex)
	case !stored.IsComplete:
		return d.markerFile.Name() + " was lost or rolled back"
	case d.isCopy(stored):
		return d.markerFile.Name() + " is a copy, which may be old"
	case stored.IsRemoved:
		return "it was removed from the cluster"
	case cluster.Fence != nil:
		return "the cluster is fenced"
	case stored.LacksWrites:
		return "its log has diverged from that of a leader with other writes"
	}
	return ""
}

// encodeBackup writes one record: the generation, then the machine's state.
func encodeBackup(writer io.Writer, cluster clusterState, encodeState func() ([]byte, error)) error {
	state, err := encodeState()
	if err != nil {
		return err
	}
	return new(recordChain).writeRecord(writer, recordBackup, append([]byte{cluster.getHighestGeneration()}, state...))
}

// ReadBackup decodes and verifies a backup. The seed has no members.
func ReadBackup(reader io.Reader) (Seed, error) {
	kind, payload, err := new(recordChain).readRecord(reader)
	if errors.Is(err, errCorrupt) || err == nil && (kind != recordBackup || len(payload) == 0) {
		return Seed{}, errors.New("the input is not a backup, or it is truncated or corrupt")
	}
	if err != nil {
		return Seed{}, fmt.Errorf("read backup: %w", err)
	}
	return Seed{Generation: payload[0], State: payload[1:]}, nil
}
