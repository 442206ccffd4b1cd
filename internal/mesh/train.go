package mesh

import (
	"slices"
	"time"

	"vasterline.dev/vasterline/internal/link"
	"vasterline.dev/vasterline/internal/session"
	"vasterline.dev/vasterline/internal/udpio"
	"vasterline.dev/vasterline/internal/wire"
)

const (
	// Two datagrams of narrowDatagramSize hold the largest record.
	narrowDatagramSize = link.LimitedMTU - wire.IPv6Overhead
	// splitGap is what lies between the two parts of a split record.
	splitGap = wire.TagSize + wire.HeaderSize + wire.RecordHeaderSize
)

// train is a run of datagrams for one lane of one path, built in place and sent with one GSO
// call. GSO needs equal sizes, so a record that does not fit is split, not deferred. The same
// mechanism carries packets that exceed the underlay's MTU.
type train struct {
	hop       Hop
	createdAt time.Duration
	pool      *bufferPool
	// buffer ends after the last record. Headers and tags are blank until seal.
	buffer        []byte
	datagramSize  int
	datagramCount int
	recordCount   int
	probeRequest  wire.AckRequest
	isDeferrable  bool
	// lastRecord is that of the last beginRecord. unsealed lists those with a payload in plaintext.
	lastRecord recordLocation
	unsealed   []recordLocation
	// next chains the trains in one bucket of a trainSet.
	next *train
}

// recordLocation is where the value of a record is in a train's buffer until it is split.
type recordLocation struct {
	// splitOffset is where the tail starts, or 0.
	start, splitOffset, end int
	// payloadKeys seals the payload.
	payloadKeys *session.Session
}

// moveTail makes room for a tag and the headers of the next datagram.
func (l *recordLocation) moveTail(buffer []byte) {
	if l.splitOffset > 0 {
		tailOffset := l.splitOffset + splitGap
		tailSize := copy(buffer[tailOffset:], buffer[l.splitOffset:l.end])
		wire.PutRecordHeader(buffer[tailOffset-wire.RecordHeaderSize:], wire.RecordTail, tailSize)
	}
}

func getFullSize(hop Hop) int { return wire.UnderlayMTU - hop.Peer.getOverhead(hop.Provider) }

func (t *train) reset(hop Hop) {
	*t = train{hop: hop, pool: t.pool, buffer: t.buffer[:0], unsealed: t.unsealed[:0], datagramSize: getFullSize(hop), datagramCount: 1}
	if hop.Peer.Selection().IsMTULimited(hop.Provider) {
		t.datagramSize = narrowDatagramSize
	}
	t.extend(wire.HeaderSize)
}

func (t *train) extend(size int) []byte {
	offset := len(t.buffer)
	if offset+size > cap(t.buffer) {
		t.buffer = t.pool.growBuffer(t.buffer, offset+size)
	}
	t.buffer = t.buffer[:offset+size]
	return t.buffer[offset:]
}

// getFreeSize returns the bytes left for records in the last datagram.
func (t *train) getFreeSize() int {
	return t.datagramCount*t.datagramSize - wire.TagSize - len(t.buffer)
}

// hasRoom reports whether beginRecord may be called. It adds at most two datagrams.
func (t *train) hasRoom(valueSize int) bool {
	return t.datagramCount+2 <= udpio.MaxTrainDatagrams || wire.RecordHeaderSize+valueSize <= t.getFreeSize()
}

func (t *train) padDatagram() { clear(t.extend(t.getFreeSize())) }

// fillWithProbes turns an empty train into one of datagrams without records.
func (t *train) fillWithProbes(probes link.Probe) {
	t.datagramSize, t.datagramCount, t.probeRequest = wire.HeaderSize+wire.TagSize, probes.DatagramCount, probes.Request
	t.padDatagram()
}

// appendRecord adds a record regardless of the datagram's size, and returns its value.
func (t *train) appendRecord(recordType wire.RecordType, valueSize int) []byte {
	record := t.extend(wire.RecordHeaderSize + valueSize)
	wire.PutRecordHeader(record, recordType, valueSize)
	return record[wire.RecordHeaderSize:]
}

// beginRecord returns contiguous space for a value, even if it will be split.
func (t *train) beginRecord(recordType wire.RecordType, valueSize int) []byte {
	t.recordCount++
	recordSize, splitOffset, gapSize := wire.RecordHeaderSize+valueSize, 0, 0
	for splitOffset == 0 && recordSize > t.getFreeSize() {
		headSize := t.getFreeSize() - wire.RecordHeaderSize
		if headSize >= wire.MinHeadSize && recordSize-headSize <= t.datagramSize-splitGap {
			wire.PutRecordHeader(t.extend(wire.RecordHeaderSize), wire.RecordHead, headSize)
			splitOffset, gapSize = len(t.buffer)+headSize, splitGap
		} else {
			t.padDatagram()
			t.extend(wire.TagSize + wire.HeaderSize)
		}
		t.datagramCount++
	}
	start := len(t.buffer) + wire.RecordHeaderSize
	wire.PutRecordHeader(t.extend(recordSize+gapSize), recordType, valueSize)
	t.lastRecord = recordLocation{start: start, splitOffset: splitOffset, end: start + valueSize}
	return t.buffer[start:t.lastRecord.end]
}

func (t *train) endRecord() { t.lastRecord.moveTail(t.buffer) }

// endUnsealedRecord leaves the record to finishedTrain.seal, which runners call in parallel.
func (t *train) endUnsealedRecord(keys *session.Session) {
	t.lastRecord.payloadKeys = keys
	t.unsealed = append(t.unsealed, t.lastRecord)
}

// finishedTrain is a train that only lacks its headers and ciphers.
type finishedTrain struct {
	message    udpio.Message
	keys       *session.Session
	header     wire.Header
	protection session.Protection
	unsealed   []recordLocation
}

func (t *train) finish(keys *session.Session, address Address, header wire.Header) finishedTrain {
	t.extend(wire.TagSize)
	keys.ReserveCounters(&header, (len(t.buffer)+t.datagramSize-1)/t.datagramSize)
	return finishedTrain{address.buildMessage(t.buffer, min(t.datagramSize, len(t.buffer))), keys, header, t.hop.Peer.role.getProtection(), t.unsealed}
}

func (t finishedTrain) seal(scratch *session.Scratch) udpio.Message {
	for index := range t.unsealed {
		record := &t.unsealed[index]
		value := t.message.Data[record.start:record.end]
		headerSize := wire.RouteHeaderSize(wire.RouteHeader(value).SegmentCount())
		record.payloadKeys.SealPayload(value[:headerSize], value[headerSize:], scratch)
		record.moveTail(t.message.Data)
	}
	clear(t.unsealed)
	for datagram := range slices.Chunk(t.message.Data, t.message.SegmentSize) {
		t.keys.SealDatagram(t.header, t.protection, datagram, scratch)
		t.header.Counter++
	}
	return t.message
}
