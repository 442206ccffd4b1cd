package wire

// Treatment says how a customer packet crosses the access link. It is the first byte of a
// RecordPacket. An edge holds no policy: its PoP corrects a wrong treatment with a FlowHint.
type Treatment uint8

// Treatment flags.
const (
	TreatmentExpedited Treatment = 1 << iota
	// TreatmentDuplicated packets travel on two providers and carry a 48-bit sequence number.
	TreatmentDuplicated
	// TreatmentDiverted packets are forwarded by the site's standby PoP. The active PoP gets a copy
	// with this flag, which it only checks.
	TreatmentDiverted
	// TreatmentSecondCopy marks what an edge sends to its standby PoP while the active one is silent.
	TreatmentSecondCopy
)

// HeaderSize returns the number of bytes before the packet in a RecordPacket.
func (t Treatment) HeaderSize() int {
	if t&TreatmentDuplicated != 0 {
		return 7
	}
	return 1
}

// AccessPacket is the value of a RecordPacket.
type AccessPacket struct {
	Treatment Treatment
	Sequence  uint64
	Packet    []byte
}

// Size returns the encoded size.
func (p AccessPacket) Size() int { return p.Treatment.HeaderSize() + len(p.Packet) }

// Encode writes the first Size bytes of value.
func (p AccessPacket) Encode(value []byte) {
	value[0] = byte(p.Treatment)
	if p.Treatment&TreatmentDuplicated != 0 {
		putUint48(value[1:], p.Sequence)
	}
	copy(value[p.Treatment.HeaderSize():], p.Packet)
}

// ParseAccessPacket decodes the value of a RecordPacket. The result aliases value.
func ParseAccessPacket(value []byte) (AccessPacket, bool) {
	if len(value) == 0 {
		return AccessPacket{}, false
	}
	parsed := AccessPacket{Treatment: Treatment(value[0])}
	packetSize := len(value) - parsed.Treatment.HeaderSize()
	if packetSize <= 0 {
		return AccessPacket{}, false
	}
	if parsed.Treatment&TreatmentDuplicated != 0 {
		parsed.Sequence = getUint48(value[1:])
	}
	parsed.Packet = value[len(value)-packetSize:]
	_, packet := CutHedgeTag(parsed.Packet)
	return parsed, len(packet) <= MaxPacketSize
}
