package network

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/controller/planner/plannertest"
)

func TestManyUnjoinedPoPsStayOutOfTheTopology(t *testing.T) {
	runOnChain(t, func(t *testing.T, model *plannertest.Model, s service) {
		const popCount = 500
		update := &vasterlinev1.ConfigUpdate{Revision: 2}
		for id := uint32(4); id <= popCount; id++ {
			update.Put = append(update.Put, vasterlinev1.NewObject(&vasterlinev1.Pop{Name: fmt.Sprint("unjoined", id), Id: id}))
		}
		model.Planner.ApplyConfig(update)
		model.Run(time.Second)
		require.Equal(t, 3, len(model.Planner.GetSnapshot().Topology.PoPs))
		status := callService(t, s.GetNetworkStatus, &vasterlinev1.GetNetworkStatusRequest{Pop: "unjoined4"})
		assert.Equal(t, []uint32{3, popCount}, []uint32{status.ReportingPopCount, status.PopCount})
		assert.Equal(t, vasterlinev1.PopStatus_DOWN, status.Pops[0].State)
	})
}
