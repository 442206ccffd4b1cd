package mesh

import (
	"vasterline.dev/vasterline/internal/wire"
)

// TagPacket must precede the first copy of a packet that gets several. It keeps a tag that packet has.
func (w *Worker) TagPacket(packet *wire.Packet) { w.sequencer.TagPacket(packet) }

// CountHedgedPacket counts a packet that is replicated because its route or PoP is in doubt.
func (w *Worker) CountHedgedPacket() { w.node.hedgeCount.Add(1) }

// SendPacket queues a customer packet on an access link, in either direction. It takes two providers
// if its class has two copies, or if it is expedited and the best provider is in doubt.
func (w *Worker) SendPacket(peer *Peer, treatment wire.Treatment, packet wire.Packet) {
	selection, record := peer.Selection(), wire.AccessPacket{Treatment: treatment, Packet: packet}
	hop := Hop{
		Peer:        peer,
		Provider:    selection.SelectProvider(wire.AnyProvider, 0),
		IsExpedited: treatment&wire.TreatmentExpedited != 0,
		IsTraffic:   true,
	}
	if treatment&wire.TreatmentDuplicated != 0 || hop.IsExpedited && selection.IsInDoubt() {
		w.TagPacket(&record.Packet)
		w.writePacket(hop, &record)
		hop.Provider = selection.SelectProvider(wire.AnyProvider, 1)
	}
	w.writePacket(hop, &record)
}

func (w *Worker) writePacket(hop Hop, record *wire.AccessPacket) {
	record.Encode(w.BeginRecord(hop, wire.RecordPacket, record.Size()))
	w.EndRecord()
}

// SendControl queues a record other than a customer packet on the best path to peer.
func (w *Worker) SendControl(peer *Peer, recordType wire.RecordType, value []byte) {
	w.SendRecord(Hop{Peer: peer, Provider: peer.Selection().SelectProvider(wire.AnyProvider, 0), IsExpedited: true}, recordType, value)
}
