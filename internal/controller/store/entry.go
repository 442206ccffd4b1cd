package store

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// entryKind is the type of a log entry's payload. Its values are stored.
type entryKind uint8

const (
	entryCommand    entryKind = 1 // a command of the state machine
	entryMembership entryKind = 2 // a membership in JSON, with the Index of the one that it replaces
	entryFence      entryKind = 3 // a fence in JSON
	entryAdoption   entryKind = 4 // an adoption in JSON, a newline and a machine state
	entryProbe      entryKind = 5 // no payload, and a Term of 0, so that earlier versions skip it
)

// entryHeader precedes the payload of a log entry.
type entryHeader struct {
	Kind entryKind
	// BootID and Sequence identify the waiting caller.
	BootID, Sequence uint64
	// Term is the only term in which the entry takes effect. Once a later term is applied, its proposer
	// therefore knows that a missing entry will never be applied, and can safely propose it again.
	Term uint64
}

var errMembershipChanged = fmt.Errorf("%w: the membership changed concurrently", ErrRefused)

// appendFixed appends a struct of fixed size, which cannot fail.
func appendFixed(buffer []byte, value any) []byte {
	buffer, err := binary.Append(buffer, binary.BigEndian, value)
	if err != nil {
		panic(err)
	}
	return buffer
}

// effect is what remains to be done for a committed entry after clusterState.applyEntry.
type effect struct {
	header     entryHeader // zero for an entry without effect
	command    []byte
	adopted    *Seed
	confChange *raftpb.ConfChange
	outcome    outcome
	write      entryID // history.LastWrite, if the entry has set it
}

// updateMachine applies the entry's command or adopted state, if it has one and it was not refused.
func (e *effect) updateMachine(machine StateMachine) error {
	if e.adopted != nil {
		return machine.Restore(e.adopted.Generation, e.adopted.State)
	}
	if e.header.Kind == entryCommand && e.outcome.err == nil {
		e.outcome.result = machine.Apply(e.command)
	}
	return nil
}

// applyEntry decodes a committed entry and applies the store's own part of it.
func (c *clusterState) applyEntry(entry *raftpb.Entry) (effect, error) {
	c.History.appendEntry(entry)
	var e effect
	var confChange *raftpb.ConfChange
	data := entry.Data
	if entry.GetType() == raftpb.EntryConfChange {
		confChange = &raftpb.ConfChange{}
		if err := proto.Unmarshal(data, confChange); err != nil {
			return e, err
		}
		data = confChange.Context
	}
	if len(data) == 0 {
		return e, nil
	}
	headerSize, err := binary.Decode(data, binary.BigEndian, &e.header)
	if e.header.Kind == entryProbe {
		e.outcome.result = position{LogTerm: entry.GetTerm(), LogIndex: entry.GetIndex()}
		return e, err
	}
	if err != nil || e.header.Term != entry.GetTerm() {
		return effect{}, err
	}
	switch payload := data[headerSize:]; e.header.Kind {
	case entryCommand:
		if e.command, e.outcome.err = payload, c.checkFence(); e.outcome.err == nil {
			c.History.recordWrite()
		}
	case entryMembership:
		var next membership
		if err = json.Unmarshal(payload, &next); next.Index != c.Membership.Index {
			e.outcome.err = errMembershipChanged
			break
		}
		c.Membership, e.confChange = membership{Index: entry.GetIndex(), Members: next.Members}, confChange
		c.History.recordWrite()
	case entryFence:
		err = c.applyFence(payload)
		e.outcome.err = c.checkFence()
	case entryAdoption:
		e.adopted, err = c.applyAdoption(payload)
	default:
		err = errors.New("unknown entry kind: upgrade this replica")
	}
	return e, err
}
