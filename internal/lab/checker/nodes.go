package checker

import (
	"slices"
	"time"

	"vasterline.dev/vasterline/internal/lab/evidence"
	"vasterline.dev/vasterline/internal/lab/underlay"
)

// findOutage reports whether a process is down at some time in the interval, and whether it then
// returns with an empty or stale disk.
func (c *checker) findOutage(role string, index, member int, interval evidence.Interval) (isDown, losesDisk bool) {
	for _, outage := range c.Run.Timeline.NodeOutages {
		if outage.Role == role && outage.Index == index && outage.Member == member && outage.Overlaps(interval) {
			isDown, losesDisk = true, losesDisk || outage.IsDiskEmpty || outage.IsDiskStale
		}
	}
	return isDown, losesDisk
}

// setReplicaStates returns the intact replicas that could lead. It updates catchUpTimes, which holds
// how much longer each replica may need one of those before it votes again.
func (c *checker) setReplicaStates(current *phase, catchUpTimes []time.Duration) []underlay.Endpoint {
	var running []underlay.Endpoint
	for replica := range catchUpTimes {
		if isDown, losesDisk := c.findOutage(evidence.RoleController, replica, 0, current.Interval); !isDown {
			running = append(running, underlay.Endpoint{Kind: underlay.KindController, Index: replica})
		} else if losesDisk {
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
	if c.isMajorityDamaged(current.Start) {
		return nil
	}
	return leaders
}

func (p *phase) canExchangeWithAny(endpoint underlay.Endpoint, others []underlay.Endpoint) bool {
	return slices.ContainsFunc(others, func(other underlay.Endpoint) bool { return p.canExchange(endpoint, other) })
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
