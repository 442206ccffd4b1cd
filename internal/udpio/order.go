package udpio

// A sender that changes provider changes socket. In an overloaded node the queues of the sockets
// differ by hundreds of milliseconds, so its new packets would overtake its old ones. Messages that
// are not expedited therefore leave a Conn in the order in which the kernel received them.

// mergePending appends the pending messages of queues to batch, oldest first. It stops where a
// socket may hold an older message than the remaining ones, and reports whether any remain.
func mergePending(batch []Message, queues []queueState) (_ []Message, hasRemainder bool) {
	for {
		var oldest *queueState
		isBlocked := false
		for index := range queues {
			switch queue := &queues[index]; {
			case queue.mergedCount == len(queue.pending):
				isBlocked = isBlocked || queue.hasBacklog
			case oldest == nil || queue.pending[queue.mergedCount].receiveTime < oldest.pending[oldest.mergedCount].receiveTime:
				oldest = queue
			}
		}
		if oldest == nil || isBlocked {
			return batch, oldest != nil
		}
		batch = append(batch, oldest.pending[oldest.mergedCount])
		oldest.mergedCount++
	}
}

// retainPending copies the messages that the last mergePending left out of their buffers, to storage.
func retainPending(storage []byte, queues []queueState) []byte {
	for index := range queues {
		queue := &queues[index]
		queue.pending, queue.mergedCount = append(queue.pending[:0], queue.pending[queue.mergedCount:]...), 0
		queue.hasBacklog = false
		for index := range queue.pending {
			storage = queue.pending[index].moveData(storage)
		}
	}
	return storage
}

// moveData appends Data to storage, and makes it refer to that copy.
func (m *Message) moveData(storage []byte) []byte {
	start := len(storage)
	storage = append(storage, m.Data...)
	m.Data = storage[start:len(storage):len(storage)]
	return storage
}
