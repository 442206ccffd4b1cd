package pop

import (
	"cmp"
	"slices"
	"time"

	"vasterline.dev/vasterline/internal/health"
	"vasterline.dev/vasterline/internal/link"
	"vasterline.dev/vasterline/internal/pop/failover"
	"vasterline.dev/vasterline/internal/wire"
)

// settleDuration lets a PoP that has reached its first neighbor reach the distant ones too.
const settleDuration = time.Second

// backboneStatus summarizes the links to all neighbors. It is immutable.
type backboneStatus struct {
	reachable wire.PoPSet
	// readyAt is 0 while no neighbor is reachable, or only a minority that is cut off too.
	readyAt time.Duration
	// isMinority means that the PoP reaches under half of peakCount, the most that it has reached.
	isMinority bool
	peakCount  int
}

// refreshNeighbor passes the state of the link to changed on to all that depends on it.
func (n *Node) refreshNeighbor(changed *neighbor) {
	n.backboneMutex.Lock()
	wasReachable := changed.isReachable
	changed.link = failover.Neighbor{Grade: changed.getGrade(), RoundTrip: link.Never, IsProbeOverdue: changed.getLink().peer.Selection().IsProbeOverdue()}
	changed.isReachable = false
	measurements, _ := changed.getLink().peer.AppendMeasurements(make([]link.Measurement, 0, wire.MaxProviders))
	var pathStates pathStates
	for _, path := range measurements {
		pathStates[path.Provider] = convertPathState(path.State)
		if path.State > health.Lossy {
			changed.isReachable, changed.link.RoundTrip = true, min(changed.link.RoundTrip, path.RoundTrip)
		}
	}
	if pathStates != changed.pathStates {
		changed.pathStates = pathStates
		n.reporter.signalChange()
	}
	n.tracker.SetNeighbor(n.mesh.Now(), changed.id, changed.link)
	if isIsolated := n.hasLostNearest(); !n.isIsolated.Swap(isIsolated) && isIsolated {
		for other := range n.snapshot.Load().allNeighbors {
			other.getLink().peer.CheckPaths()
		}
	}
	isReachable := changed.isReachable
	n.backboneMutex.Unlock()

	if isReachable != wasReachable {
		n.refreshBackbone()
		// A worker must not wait for the log.
		go n.logger.Info("neighbor changed", "pop", changed.name, "reachable", isReachable)
	}
}

// hasLostNearest reports whether the nearest PoPs are unresponsive or down, the first sign of losing the backbone.
func (n *Node) hasLostNearest() bool {
	return !slices.ContainsFunc(n.heartbeats.nearest, func(peer *neighbor) bool { return peer.link.IsWorking() })
}

func (n *Node) refreshBackbone() {
	n.backboneMutex.Lock()
	defer n.backboneMutex.Unlock()
	neighbors := slices.Collect(n.snapshot.Load().allNeighbors)
	reachable := slices.DeleteFunc(slices.Clone(neighbors), func(candidate *neighbor) bool { return !candidate.isReachable })
	slices.SortFunc(reachable, func(a, b *neighbor) int { return cmp.Compare(a.link.RoundTrip, b.link.RoundTrip) })
	if nearest := reachable[:min(heartbeatPeerCount, len(reachable))]; !slices.Equal(nearest, n.heartbeats.nearest) {
		n.heartbeats.nearest = nearest
		n.selectHeartbeatPeers()
		n.isIsolated.Store(n.hasLostNearest())
	}

	now, status := n.mesh.Now(), &backboneStatus{}
	for _, member := range reachable {
		status.reachable = status.reachable.Add(member.id)
	}
	status.peakCount = min(max(n.backbone.Load().peakCount, len(reachable)), len(neighbors))
	status.isMinority = 2*len(reachable) < status.peakCount
	status.readyAt = cmp.Or(n.backbone.Load().readyAt, now+settleDuration)
	if len(reachable) == len(neighbors) {
		status.readyAt = min(status.readyAt, now)
	} else if len(reachable) == 0 || status.isMinority && n.tracker.IsClosedGroup(status.reachable) {
		status.readyAt = 0
	}
	n.backbone.Store(status)
}
