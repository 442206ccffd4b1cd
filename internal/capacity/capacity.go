// Package capacity keeps a PoP's bulk traffic under the utilization limit, and measures when a path
// or port has less than its declared capacity. It performs no I/O. Every time is a reading of the
// node's monotonic clock.
//
// While a queue stands, its link is busy, and the rate that arrives is the capacity. An overload
// builds such a queue by itself. To find a cut that causes none yet, each loaded path is padded
// briefly to the rate that its load implies it can carry. docs/traffic-engineering.md has details.
package capacity

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"vasterline.dev/vasterline/internal/qos"
	"vasterline.dev/vasterline/internal/wire"
)

const (
	// guardUtilization includes the padding of load tests.
	guardUtilization = 0.838
	// guardMarginBps is for slow links, where a few datagrams more in one second are over 1%. A
	// measured capacity is a lower bound, and needs none.
	guardMarginBps = 10 * 8 * wire.UnderlayMTU
	// guardBurst absorbs batching. It adds nothing to the rate of a sustained overload.
	guardBurst = 20 * time.Millisecond
	// reserveFraction of the estimate is left for exempt packets under an unconfirmed limit. With
	// guardUtilization, it is still under 85%.
	reserveFraction = 0.01
)

// Node holds the ports of one PoP. It is safe for concurrent use, and the zero value is ready.
type Node struct {
	ports      [wire.MaxProviders]port
	nextPollAt atomic.Int64
	// exemptionTimes is indexed by flow label.
	exemptionTimes [4096]atomic.Int64

	// mutex guards the rest of Node and every outbound, apart from atomic fields.
	mutex       sync.Mutex
	peers       []*Peer
	testedPaths []*path
	updatedAt   time.Duration
	lastBurstAt time.Duration
}

type port struct {
	outbound outboundPort
	inbound  inboundPort
}

// Peer holds the paths to and from another PoP.
type Peer struct {
	// Owner is the value given to NewPeer.
	Owner any
	paths [wire.MaxProviders]path
}

type path struct {
	peer     *Peer
	provider wire.ProviderID
	outbound outboundPath
	inbound  inboundPath
}

// Sender carries out a Node's decisions. The Node holds no lock when it calls one.
type Sender interface {
	SendFeedback(peer *Peer, feedback wire.LoadFeedback)
	// SendPadding sends records whose values have byteCount bytes in all.
	SendPadding(peer *Peer, provider wire.ProviderID, byteCount int)
	// HandleCapacityChange follows a change of any measured capacity.
	HandleCapacityChange()
}

// guard counts all traffic, and polices bulk.
type guard struct {
	qos.Bucket
	// isUnconfirmed is set while the rate may be timing noise. The latency classes alone may then
	// exceed it, and the controller does not know that it should move the bulk.
	isUnconfirmed atomic.Bool
}

// getBurst varies by at least two packets as tolerance goes from 0 to 1. With a fixed threshold, a
// slight overload of periodic flows would drop the same flow every time.
func (g *guard) getBurst(tolerance float64) time.Duration {
	return guardBurst*3/4 + time.Duration(tolerance*float64(max(guardBurst/2, g.GetDrainTime(2*wire.UnderlayMTU))))
}

func (g *guard) admitsPacket(now time.Duration, tolerance float64) bool {
	backlog := g.GetBacklog(now)
	return backlog == 0 || backlog <= g.getBurst(tolerance)
}

func (g *guard) getMaxBacklog() time.Duration { return 3 * g.getBurst(1) }

func (g *guard) addBytes(now time.Duration, wireBytes int) {
	g.AddBytes(now, wireBytes, g.getMaxBacklog())
}

// outbound is the sending end of a path or port.
type outbound struct {
	resource
	guard guard
	// reserve counts the packets that have passed an unconfirmed limit.
	reserve guard
	// sentBytes excludes paddedBytes.
	sentBytes, paddedBytes atomic.Uint64
}

// NewPeer returns a peer whose paths have no capacity yet.
func NewPeer(owner any) *Peer {
	peer := &Peer{Owner: owner}
	for provider := range peer.paths {
		peer.paths[provider].peer, peer.paths[provider].provider = peer, wire.ProviderID(provider)
	}
	return peer
}

// Configure replaces the peers and the declared capacities, in bit/s. It calls getCapacity with a
// nil peer for a port.
func (n *Node) Configure(peers []*Peer, getCapacity func(*Peer, wire.ProviderID) float64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.peers, n.testedPaths = peers, nil
	for provider := range wire.ProviderID(wire.MaxProviders) {
		port, portBps := &n.ports[provider], getCapacity(nil, provider)
		port.outbound.estimate.declaredBps = portBps
		port.outbound.updateGuard(n.updatedAt)
		port.inbound.mutex.Lock()
		port.inbound.estimate.declaredBps = portBps
		port.inbound.mutex.Unlock()
		for _, peer := range peers {
			peer.paths[provider].outbound.estimate.declaredBps = getCapacity(peer, provider)
			peer.paths[provider].outbound.updateGuard(n.updatedAt)
		}
	}
}

func (o *outbound) updateGuard(now time.Duration) {
	o.guard.SetRate(o.getLimit(now))
	o.guard.isUnconfirmed.Store(o.hasUnconfirmedLimit(now))
	o.reserve.SetRate(o.estimate.getCapacity() * reserveFraction)
}

func (o *outbound) updateLoad(now, elapsed time.Duration) {
	o.updateRates(now, elapsed, o.sentBytes.Load(), o.paddedBytes.Load())
	o.updateGuard(now)
}

// RecordSend counts bytes of any class that were sent to peer.
func (n *Node) RecordSend(now time.Duration, peer *Peer, provider wire.ProviderID, wireBytes int) {
	sent, port := &peer.paths[provider].outbound, &n.ports[provider].outbound
	port.sendLog.addBytes(getTestPhase(wire.NewTimestamp(now)), wireBytes)
	if paddingBytes := min(sent.paddingBytes.Load(), int64(wireBytes)); paddingBytes > 0 {
		sent.paddingBytes.Add(-paddingBytes)
		sent.paddedBytes.Add(uint64(paddingBytes))
		port.paddedBytes.Add(uint64(paddingBytes))
		wireBytes -= int(paddingBytes)
	}
	for _, link := range [...]*outbound{&sent.outbound, &port.outbound} {
		link.sentBytes.Add(uint64(wireBytes))
		link.guard.addBytes(now, wireBytes)
	}
	if sent.hasAllowance(now) {
		sent.allowance.addBytes(now, wireBytes)
	}
}

// AdmitsBulk reports whether the path to peer and its port are under the utilization limit. The
// controller has reserved no room at the peer's port for unplanned traffic, so that must also be
// within the allowance that the peer gives.
func (n *Node) AdmitsBulk(now time.Duration, peer *Peer, provider wire.ProviderID, isPlanned bool) bool {
	return n.admitsPacket(now, peer, provider, isPlanned, rand.Float64(), false)
}

// ExemptsPacket may admit a packet that AdmitsBulk has refused. Each flow gets priority for a few
// packets a second, so that a slow flow has no outage while most bulk is dropped.
func (n *Node) ExemptsPacket(now time.Duration, peer *Peer, provider wire.ProviderID, isPlanned bool, flowLabel uint32) bool {
	const interval, tolerance = 600 * time.Millisecond, 2.5
	// A flow has two slots, as in a Bloom filter, so that another one seldom shares its priority.
	slotCount := uint32(len(n.exemptionTimes))
	first, second := &n.exemptionTimes[flowLabel%slotCount], &n.exemptionTimes[flowLabel/slotCount%slotCount]
	// The random part keeps the first of two periodic flows with the same slots from always winning.
	if now-time.Duration(min(first.Load(), second.Load())) < interval/2+rand.N(interval) {
		return false
	}
	if !n.admitsPacket(now, peer, provider, isPlanned, tolerance, false) {
		pathReserve, portReserve := &peer.paths[provider].outbound.reserve, &n.ports[provider].outbound.reserve
		if !n.admitsPacket(now, peer, provider, isPlanned, tolerance, true) ||
			!pathReserve.admitsPacket(now, tolerance) || !portReserve.admitsPacket(now, tolerance) {
			return false
		}
		pathReserve.addBytes(now, wire.UnderlayMTU)
		portReserve.addBytes(now, wire.UnderlayMTU)
	}
	first.Store(int64(now))
	second.Store(int64(now))
	return true
}

func (n *Node) admitsPacket(now time.Duration, peer *Peer, provider wire.ProviderID, isPlanned bool, tolerance float64, ignoreUnconfirmed bool) bool {
	sent := &peer.paths[provider].outbound
	admits := func(g *guard) bool {
		return g.admitsPacket(now, tolerance) || ignoreUnconfirmed && g.isUnconfirmed.Load()
	}
	return admits(&sent.guard) && admits(&n.ports[provider].outbound.guard) &&
		(isPlanned && !sent.mustBackOff.Load() || !sent.hasAllowance(now) || admits(&sent.allowance))
}

// GetPathCapacity returns the measured capacity of the path to peer, or 0 if it is as declared.
func (n *Node) GetPathCapacity(peer *Peer, provider wire.ProviderID) uint64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return uint64(peer.paths[provider].outbound.estimate.measuredBps)
}

// GetPortCapacities is GetPathCapacity for both directions of a port.
func (n *Node) GetPortCapacities(provider wire.ProviderID) (outboundBps, inboundBps uint64) {
	port := &n.ports[provider]
	n.mutex.Lock()
	defer n.mutex.Unlock()
	port.inbound.mutex.Lock()
	defer port.inbound.mutex.Unlock()
	return uint64(port.outbound.estimate.measuredBps), uint64(port.inbound.estimate.measuredBps)
}
