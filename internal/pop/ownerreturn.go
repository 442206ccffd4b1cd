package pop

import (
	"maps"
	"sync"

	"vasterline.dev/vasterline/internal/health"
	"vasterline.dev/vasterline/internal/policy"
	"vasterline.dev/vasterline/internal/wire"
)

// returnSubscribers holds, for each site with a backup, the members that have been told that it is down. An idle
// one probes only once a second, and would send new connections to the backup site meanwhile.
type returnSubscribers struct {
	mutex  sync.Mutex
	bySite map[wire.SiteID]map[wire.MemberID]struct{}
}

func (s *returnSubscribers) addMember(site wire.SiteID, member wire.MemberID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.bySite == nil {
		s.bySite = map[wire.SiteID]map[wire.MemberID]struct{}{}
	}
	if s.bySite[site] == nil {
		s.bySite[site] = map[wire.MemberID]struct{}{}
	}
	s.bySite[site][member] = struct{}{}
}

func (s *returnSubscribers) takeMembers(site wire.SiteID) map[wire.MemberID]struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer delete(s.bySite, site)
	return s.bySite[site]
}

func (s *returnSubscribers) removeDeletedSites(table *policy.Table) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.bySite, func(id wire.SiteID, _ map[wire.MemberID]struct{}) bool { return table.Site(id) == nil })
}

// announceAccessChange must follow each change of the site's links.
func (w *worker) announceAccessChange(site *attachedSite) {
	hasBackup := w.hasBackupSite(site.id)
	if hasBackup && w.node.hasSiblings() {
		w.notifySiblings(site)
	}
	if site.getGrade().Fault != health.ReportedDown {
		w.announceSiteReturn(site.id)
	} else if site.getState() == health.Down && (!hasBackup || w.gradeAccess(site.id, site).Fault == health.ReportedDown) {
		w.announceSiteFailure(site)
	}
}

func (w *worker) announceSiteReturn(id wire.SiteID) {
	for member := range w.node.returnSubscribers.takeMembers(id) {
		w.config = w.node.snapshot.Load()
		for _, segments := range w.listControlRoutes(member.PoP) {
			w.sendSiteReply(segments, member.Index, id, wire.Notice{Site: id, Reason: health.NoFault})
		}
	}
}
