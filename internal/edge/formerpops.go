package edge

import (
	"slices"

	"google.golang.org/protobuf/proto"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/health"
	"vasterline.dev/vasterline/internal/link"
)

// An edge gets its assignment only from PoPs. So it keeps its former ones, also across a restart, until an assigned one works.

func (r *receiver) hasWorkingAssignedPoP() bool {
	return slices.ContainsFunc(r.pops, func(current *popLink) bool {
		return current.retireAt == link.Never && current.isReady.Load() && current.getPeer().Selection().State() > health.Suspect
	})
}

// updateFormerPoPs keeps those of candidates that have a link, and are neither assigned nor revoked.
func (r *receiver) updateFormerPoPs(candidates []*vasterlinev1.PopEndpoint) {
	r.formerPoPs = slices.DeleteFunc(slices.Clone(candidates), func(endpoint *vasterlinev1.PopEndpoint) bool {
		return !slices.ContainsFunc(r.pops, func(current *popLink) bool {
			return current.id == endpoint.GetId() && current.retireAt != link.Never && current.retireAt != 0
		})
	})
}

// publishAssignment passes the assignment to Options.OnAssignment, once a PoP has confirmed it.
func (r *receiver) publishAssignment() {
	if !r.isConfirmed {
		return
	}
	published := r.assignment
	if len(r.formerPoPs) > 0 {
		published = proto.CloneOf(published)
		published.FormerPops = r.formerPoPs
	}
	select {
	case <-r.node.assignments:
	default:
	}
	r.node.assignments <- published
}
