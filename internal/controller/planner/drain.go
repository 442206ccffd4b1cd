package planner

import (
	"slices"
	"time"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/wire"
)

// countPoPsWithoutDrain returns how many running PoPs have yet to install drainVersion and its epoch.
func (s *Snapshot) countPoPsWithoutDrain(drainVersion wire.ConfigVersion) (popCount uint32) {
	for index, pop := range s.PoPs {
		isOutdated := func(member *vasterlinev1.Member) bool {
			report := s.MemberReports[wire.PoPID(pop.Id)][member.Index]
			return (drainVersion != s.DrainVersion || wire.Epoch(report.GetEpoch()) < s.DrainEpoch || s.DrainVersion.IsAfter(report.GetVersion())) &&
				!s.IsMemberDown(index, member.Index)
		}
		if slices.ContainsFunc(pop.ListJoinedMembers(), isOutdated) {
			popCount++
		}
	}
	return popCount
}

// setDrainProgress sets next.DrainEpoch and next.DrainInstalledAt.
func (l *leader) setDrainProgress(now time.Time, next *Snapshot) {
	current := l.GetSnapshot()
	if current == nil || current.DrainVersion != next.DrainVersion {
		next.DrainEpoch = l.epoch
		return
	}
	next.DrainEpoch, next.DrainInstalledAt = current.DrainEpoch, current.DrainInstalledAt
	if current.DrainPendingPoPCount > 0 {
		next.DrainInstalledAt = time.Time{}
	} else if next.DrainInstalledAt.IsZero() {
		next.DrainInstalledAt = now
	}
}
