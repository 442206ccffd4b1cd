package linkstate

import (
	"fmt"
	"math/bits"
	"time"

	controlv1 "vasterline.dev/vasterline/api/vasterline/control/v1"
	"vasterline.dev/vasterline/internal/solver"
	"vasterline.dev/vasterline/internal/wire"
)

var pathStates = map[controlv1.PathState]solver.PathState{
	controlv1.PathState_PATH_STATE_DEGRADED: solver.PathDegraded,
	controlv1.PathState_PATH_STATE_UP:       solver.PathUp,
}

// Update replaces a PoP's measurements, and reports whether the state or capacity of a path or
// port changed. Parts that name an unknown peer or provider are ignored, because the PoP may hold
// another revision. After an error the database is unchanged.
func (d *Database) Update(report *controlv1.Report, receivedAt time.Time) (hasChanged bool, err error) {
	from := d.findPoP(report.GetPop())
	if from < 0 {
		return false, fmt.Errorf("PoP %d is not configured", report.GetPop())
	}
	if err := validateColumns(report.GetPaths()); err != nil {
		return false, err
	}
	pop := d.pops[from]
	hasChanged = !pop.isReporting(receivedAt) || pop.bootID != report.BootId
	if pop.bootID != report.BootId { // It has lost no peer, and its delays are of another clock.
		clear(pop.peers)
	}
	pop.reportedAt, pop.bootID = receivedAt, report.BootId

	statuses := d.storeSamples(from, report.GetPaths())
	for _, load := range report.PathLoads {
		if to := d.findPoP(load.Peer); to >= 0 && load.Provider < wire.MaxProviders {
			statuses[to].measuredBps[load.Provider] = load.MeasuredCapacityBps
		}
	}
	for to, status := range statuses {
		peer := &pop.peers[to]
		if peer.status.isReachable() && !status.isReachable() {
			d.pops[to].lostAt = receivedAt
		}
		hasChanged = hasChanged || peer.status != status
		peer.status = status
	}
	return pop.updatePorts(report.Ports) || hasChanged, nil
}

func validateColumns(columns *controlv1.PathColumns) error {
	peerCount, pathCount := len(columns.GetPeers()), 0
	for _, mask := range columns.GetProviderMasks() {
		pathCount += bits.OnesCount32(mask)
	}
	for _, column := range []struct {
		name                   string
		length, expectedLength int
	}{
		{"peer_boot_ids", len(columns.GetPeerBootIds()), peerCount},
		{"provider_masks", len(columns.GetProviderMasks()), peerCount},
		{"states", len(columns.GetStates()), pathCount},
		{"raw_delays_us", len(columns.GetRawDelaysUs()), pathCount},
		{"round_trips_us", len(columns.GetRoundTripsUs()), pathCount},
	} {
		if column.length != column.expectedLength {
			return fmt.Errorf("paths.%s has %d elements, expected %d", column.name, column.length, column.expectedLength)
		}
	}
	return nil
}

// storeSamples returns the path states, by peer index.
func (d *Database) storeSamples(from int, columns *controlv1.PathColumns) []peerStatus {
	statuses := make([]peerStatus, len(d.pops))
	row := 0
	for peerRow, id := range columns.GetPeers() {
		to := d.findPoP(id)
		for mask := columns.ProviderMasks[peerRow]; mask != 0; mask, row = mask&(mask-1), row+1 {
			provider := bits.TrailingZeros32(mask)
			if to < 0 || to == from || provider >= d.declared.ProviderCount {
				continue
			}
			peer := &d.pops[from].peers[to]
			if peer.bootID != columns.PeerBootIds[peerRow] {
				clear(peer.filters[:])
			}
			peer.bootID, peer.hasNewSamples = columns.PeerBootIds[peerRow], true
			peer.samples[provider] = delaySample{columns.RawDelaysUs[row], columns.RoundTripsUs[row]}
			statuses[to].states[provider] = pathStates[columns.States[row]]
		}
	}
	return statuses
}

func (p *popState) updatePorts(reports []*controlv1.PortReport) (hasChanged bool) {
	previous := p.ports
	clear(p.ports[:])
	for _, report := range reports {
		if report.Provider >= wire.MaxProviders {
			continue
		}
		port := &p.ports[report.Provider]
		port.measuredOutboundBps, port.measuredInboundBps = report.MeasuredOutboundCapacityBps, report.MeasuredInboundCapacityBps
		if report.Down {
			if port.downSince = previous[report.Provider].downSince; port.downSince.IsZero() {
				port.downSince = p.reportedAt
			}
		}
	}
	return p.ports != previous
}
