package mesh

import (
	"math/bits"
	"slices"
	"time"

	"vasterline.dev/vasterline/internal/wire"
)

const (
	// A worker sends its oldest trains when it has more than this many, or bytes of buffers.
	maxActiveTrains = 2048
	maxActiveSize   = 2 << 20
	// backboneBucketCount is a power of two. An edge has two or three peers and one bucket.
	backboneBucketCount = 4096
	// Buffers have 256 bytes, 1 KiB and so on, up to 64 KiB.
	minBufferBits    = 8
	bufferClassCount = 5
)

// trainSet holds the trains that a worker has not sent yet, each kind in order of creation.
type trainSet struct {
	expedited, others []*train
	free              []*train
	pool              bufferPool
	// buckets finds the trains that take more records, by Peer.trainBucket. The newest is first.
	buckets []*train
	// current holds the record between BeginRecord and EndRecord.
	current *train
}

func (s *trainSet) initialize(isBackbone bool) {
	s.buckets = make([]*train, 1)
	if isBackbone {
		s.buckets = make([]*train, backboneBucketCount)
	}
}

func (s *trainSet) getBucket(peer *Peer) **train {
	return &s.buckets[int(peer.trainBucket)&(len(s.buckets)-1)]
}

func (s *trainSet) isFull() bool {
	return len(s.expedited)+len(s.others) >= maxActiveTrains || s.pool.activeSize >= maxActiveSize
}

// addTrain returns an empty train that no other record will join.
func (s *trainSet) addTrain(hop Hop) *train {
	if len(s.free) == 0 {
		s.free = append(s.free, &train{pool: &s.pool})
	}
	added := popLast(&s.free)
	added.reset(hop)
	if hop.IsExpedited {
		s.expedited = append(s.expedited, added)
	} else {
		s.others = append(s.others, added)
	}
	return added
}

// findTrain returns the train that takes the next record for hop.
func (s *trainSet) findTrain(now time.Duration, hop Hop, valueSize int) *train {
	bucket := s.getBucket(hop.Peer)
	found := *bucket
	for found != nil && (found.hop.Peer != hop.Peer || found.hop.Provider != hop.Provider || found.hop.IsExpedited != hop.IsExpedited) {
		found = found.next
	}
	if found == nil || !found.hasRoom(valueSize) {
		found = s.addTrain(hop)
		found.createdAt, found.next, *bucket = now, *bucket, found
	}
	found.hop.IsTraffic = found.hop.IsTraffic || hop.IsTraffic
	return found
}

// countDueTrains returns how many of the trains that are not expedited are due: those created by
// limit, and full ones.
func (s *trainSet) countDueTrains(limit time.Duration) (count int) {
	for count < len(s.others) && (s.others[count].createdAt <= limit || !s.others[count].hasRoom(wire.MaxRecordValueSize)) {
		count++
	}
	return count
}

// removeSent frees the expedited trains and the oldest otherCount of the others.
func (s *trainSet) removeSent(otherCount int) {
	start := len(s.free)
	s.free = append(append(s.free, s.expedited...), s.others[:otherCount]...)
	s.expedited, s.others = s.expedited[:0], slices.Delete(s.others, 0, otherCount)
	for _, sent := range s.free[start:] {
		for link := s.getBucket(sent.hop.Peer); *link != nil; link = &(*link).next {
			if *link == sent {
				*link = sent.next
				break
			}
		}
		s.pool.releaseBuffer(sent.buffer)
		sent.buffer, sent.hop.Peer = nil, nil
	}
}

// bufferPool keeps free buffers by size. Most trains hold one packet, and if each kept the buffer
// of the longest train that it ever held, all would end up with 64 KiB.
type bufferPool struct {
	free       [bufferClassCount][][]byte
	activeSize int
}

func getBufferClass(size int) int { return (bits.Len(uint(size-1)>>minBufferBits) + 1) / 2 }

// growBuffer moves the content of buffer to one with a capacity of at least size.
func (p *bufferPool) growBuffer(buffer []byte, size int) []byte {
	class := getBufferClass(size)
	if len(p.free[class]) == 0 {
		p.free[class] = append(p.free[class], make([]byte, 1<<(minBufferBits+2*class)))
	}
	grown := popLast(&p.free[class])[:len(buffer)]
	copy(grown, buffer)
	p.activeSize += cap(grown)
	p.releaseBuffer(buffer)
	return grown
}

func (p *bufferPool) releaseBuffer(buffer []byte) {
	if p.activeSize -= cap(buffer); cap(buffer) > 0 {
		p.addFreeBuffer(buffer)
	}
}

func (p *bufferPool) addFreeBuffer(buffer []byte) {
	class := getBufferClass(cap(buffer))
	p.free[class] = append(p.free[class], buffer)
}

func popLast[T any](stack *[]T) T {
	last := (*stack)[len(*stack)-1]
	*stack = (*stack)[:len(*stack)-1]
	return last
}
