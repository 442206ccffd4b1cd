package mesh

import (
	"time"
)

// Packets for one peer arrive at all workers, and each alone would send them nearly one by one. So busy
// workers hand those that are not expedited to the peer's owner, whose GSO batches are that much longer.
// Every worker decides for itself where its packets for a peer go (journal/peer-owners.md).
const (
	// slotCount is a power of two. Peers with the same Peer.slotIndex share their owner.
	slotCount = 4096
	// A worker that has busyPeerSize bytes for a peer in a loadInterval fills GSO batches alone. It then
	// sends them itself for at least minDirectTime, so a busy peer has several owners.
	busyPeerSize  = 256 << 10
	minDirectTime = time.Second
	// A new owner sends in another sequence space, which another worker of the next PoP receives. It
	// starts after ownerChangeGap, so that its packets do not overtake the previous owner's there.
	ownerChangeGap = time.Millisecond

	// An owner offers up to offersPerInterval peers to workers with at least minSlackSurplus more slack. It offers
	// neighbors only below overloadSlack, because a site receives all sequence spaces in order and needs no ownerChangeGap.
	offersPerInterval = 16
	minSlackSurplus   = time.Millisecond
	overloadSlack     = -maxCountedDelay / 2
)

// peerSlot is one worker's state for sending to a peer.
type peerSlot struct {
	// batches lists those that take more records.
	batches *outboundBatch
	// pausedUntil ends the last ownerChangeGap.
	pausedUntil time.Duration
	// The worker has had byteCount bytes for the peer in the load interval from intervalStart.
	intervalStart time.Duration
	byteCount     uint32
	// batchSize is the recent peak of the size of its GSO batches.
	batchSize uint16
	// directIntervalCount is what remains of minDirectTime.
	directIntervalCount uint8
	// owner is the index of the worker that sends this worker's packets.
	owner uint8
}

// getHomeWorker returns the worker that runs the peer's timers and receives its first sequence spaces.
// It is the preferred owner, because it has the link in its cache.
func (p *Peer) getHomeWorker() int { return int(p.getSteeringByte()) % len(p.node.timerQueues) }

// getSteeringByte returns the first byte of the index of each of the peer's sessions. It selects the
// workers that receive them, so a rekey moves no flow to another queue.
func (p *Peer) getSteeringByte() uint8 { return uint8(p.slotIndex) }

func (p *Peer) getOwner() *Worker {
	if owner := p.node.owners[p.slotIndex].Load(); owner != nil {
		return owner
	}
	return p.node.workers[p.getHomeWorker()]
}

// selectOwner returns the index of the worker that sends a packet of size bytes to peer.
func (w *Worker) selectOwner(peer *Peer, size int) int {
	if w.node.owners == nil {
		return w.index
	}
	slot := w.batches.getSlot(peer)
	if slot.intervalStart != w.load.intervalStart {
		w.reviewOwner(peer, slot)
	}
	slot.byteCount += uint32(size)
	return int(slot.owner)
}

// reviewOwner precedes the first packet for peer in each load interval.
func (w *Worker) reviewOwner(peer *Peer, slot *peerSlot) {
	if slot.byteCount >= busyPeerSize || slot.directIntervalCount > 0 && slot.byteCount >= busyPeerSize/2 {
		slot.directIntervalCount = uint8(minDirectTime / loadInterval)
	} else if slot.directIntervalCount > 0 {
		slot.directIntervalCount--
	}
	owner := w
	if w.load.isBusy.Load() && slot.directIntervalCount == 0 {
		// An owner that is not busy would have to be woken for each batch.
		if shared := peer.getOwner(); shared.load.isBusy.Load() {
			owner = shared
		}
	}
	if owner.index != int(slot.owner) {
		w.pushFence(peer, int(slot.owner), owner.index, w.now-slot.intervalStart < 2*loadInterval)
	}
	slot.owner, slot.intervalStart, slot.byteCount = uint8(owner.index), w.load.intervalStart, 0
}

// offerPeer evens out the load, which the kernel's steering ignores. It follows a send, so the peers that
// cost the most move first.
func (w *Worker) offerPeer(peer *Peer) {
	slack := time.Duration(w.load.slack.Load())
	if w.load.offerCount--; w.node.owners == nil || !w.load.isBusy.Load() || peer.getOwner() != w || peer.role != RoleSite && slack > overloadSlack {
		return
	}
	hasSurplus := func(other *Worker, surplus time.Duration) bool {
		return other.load.isBusy.Load() && time.Duration(other.load.slack.Load()) > slack+surplus
	}
	// The random part makes the rate of moves proportional to the imbalance.
	surplus := w.node.drawDuration(maxCountedDelay)
	if home := w.node.workers[peer.getHomeWorker()]; hasSurplus(home, surplus) {
		w.node.owners[peer.slotIndex].Store(home)
	} else if other := w.node.workers[w.node.random.IntN(len(w.node.timerQueues))]; hasSurplus(other, minSlackSurplus+surplus) {
		w.node.owners[peer.slotIndex].Store(other)
	}
}
