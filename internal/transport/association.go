package transport

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"hash/maphash"
	"net/netip"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"vasterline.dev/vasterline/internal/udpio"
)

const (
	headerVersion = 1
	headerBytes   = 15
	checksumBytes = 4
	maxPaths      = 16
	noPath        = 0xff

	// maxSmallPacketBytes covers acknowledgements, Raft heartbeats and votes.
	maxSmallPacketBytes = 200
	// maxAcknowledgementDelay is how long QUIC may delay the packet that carries an acknowledgement.
	maxAcknowledgementDelay = 25 * time.Millisecond
	// progressTimeout keeps a transfer that queues, and so exceeds the least round trip, on one path.
	progressTimeout = 50 * time.Millisecond
	// sendTimeCount is the number of unacknowledged packets whose send times are recorded.
	sendTimeCount = 32
	// reorderWindow is how far behind the newest sequence number a packet counts as late, and the
	// size of the duplicate filter.
	reorderWindow = 256
	// maxFirstFlightPackets covers the server's part of a TLS handshake.
	maxFirstFlightPackets = 6
	// maxAmplification is QUIC's limit on the bytes sent to an unvalidated address per byte received from it.
	maxAmplification = 3
)

// header precedes each QUIC packet. It is not authenticated, so it decides only which paths carry
// packets, and the next header replaces whatever a false one set.
type header struct {
	associationID uint64
	pathIndex     uint8
	// requestedPath is where the sender of this header expects large packets, or noPath for all paths.
	requestedPath uint8
	// sequence counts large packets, and acknowledged is the newest one received.
	sequence, acknowledged uint16
}

// encodeDatagram appends a checksum. Without it, a path that corrupts packets would be acknowledged
// here and stay in use, while QUIC discards them.
func encodeDatagram(h header, packet []byte) []byte {
	buffer := make([]byte, 0, headerBytes+len(packet)+checksumBytes)
	buffer = append(buffer, headerVersion, h.pathIndex, h.requestedPath)
	buffer = binary.BigEndian.AppendUint16(buffer, h.sequence)
	buffer = binary.BigEndian.AppendUint16(buffer, h.acknowledged)
	buffer = append(binary.BigEndian.AppendUint64(buffer, h.associationID), packet...)
	return binary.BigEndian.AppendUint32(buffer, crc32.ChecksumIEEE(buffer))
}

func parseDatagram(datagram []byte) (h header, packet []byte, ok bool) {
	end := len(datagram) - checksumBytes
	if end <= headerBytes || datagram[0] != headerVersion || datagram[1] >= maxPaths ||
		binary.BigEndian.Uint32(datagram[end:]) != crc32.ChecksumIEEE(datagram[:end]) {
		return header{}, nil, false
	}
	return header{
		pathIndex:     datagram[1],
		requestedPath: datagram[2],
		sequence:      binary.BigEndian.Uint16(datagram[3:]),
		acknowledged:  binary.BigEndian.Uint16(datagram[5:]),
		associationID: binary.BigEndian.Uint64(datagram[7:]),
	}, datagram[headerBytes:end], true
}

type path struct {
	portIndex int
	remote    netip.AddrPort
}

// association is the set of paths under one QUIC connection. It is the net.Addr that QUIC sees, so
// QUIC never notices a change of provider.
//
// Small packets travel on every path. Large packets travel on the one path that the receiver
// requests, and on every path while it requests none or does not acknowledge them.
type association struct {
	id uint64
	// isDialer is true on the side that defines the paths. The other side learns them from source
	// addresses, so the dialer may be behind a NAT.
	isDialer    bool
	hasReceived atomic.Bool

	mutex sync.Mutex
	paths [maxPaths]path
	// Until redundancyEnd, large packets travel on every path in both directions.
	redundancyEnd time.Time
	// firstFlight holds what the accepting side has sent before the dialer has requested a path.
	firstFlight [][]byte
	// Until isEstablished, sendCredits holds the bytes that each path may still carry. QUIC sees one
	// address, so its own limit would let a sender direct copies at 16 forged ones.
	isEstablished bool
	sendCredits   [maxPaths]int

	sendPath           uint8
	sent, acknowledged uint16
	// progressTime is when the wait for the next acknowledgement began.
	progressTime time.Time
	// sendTimes is indexed by sequence number. An entry that was not recorded is too early, which
	// only causes more copies.
	sendTimes    [sendTimeCount]time.Time
	minRoundTrip time.Duration

	receivePath, lossyPath uint8
	received               uint16
	// packetHashes spares QUIC the work of decrypting copies. QUIC drops any that pass.
	packetHashes [reorderWindow]uint64
}

func newAssociation(id uint64, dialerPaths []path) *association {
	a := &association{id: id, isDialer: len(dialerPaths) > 0, sendPath: noPath, receivePath: noPath, lossyPath: noPath, minRoundTrip: time.Second}
	copy(a.paths[:], dialerPaths)
	return a
}

func (a *association) Network() string { return "multipath" }
func (a *association) String() string  { return strconv.FormatUint(a.id, 16) }

func (a *association) markEstablished() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isEstablished = true
}

func (a *association) enableRedundancy(end time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.redundancyEnd, a.receivePath = end, noPath
}

// encodePacket returns the datagrams that carry packet.
func (a *association) encodePacket(packet []byte, now time.Time) []udpio.Message {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	useAllPaths := true
	if len(packet) > maxSmallPacketBytes {
		if a.sent == a.acknowledged {
			a.progressTime = now
		}
		if a.sent++; a.sent-a.acknowledged <= sendTimeCount {
			a.sendTimes[a.sent%sendTimeCount] = now
		}
		useAllPaths = a.sendPath == noPath || now.Before(a.redundancyEnd) || a.isAcknowledgementOverdue(now)
	}
	if !a.isDialer && a.sendPath == noPath && len(a.firstFlight) < maxFirstFlightPackets {
		a.firstFlight = append(a.firstFlight, bytes.Clone(packet))
	}
	var messages []udpio.Message
	for index, path := range a.paths {
		if path.remote.IsValid() && (useAllPaths || index == int(a.sendPath)) {
			messages = a.appendMessage(messages, uint8(index), packet)
		}
	}
	return messages
}

// isAcknowledgementOverdue becomes true before QUIC's retransmission timeout on all but the shortest
// paths, so a retransmission travels on every path.
func (a *association) isAcknowledgementOverdue(now time.Time) bool {
	oldestSendTime := a.sendTimes[(a.acknowledged+1)%sendTimeCount]
	return now.Sub(oldestSendTime) > a.minRoundTrip+maxAcknowledgementDelay && now.Sub(a.progressTime) > progressTimeout
}

func (a *association) appendMessage(messages []udpio.Message, pathIndex uint8, packet []byte) []udpio.Message {
	if !a.isDialer && !a.isEstablished {
		if a.sendCredits[pathIndex] < len(packet) {
			return messages
		}
		a.sendCredits[pathIndex] -= len(packet)
	}
	data := encodeDatagram(header{a.id, pathIndex, a.receivePath, a.sent, a.received}, packet)
	return append(messages, udpio.Message{Data: data, SegmentSize: len(data), Remote: a.paths[pathIndex].remote, AddressIndex: a.paths[pathIndex].portIndex})
}

// learnPath records the source of a datagram. For a new path it returns the first flight, which
// went only to the paths known then: the fastest one, which may work in one direction only.
func (a *association) learnPath(pathIndex uint8, source path, packetSize int) (messages []udpio.Message) {
	if a.isDialer {
		return nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.paths[pathIndex] != source {
		a.sendCredits[pathIndex] = 0
	}
	a.sendCredits[pathIndex] += maxAmplification * packetSize
	isNew := !a.paths[pathIndex].remote.IsValid()
	if a.paths[pathIndex] = source; isNew {
		for _, packet := range a.firstFlight {
			messages = a.appendMessage(messages, pathIndex, packet)
		}
	}
	return messages
}

var packetHashSeed = maphash.MakeSeed()

// acceptPacket processes a datagram, and reports whether packet is new.
func (a *association) acceptPacket(h header, packet []byte, now time.Time) bool {
	a.hasReceived.Store(true)
	hash := maphash.Bytes(packetHashSeed, packet)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(packet) > maxSmallPacketBytes {
		a.updateReceivePath(h, now)
	}
	if a.packetHashes[hash%reorderWindow] == hash {
		return false
	}
	a.packetHashes[hash%reorderWindow] = hash

	a.sendPath = noPath
	if h.requestedPath < maxPaths && a.paths[h.requestedPath].remote.IsValid() {
		a.sendPath, a.firstFlight = h.requestedPath, nil
	}
	if advance := h.acknowledged - a.acknowledged; advance > 0 && advance <= a.sent-a.acknowledged {
		a.acknowledged, a.progressTime = h.acknowledged, now
		roundTrip := now.Sub(a.sendTimes[h.acknowledged%sendTimeCount])
		a.minRoundTrip = min(a.minRoundTrip, roundTrip)
	}
	return true
}

// updateReceivePath abandons the requested path at a gap in the sequence, and then requests the
// first other path that delivers a large packet. Small packets prove nothing: a path may pass them
// and drop large ones.
func (a *association) updateReceivePath(h header, now time.Time) {
	if a.received-h.sequence >= reorderWindow {
		if h.sequence != a.received+1 && a.receivePath != noPath {
			a.lossyPath, a.receivePath = a.receivePath, noPath
		} else if h.pathIndex != a.receivePath { // The sender's copies hide whether the requested path works.
			a.receivePath = noPath
		}
		a.received = h.sequence
	}
	if a.receivePath == noPath && h.pathIndex != a.lossyPath && !now.Before(a.redundancyEnd) {
		a.receivePath = h.pathIndex
	}
}
