package planner

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/solver"
	"vasterline.dev/vasterline/internal/wire"
)

// recordReclassification returns solver.Reclassification if update may move running flows to a bulk class whose
// limits are too low for them. As in recordHandovers, a recent reservation still serves.
func (p *Planner) recordReclassification(update *vasterlinev1.ConfigUpdate) []solver.Handover {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.reclassifiedAt) <= reservationTime/2 || !p.changesClassification(update) || !p.needsBulkReservations() {
		return nil
	}
	p.reclassifiedAt = time.Now()
	return []solver.Handover{solver.Reclassification}
}

// changesClassification ignores deny rules, so that no reservation delays them.
func (p *Planner) changesClassification(update *vasterlinev1.ConfigUpdate) bool {
	listClassRules := func(policy *vasterlinev1.Policy) []*vasterlinev1.Rule {
		return slices.DeleteFunc(slices.Clone(policy.GetRules()), (*vasterlinev1.Rule).GetDeny)
	}
	return slices.ContainsFunc(update.Deleted, func(object *vasterlinev1.Object) bool {
		return len(listClassRules(p.policies[object.GetPolicy().GetName()])) > 0
	}) || slices.ContainsFunc(update.Put, func(object *vasterlinev1.Object) bool {
		before, after := p.policies[object.GetPolicy().GetName()], object.GetPolicy()
		rules := listClassRules(after)
		return !slices.EqualFunc(listClassRules(before), rules, func(left, right *vasterlinev1.Rule) bool { return proto.Equal(left, right) }) ||
			len(rules) > 0 && before.GetTenant() != after.GetTenant()
	})
}

// needsBulkReservations reports whether the other classes of some pair offer more than the first route of a bulk class can add.
func (p *Planner) needsBulkReservations() bool {
	if p.snapshot == nil {
		return false
	}
	for id, table := range p.snapshot.Tables {
		for _, class := range p.config.Classes {
			if class.Objective != vasterlinev1.Class_BANDWIDTH {
				continue
			}
			offeredBps := map[uint32]uint64{}
			for _, demand := range p.reports[id].GetDemands() {
				if demand.Class == class.Id {
					continue
				}
				offeredBps[demand.Egress] += demand.OfferedBps
				entry := table.Find(wire.PoPID(demand.Egress), wire.ClassID(class.Id))
				if entry != nil && entry.Routes[0].PlannedBps+offeredBps[demand.Egress] > entry.Routes[0].LimitBps {
					return true
				}
			}
		}
	}
	return false
}

// recordPolicies needs p.mutex.
func (p *Planner) recordPolicies(update *vasterlinev1.ConfigUpdate) {
	if update.Full {
		clear(p.policies)
	}
	for _, object := range update.Deleted {
		delete(p.policies, object.GetPolicy().GetName())
	}
	for _, object := range update.Put {
		if policy := object.GetPolicy(); policy != nil {
			p.policies[policy.Name] = policy
		}
	}
}
