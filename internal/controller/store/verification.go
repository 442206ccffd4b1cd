package store

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// unknownMemberTimeout is how long a possible clone waits for members that joined after it was made. Such a member needs
// up to 3 s to drop its connection to the previous process, dialTimeout for one failed dial, and three round trips.
const unknownMemberTimeout = 7 * time.Second

// unconfirmedCopyMessage is for the log and for refusals.
const unconfirmedCopyMessage = "this replica's files are a copy or all its addresses are new, and the other replicas have not confirmed that it is current; " +
	"if this lasts, and the files were moved and are not from a backup, stop the replica and run `vasterline controller confirm-files` on its host"

// verification decides when a replica votes after a start. Its marker may have been rolled back unnoticed, or be
// a copy, which is either current (the files were moved) or old (they were restored).
type verification struct {
	// isVerified is set once those who could prove a rollback of the marker have reported.
	isVerified                     bool
	startTime, majorityContactTime time.Time
	// copyFloor bounds what a replica with a copied marker has acknowledged. It is set with isVerified.
	copyFloor position
}

func (d *disk) isFileCopy(m marker) bool { return m.FileID != "" && m.FileID != d.markerFileID }

func (d *disk) isCopy(m marker) bool { return d.isFileCopy(m) || m.HasNewAddresses }

// confirmMarker makes m count as the original.
func (d *disk) confirmMarker(m *marker) { m.FileID, m.HasNewAddresses = d.markerFileID, false }

func (s *Store) isMarkerCopied() bool { return s.disk.isCopy(s.marker) }

// isUnconfirmedCopy reports whether the replica is recovering only because its marker is a copy.
func (s *Store) isUnconfirmedCopy() bool { return s.isMarkerCopied() && !s.hasLostData() }

// mayBeIntact reports whether a reachable peer is not known to have lost data.
func (p *peer) mayBeIntact() bool { return p.isIntact() || p.isReachable() && p.isUnconfirmedCopy }

func (s *Store) canVote() bool { return s.isVerified && !s.isRecovering() }

// canGrantVote also lets a copy vote for a log that has all that it may have acknowledged.
// A cluster whose files were all moved could otherwise elect no leader.
func (s *Store) canGrantVote(request *raftpb.Message) bool {
	candidate := position{LogTerm: request.GetLogTerm(), LogIndex: request.GetIndex()}
	return s.canVote() || s.isVerified && s.isUnconfirmedCopy() && candidate.compareLog(s.copyFloor) >= 0
}

func (s *Store) verifyStart() {
	switch {
	case s.isVerified || !s.hasMajority((*peer).wasContacted):
	case !s.isMarkerCopied():
		s.isVerified = s.hasAllVoters((*peer).wasContacted) || s.hasAskedPoPs()
	case s.canVerifyCopy():
		s.isVerified, s.copyFloor = true, s.adoptHighestTerm()
	}
	if s.isVerified && (s.marker.FileID == "" || s.isMarkerCopied()) && s.position.compareLog(s.copyFloor) >= 0 {
		s.disk.confirmMarker(&s.marker)
		s.nextBatch.isMarkerDirty = true
	}
	if s.hello.Load().IsUnconfirmedCopy != s.isUnconfirmedCopy() {
		s.storeHello(s.getMembership())
	}
}

// canVerifyCopy reports whether the reachable voters have every acknowledged write that still exists.
func (s *Store) canVerifyCopy() bool {
	if s.hasIntactPeerInEveryMajority() {
		return s.hasAllVoters((*peer).wasContacted) || s.hasAskedPoPs()
	}
	// Fewer intact voters may all have missed a change of the members, so only ConfirmFiles helps a file copy.
	// For new addresses it suffices that every voter has dialed this process, because each then refuses the original.
	return !s.disk.isFileCopy(s.marker) && s.hasAllVoters((*peer).mayBeIntact) &&
		s.hasAskedPoPs() && time.Since(s.startTime) >= unknownMemberTimeout
}

// ConfirmFiles declares that the files of a stopped replica are its newest ones, so that they no longer count
// as a copy. It reports whether they did. addresses are as in Options.
func ConfirmFiles(directories Directories, addresses []string) (wasCopy bool, _ error) {
	d, stored, err := openDisk(directories)
	if err != nil {
		return false, err
	}
	defer d.close()
	if stored.setAddresses(addresses); !d.isCopy(stored) {
		return false, nil
	}
	d.confirmMarker(&stored)
	return true, d.storeMarker(stored)
}
