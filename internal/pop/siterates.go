package pop

import (
	"math"
	"time"

	"vasterline.dev/vasterline/internal/policy"
	"vasterline.dev/vasterline/internal/qos"
	"vasterline.dev/vasterline/internal/wire"
)

// siteBurst is how far a site may send ahead of a class's rate.
const siteBurst = 100 * time.Millisecond

// siteRates holds a bucket for each class that has a rate at one site. The map is immutable.
type siteRates map[wire.ClassID]*qos.Bucket

// noSiteRates is shared by most sites, so that it stays in the CPU's cache.
var noSiteRates siteRates

func (s *attachedSite) configureRates(site *policy.Site) {
	rates := siteRates{}
	for class, rateMbps := range site.ClassRatesMbps {
		rates[class] = &qos.Bucket{}
		rates[class].SetRate(rateMbps * 1e6)
	}
	if len(rates) == 0 {
		s.rates.Store(&noSiteRates)
	} else {
		s.rates.Store(&rates)
	}
}

// applySiteRate moves a packet beyond its site's rate to the bulk class. It returns false if the
// packet must be dropped, because it is bulk already or no such class exists.
func (w *worker) applySiteRate(source *attachedSite, packet *classifiedPacket) bool {
	bucket := (*source.rates.Load())[packet.class.ID]
	if bucket == nil || bucket.AddBytes(w.Now(), len(packet.Data), siteBurst) {
		return true
	}
	if packet.class.Service == wire.ServiceBulk || w.config.bulkClass == nil {
		return false
	}
	packet.class = w.config.bulkClass
	w.demotedCounter.add(len(packet.Data))
	return w.applySiteRate(source, packet)
}

// findBulkClass returns the bandwidth class with the lowest ID, or nil.
func findBulkClass(table *policy.Table) *policy.Class {
	for id := range math.MaxUint8 {
		if class := table.Class(wire.ClassID(id + 1)); class != nil && class.Service == wire.ServiceBulk {
			return class
		}
	}
	return nil
}
