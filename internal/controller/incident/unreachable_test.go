package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	controlv1 "vasterline.dev/vasterline/api/vasterline/control/v1"
)

func TestElectionsKeepTheUnreachableTimeOfEachSite(t *testing.T) {
	for _, extraSeconds := range []uint32{0, 20} {
		runScenario(t, func(t *testing.T, s *scenario) {
			s.uplinks[3], s.uplinks[4] = controlv1.PathState_PATH_STATE_DOWN, controlv1.PathState_PATH_STATE_DOWN
			s.Run(40 * time.Second)
			s.uplinks[4] = controlv1.PathState_PATH_STATE_DEGRADED
			for range 2 {
				s.Run(80 * time.Second)
				s.electLeader()
			}
			s.Run(time.Duration(extraSeconds) * time.Second)
			s.uplinks[3] = controlv1.PathState_PATH_STATE_UP
			s.Run(time.Minute)
			secondsBySite := map[string]uint32{}
			for _, listed := range s.listIncidents() {
				for _, impact := range listed.Sites {
					secondsBySite[impact.Site] += impact.UnreachableSeconds
				}
			}
			assert.InDelta(t, 200+extraSeconds, secondsBySite["s3"], 3)
			assert.InDelta(t, 40, secondsBySite["s4"], 3)
		})
	}
}
