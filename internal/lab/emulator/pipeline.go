package emulator

import (
	"slices"
	"time"

	"vasterline.dev/vasterline/internal/lab/evidence"
	"vasterline.dev/vasterline/internal/lab/underlay"
	"vasterline.dev/vasterline/internal/prefetch"
	"vasterline.dev/vasterline/internal/udpio/mmsg"
	"vasterline.dev/vasterline/internal/wire"
)

// A datagram joins the destination port's queue when it arrives there, not when it is sent, because
// the paths that share a port have different delays.
const (
	stagePropagation = iota
	stageDelivery
	stageCount
)

// prefetchGroupSize exceeds the number of cache misses that a core has in flight.
const prefetchGroupSize = 64

// pipeline is the part of a shard that performs no I/O: its links and their datagrams in flight.
type pipeline struct {
	emulator *Emulator
	// linkTable is filled on first use.
	linkTable
	arrivals []arrival
	wheels   [stageCount]timingWheel
	pool     datagramPool
}

func (p *pipeline) initialize(emulator *Emulator, now time.Duration) {
	p.emulator, p.buckets = emulator, make([]*link, 1)
	for stage := range p.wheels {
		p.wheels[stage].cursor = now.Truncate(slotWidth)
	}
}

// arrival is a datagram or train that has reached the advertised port with portIndex.
type arrival struct {
	linkID                           linkID
	source, destination              underlay.Endpoint
	provider, portIndex, segmentSize int
	data                             []byte
	entryTime                        time.Duration
}

func (a *arrival) isOnPath() bool {
	return a.source.Kind == underlay.KindPoP && a.destination.Kind == underlay.KindPoP
}

func (a *arrival) describeDatagram(payload []byte, isDropped bool) *evidence.Datagram {
	return &evidence.Datagram{
		Link:    evidence.Link{Source: a.source.Index, Destination: a.destination.Index, Provider: a.provider},
		Payload: payload, Time: a.entryTime, IsDropped: isDropped,
	}
}

// addMessage queues message for acceptArrivals, unless either address belongs to no endpoint.
func (p *pipeline) addMessage(message *mmsg.Message, portIndex int, entryTime time.Duration) {
	network := p.emulator.options.Network
	source, _, hasSource := network.ParseAddress(message.Remote.Addr().As4())
	destination, provider, hasDestination := network.ParseAddress(message.Local.As4())
	if hasSource && hasDestination {
		id := newLinkID(p.emulator.options.Plan.GetAdvertisedAddress(source, provider).Addr().As4(), message.Local.As4())
		added := arrival{id, source, destination, provider, portIndex, max(message.SegmentSize, 1), message.Data, entryTime}
		p.arrivals = append(p.arrivals, added)
		prefetch.Value(p.getBucket(added.linkID))
	}
}

// acceptArrivals takes in the queued messages.
func (p *pipeline) acceptArrivals() (datagramCount int) {
	for group := range slices.Chunk(p.arrivals, prefetchGroupSize) {
		for depth := range evidence.PrefetchDepth {
			for index := range group {
				p.prefetchArrival(depth, &group[index])
			}
		}
		for index := range group {
			datagramCount += p.acceptArrival(&group[index])
		}
	}
	p.arrivals = p.arrivals[:0]
	return datagramCount
}

func (p *pipeline) prefetchArrival(depth int, a *arrival) {
	switch candidate := *p.getBucket(a.linkID); {
	case depth == 0:
		prefetch.Value(candidate)
	case depth == 1 && candidate != nil && candidate.id != a.linkID:
		prefetch.Value(candidate.next)
	case depth == 1 && candidate != nil:
		prefetch.Value(p.wheels[candidate.getFirstStage()].getSlot(a.entryTime + candidate.conditions.Delay))
	}
	if a.isOnPath() {
		prefetch.Value(&p.emulator.ports[a.source.Index][a.provider].outboundMutex)
		p.emulator.options.Observer.PrefetchDatagram(depth, a.describeDatagram(a.data, false))
	}
}

func (p *pipeline) createLink(a *arrival) *link {
	created := &link{id: a.linkID, source: a.source, destination: a.destination, provider: a.provider}
	created.random.Seed(uint64(created.id), uint64(created.id)^uint64(p.emulator.options.Network.Seed))
	if a.isOnPath() {
		created.sourcePort = &p.emulator.ports[a.source.Index][a.provider]
		created.destinationPort = &p.emulator.ports[a.destination.Index][a.provider]
	}
	p.addLink(created)
	return created
}

func (p *pipeline) acceptArrival(a *arrival) (datagramCount int) {
	link := p.findLink(a.linkID)
	if link == nil {
		link = p.createLink(a)
	}
	if state := p.emulator.getState(a.entryTime); state != link.state {
		link.applyState(state)
	}
	if a.portIndex != link.destinationPortIndex { // the site's NAT no longer has this mapping
		return 0
	}
	for payload := range slices.Chunk(a.data, a.segmentSize) {
		datagramCount++
		arrivalTime, isCarried := link.admitDatagram(a.entryTime, len(payload)+wire.IPv4Overhead)
		p.observeDatagram(a, payload, isCarried)
		if !isCarried {
			continue
		}
		p.scheduleCopy(link, payload, arrivalTime)
		if link.drawBernoulli(link.conditions.DuplicatePercent) {
			p.scheduleCopy(link, payload, arrivalTime)
		}
	}
	return datagramCount
}

func (p *pipeline) observeDatagram(a *arrival, payload []byte, isCarried bool) {
	observer := p.emulator.options.Observer
	if a.isOnPath() {
		observer.ObserveDatagram(a.describeDatagram(payload, !isCarried))
	}
	if a.source.Kind == underlay.KindController {
		observer.ObserveControllerDatagram(a.entryTime, a.source.Index, len(payload), false)
	}
	if a.destination.Kind == underlay.KindController && isCarried {
		observer.ObserveControllerDatagram(a.entryTime, a.destination.Index, len(payload), true)
	}
}

func (p *pipeline) scheduleCopy(link *link, payload []byte, arrivalTime time.Duration) {
	clone := p.pool.clonePayload(payload)
	clone.link, clone.destinationPortMbps = link, link.destinationPortMbps
	link.corruptPayload(clone.payload)
	p.scheduleDatagram(clone, link.getFirstStage(), arrivalTime)
}

// scheduleDatagram keeps the order of the link, through jitter and through a decrease of its delay.
func (p *pipeline) scheduleDatagram(scheduled *datagram, stage int, dueTime time.Duration) {
	scheduled.dueTime = max(dueTime, scheduled.link.lastDueTime[stage])
	scheduled.link.lastDueTime[stage] = scheduled.dueTime
	p.wheels[stage].insertDatagram(scheduled)
}

func (p *pipeline) prefetchDue(depth int, now time.Duration) {
	for stage := range p.wheels {
		p.wheels[stage].prefetchDue(depth, now)
	}
}

// releaseDue calls deliver for each datagram that is due. Payloads stay valid until the next acceptMessage.
func (p *pipeline) releaseDue(now time.Duration, deliver func(*datagram)) {
	propagating, delivering := &p.wheels[stagePropagation], &p.wheels[stageDelivery]
	for arrived := propagating.popDue(now); arrived != nil; arrived = propagating.popDue(now) {
		link, wireSize := arrived.link, len(arrived.payload)+wire.IPv4Overhead
		if dueTime, ok := link.destinationPort.inbound.enqueue(arrived.dueTime, wireSize, arrived.destinationPortMbps); ok {
			p.scheduleDatagram(arrived, stageDelivery, dueTime)
		} else {
			p.pool.releaseDatagram(arrived)
		}
	}
	for due := delivering.popDue(now); due != nil; due = delivering.popDue(now) {
		deliver(due)
		p.pool.releaseDatagram(due)
	}
}

func (p *pipeline) findNextExpiry(limit time.Duration) time.Duration {
	for stage := range p.wheels {
		limit = p.wheels[stage].findNextExpiry(limit)
	}
	return limit
}
