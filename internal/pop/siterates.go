package pop

import (
	"cmp"
	"math"
	"time"

	"vasterline.dev/vasterline/internal/policy"
	"vasterline.dev/vasterline/internal/qos"
	"vasterline.dev/vasterline/internal/wire"
)

// siteBurst is how far a site may send ahead of a class's rate.
const siteBurst = 100 * time.Millisecond

// siteRates holds a bucket for each rate that one site has. It is immutable.
type siteRates struct {
	byClass          map[wire.ClassID]*qos.Bucket
	upload, download *qos.Bucket
}

// noSiteRates is shared by most sites, so that it stays in the CPU's cache.
var noSiteRates siteRates

// configureSiteBucket keeps the backlog of previous, which may be nil. It returns nil for a rate of 0.
func configureSiteBucket(previous *qos.Bucket, rateMbps float64) (bucket *qos.Bucket) {
	if rateMbps > 0 {
		bucket = cmp.Or(previous, &qos.Bucket{})
		bucket.SetRate(rateMbps * 1e6)
	}
	return bucket
}

func (t *siteTable) configureRates(attached *attachedSite, site *policy.Site) {
	previous := cmp.Or(t.rates[site.ID], &noSiteRates)
	rates := &siteRates{map[wire.ClassID]*qos.Bucket{}, configureSiteBucket(previous.upload, site.UploadMbps), configureSiteBucket(previous.download, site.DownloadMbps)}
	for class, rateMbps := range site.ClassRatesMbps {
		rates.byClass[class] = configureSiteBucket(previous.byClass[class], rateMbps)
	}
	if len(rates.byClass) == 0 && rates.upload == nil && rates.download == nil {
		rates = &noSiteRates
	}
	if t.rates == nil {
		t.rates = map[wire.SiteID]*siteRates{}
	}
	t.rates[site.ID] = rates
	attached.rates.Store(rates)
}

// applyTotalRate reports whether a packet is within total, which may be nil. Other packets cannot use up the burst of expedited ones.
func (w *worker) applyTotalRate(total *qos.Bucket, packet []byte, isExpedited bool) bool {
	burst := siteBurst
	if isExpedited {
		burst *= 2
	}
	return total == nil || total.AddBytes(w.Now(), len(packet), burst)
}

// applySiteRate moves a packet beyond its site's rate to the bulk class. It returns false if the
// packet must be dropped, because it is bulk already or no such class exists, or it exceeds the site's total.
func (w *worker) applySiteRate(source *attachedSite, packet *classifiedPacket) bool {
	rates := source.rates.Load()
	bucket := rates.byClass[packet.class.ID]
	if bucket == nil || bucket.AddBytes(w.Now(), len(packet.Data), siteBurst) {
		return w.applyTotalRate(rates.upload, packet.Data, packet.class.Service == wire.ServiceExpedited)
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
