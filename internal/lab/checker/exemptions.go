package checker

import (
	"math"

	"vasterline.dev/vasterline/internal/lab/report"
)

// addExemption counts packets of a flow that an exemption removed from a verdict.
func (c *checker) addExemption(exemption report.Exemption, flow *flow, packetCount int) {
	if packetCount == 0 {
		return
	}
	c.exemptFlows[exemption].addFlow(flow)
	c.report.Exemptions[exemption] = report.ExemptionCount{
		Flows: len(c.exemptFlows[exemption]), Packets: c.report.Exemptions[exemption].Packets + packetCount,
	}
}

// countExemptLosses attributes the lost packets of a flow to the exemptions of their phases.
func (c *checker) countExemptLosses(flow *flow, deliveries *deliveries, conditions []flowCondition) {
	for index, phase := range c.phases {
		lostCount := deliveries.countLost(c.getOpenInterval(index))
		if condition := conditions[index]; condition.exemption != "" {
			c.addExemption(condition.exemption, flow, lostCount)
		} else if condition.isJudged() {
			var totals lossTotals
			totals.addPackets(float64(flow.countSent(phase.End)-flow.countSent(phase.Start)), float64(lostCount), condition)
			c.addExemption(report.UnavoidableLoss, flow, int(math.Ceil(totals.countUnavoidable())))
		}
	}
}
