package link

import (
	"sync"
	"sync/atomic"
	"time"

	"vasterline.dev/vasterline/internal/wire"
)

const (
	stallThreshold = 15 * time.Millisecond
	// stallGrace lets a node that was not running read its queued acknowledgements.
	stallGrace = 40 * time.Millisecond
)

// Monitor holds what all links of one node have in common: its ports, its own lateness and its
// probe budget. It is safe for concurrent use, and the zero value is ready.
type Monitor struct {
	ports           [wire.MaxProviders]port
	portVersion     atomic.Uint64
	lateness        peak
	expeditedAt     atomicTime
	graceEnd        atomicTime
	overflowAt      atomicTime
	alarmCount      atomic.Uint64
	falseAlarmCount atomic.Uint64
	// pathFailureAt is when a backbone path that had traffic or was silent last went down.
	pathFailureAt atomicTime
	// narrowAt is when a backbone path last turned out to be narrow.
	narrowAt                                   atomicTime
	testBudget, speculativeBudget, totalBudget probeBudget

	mutex sync.Mutex
}

// port pools the evidence of all paths on one provider. Nearby peers time out first, so a port is
// known to be down long before its distant paths are.
type port struct {
	// confirmedAt is the latest send time that any peer has acknowledged.
	confirmedAt atomicTime
	isDown      atomic.Bool
	recoveredAt atomicTime
	releaseAt   atomicTime

	backbone, access portPools

	// These are guarded by Monitor.mutex.
	damper     Damper
	failedLink *Link
	failedBy   time.Duration
}

type atomicTime struct{ nanoseconds atomic.Int64 }

func (t *atomicTime) load() time.Duration       { return time.Duration(t.nanoseconds.Load()) }
func (t *atomicTime) store(value time.Duration) { t.nanoseconds.Store(int64(value)) }

// reportTimeout notes that a path failed between sentAt and failedBy. It takes the port down when
// the paths to two peers have failed, no peer has received a later datagram, and another port
// shows that the node itself is connected.
func (m *Monitor) reportTimeout(now, sentAt, failedBy time.Duration, provider wire.ProviderID, reporter *Link) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	suspect := &m.ports[provider]
	confirmedAt := suspect.confirmedAt.load()
	if failedBy <= confirmedAt {
		return
	}
	if suspect.failedBy <= confirmedAt || suspect.failedLink == reporter {
		suspect.failedLink, suspect.failedBy = reporter, failedBy
		return
	}
	for index := range m.ports {
		if other := &m.ports[index]; other != suspect && !other.isDown.Load() && other.confirmedAt.load() >= sentAt {
			suspect.damper.RecordFailure(now)
			suspect.isDown.Store(true)
			m.portVersion.Add(1)
			return
		}
	}
}

// confirmPort notes that a datagram sent at sentAt arrived, and returns when the port's last
// outage ended.
func (m *Monitor) confirmPort(now, sentAt time.Duration, provider wire.ProviderID) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	confirmed := &m.ports[provider]
	confirmed.confirmedAt.store(max(sentAt, confirmed.confirmedAt.load()))
	if confirmed.isDown.Load() && sentAt > confirmed.failedBy {
		if confirmed.damper.RecordRecovery(now, sentAt, HoldDown) {
			confirmed.recoveredAt.store(sentAt)
			confirmed.releaseAt.store(confirmed.damper.ReleaseTime())
		}
		confirmed.isDown.Store(false)
		m.portVersion.Add(1)
	}
	return confirmed.recoveredAt.load()
}

// IsPortDown reports whether nothing that the node sends on provider arrives.
func (m *Monitor) IsPortDown(provider wire.ProviderID) bool { return m.ports[provider].isDown.Load() }

// PortVersion changes when a port fails or recovers. Every link must then be polled.
func (m *Monitor) PortVersion() uint64 { return m.portVersion.Load() }

// RecordLateness notes how late the node's timers are, so that a node that was paused or starved
// of CPU blames no path. One that is always slightly late must still detect failures, so short
// stalls earn a grace period only half of the time.
func (m *Monitor) RecordLateness(now, lateness time.Duration) {
	// A longer stall is a pause, which says nothing about the next one.
	if toleratedLateness < lateness && lateness < time.Second {
		m.lateness.raise(now, lateness)
	}
	if lateness > 2*stallGrace || lateness > stallThreshold && now > m.getGraceEnd()+stallGrace {
		m.graceEnd.store(now + stallGrace)
	}
}

// GetLateness returns the recent peak of the node's own lateness.
func (m *Monitor) GetLateness(now time.Duration) time.Duration { return m.lateness.get(now) }

func (m *Monitor) getGraceEnd() time.Duration { return m.graceEnd.load() }

// RecordOverflow notes that the node's own receive buffer has dropped datagrams.
func (m *Monitor) RecordOverflow(now time.Duration) { m.overflowAt.store(now) }

func (m *Monitor) hasOverflowedSince(start time.Duration) bool { return m.overflowAt.load() > start }

// CountAlarms returns how often a path went down, and how often it proved to have been working.
func (m *Monitor) CountAlarms() (alarmCount, falseAlarmCount uint64) {
	return m.alarmCount.Load(), m.falseAlarmCount.Load()
}

func (l *Link) getPools(p *path) *portPools {
	if l.profile.Backbone {
		return &l.monitor.ports[p.provider].backbone
	}
	return &l.monitor.ports[p.provider].access
}
