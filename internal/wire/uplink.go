package wire

// Limits of one site.
const (
	MaxEdges = 2
	// MaxUplinks is per edge.
	MaxUplinks = 4
)

const uplinkMeteredFlag = 0x80

// Uplink identifies one Internet connection of an edge in a handshake. Between PoPs it is the zero value.
type Uplink struct {
	// Index is less than MaxUplinks.
	Index uint8
	// IsMetered marks a backup, which carries customer packets only while no other uplink works.
	IsMetered bool
}

// Encode is the inverse of ParseUplink.
func (u Uplink) Encode() byte {
	if u.IsMetered {
		return u.Index | uplinkMeteredFlag
	}
	return u.Index
}

// ParseUplink ignores reserved bits.
func ParseUplink(encoded byte) Uplink {
	return Uplink{Index: encoded % MaxUplinks, IsMetered: encoded&uplinkMeteredFlag != 0}
}
