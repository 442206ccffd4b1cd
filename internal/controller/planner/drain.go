package planner

import (
	"time"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/wire"
)

// countPoPsWithoutDrain returns how many running PoPs have yet to install drainVersion and its epoch.
func (s *Snapshot) countPoPsWithoutDrain(drainVersion wire.ConfigVersion) (popCount uint32) {
	for index, pop := range s.Topology.PoPs {
		report := s.Reports[pop.ID]
		isOutdated := drainVersion != s.DrainVersion || wire.Epoch(report.GetEpoch()) < s.DrainEpoch || s.DrainVersion.IsAfter(report.GetVersion())
		if isOutdated && s.GetPoPState(index) != vasterlinev1.PopStatus_DOWN {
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
