// Command admission measures how much one API client delays another, on three replicas that it starts on loopback.
package main

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"vasterline.dev/vasterline/api/client"
	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/bench/internal/harness"
)

func main() {
	command := &cobra.Command{Use: "admission VASTERLINE (oversized|dense|policies|writes|watchers)", Args: cobra.ExactArgs(2)}
	duration := command.Flags().Duration("duration", 10*time.Second, "duration of the load")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		selected, exists := loads[arguments[1]]
		if !exists {
			return fmt.Errorf("unknown load %q", arguments[1])
		}
		c := &cluster{binary: arguments[0]}
		defer c.stopReplicas()
		if err := c.startReplicas(command.Context()); err != nil {
			return err
		}
		if err := c.createTenants(command.Context(), selected.siteCount); err != nil {
			return err
		}
		fmt.Printf("load=%s ", arguments[1])
		return measureLoad(command.Context(), c, selected, *duration)
	}
	harness.RunMain(command)
}

// measureLoad times small writes of the measured tenant while the load runs.
func measureLoad(ctx context.Context, c *cluster, selected load, duration time.Duration) error {
	before, err := client.Call(ctx, c.admin.Cluster.GetStatus, &vasterlinev1.GetStatusRequest{})
	if err != nil {
		return err
	}
	loadContext, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	var clients sync.WaitGroup
	var mutex sync.Mutex
	outcomeCounts := map[string]int{}
	for range selected.clientCount {
		clients.Go(func() {
			for outcome := selected.sendRequest(loadContext, c); loadContext.Err() == nil; outcome = selected.sendRequest(loadContext, c) {
				mutex.Lock()
				outcomeCounts[outcome]++
				mutex.Unlock()
			}
		})
	}
	var latencies []time.Duration
	failureCount := 0
	for loadContext.Err() == nil {
		time.Sleep(50 * time.Millisecond)
		start := time.Now()
		if _, err := c.clients[measuredTenant].Apply(ctx, newPolicyPut(measuredTenant, 1, 0)); err != nil {
			failureCount++
		}
		latencies = append(latencies, time.Since(start).Round(100*time.Microsecond))
	}
	clients.Wait()
	slices.Sort(latencies)
	after, err := client.Call(ctx, c.admin.Cluster.GetStatus, &vasterlinev1.GetStatusRequest{})
	if err != nil {
		return err
	}
	peakBytes, err := c.readPeakMemory()
	fmt.Printf("write_median=%v write_max=%v failed_writes=%d elections=%d peak_mb=%d load_outcomes=%v\n",
		latencies[len(latencies)/2], slices.Max(latencies), failureCount, after.Term-before.Term, peakBytes/1e6, outcomeCounts)
	return err
}
