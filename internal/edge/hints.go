package edge

import (
	"sync"
	"sync/atomic"
	"time"

	"vasterline.dev/vasterline/internal/ippacket"
	"vasterline.dev/vasterline/internal/wire"
)

const (
	// maxHintCount bounds each map of a treatmentTable to a few MiB.
	maxHintCount = 1 << 16
	// After pinRenewalAge, a packet asks for its pin again. pinLifetime ends the pin of a destination without
	// traffic, whose next packet it might cost.
	pinRenewalAge, pinLifetime = 10 * time.Second, time.Minute
	// duplicationLifetime ends a guess that a change of policy has outdated.
	duplicationLifetime = time.Hour
)

// treatmentTable caches the PoP's hints for flows that are expedited or duplicated. A wrong or
// missing entry costs one round trip to the PoP, which then sends the hint again.
type treatmentTable struct {
	// duplicatedCodePoints is wire.AccessStatus.DuplicatedCodePoints.
	duplicatedCodePoints atomic.Uint64

	mutex         sync.RWMutex
	byFlow        map[wire.HintedFlow]cachedHint
	byDestination map[wire.HintedDestination]destinationHint
}

type cachedHint struct {
	treatment wire.Treatment
	// isCurrent means that the hint came after the last split and the last change of the active PoP.
	isCurrent bool
}

type destinationHint struct {
	pin                       wire.Pin
	pinnedAt, duplicatedUntil time.Duration
}

// findHint needs the read lock. A flow without a hint is duplicated if it may belong to a class with two copies.
func (t *treatmentTable) findHint(now time.Duration, site wire.SiteID, flow *ippacket.Flow) (hint cachedHint, pin wire.Pin) {
	var destination destinationHint
	if len(t.byDestination) > 0 {
		destination = t.byDestination[wire.HintedDestination{Address: flow.Destination.As16(), DSCP: flow.DSCP}]
	}
	hint, isKnown := t.byFlow[wire.HintedFlow{FlowLabel: flow.Label(site), DSCP: flow.DSCP}]
	if !isKnown && (now < destination.duplicatedUntil || wire.CodePointSet(t.duplicatedCodePoints.Load()).Contains(flow.DSCP)) {
		hint.treatment = wire.TreatmentDuplicated
	}
	if age := now - destination.pinnedAt; destination.pin != 0 && age < pinLifetime {
		if pin = destination.pin; age < pinRenewalAge {
			hint.treatment |= wire.TreatmentPinned
		}
	}
	return hint, pin
}

func (t *treatmentTable) applyHint(hint wire.FlowHint) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byFlow == nil || len(t.byFlow) >= maxHintCount {
		t.byFlow = map[wire.HintedFlow]cachedHint{}
	}
	t.byFlow[hint.HintedFlow] = cachedHint{hint.Treatment, true}
}

func (t *treatmentTable) applyDestinationHint(now time.Duration, hint wire.DestinationHint) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byDestination == nil || len(t.byDestination) >= maxHintCount {
		t.byDestination = map[wire.HintedDestination]destinationHint{}
	}
	entry := t.byDestination[hint.HintedDestination]
	if hint.HasPin {
		entry.pin, entry.pinnedAt = hint.Pin, now
	}
	if hint.IsDuplicated {
		entry.duplicatedUntil = now + duplicationLifetime
	}
	if t.byDestination[hint.HintedDestination] = entry; entry.pin == 0 && now >= entry.duplicatedUntil {
		delete(t.byDestination, hint.HintedDestination)
	}
}

func (t *treatmentTable) invalidateHints() { t.resetHints(0) }

// clearDiversions follows a change of the active PoP. The previous one's hints would divert flows back to it.
func (t *treatmentTable) clearDiversions() { t.resetHints(wire.StandbyTreatments) }

func (t *treatmentTable) resetHints(removed wire.Treatment) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for flow, hint := range t.byFlow {
		t.byFlow[flow] = cachedHint{treatment: hint.treatment &^ removed}
	}
}
