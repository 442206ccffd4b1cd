package mesh

import (
	"sync/atomic"
	"time"

	"vasterline.dev/vasterline/internal/drop"
	"vasterline.dev/vasterline/internal/wire"
)

const (
	// expeditedDSCP is EF. The other classes share a sequence space, which different marks would reorder.
	expeditedDSCP = 46

	markTestInterval = time.Second
	// An unanswered test is repeated every markRetryInterval, up to maxMarkRetryCount times.
	markRetryInterval = 150 * time.Millisecond
	maxMarkRetryCount = 8
	// After maxMarkMissCount tests in which only the unmarked request was answered, packets go unmarked.
	maxMarkMissCount = 4
	// unmarkedTestInterval then applies, because the peer counts each lost request as loss of the path.
	unmarkedTestInterval = 30 * time.Second
)

// markDetector finds an access link that drops datagrams with expeditedDSCP. Probes are unmarked and cannot.
type markDetector struct {
	nextTestAt atomic.Int64
	// Both counts are since the last reply to a marked request.
	requestCount, missCount atomic.Int32
	// nextReplyAt bounds the replies to each kind of request.
	nextReplyAt [wire.MarkTestUnmarkedRequest + 1]atomic.Int64
}

// advanceDeadline moves deadline to interval after now, if it has passed. Of concurrent callers, one gets true.
func advanceDeadline(deadline *atomic.Int64, now, interval time.Duration) (hasPassed bool) {
	previous := deadline.Load()
	return int64(now) >= previous && deadline.CompareAndSwap(previous, int64(now+interval))
}

// selectDSCP returns the mark for an expedited packet on hop, and sends the test of that mark if one is due.
func (w *Worker) selectDSCP(hop Hop) uint8 {
	detector := &hop.Peer.markDetector
	dscp, interval := uint8(expeditedDSCP), markRetryInterval
	if detector.missCount.Load() >= maxMarkMissCount {
		dscp, interval = 0, unmarkedTestInterval
	} else if detector.requestCount.Load() >= maxMarkRetryCount {
		interval = markTestInterval
	}
	if advanceDeadline(&detector.nextTestAt, w.now, interval) {
		w.sendMarkTest(hop.Peer, hop.Provider, wire.MarkTestMarkedRequest)
		if detector.requestCount.Add(1) > 1 {
			w.sendMarkTest(hop.Peer, hop.Provider, wire.MarkTestUnmarkedRequest)
		}
	}
	return dscp
}

func (w *Worker) sendMarkTest(peer *Peer, provider wire.ProviderID, kind wire.MarkTest) {
	hop := Hop{Peer: peer, Provider: provider, IsExpedited: true}
	if kind == wire.MarkTestMarkedRequest {
		hop.DSCP = expeditedDSCP
	}
	w.node.countReply()
	w.batches.addBatch(hop).AppendRecord(wire.RecordMarkTest, 1)[0] = byte(kind)
}

func (w *Worker) receiveMarkTest(peer *Peer, value []byte) drop.Reason {
	if len(value) == 0 {
		return drop.Malformed
	}
	switch kind, detector := wire.MarkTest(value[0]), &peer.markDetector; kind {
	case wire.MarkTestMarkedRequest, wire.MarkTestUnmarkedRequest:
		if advanceDeadline(&detector.nextReplyAt[kind], w.now, markRetryInterval/2) {
			w.sendMarkTest(peer, peer.Selection().SelectProvider(wire.AnyProvider, 0), kind+wire.MarkTestMarkedReply)
		}
	case wire.MarkTestMarkedReply:
		detector.requestCount.Store(0)
		detector.missCount.Store(0)
		detector.nextTestAt.Store(int64(w.now + markTestInterval))
	case wire.MarkTestUnmarkedReply:
		detector.missCount.Add(1)
	}
	return drop.None
}
