package mesh

import (
	"vasterline.dev/vasterline/internal/drop"
	"vasterline.dev/vasterline/internal/wire"
)

// SendPacket queues a customer packet on an access link, in either direction.
func (w *Worker) SendPacket(peer *Peer, treatment wire.Treatment, packet []byte) {
	selection := peer.Selection()
	hop := Hop{
		Peer:        peer,
		Provider:    selection.SelectProvider(wire.AnyProvider, 0),
		IsExpedited: treatment&wire.TreatmentExpedited != 0,
		IsTraffic:   true,
	}
	if hop.IsExpedited && selection.IsInDoubt() {
		treatment |= wire.TreatmentDuplicated
	}
	record := wire.AccessPacket{Treatment: treatment, Packet: packet}
	if treatment&wire.TreatmentDuplicated != 0 {
		record.Sequence = peer.nextCopySequence.Add(1)
		w.writePacket(hop, record)
		hop.Provider = selection.SelectProvider(wire.AnyProvider, 1)
	}
	w.writePacket(hop, record)
}

func (w *Worker) writePacket(hop Hop, record wire.AccessPacket) {
	record.Encode(w.BeginRecord(hop, wire.RecordPacket, record.Size()))
	w.EndRecord()
}

// SendControl queues a record other than a customer packet on the best path to peer.
func (w *Worker) SendControl(peer *Peer, recordType wire.RecordType, value []byte) {
	w.SendRecord(Hop{Peer: peer, Provider: peer.Selection().SelectProvider(wire.AnyProvider, 0), IsExpedited: true}, recordType, value)
}

// AcceptPacket decodes the value of a wire.RecordPacket from the peer and discards second copies.
func (p *Peer) AcceptPacket(value []byte) (wire.AccessPacket, drop.Reason) {
	record, ok := wire.ParseAccessPacket(value)
	if !ok {
		return record, drop.Malformed
	}
	if record.Treatment&wire.TreatmentDuplicated != 0 {
		p.mutex.Lock()
		_, isFirst := p.copyWindow.Accept(record.Sequence)
		p.mutex.Unlock()
		if !isFirst {
			return record, drop.SecondCopy
		}
	}
	return record, drop.None
}
