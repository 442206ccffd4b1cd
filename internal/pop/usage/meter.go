package usage

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	controlv1 "vasterline.dev/vasterline/api/vasterline/control/v1"
	"vasterline.dev/vasterline/internal/policy"
	"vasterline.dev/vasterline/internal/wire"
)

const (
	// maxClassesPerSite bounds the series of a site. Its later classes are counted together, as class 0.
	maxClassesPerSite = 8
	// idleTimeout is how long a site counts as exchanging traffic with a PoP after a packet.
	idleTimeout = 10 * time.Second
	// minRateInterval keeps reports that follow each other closely from measuring noise.
	minRateInterval = 2 * time.Second
)

var (
	bytesMetric = prometheus.NewDesc("vasterline_site_bytes_total", "IP bytes that a site sent or received through this PoP.",
		[]string{"tenant", "site", "class", "direction"}, nil)
	directionNames = [directionCount]string{Sent: "sent", Received: "received"}
)

// Meter adds up the Counters of a PoP's workers. It is safe for concurrent use, and the zero value is empty.
type Meter struct {
	mutex    sync.Mutex
	counters []*Counters
	sites    map[wire.SiteID]*siteUsage
	// updatedAt is the time of the totals.
	updatedAt time.Duration
}

type siteUsage struct {
	classes []*classUsage
	// hasNewPoP is set until ReportTraffic has listed it.
	hasNewPoP bool
}

type classUsage struct {
	class      wire.ClassID
	directions [directionCount]directionUsage
	measuredAt time.Duration
}

type directionUsage struct {
	totalBytes, measuredBytes uint64
	rateBps                   float32
	lastPacketAt              map[wire.PoPID]time.Duration
}

// AddCounters prepares the zero Counters of a worker.
func (m *Meter) AddCounters(counters *Counters) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	counters.current = &table{collisions: map[Key]uint64{}}
	counters.drained.Store(&table{collisions: map[Key]uint64{}})
	if m.counters = append(m.counters, counters); m.sites == nil {
		m.sites = map[wire.SiteID]*siteUsage{}
	}
}

// Update reads what the workers have published, and removes the sites that config lacks.
func (m *Meter) Update(now time.Duration, config *policy.Table) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, counters := range m.counters {
		counters.drainCounts(m.addBytes)
	}
	m.updatedAt = now
	maps.DeleteFunc(m.sites, func(id wire.SiteID, _ *siteUsage) bool { return config.Site(id) == nil })
}

func (m *Meter) addBytes(key Key, byteCount uint64) {
	id, class, direction, remotePoP := key.splitFields()
	site := m.sites[id]
	if site == nil {
		site = &siteUsage{}
		m.sites[id] = site
	}
	counted := &site.getClass(class, m.updatedAt).directions[direction]
	counted.totalBytes += byteCount
	if _, isKnown := counted.lastPacketAt[remotePoP]; !isKnown {
		site.hasNewPoP = true
	}
	counted.lastPacketAt[remotePoP] = m.updatedAt
}

func (s *siteUsage) getClass(class wire.ClassID, now time.Duration) *classUsage {
	for _, counted := range s.classes {
		if counted.class == class || counted.class == 0 && len(s.classes) > maxClassesPerSite {
			return counted
		}
	}
	if len(s.classes) == maxClassesPerSite {
		class = 0
	}
	added := &classUsage{class: class, measuredAt: now}
	for direction := range added.directions {
		added.directions[direction].lastPacketAt = map[wire.PoPID]time.Duration{}
	}
	s.classes = append(s.classes, added)
	return added
}

// HasNewTraffic reports whether the site has begun to use a class or a remote PoP since ReportTraffic.
func (m *Meter) HasNewTraffic(id wire.SiteID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.sites[id] != nil && m.sites[id].hasNewPoP
}

// ReportTraffic returns the classes in which the site has recent traffic.
func (m *Meter) ReportTraffic(id wire.SiteID) (classes []*controlv1.ClassTraffic) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	site := m.sites[id]
	if site == nil {
		return nil
	}
	site.hasNewPoP = false
	for _, counted := range site.classes {
		counted.measureRates(m.updatedAt)
		sent, received := &counted.directions[Sent], &counted.directions[Received]
		egresses, ingresses := sent.listRemotePoPs(m.updatedAt), received.listRemotePoPs(m.updatedAt)
		if len(sent.lastPacketAt)+len(received.lastPacketAt) > 0 {
			classes = append(classes, &controlv1.ClassTraffic{
				Class: uint32(counted.class), SentBps: sent.rateBps, ReceivedBps: received.rateBps, Egresses: egresses, Ingresses: ingresses,
			})
		}
	}
	return classes
}

func (c *classUsage) measureRates(now time.Duration) {
	if elapsed := now - c.measuredAt; elapsed >= minRateInterval {
		for direction := range c.directions {
			counted := &c.directions[direction]
			counted.rateBps = float32(8 * float64(counted.totalBytes-counted.measuredBytes) / elapsed.Seconds())
			counted.measuredBytes = counted.totalBytes
		}
		c.measuredAt = now
	}
}

func (d *directionUsage) listRemotePoPs(now time.Duration) (ids []uint32) {
	for id, lastPacketAt := range d.lastPacketAt {
		if now-lastPacketAt > idleTimeout {
			delete(d.lastPacketAt, id)
		} else if id != 0 {
			ids = append(ids, uint32(id))
		}
	}
	slices.Sort(ids)
	return ids
}

// CollectMetrics emits the totals with the names that config has.
func (m *Meter) CollectMetrics(config *policy.Table, metrics chan<- prometheus.Metric) {
	for labels, byteCount := range m.sumByLabels(config) {
		metrics <- prometheus.MustNewConstMetric(bytesMetric, prometheus.CounterValue, float64(byteCount), labels[:]...)
	}
}

func (m *Meter) sumByLabels(config *policy.Table) map[[4]string]uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	totals := map[[4]string]uint64{}
	for id, counted := range m.sites {
		for _, classCounts := range counted.classes {
			site, className := config.Site(id), controlv1.OtherClassesName
			if class := config.Class(classCounts.class); class != nil {
				className = class.Name
			} else if classCounts.class != 0 {
				continue // Under another name, the bytes of a deleted class would count again.
			}
			for direction, name := range directionNames {
				if site != nil {
					totals[[...]string{site.TenantName(), site.Name, className, name}] += classCounts.directions[direction].totalBytes
				}
			}
		}
	}
	return totals
}
