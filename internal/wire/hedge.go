package wire

import "encoding/binary"

const (
	// HedgeTagSize is the size of the tag before each copy of a hedged customer packet. The tag
	// travels to the destination site, which delivers the first copy.
	HedgeTagSize = 8
	// MaxTaggedPacketSize is the size of the largest customer packet with a tag.
	MaxTaggedPacketSize = HedgeTagSize + MaxPacketSize
	// hedgeTagMarker is where an IP packet has its version.
	hedgeTagMarker = 0xf0
)

// AppendHedgeTag appends a tag with the low 60 bits of id.
func AppendHedgeTag(buffer []byte, id uint64) []byte {
	return binary.BigEndian.AppendUint64(buffer, hedgeTagMarker<<56|id)
}

// CutHedgeTag splits data into a tag, which is 0 if there is none, and an IP packet.
func CutHedgeTag(data []byte) (tag uint64, packet []byte) {
	if len(data) <= HedgeTagSize || data[0] < hedgeTagMarker {
		return 0, data
	}
	return binary.BigEndian.Uint64(data), data[HedgeTagSize:]
}
