package link

import (
	"sync"
	"sync/atomic"
	"time"

	"vasterline.dev/vasterline/internal/health"
	"vasterline.dev/vasterline/internal/scheduler"
	"vasterline.dev/vasterline/internal/wire"
)

// Monitor holds what all links of one node have in common: its ports, its own scheduling delay and its
// scheduler. It is safe for concurrent use, and the zero value is ready.
type Monitor struct {
	// Scheduler admits the control datagrams of all links.
	Scheduler scheduler.Scheduler

	pool
	schedulingDelay peak
	trafficAt       atomicTime
	expeditedAt     atomicTime
	overflowAt      atomicTime
	alarmCount      atomic.Uint64
	falseAlarmCount atomic.Uint64
}

// pool is the evidence that links share because they cross the same providers.
type pool struct {
	ports       [wire.MaxProviders]port
	portVersion atomic.Uint64
	// These are when a healthy path to a PoP, or to an edge, last lost consecutive datagrams.
	backboneBurstAt, accessBurstAt atomicTime
	// backgroundLossAt is when a backbone path that is certainly clean last had a gap.
	backgroundLossAt atomicTime
	// mtuLimitedAt is when a backbone path last turned out to be MTU-limited.
	mtuLimitedAt atomicTime

	mutex sync.Mutex
}

// port pools the evidence of all paths on one provider. Nearby peers answer first, so a port is
// known to be down long before its distant paths are.
type port struct {
	// confirmedAt is the latest send time that any peer has acknowledged.
	confirmedAt atomicTime
	isDown      atomic.Bool
	recoveredAt atomicTime
	releaseAt   atomicTime

	backbone, access portCorrelators

	// These are guarded by pool.mutex.
	health     health.Health
	failedLink *Link
	failedBy   time.Duration
}

type atomicTime struct{ nanoseconds atomic.Int64 }

func (t *atomicTime) load() time.Duration       { return time.Duration(t.nanoseconds.Load()) }
func (t *atomicTime) store(value time.Duration) { t.nanoseconds.Store(int64(value)) }

// storeCoarsely keeps workers from writing a shared time for each packet.
func (t *atomicTime) storeCoarsely(now time.Duration) {
	if now-t.load() > time.Second {
		t.store(now)
	}
}

// reportFailure notes that a path has delivered nothing since failedBy, unlike another one to the same peer.
func (m *pool) reportFailure(now, failedBy time.Duration, provider wire.ProviderID, reporter *Link) {
	m.reportOverdue(now, provider, reporter)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if suspect := &m.ports[provider]; suspect.failedBy <= suspect.confirmedAt.load() {
		suspect.failedLink, suspect.failedBy = reporter, failedBy
	}
}

// reportOverdue notes an overdue acknowledgement. It takes the port down if the path to another
// peer has failed, and no peer has received a datagram that was sent since.
func (m *pool) reportOverdue(now time.Duration, provider wire.ProviderID, reporter *Link) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	suspect := &m.ports[provider]
	if suspect.failedBy > suspect.confirmedAt.load() && suspect.failedLink != reporter && !suspect.isDown.Swap(true) {
		suspect.health.RecordFault(now, health.TimedOut)
		m.portVersion.Add(1)
	}
}

// confirmPort notes that a datagram sent at sentAt arrived, and returns when the port's last
// outage ended.
func (m *pool) confirmPort(now, sentAt time.Duration, provider wire.ProviderID) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	confirmed := &m.ports[provider]
	confirmed.confirmedAt.store(max(sentAt, confirmed.confirmedAt.load()))
	if confirmed.isDown.Load() && sentAt > confirmed.failedBy {
		if confirmed.health.RecordRecovery(now, sentAt, health.HoldDown) {
			confirmed.recoveredAt.store(sentAt)
			confirmed.releaseAt.store(confirmed.health.ReleaseTime())
		}
		confirmed.isDown.Store(false)
		m.portVersion.Add(1)
	}
	return confirmed.recoveredAt.load()
}

// IsPortDown reports whether nothing that the node sends on provider arrives.
func (m *pool) IsPortDown(provider wire.ProviderID) bool { return m.ports[provider].isDown.Load() }

// HasExpeditedTraffic reports whether the node has sent any within nodeTrafficMemory.
func (m *Monitor) HasExpeditedTraffic(now time.Duration) bool {
	return now-m.expeditedAt.load() < nodeTrafficMemory
}

// PortVersion changes when a port fails or recovers. Every link must then be polled.
func (m *pool) PortVersion() uint64 { return m.portVersion.Load() }

// RecordOverflow notes that the node's own receive buffer has dropped datagrams.
func (m *Monitor) RecordOverflow(now time.Duration) { m.overflowAt.store(now) }

func (m *Monitor) hasOverflowedSince(start time.Duration) bool { return m.overflowAt.load() > start }

// CountAlarms returns how often a path went down, and how often it proved to have been working.
func (m *Monitor) CountAlarms() (alarmCount, falseAlarmCount uint64) {
	return m.alarmCount.Load(), m.falseAlarmCount.Load()
}

func (l *Link) getBurstTime() *atomicTime {
	if l.profile.Backbone {
		return &l.pool.backboneBurstAt
	}
	return &l.pool.accessBurstAt
}

func (l *Link) getCorrelators(p *path) *portCorrelators {
	if l.profile.Backbone {
		return &l.pool.ports[p.provider].backbone
	}
	return &l.pool.ports[p.provider].access
}
