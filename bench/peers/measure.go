package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"vasterline.dev/vasterline/bench/internal/harness"
)

const (
	initialRate = 32000.0
	// settleTime lets every system finish its handshakes and path measurements after the first echo.
	settleTime = 2 * time.Second
	// omittedTime covers the slow start of a TCP stream.
	omittedTime = time.Second
)

// measureSystem builds chain, runs one system on it, and returns its figures by key.
func measureSystem(ctx context.Context, chain *chain, tested system, disableOffload bool) (figures map[string]float64, err error) {
	defer func() {
		if err != nil && ctx.Err() == nil {
			err = fmt.Errorf("%w%s", err, chain.readLogs())
		}
		err = errors.Join(err, chain.Close())
	}()
	if err := chain.createNetwork(ctx); err != nil {
		return nil, err
	}
	if err := tested.start(ctx, chain, disableOffload); err != nil {
		return nil, err
	}
	echo, err := startEcho(chain)
	if err != nil {
		return nil, err
	}
	defer echo.Close()
	if err := echo.waitUntilConnected(ctx); err != nil {
		return nil, err
	}
	echo.measureRoundTrips(ctx, settleTime)
	if disableOffload {
		_, result, err := chain.findSustainedRate(ctx)
		if err != nil {
			return nil, err
		}
		return map[string]float64{keyTransitNoOffload: result.computeEfficiency(result.cpuTimes[middleRouter])}, nil
	}
	return chain.measureFigures(ctx, echo)
}

func (c *chain) measureFigures(ctx context.Context, echo *echoPair) (map[string]float64, error) {
	duration := c.settings.duration
	idle := echo.measureRoundTrips(ctx, duration)
	rate, result, err := c.findSustainedRate(ctx)
	if err != nil {
		return nil, err
	}
	var load errgroup.Group
	load.Go(func() error {
		_, err := c.runTrial(ctx, rate/2, duration)
		return err
	})
	loaded := echo.measureRoundTrips(ctx, duration)
	if err := load.Wait(); err != nil {
		return nil, err
	}
	startTimes, startErr := c.readCPUTimes()
	throughput, err := c.measureTCP(ctx)
	endTimes, endErr := c.readCPUTimes()
	return map[string]float64{
		keyTransit:         result.computeEfficiency(result.cpuTimes[middleRouter]),
		keyChain:           result.computeEfficiency(result.cpuTimes[:]...),
		keyTCP:             throughput,
		keyTCPCPU:          100 * float64(sumDurations(endTimes[:])-sumDurations(startTimes[:])) / float64(omittedTime+duration.Truncate(time.Second)),
		keyRate:            rate,
		keyReordered:       1e6 * float64(result.reorderedCount) / float64(result.receivedCount),
		keyIdleRoundTrip:   computeQuantile(idle, 0.5),
		keyLoadedRoundTrip: computeQuantile(loaded, 0.99),
	}, errors.Join(startErr, err, endErr)
}

// computeEfficiency returns the delivered packets per second of the sum of cpuTimes.
func (r *trialResult) computeEfficiency(cpuTimes ...time.Duration) float64 {
	return float64(r.receivedCount) / sumDurations(cpuTimes).Seconds()
}

func sumDurations(durations []time.Duration) (total time.Duration) {
	for _, duration := range durations {
		total += duration
	}
	return total
}

func (c *chain) findSustainedRate(ctx context.Context) (float64, *trialResult, error) {
	return harness.SearchRate(initialRate, c.settings.duration, func(rate float64, duration time.Duration) (*trialResult, error) {
		result, err := c.runTrial(ctx, rate, duration)
		if err != nil {
			return nil, err
		}
		fmt.Fprintf(os.Stderr, "  %8.0f packets/s for %v: sent %6.2f%%, received %6.2f%%, cores", rate, duration,
			100*float64(result.sentCount)/float64(result.packetCount), 100*float64(result.receivedCount)/float64(result.packetCount))
		for _, cpuTime := range result.cpuTimes {
			fmt.Fprintf(os.Stderr, " %.2f", cpuTime.Seconds()/duration.Seconds())
		}
		fmt.Fprintln(os.Stderr)
		if !result.IsSustained() {
			time.Sleep(10 * drainTime) // for the overloaded queues to empty
		}
		return result, nil
	})
}

// measureTCP returns the megabits per second that one iperf3 stream delivers, after omittedTime.
func (c *chain) measureTCP(ctx context.Context) (float64, error) {
	ctx, cancel := context.WithTimeout(ctx, c.settings.duration+30*time.Second)
	defer cancel()
	server, ctx := errgroup.WithContext(ctx)
	server.Go(func() error {
		_, err := c.runCommand(ctx, lastEdge, "iperf3", "--server", "--one-off", "--bind", getSiteAddress(lastEdge).String())
		return err
	})
	var output string
	var err error
	for output == "" && err == nil {
		output, err = c.runCommand(ctx, lastEdge, "ss", "--no-header", "--listening", "--tcp", "sport = 5201")
	}
	if err == nil {
		output, err = c.runCommand(ctx, firstEdge, "iperf3", "--json", "--omit", fmt.Sprint(omittedTime.Seconds()), "--time", strconv.Itoa(int(c.settings.duration.Seconds())),
			"--client", getSiteAddress(lastEdge).String(), "--bind", getSiteAddress(firstEdge).String())
	}
	if err := errors.Join(err, server.Wait()); err != nil {
		return 0, err
	}
	var report struct {
		Error string
		End   struct {
			Received struct {
				BitsPerSecond float64 `json:"bits_per_second"`
			} `json:"sum_received"`
		}
	}
	if err = json.Unmarshal([]byte(output), &report); report.Error != "" {
		err = fmt.Errorf("iperf3: %s", report.Error)
	}
	return report.End.Received.BitsPerSecond / 1e6, err
}
