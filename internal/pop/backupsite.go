package pop

import (
	"vasterline.dev/vasterline/internal/health"
	"vasterline.dev/vasterline/internal/ippacket"
	"vasterline.dev/vasterline/internal/wire"
)

// hasFailed is true for a fault and for the zero value, but not for a doubt: a stall must not move a
// connection to a site that knows nothing of it.
func (e egressChoice) hasFailed() bool { return e.rank < health.Unresponsive }

// selectBackupSite readdresses packet, whose destination has failed at all its PoPs, if flow has a backup
// site that has not. It takes and returns the results of selectEgress. No flow entry keeps the result, so
// each packet grades the owner again, which keeps it probed.
func (w *worker) selectBackupSite(packet *classifiedPacket, flow *ippacket.Flow, failed egressChoice, hasEgress bool) (egressChoice, bool) {
	backup, owner := w.config.policy.FindBackup(packet.source, flow), packet.destination
	if backup == nil {
		return failed, hasEgress
	}
	packet.destination = newDestinationSite(backup)
	if egress, _ := w.selectEgress(packet); !egress.hasFailed() {
		return egress, true
	}
	packet.destination = owner
	return failed, hasEgress
}

// isBackupSite reports whether site may get w.flow instead of its owner. Only the ingress knows whether it should.
func (w *worker) isBackupSite(source, site wire.SiteID) bool {
	backup := w.config.policy.FindBackup(source, &w.flow)
	return backup != nil && backup.ID == site
}
