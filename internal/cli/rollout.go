package cli

import (
	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/wire"
)

// rolloutTarget is what a command waits for. It is fixed, because under continuous writes no PoP
// ever reports the newest revision.
type rolloutTarget struct {
	revision uint64
	// epoch is 0 until a status has one that reflects revision.
	epoch wire.Epoch
}

// resolveEpoch sets the epoch from the first status that reflects the revision, and reports whether it is set.
func (t *rolloutTarget) resolveEpoch(status *vasterlinev1.GetNetworkStatusResponse) bool {
	if t.epoch == 0 && status.PlannedRevision >= t.revision {
		t.epoch = wire.ParseEpoch(status.Epoch)
	}
	return t.epoch != 0
}

// isPoPReady accepts an isolated PoP if there is no other one to reach it.
func (t *rolloutTarget) isPoPReady(pop *vasterlinev1.PopStatus, status *vasterlinev1.GetNetworkStatusResponse) bool {
	isUp := pop.State == vasterlinev1.PopStatus_UP || pop.State == vasterlinev1.PopStatus_ISOLATED && status.ReportingPopCount == 1
	return t.resolveEpoch(status) && isUp && pop.Revision >= t.revision && wire.ParseEpoch(pop.Epoch) >= t.epoch
}
