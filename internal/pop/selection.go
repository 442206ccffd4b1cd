package pop

import (
	"slices"
	"time"

	"vasterline.dev/vasterline/internal/policy"
	"vasterline.dev/vasterline/internal/pop/failover"
	"vasterline.dev/vasterline/internal/qos"
	"vasterline.dev/vasterline/internal/wire"
)

// siteReconnectTime is how long the sites of a restarted PoP may take to open new sessions.
const siteReconnectTime = 5 * time.Second

// egressChoice is the PoP at which a packet will leave the backbone, and the routes to it.
type egressChoice struct {
	// aggregate is nil when the egress is this PoP.
	aggregate *aggregate
	routes    *failover.Choice
	// limits is parallel to routes.Routes.
	limits *qos.Routes
	// state grades the whole way to the destination site.
	state failover.State
}

// selectEgress returns the destination site's first PoP that works and is not drained, or else the
// best one.
func (w *worker) selectEgress(packet *classifiedPacket) (best egressChoice, ok bool) {
	site := packet.destination
	move, isMoving := w.config.moves[site.ID]
	if !isMoving || w.Now()-move.startedAt >= wire.MoveOverlap {
		move = siteMove{previous: site.PoPs, candidates: site.PoPs}
	}
	const maxScore = 4*int(failover.Working) + 3
	bestScore := -1
	for _, id := range move.candidates {
		var assignedAt time.Duration
		if !slices.Contains(move.previous, id) {
			assignedAt = move.startedAt
		}
		candidate, isRefuted, ok := w.evaluateEgress(packet, id, assignedAt)
		if !ok {
			continue
		}
		score := 4*int(candidate.state) + 1
		if entry := w.config.findPoP(id); entry == nil || entry.endpoint.GetDrained() {
			// A drain must not wait for the other PoP's hold-down.
			score = 4 * int(min(candidate.state, failover.Recovering))
		}
		if !isRefuted {
			score += 2
		}
		if score > bestScore {
			best, bestScore = candidate, score
		}
		if score == maxScore {
			break
		}
	}
	return best, bestScore >= 0
}

// evaluateEgress grades the whole way to the destination site through the PoP id. assignedAt is 0
// unless the site has just been assigned to that PoP. A route without replies may still work one way,
// so isRefuted means that the egress or the controller has confirmed the failure.
func (w *worker) evaluateEgress(packet *classifiedPacket, id wire.PoPID, assignedAt time.Duration) (choice egressChoice, isRefuted, ok bool) {
	if id == w.node.id {
		choice.state = convertQuality(w.node.sites.find(packet.destination.ID).getQuality())
		return choice, choice.state == failover.Failed, true
	}
	egress := w.config.findNeighbor(id)
	choice = w.selectRoutes(egress, packet.class)
	if choice.routes == nil {
		return choice, true, false
	}
	recipient := packet.selectEgressLink(egress, packet.copyNumber)
	if recipient.peer.CurrentSession() == nil {
		return choice, true, false
	}
	doubtedAt := assignedAt
	if connectedAt := max(recipient.peer.ConnectedAt(), w.config.findPoP(id).undrainedAt); w.Now()-connectedAt < siteReconnectTime {
		doubtedAt = max(doubtedAt, connectedAt)
	}
	siteState := w.node.tracker.GetSiteState(w.Now(), id, packet.destination.ID, doubtedAt)
	isRefuted = siteState == failover.Failed || recipient.catchUp.isActive(w.Now()) ||
		choice.routes.State <= failover.Unconfirmed && slices.Contains(choice.routes.Table.UnreachablePoPs, id)
	if !isRefuted {
		choice.state = min(choice.routes.State, siteState)
	}
	return choice, isRefuted, true
}

// shouldDivert reports whether the source site's other PoP may reach a destination that this one does not.
// That needs a split in the backbone between the two, or this PoP would have a route through the other.
func (w *worker) shouldDivert(source *attachedSite, egress egressChoice, class *policy.Class) bool {
	if egress.state > failover.Unconfirmed || !source.hasEdge() || !w.node.isReadyAt(w.Now()) {
		return false
	}
	return slices.ContainsFunc(w.config.policy.Site(source.id).PoPs, func(id wire.PoPID) bool {
		other := w.selectRoutes(w.config.findNeighbor(id), class)
		return other.routes != nil && other.routes.State <= failover.Unconfirmed
	})
}

// selectRoutes returns the zero value if egress is nil or the PoP has no routes.
func (w *worker) selectRoutes(egress *neighbor, class *policy.Class) egressChoice {
	table := w.node.routes.Load()
	if egress == nil || table == nil {
		return egressChoice{}
	}
	traffic := egress.getAggregate(class.ID)
	if choice := traffic.choice.Load(); choice != nil && w.node.tracker.IsCurrent(w.Now(), choice.routes, table) {
		return *choice
	}
	return traffic.setRoutes(w.node.tracker.Select(w.Now(), table, egress.id, class.ID, w.config.policy.DefaultClass().ID), class)
}
