package pop

import (
	"slices"

	"vasterline.dev/vasterline/internal/health"
	"vasterline.dev/vasterline/internal/pop/failover"
	"vasterline.dev/vasterline/internal/wire"
)

// dependsOnEarlierDrain reports whether the link to the edge of attached uses only ports that were drained before
// another PoP of that site. They may have been reported as safe to stop, so the site must stay on that PoP.
func (n *Node) dependsOnEarlierDrain(attached *attachedSite) bool {
	config := n.snapshot.Load()
	if config.ports.Drained == 0 || attached == nil || !attached.hasEdge() {
		return false
	}
	site := config.policy.Site(attached.id)
	return site != nil && slices.ContainsFunc(site.PoPs, func(id wire.PoPID) bool {
		return id != n.id && config.ports.DependsOnEarlierDrain(attached.getPeer().Selection(), config.findPoP(id).getEndpoint().GetDrainOrder())
	})
}

// rankAccessLink puts a link that is graded health.Drained, for dependsOnEarlierDrain, below a drained PoP, which ranks as health.HeldDown.
func rankAccessLink(grade failover.Grade, service wire.Service) health.Reason {
	if grade.Fault == health.Drained {
		return min(grade.Rank(service), health.HeldDown-1)
	}
	return grade.Rank(service)
}
