package edge

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/drop"
	"vasterline.dev/vasterline/internal/link"
	"vasterline.dev/vasterline/internal/wire"
)

const (
	chunkRetryInterval = 500 * time.Millisecond
	maxAssignmentSize  = 64 << 20
)

// download fetches the assignment from one PoP whenever that PoP announces a new digest.
type download struct {
	announcedDigest, fetchedDigest uint64
	checksum                       uint32
	data                           []byte
	nextRequestAt                  time.Duration
}

// requestChunks asks each PoP with news for its next chunk, and returns when to ask again.
func (r *receiver) requestChunks() time.Duration {
	next := link.Never
	for _, source := range r.uplinks {
		state := &source.download
		if state.announcedDigest == state.fetchedDigest || source.getPeer().Selection().Quality() == link.Down {
			continue
		}
		if r.Now() >= state.nextRequestAt {
			request := wire.AssignmentRequest{Offset: uint32(len(state.data)), WithRoutes: r.node.options.FetchRoutes}
			r.SendControl(source.getPeer(), wire.RecordMessage, wire.AppendMessage(nil, request))
			state.nextRequestAt = r.Now() + chunkRetryInterval
		}
		next = min(next, state.nextRequestAt)
	}
	return next
}

func (r *receiver) handleChunk(source *uplink, chunk wire.AssignmentChunk, data []byte) drop.Reason {
	state := &source.download
	if chunk.Checksum != state.checksum {
		state.checksum, state.data = chunk.Checksum, nil
	}
	if chunk.Size > maxAssignmentSize {
		return drop.Malformed
	}
	if int(chunk.Offset) != len(state.data) {
		return drop.None // The answer to a repeated request.
	}
	state.data, state.nextRequestAt = append(state.data, data...), 0
	if len(state.data) < int(chunk.Size) {
		return drop.None
	}
	encoded := state.data
	*state = download{announcedDigest: chunk.Digest, fetchedDigest: chunk.Digest}
	assignment := &vasterlinev1.Assignment{}
	if proto.Unmarshal(encoded, assignment) != nil {
		return drop.Malformed
	}
	r.acceptAssignment(assignment)
	return drop.None
}

// acceptAssignment ignores an assignment from a PoP that holds an older configuration.
func (r *receiver) acceptAssignment(assignment *vasterlinev1.Assignment) {
	order := cmp.Or(
		cmp.Compare(assignment.GetGeneration(), r.assignment.GetGeneration()),
		cmp.Compare(assignment.GetRevision(), r.assignment.GetRevision()),
	)
	if order < 0 || proto.Equal(assignment, r.assignment) {
		return
	}
	r.applyAssignment(assignment)
	select {
	case <-r.node.assignments:
	default:
	}
	r.node.assignments <- assignment
}
