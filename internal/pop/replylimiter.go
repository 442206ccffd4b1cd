package pop

import (
	"hash/maphash"
	"time"
)

// replyLimiter spaces the notices, hints and errors that packets cause. Each repeats for as long
// as such packets keep coming, so none needs an acknowledgement.
type replyLimiter struct {
	slots [1024]struct {
		key    replyKey
		sentAt time.Duration
	}
}

type replyKey struct {
	kind               replyKind
	recipient, subject uint32
}

type replyKind uint8

const (
	replyHopDown replyKind = iota
	replySiteNotice
	replySilence
	replyFlowHint
	replyStatus
	replyICMP
	replyMembers
)

func (k replyKind) getInterval() time.Duration {
	if k == replySilence { // It stops no packets, and follows every stall.
		return 50 * time.Millisecond
	}
	return 15 * time.Millisecond // Every packet of a call repeats the notice.
}

func (l *replyLimiter) allow(now time.Duration, key replyKey) bool {
	slot := &l.slots[maphash.Comparable(digestSeed, key)%uint64(len(l.slots))]
	if slot.key == key && now-slot.sentAt < key.kind.getInterval() {
		return false
	}
	slot.key, slot.sentAt = key, now
	return true
}
