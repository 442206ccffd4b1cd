package underlay

import (
	"encoding/binary"
	"iter"
	"net/netip"
)

// A bundle is one UDP datagram between the emulator and a site host that carries many datagrams of
// the host's sites, so that they share the kernel's cost. It is the sequence number of its first
// frame (4 bytes), then frames: uplink (1), site index (3), remote IP address (4), port (2), size (2), payload.
const (
	bundleHeaderSize = 4
	frameHeaderSize  = 12
	maxBundleSize    = 60_000
)

// Frame is a datagram from or to a hosted site.
type Frame struct {
	Site, Uplink int
	// Remote is the advertised IPv4 address of the other end.
	Remote  netip.AddrPort
	Payload []byte
}

// BundleWriter packs frames into bundles. It is not safe for concurrent use.
type BundleWriter struct {
	// SendBundle must not retain bundle.
	SendBundle func(bundle []byte, frameCount int)

	buffer                    []byte
	firstSequence, frameCount uint32
}

// AddFrame copies frame into the current bundle. It first sends a bundle that has no room for it.
func (w *BundleWriter) AddFrame(frame Frame) {
	if len(w.buffer)+frameHeaderSize+len(frame.Payload) > maxBundleSize {
		w.Flush()
	}
	if w.frameCount++; w.frameCount == 1 {
		w.buffer = binary.BigEndian.AppendUint32(w.buffer, w.firstSequence)
	}
	address := frame.Remote.Addr().As4()
	w.buffer = append(binary.BigEndian.AppendUint32(w.buffer, uint32(frame.Uplink<<24|frame.Site)), address[:]...)
	w.buffer = binary.BigEndian.AppendUint16(w.buffer, frame.Remote.Port())
	w.buffer = append(binary.BigEndian.AppendUint16(w.buffer, uint16(len(frame.Payload))), frame.Payload...)
}

// Flush sends the current bundle, unless it is empty.
func (w *BundleWriter) Flush() {
	if w.frameCount > 0 {
		w.SendBundle(w.buffer, int(w.frameCount))
		w.buffer, w.firstSequence, w.frameCount = w.buffer[:0], w.firstSequence+w.frameCount, 0
	}
}

// ParseBundle yields each frame with its sequence number. It stops at a truncated frame.
func ParseBundle(bundle []byte) iter.Seq2[uint32, Frame] {
	return func(yield func(uint32, Frame) bool) {
		if len(bundle) < bundleHeaderSize {
			return
		}
		for sequence, rest := binary.BigEndian.Uint32(bundle), bundle[bundleHeaderSize:]; len(rest) >= frameHeaderSize; sequence++ {
			end := frameHeaderSize + int(binary.BigEndian.Uint16(rest[10:]))
			remote := netip.AddrPortFrom(netip.AddrFrom4([4]byte(rest[4:])), binary.BigEndian.Uint16(rest[8:]))
			site := int(binary.BigEndian.Uint32(rest) & (1<<24 - 1))
			if end > len(rest) || !yield(sequence, Frame{site, int(rest[0]), remote, rest[frameHeaderSize:end]}) {
				return
			}
			rest = rest[end:]
		}
	}
}
