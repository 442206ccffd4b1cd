package edge

import (
	"slices"
	"sync/atomic"
	"time"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/link"
	"vasterline.dev/vasterline/internal/mesh"
	"vasterline.dev/vasterline/internal/wire"
)

// Times between probes of a PoP. Its providers take turns, which keeps every NAT mapping open.
const (
	// preferredProbeInterval bounds how long an idle site takes to notice a NAT rebind or a restart.
	preferredProbeInterval = time.Second
	standbyProbeInterval   = 5 * time.Second
	// waitingProbeInterval applies to a PoP that is not ready.
	waitingProbeInterval = 500 * time.Millisecond
)

// uplink is the edge's link to one PoP.
type uplink struct {
	id        uint32
	name      string
	peers     mesh.UplinkSet
	config    mesh.PeerConfig
	isDrained bool
	isReady   atomic.Bool
	// statusAt is when the PoP last answered.
	statusAt time.Duration
	// retireAt is link.Never while the PoP is in the assignment.
	retireAt time.Duration
	download download
}

// getPeer returns the peer on the best uplink.
func (u *uplink) getPeer() *mesh.Peer { return u.peers.GetBestPeer() }

func (u *uplink) configurePeers() {
	for _, peer := range u.peers.ListPeers() {
		config := u.config
		for provider := range config.Addresses {
			config.Addresses[provider].LocalIndex = int(peer.Uplink().Index)
		}
		peer.Configure(&config)
	}
}

// computeScore ranks the uplink. Greater is better.
func (u *uplink) computeScore() int {
	quality, score := u.getPeer().Selection().Quality(), 0
	for _, criterion := range [...]bool{
		quality > link.Suspect,
		u.isReady.Load(),
		quality > link.Lossy,
		u.retireAt == link.Never,
		!u.isDrained,
		!u.getPeer().Selection().IsPeerRecovering(),
	} {
		score <<= 1
		if criterion {
			score++
		}
	}
	return score
}

// confirmSwitch returns the active uplink while it is healthy and best has not just answered. A
// standby whose PoP restarted since the last probe looks healthy, but its session is gone.
func (r *receiver) confirmSwitch(best *uplink) *uplink {
	active := r.node.active.Load()
	if active == best || !slices.Contains(r.uplinks, active) || best.statusAt == r.Now() ||
		!active.isReady.Load() || active.getPeer().Selection().Quality() <= link.Lossy {
		r.unconfirmed = nil
		return best
	}
	if r.unconfirmed != best {
		r.unconfirmed = best
		best.getPeer().CheckPaths()
	}
	return active
}

// findBestUplink returns the first of the best uplinks other than excluded, or nil.
func (r *receiver) findBestUplink(excluded *uplink) (best *uplink) {
	for _, candidate := range r.uplinks {
		if candidate != excluded && (best == nil || candidate.computeScore() > best.computeScore()) {
			best = candidate
		}
	}
	return best
}

func (r *receiver) selectUplink() {
	best := r.confirmSwitch(r.findBestUplink(nil))
	r.node.standby.Store(r.findBestUplink(best))
	if previous := r.node.active.Swap(best); previous != best && best != nil {
		r.node.treatments.clearDiversions()
		r.node.switchCount.Add(1)
		r.node.options.Logger.Info("active PoP changed", "pop", best.name)
	}
	for index, current := range r.uplinks {
		interval := standbyProbeInterval
		if !current.isReady.Load() {
			interval = waitingProbeInterval
		} else if index == 0 || current == best || r.Now() < r.moveEndsAt {
			interval = preferredProbeInterval
		}
		if interval *= time.Duration(current.config.Providers.Len()); interval != current.config.Profile.ProbeInterval {
			current.config.Profile.ProbeInterval = interval
			current.configurePeers()
		}
	}
}

// applyAssignment connects to the assigned PoPs. It keeps the previous ones for a while, because
// ingress PoPs deliver through them until they know that the new sessions exist.
func (r *receiver) applyAssignment(assignment *vasterlinev1.Assignment) {
	previous := r.uplinks
	if pops := assignment.GetPops(); len(previous) > 0 && len(pops) > 0 && pops[0].GetId() != previous[0].id {
		r.moveEndsAt = r.Now() + wire.MoveOverlap
	}
	r.assignment, r.uplinks = assignment, nil
	for _, endpoint := range assignment.GetPops() {
		publicKey, config, hasJoined := mesh.ParseEndpoint(endpoint)
		if !hasJoined {
			continue
		}
		assigned := &uplink{id: endpoint.GetId(), name: endpoint.GetName()}
		if index := slices.IndexFunc(previous, func(u *uplink) bool { return u.getPeer().PublicKey() == publicKey }); index >= 0 {
			assigned = previous[index]
			previous = slices.Delete(previous, index, index+1)
		} else {
			for index, configured := range r.node.options.Uplinks {
				assigned.peers.AddPeer(r.node.mesh.NewUplinkPeer(publicKey, wire.Uplink{Index: uint8(index), IsMetered: configured.IsMetered}, mesh.RoleUplink, assigned))
			}
		}
		assigned.config, assigned.isDrained, assigned.retireAt = config, endpoint.GetDrained(), link.Never
		r.uplinks = append(r.uplinks, assigned)
	}
	for _, retired := range previous {
		retired.retireAt = min(retired.retireAt, r.node.mesh.Now()+2*wire.MoveOverlap)
		// A PoP that is still assigned, with another key or none, has been revoked.
		if slices.ContainsFunc(assignment.GetPops(), func(e *vasterlinev1.PopEndpoint) bool { return e.GetId() == retired.id }) {
			retired.retireAt = 0
		}
	}
	r.uplinks = append(r.uplinks, previous...)
	r.selectUplink()
}

// retireUplinks removes the uplinks whose time is over, and returns when the next one's is.
func (r *receiver) retireUplinks() time.Duration {
	next, previousCount := link.Never, len(r.uplinks)
	r.uplinks = slices.DeleteFunc(r.uplinks, func(current *uplink) bool {
		if r.Now() < current.retireAt {
			next = min(next, current.retireAt)
			return false
		}
		for _, peer := range current.peers.ListPeers() {
			r.node.mesh.RemovePeer(peer)
		}
		return true
	})
	if len(r.uplinks) != previousCount {
		r.selectUplink()
	}
	return next
}
