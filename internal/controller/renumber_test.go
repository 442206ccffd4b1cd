package controller_test

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/controller/controllertest"
)

// The first replica leads, and moves last.
func TestRollingChangeOfAddressesThatWaitsForReadinessKeepsTheMajority(t *testing.T) {
	t.Parallel()
	cluster := controllertest.StartCluster(t, 3)
	for _, index := range []int{2, 1, 0} {
		moved := cluster.Replicas[index]
		moved.Stop()
		port := &moved.Config.Ports[0]
		port.Listen = netip.AddrPortFrom(port.Listen.Addr().Next(), port.Listen.Port())
		port.Advertise = port.Listen
		replica := moved.Open()
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- replica.Run(ctx) }()
		t.Cleanup(func() {
			cancel()
			require.NoError(t, <-result)
		})
		require.Eventually(t, replica.IsReady, 30*time.Second, time.Millisecond)
	}
	mustApply(t, cluster.NewClient(), vasterlinev1.NewPut(&vasterlinev1.Tenant{Name: "acme"}))
}
