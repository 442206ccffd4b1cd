package mesh

import (
	"errors"
	"slices"
	"time"

	"vasterline.dev/vasterline/internal/drop"
	"vasterline.dev/vasterline/internal/link"
	"vasterline.dev/vasterline/internal/session"
	"vasterline.dev/vasterline/internal/udpio"
	"vasterline.dev/vasterline/internal/wire"
)

// maxMessageAge discards what has queued up during a pause. Its senders have long since failed over.
const maxMessageAge = time.Second

// receiveRun is the state of consecutive datagrams of one lane, which are accounted together.
type receiveRun struct {
	session *peerSession
	// verifiedSession is set if the receiveStage has verified the current datagram with it.
	verifiedSession *peerSession
	// source is the zero Address for a datagram that came through other PoPs.
	source         Address
	arrivedAt      time.Duration
	reception      link.Reception
	acks           ackSet
	ackedProviders link.ProviderSet
	// head is the RecordHead that ended the previous datagram, still in the receive buffer.
	head []byte
}

func (r *receiveRun) isRelayed() bool { return !r.source.Remote.IsValid() }

func (r *receiveRun) continuesWith(header wire.Header) bool {
	last := r.reception.Header
	return r.reception.DatagramCount > 0 && header.Counter == last.Counter+1 &&
		header.Session == last.Session && header.Provider == last.Provider && header.Lane == last.Lane
}

func (r *receiveRun) openDatagram(header wire.Header, datagram []byte) (missingCount int, err error) {
	if r.verifiedSession == r.session {
		return r.session.AcceptDatagram(header)
	}
	return r.session.OpenDatagram(header, r.session.peer.role.getProtection(), datagram)
}

// ConvertOpenError returns the drop reason for an error of a session's Open methods.
func ConvertOpenError(err error) drop.Reason {
	if errors.Is(err, session.ErrReplayed) {
		return drop.Replayed
	}
	return drop.Forged
}

// ReceiveRelayed processes a datagram that a neighbor has sent through other PoPs.
func (w *Worker) ReceiveRelayed(datagram []byte) {
	w.receiveMessage(&udpio.Message{Data: datagram, SegmentSize: len(datagram)}, verification{})
}

func (w *Worker) receiveMessage(message *udpio.Message, verified verification) {
	if len(message.Data) == 0 {
		w.node.Drops.Add(drop.Malformed, 1)
		return
	}
	if message.Age > maxMessageAge {
		w.node.Drops.Add(drop.ReceiveOverflow, 1)
		w.node.Monitor.RecordOverflow(w.now)
		return
	}
	run := receiveRun{source: Address{message.Remote, message.AddressIndex}, arrivedAt: w.now - message.Age}
	for offset := 0; offset < len(message.Data); offset += message.SegmentSize {
		datagram := message.Data[offset:min(offset+message.SegmentSize, len(message.Data))]
		if run.verifiedSession = nil; offset < verified.size {
			run.verifiedSession = verified.session
		}
		w.node.Drops.Add(w.receiveDatagram(&run, datagram), 1)
	}
	w.finishRun(&run)
}

func (w *Worker) receiveDatagram(run *receiveRun, datagram []byte) drop.Reason {
	switch wire.ParseDatagramType(datagram) {
	case wire.DatagramData:
		return w.receiveData(run, datagram)
	case wire.DatagramInitiation:
		return w.node.handshaker.enqueueInitiation(datagram, run.source)
	case wire.DatagramResponse:
		if index, ok := wire.ParseReset(datagram); ok {
			return w.handleReset(index)
		}
		return w.node.handshaker.enqueueResponse(datagram)
	}
	if handle := w.node.options.HandleForeignDatagram; handle != nil && !run.isRelayed() {
		return handle(datagram, run.source)
	}
	return drop.UnknownVersion
}

func (w *Worker) receiveData(run *receiveRun, datagram []byte) drop.Reason {
	header, body, ok := wire.ParseHeader(datagram)
	if !ok {
		return drop.Malformed
	}
	if !run.continuesWith(header) {
		w.finishRun(run)
		if run.session = lookUp(&w.node.sessions, w.node.sessions.byIndex, header.Session); run.session == nil {
			w.sendReset(header, run.source)
			return drop.UnknownSession
		}
	}
	peer := run.session.peer
	missingCount, err := run.openDatagram(header, datagram)
	if err != nil {
		return ConvertOpenError(err)
	}
	reception := &run.reception
	header.AckRequest = max(header.AckRequest, reception.Header.AckRequest)
	reception.Header = header
	reception.DatagramCount++
	reception.MissingCount += missingCount
	reception.GapCount += min(max(missingCount, 0), 1)
	reception.WireBytes += len(datagram) + peer.getOverhead(header.Provider)
	reception.HasFullSize = reception.HasFullSize || len(datagram) >= wire.UnderlayMTU-wire.IPv6Overhead
	return w.receiveRecords(run, body)
}

func (w *Worker) receiveRecords(run *receiveRun, body []byte) drop.Reason {
	if len(body) == 0 {
		w.storeHead(run, 1)
	}
	for len(body) > 0 {
		recordType, value, rest, ok := wire.ParseRecord(body)
		ok = ok && (len(value) > 0 || recordType != wire.RecordHead && recordType != wire.RecordTail)
		if !ok || recordType != wire.RecordTail {
			w.storeHead(run, 1)
		}
		body = rest
		switch {
		case !ok:
			return drop.Malformed
		case recordType == wire.RecordAck:
			ack, ok := wire.ParseAck(value)
			if !ok {
				return drop.Malformed
			}
			run.acks[ack.Provider] = ack
			run.ackedProviders.Add(ack.Provider)
		case recordType == wire.RecordPadding || run.isRelayed():
		case recordType == wire.RecordHead:
			run.head = value
			return drop.None // A head is the last record of its datagram.
		case recordType == wire.RecordTail && run.head != nil:
			// Both parts are in the receive buffer, so the tail moves over the bytes between them.
			w.receiveJoinedRecord(run, append(run.head, value...))
			run.head = nil
		case recordType == wire.RecordTail:
			w.receivePart(run, 1, false, value)
		default:
			w.node.Drops.Add(w.handler.HandleRecord(run.session.peer, recordType, slices.Clip(value)), 1)
		}
	}
	return drop.None
}

// storeHead hands a head from datagramAge datagrams ago to the reassembler.
func (w *Worker) storeHead(run *receiveRun, datagramAge uint64) {
	if head := run.head; head != nil {
		run.head = nil
		w.receivePart(run, datagramAge, true, head)
	}
}

// receivePart reassembles the record whose head is datagramAge datagrams before the current one.
func (w *Worker) receivePart(run *receiveRun, datagramAge uint64, isHead bool, data []byte) {
	header := run.reception.Header
	id := splitID{counter: header.Counter - datagramAge, provider: header.Provider, lane: header.Lane}
	var isComplete bool
	if w.joinedRecord, isComplete = run.session.splitRecords.addPart(w.joinedRecord[:0], id, isHead, data); isComplete {
		w.receiveJoinedRecord(run, w.joinedRecord)
	}
}

func (w *Worker) receiveJoinedRecord(run *receiveRun, record []byte) {
	reason := drop.Malformed
	if recordType, value, rest, ok := wire.ParseRecord(record); ok && len(rest) == 0 {
		reason = w.handler.HandleRecord(run.session.peer, recordType, slices.Clip(value))
	}
	w.node.Drops.Add(reason, 1)
}

// finishRun updates the session and the link, once for all datagrams of the run.
func (w *Worker) finishRun(run *receiveRun) {
	if run.reception.DatagramCount == 0 {
		return
	}
	w.storeHead(run, 0)
	run.reception.ArrivedAt = run.arrivedAt
	peer := run.session.peer
	peer.mutex.Lock()
	pollAt := peer.recordRun(w.now, run)
	peer.mutex.Unlock()
	if w.backbone != nil && !run.isRelayed() {
		w.backbone.RecordReception(peer, run.reception)
	}
	w.schedulePoll(peer, pollAt)
	run.reception, run.ackedProviders = link.Reception{}, 0
}

// recordRun returns the time by which the peer must be polled.
func (p *Peer) recordRun(now time.Duration, run *receiveRun) time.Duration {
	pollAt := link.Never
	if !run.session.isConfirmed {
		p.confirmSession(now, run.session)
		pollAt = now
	}
	if current := p.current.Load(); current == nil || current.Remote.BootID != run.session.Remote.BootID {
		return pollAt
	}
	run.session.lastUsedAt = now
	arrival := run.reception.Header.Provider
	if run.isRelayed() {
		arrival = wire.AnyProvider
	} else {
		p.lastHeardAt = now
		if p.role == RoleSite && run.reception.MissingCount >= 0 && p.followAddress(arrival, run.source) {
			p.link.CheckPaths()
			pollAt = now
		}
		pollAt = min(pollAt, p.link.RecordReception(now, &run.reception))
	}
	return min(pollAt, p.link.HandleAcks(now, arrival, run.ackedProviders, &run.acks))
}
