package mesh

import (
	"encoding/binary"

	"vasterline.dev/vasterline/internal/drop"
	"vasterline.dev/vasterline/internal/session"
	"vasterline.dev/vasterline/internal/wire"
)

// maxMessagesPerSendTime bounds the error of a header's send time. Each message takes the kernel
// several microseconds, which the paths of the later ones would measure as delay.
const maxMessagesPerSendTime = 8

// Hop says where and how to send a record.
type Hop struct {
	Peer        *Peer
	Provider    wire.ProviderID
	IsExpedited bool
	// IsTraffic marks a customer packet. Its path is acknowledged sooner than an idle one, so the
	// cost of fast failure detection follows the traffic and not the size of the mesh.
	IsTraffic bool
}

func (h Hop) getAckRequest() wire.AckRequest {
	switch {
	case !h.IsTraffic:
		return wire.AckNone
	case h.IsExpedited:
		return wire.AckFast
	}
	return wire.AckNormal
}

// BeginRecord returns the space for a record's value, which the caller fills before EndRecord.
func (w *Worker) BeginRecord(hop Hop, recordType wire.RecordType, valueSize int) []byte {
	if w.trains.isFull() {
		w.sendTrains((len(w.trains.others) + 3) / 4)
	}
	w.trains.current = w.trains.findTrain(w.now, hop, valueSize)
	return w.trains.current.beginRecord(recordType, valueSize)
}

// EndRecord completes the record of the last BeginRecord.
func (w *Worker) EndRecord() { w.trains.current.endRecord() }

// EndSealedRecord is EndRecord for a wire.RecordRouted whose payload keys must seal. Its route header
// must have the wire.PayloadID.
func (w *Worker) EndSealedRecord(keys *session.Session) { w.trains.current.endUnsealedRecord(keys) }

// SendRecord queues a copy of value until Flush.
func (w *Worker) SendRecord(hop Hop, recordType wire.RecordType, value []byte) {
	copy(w.BeginRecord(hop, recordType, len(value)), value)
	w.EndRecord()
}

// Flush seals and sends every queued record, expedited ones first. Nothing waits for a datagram to
// fill: batches form only when packets arrive faster than the worker wakes.
func (w *Worker) Flush() { w.sendTrains(len(w.trains.others)) }

// sendTrains sends the expedited trains and the oldest otherCount of the others.
func (w *Worker) sendTrains(otherCount int) {
	if len(w.trains.expedited)+otherCount+len(w.messages) == 0 {
		return
	}
	w.now = w.node.Now()
	for _, trains := range [...][]*train{w.trains.expedited, w.trains.others[:otherCount]} {
		for _, next := range trains {
			switch finished, ok := w.finishTrain(next); {
			case ok && w.runner != nil && !next.hop.IsExpedited:
				w.runner.addTrain(finished)
				w.trains.pool.activeSize -= cap(next.buffer)
				next.buffer = nil
			case ok:
				w.messages = append(w.messages, finished.seal(&w.decoder.scratch))
			}
			if len(w.messages) >= maxMessagesPerSendTime {
				w.sendMessages()
				w.now = w.node.Now()
			}
		}
	}
	w.sendMessages()
	w.trains.removeSent(otherCount)
}

func (w *Worker) sendMessages() {
	w.node.Drops.Add(drop.SendFailed, w.conn.Send(w.messages))
	w.messages = w.messages[:0]
}

func (w *Worker) finishTrain(finished *train) (_ finishedTrain, ok bool) {
	hop := finished.hop
	peer := hop.Peer
	peer.mutex.Lock()
	keys, address := peer.CurrentSession(), peer.addresses[hop.Provider]
	if keys == nil || !address.Remote.IsValid() {
		peer.mutex.Unlock()
		w.node.Drops.Add(drop.NoSession, finished.recordCount)
		return finishedTrain{}, false
	}
	// Other lanes are the first to be dropped under overload, so they carry no acknowledgements.
	if hop.IsExpedited && finished.getFreeSize() >= wire.RecordHeaderSize+wire.AckSize {
		if ack, ok := peer.link.TakeAck(w.now, hop.Provider); ok {
			ack.Encode(finished.appendRecord(wire.RecordAck, wire.AckSize))
		}
	}
	wireBytes := len(finished.buffer) + wire.TagSize + finished.datagramCount*peer.getOverhead(hop.Provider)
	pollAt := peer.link.RecordSend(w.now, hop.Provider, hop.getAckRequest(), wireBytes)
	peer.mutex.Unlock()

	if w.backbone != nil {
		if offset, isDue := w.backbone.RecordSend(hop, wireBytes); isDue && finished.getFreeSize() >= wire.RecordHeaderSize+wire.PortOffsetSize {
			binary.BigEndian.PutUint32(finished.appendRecord(wire.RecordPortOffset, wire.PortOffsetSize), offset)
		}
	}
	w.startTimer(peer, pollAt)
	return finished.finish(keys, address, wire.Header{
		AckRequest:   max(hop.getAckRequest(), finished.probeRequest),
		IsDeferrable: finished.isDeferrable,
		Provider:     hop.Provider,
		Lane:         w.Lane(hop.IsExpedited),
		SendTime:     wire.NewTimestamp(w.now),
	}), true
}
