package checker

import (
	"slices"
	"time"

	"vasterline.dev/vasterline/internal/lab/evidence"
	"vasterline.dev/vasterline/internal/lab/underlay"
)

// findOutage returns an outage of the node that overlaps the interval, or nil.
func (c *checker) findOutage(role string, node int, interval evidence.Interval) *evidence.NodeOutage {
	for index := range c.Run.Timeline.NodeOutages {
		if outage := &c.Run.Timeline.NodeOutages[index]; outage.Role == role && outage.Index == node && outage.Overlaps(interval) {
			return outage
		}
	}
	return nil
}

// setReplicaStates returns the intact replicas that could lead. It updates catchUpTimes, which holds
// how much longer each replica may need one of those before it votes again.
func (c *checker) setReplicaStates(current *phase, catchUpTimes []time.Duration) []underlay.Endpoint {
	var running []underlay.Endpoint
	for replica := range catchUpTimes {
		if outage := c.findOutage(evidence.RoleController, replica, current.Interval); outage == nil {
			running = append(running, underlay.Endpoint{Kind: underlay.KindController, Index: replica})
		} else if outage.IsDiskEmpty || outage.IsDiskStale {
			catchUpTimes[replica] = revisionDeadline
		}
	}
	intact := slices.DeleteFunc(slices.Clone(running), func(replica underlay.Endpoint) bool { return catchUpTimes[replica.Index] > 0 })
	leaders := c.listPossibleLeaders(current, intact)
	current.hasQuorum, current.hasIntactQuorum = len(c.listPossibleLeaders(current, running)) > 0, len(leaders) > 0
	for _, replica := range running {
		if current.canExchangeWithAny(replica, leaders) {
			catchUpTimes[replica.Index] -= current.End - current.Start
		}
	}
	return leaders
}

func (p *phase) canExchangeWithAny(endpoint underlay.Endpoint, others []underlay.Endpoint) bool {
	return slices.ContainsFunc(others, func(other underlay.Endpoint) bool { return p.canExchange(endpoint, other) })
}

// setPoPStates updates recoveryTimes, which holds how much longer each PoP that lost its disk needs
// a controller majority before it counts as up.
func (c *checker) setPoPStates(current *phase, leaders []underlay.Endpoint, recoveryTimes []time.Duration) {
	if c.isMajorityDamaged(current.Start) {
		leaders = nil
	}
	for pop := range c.Network.PoPs {
		outage, control := c.findOutage(evidence.RolePoP, pop, current.Interval), underlay.Endpoint{Kind: underlay.KindPoPControl, Index: pop}
		state := popState{isRunning: outage == nil, isUp: outage == nil && recoveryTimes[pop] <= 0, leaderLoss: [2]float64{1, 1}}
		for _, leader := range leaders {
			if current.canExchange(control, leader) {
				state.hasMajority = true
				state.leaderLoss = [2]float64{outbound: current.summarizeLink(control, leader).loss, inbound: current.summarizeLink(leader, control).loss}
			}
		}
		state.isDrained = slices.ContainsFunc(c.Run.Timeline.Drains, func(drain evidence.Drain) bool {
			return drain.PoP == pop && drain.Contains(current.Start)
		})
		current.pops = append(current.pops, state)

		if state.isRunning && state.hasMajority {
			recoveryTimes[pop] -= current.End - current.Start
		} else if recoveryTimes[pop] > 0 || outage != nil && (outage.IsDiskEmpty || outage.IsDiskStale) {
			recoveryTimes[pop] = settleTime
		}
	}
}

// listPossibleLeaders returns the running replicas that can exchange messages with a majority.
func (c *checker) listPossibleLeaders(current *phase, running []underlay.Endpoint) (leaders []underlay.Endpoint) {
	for _, replica := range running {
		voteCount := 0
		for _, voter := range running {
			if current.canExchange(replica, voter) {
				voteCount++
			}
		}
		if 2*voteCount > len(c.Network.ControllerPoPs) {
			leaders = append(leaders, replica)
		}
	}
	return leaders
}

// isMajorityDamaged reports whether more than a minority of the replicas had lost their disks at
// once by a time. The controller must then refuse service until an operator restores it.
func (c *checker) isMajorityDamaged(at time.Duration) bool {
	for _, first := range c.Run.Timeline.NodeOutages {
		damagedCount := 0
		for _, outage := range c.Run.Timeline.NodeOutages {
			if outage.Role == evidence.RoleController && (outage.IsDiskEmpty || outage.IsDiskStale) && outage.Contains(first.Start) {
				damagedCount++
			}
		}
		if first.Start <= at && 2*damagedCount >= len(c.Network.ControllerPoPs) {
			return true
		}
	}
	return false
}
