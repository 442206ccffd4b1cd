package mesh

import (
	"sync"

	"vasterline.dev/vasterline/internal/wire"
)

// maxPendingParts bounds the memory of one session to about 50 KiB.
const maxPendingParts = 32

// splitID names a split record by the datagram that holds its head.
type splitID struct {
	counter  uint64
	provider wire.ProviderID
	space    wire.SequenceSpace
}

type pendingPart struct {
	id splitID
	// data is empty when the slot is free.
	data   []byte
	isHead bool
}

// reassembler joins the two parts of records that arrive in separate GSO batches, in either order.
// A part whose counterpart was lost stays until its slot is needed.
type reassembler struct {
	mutex         sync.Mutex
	parts         []pendingPart
	evictionCount int
}

// addPart appends the whole record to buffer if data completes it, and otherwise keeps a copy.
func (r *reassembler) addPart(buffer []byte, id splitID, isHead bool, data []byte) (record []byte, isComplete bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var free *pendingPart
	for index := range r.parts {
		part := &r.parts[index]
		if len(part.data) == 0 {
			free = part
		} else if part.id == id && part.isHead != isHead {
			head, tail := part.data, data
			if isHead {
				head, tail = tail, head
			}
			part.data = part.data[:0]
			return append(append(buffer, head...), tail...), true
		}
	}
	if free == nil {
		free = r.allocateSlot()
	}
	*free = pendingPart{id: id, data: append(free.data[:0], data...), isHead: isHead}
	return buffer, false
}

func (r *reassembler) allocateSlot() *pendingPart {
	if len(r.parts) < maxPendingParts {
		r.parts = append(r.parts, pendingPart{})
		return &r.parts[len(r.parts)-1]
	}
	r.evictionCount++
	return &r.parts[r.evictionCount%maxPendingParts]
}
