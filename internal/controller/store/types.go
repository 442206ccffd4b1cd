// Package store replicates a state machine with Raft. Every replica accepts writes and serves
// linearizable reads. Unlike plain Raft, it tolerates a replica that returns with an empty or
// rolled-back disk: see recovery.go and docs/replication.md.
package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
)

// MaxCommandSize is the size limit of one command, in bytes.
const MaxCommandSize = 64 << 20

// Every error of a write wraps ErrRefused or ErrUnknownOutcome.
var (
	// ErrRefused means that the operation was not applied and never will be.
	ErrRefused = errors.New("refused")
	// ErrUnknownOutcome means that the write may have been applied, or may be applied later.
	ErrUnknownOutcome = errors.New("outcome unknown")
	// ErrInvalid accompanies ErrRefused when a retry of the same request cannot succeed.
	ErrInvalid = errors.New("invalid request")
	// ErrFenced accompanies ErrRefused after a PoP or a replica has proven that the cluster lost data.
	ErrFenced = errors.New("a majority of replicas lost acknowledged data")
)

// UnexpectedReplicaError is the error of Options.Dial if another replica of the cluster has answered.
type UnexpectedReplicaError struct{ ID, ExpectedID uint64 }

func (e *UnexpectedReplicaError) Error() string {
	return fmt.Sprintf("the replica at this address has node ID %d, expected %d", e.ID, e.ExpectedID)
}

// StateMachine is the replicated state. The store calls Apply, Snapshot and Restore from one goroutine.
type StateMachine interface {
	// Apply executes a committed command deterministically. Propose returns its result.
	Apply(command []byte) any
	// Snapshot captures the current state. The returned encoder runs concurrently with Apply.
	Snapshot() func() ([]byte, error)
	// Restore replaces the state with an encoded snapshot or with Seed.State. It precedes the first Apply.
	Restore(generation uint8, state []byte) error
	// Revision returns a number that no command lowers. It is called from any goroutine.
	Revision() uint64
}

// Member describes one replica. The store replicates the addresses and does not interpret them.
type Member struct {
	ID         uint64   `json:"id"`
	Name       string   `json:"name"`
	Addresses  []string `json:"addresses"`
	APIAddress string   `json:"api_address"`
	// OtherAPIAddresses serve the API too, on other providers.
	OtherAPIAddresses []string `json:"other_api_addresses,omitempty"`
	// IsLearner is set by the store from AddMember until the replica has caught up.
	IsLearner bool `json:"is_learner"`
}

// Directories locates a replica's files.
type Directories struct {
	// Data holds the log.
	Data string
	// Credentials holds the rollback marker. It must be writable, and must not be restored with Data.
	Credentials string
}

// Seed is the initial content of a cluster.
type Seed struct {
	Generation uint8
	// FirstRevision is the revision of State in a restore. It exceeds those of all earlier restores.
	FirstRevision uint64
	Members       []Member
	State         []byte
}

// Leadership identifies one period of leadership. No two periods in a cluster have the same value,
// and a later one has a higher generation or term.
type Leadership struct {
	Generation uint8
	Term       uint64
}

// HighWaterMark is the newest output of the cluster that a node outside it holds.
type HighWaterMark struct {
	Generation uint8  `json:"generation"`
	Term       uint64 `json:"term"`
	Revision   uint64 `json:"revision"`
	// LastWrite is zero if version 0.2.0 or earlier issued the high-water mark.
	LastWrite WriteID `json:"last_write,omitzero"`
}

// WriteID identifies a committed write, and with it all earlier ones.
type WriteID entryID

// Options configures a replica. IsRejection, Software, IsCompatible, Addresses, OnLeadership, HasAllHighWaterMarks,
// GetPoPContact and ReadWallClock are optional.
type Options struct {
	ID          uint64
	Directories Directories
	Machine     StateMachine
	// IsRejection reports whether a result of Machine.Apply means that the command changed nothing.
	IsRejection func(result any) bool
	// Software is reported to the other replicas.
	Software *vasterlinev1.Software
	// IsCompatible reports whether a learner with this software, which may be nil, can apply the current state.
	IsCompatible func(*vasterlinev1.Software) bool
	// Addresses are this replica's current ones. Peers dial them when those of its Member do not answer.
	Addresses []string
	// Listener accepts connections from other replicas. Run closes it.
	Listener net.Listener
	// GetPeerID returns the authenticated replica ID of an accepted connection, or 0 to reject it.
	GetPeerID func(net.Conn) uint64
	// Dial opens an authenticated connection to a replica.
	Dial func(context.Context, Member) (net.Conn, error)
	// OnLeadership runs in its own goroutine once this replica leads and has applied every earlier
	// write. Its context ends with the leadership, and it must then return. Calls never overlap.
	OnLeadership func(context.Context, Leadership)
	// HasAllHighWaterMarks reports whether every PoP has been passed to ObserveHighWaterMark. It must not block.
	HasAllHighWaterMarks func() bool
	// GetPoPContact must not block.
	GetPoPContact func() PoPContact
	// ReadWallClock replaces time.Now in ReadClock.
	ReadWallClock func() time.Time
	Logger        *slog.Logger
}

// State is the role of a replica, or the reason why it has none.
type State string

// The states of a replica.
const (
	StateLeader     State = "leader"
	StateFollower   State = "follower"
	StateElecting   State = "electing"     // a majority is reachable, but no leader is known
	StateNoMajority State = "no_majority"  // fewer than a majority of intact voters are reachable
	StateRecovering State = "recovering"   // the data directory is empty or rolled back
	StateDiskStall  State = "disk_stalled" // a disk write has exceeded its timeout
	StateFenced     State = "fenced"       // see ErrFenced
	StateDiverged   State = "diverged"     // this replica has committed entries that the leader lacks
	StateRemoved    State = "removed"      // this replica is no longer a member
	StateStopped    State = "stopped"
)

// Status is one replica's view of the cluster. It may be stale.
type Status struct {
	ID           uint64
	State        State
	Generation   uint8
	Term         uint64
	LeaderID     uint64 // 0 if unknown
	CommitIndex  uint64
	AppliedIndex uint64
	Members      []MemberStatus

	confirmedIndex uint64
}

// MemberStatus is what a replica last received from a member.
type MemberStatus struct {
	Member
	IsReachable  bool
	IsRecovering bool
	IsStalled    bool // a reachable voter that does not store new entries, or cannot serve
	IsCopied     bool // two processes run as this member
	LastIndex    uint64
	LastContact  time.Time              // zero if none since this replica started
	Software     *vasterlinev1.Software // nil if the member has reported none

	header      frameHeader
	probeReport probeReport
	clock       clockSample // zero for this replica
}
