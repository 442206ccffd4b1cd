package monitor

import (
	"fmt"
	"time"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
)

// maxPlanAge is ten solve intervals.
const maxPlanAge = 5 * time.Second

func (o *Observation) hasStalePlan() bool { return o != nil && time.Since(o.plannedAt) > maxPlanAge }

// IsPlannerStalled reports whether the replica leads, and its latest observed plan is older than maxPlanAge.
func (m *Monitor) IsPlannerStalled() bool { return m.latest.Load().hasStalePlan() }

// GetObservation returns nil unless the replica leads and has a plan. The states of PoPs and paths come
// from the plan, so the health is unknown while the planner, or the monitor itself, is stalled.
func (m *Monitor) GetObservation() *Observation {
	latest := m.latest.Load()
	if !latest.hasStalePlan() {
		return latest
	}
	stale := *latest
	stale.Health = &vasterlinev1.NetworkHealth{
		State:  vasterlinev1.NetworkHealth_UNKNOWN,
		Causes: []string{fmt.Sprintf("the leader has computed no routes for %s; restart it if this persists", time.Since(latest.plannedAt).Truncate(time.Second))},
	}
	return &stale
}
