package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vasterline.dev/vasterline/internal/lab/evidence"
	"vasterline.dev/vasterline/internal/lab/report"
	"vasterline.dev/vasterline/internal/lab/scenario"
)

func TestFailureOnAStarvedHostIsValidAndHasAHint(t *testing.T) {
	const second = time.Second
	for times, hasSpareTime := range map[evidence.HostTimes]bool{
		{Programs: 60 * second, Idle: 39 * second, Steal: second}:         true,
		{Programs: 60 * second, Idle: 26 * second, Steal: 14 * second}:    false,
		{Programs: 100 * second}:                                          false,
		{Programs: 100 * second, Idle: 100 * second}:                      true,
		{Programs: 65 * second, Supervisor: 4 * second, Idle: 1 * second}: true,
	} {
		for _, failures := range [][]report.Promise{nil, {report.Recovery}} {
			f := newFixture()
			f.Run.Host, f.Run.Processes = times, []evidence.ProcessUsage{{Role: evidence.RolePoP, CPUTime: 60 * second}}
			f.addEvent(newInterval(10, 11))
			f.addDisturbedFlow(scenario.ClassVoice, newInterval(10, float64(11+4*len(failures))), outcome{})
			result := f.checkRun(t, failures...)
			assert.True(t, result.Valid, "%+v", times)
			assert.Equal(t, !hasSpareTime && failures != nil, result.Lab.MayHaveStarvedNodes, "%+v", times)
		}
	}
}

// The flow needs 0.11 Mbit/s from p0 or p1 to p2 or p3, which 8 paths connect.
func TestOverloadAcrossACutIsUnavoidable(t *testing.T) {
	for name, test := range map[string]struct {
		paths         string
		lostCount     int // Of 10 packets.
		isUnavoidable bool
	}{
		"cut carries 36%":           {"from: [p0, p1], to: [p2, p3], capacity_mbps: 0.005", 1, true},
		"loss exceeds the overload": {"from: [p0, p1], to: [p2, p3], capacity_mbps: 0.005", 8, false},
		"cut carries the flow":      {"from: [p0, p1], to: [p2, p3], capacity_mbps: 0.015", 1, false},
		"cut of the other way":      {"from: [p2, p3], to: [p0, p1], one_way: true, capacity_mbps: 0.005", 1, false},
		"secondary beyond the cut":  {"from: [p0, p3], to: [p1, p2], capacity_mbps: 0.005", 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			f.addFault(t, newInterval(0, 99), "{action: set_paths, "+test.paths+"}")
			f.addFlow(scenario.ClassDefault, func(sendTime time.Duration) outcome {
				if sendTime%(200*time.Millisecond) < time.Duration(test.lostCount)*20*time.Millisecond {
					return outcome{}
				}
				return outcome{path: newPath(0, 0, 2)}
			})
			if test.isUnavoidable {
				f.checkRun(t)
			} else {
				f.checkRun(t, report.Recovery)
			}
		})
	}
}
