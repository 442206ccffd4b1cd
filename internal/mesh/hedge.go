package mesh

import (
	"sync"
	"time"

	"vasterline.dev/vasterline/internal/drop"
	"vasterline.dev/vasterline/internal/wire"
)

// hedgeGenerationSize bounds a HedgeFilter to about 4 MiB. It remembers at least that many packets,
// and 64 times as many from a busy sender, whose tags are consecutive.
const hedgeGenerationSize = 1 << 16

// maxCopyLag bounds the time between the copies of a packet: a stall, and a difference in delay.
const maxCopyLag = 2 * maxMessageAge

// TagPacket returns packet with a hedge tag, valid until the next call. It keeps a tag that packet has.
func (w *Worker) TagPacket(packet []byte) []byte {
	if tag, _ := wire.CutHedgeTag(packet); tag != 0 {
		return packet
	}
	origin := uint64(w.node.bootID)<<28 + uint64(w.node.clockOrigin.Microseconds()) // 60 random bits
	w.taggedPacket = append(wire.AppendHedgeTag(w.taggedPacket[:0], origin+w.node.hedgeCount.Add(1)), packet...)
	return w.taggedPacket
}

// HedgeFilter passes the first copy of each packet for one site, whichever PoPs the copies have
// crossed. It is safe for concurrent use, and the zero value is ready.
type HedgeFilter struct {
	mutex sync.Mutex
	// These map a tag divided by 64 to a bitmap of the remainders seen.
	current, previous map[uint64]uint64
	completeAt        time.Duration
}

// Start notes that another filter may have served the site until now. No tagged packet passes for as
// long as that one may have delivered its other copy.
func (f *HedgeFilter) Start(now time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.completeAt = now + maxCopyLag
}

// AcceptPacket returns data without its tag, if it has one.
func (f *HedgeFilter) AcceptPacket(now time.Duration, data []byte) ([]byte, drop.Reason) {
	tag, packet := wire.CutHedgeTag(data)
	if tag != 0 && !f.addTag(now, tag) {
		return nil, drop.SecondCopy
	}
	return packet, drop.None
}

func (f *HedgeFilter) addTag(now time.Duration, tag uint64) (isNew bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	word, bit := tag/64, uint64(1)<<(tag%64)
	if now < f.completeAt || (f.current[word]|f.previous[word])&bit != 0 {
		return false
	}
	if f.current == nil || len(f.current) == hedgeGenerationSize {
		f.current, f.previous = map[uint64]uint64{}, f.current
	}
	f.current[word] |= bit
	return true
}
