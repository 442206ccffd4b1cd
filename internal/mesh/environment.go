package mesh

import (
	"math/rand/v2"
	"time"
)

// Environment is a node's clock and randomness. Tests substitute a drifting clock and a seeded
// source. It must be safe for concurrent use.
type Environment interface {
	rand.Source
	Since(start time.Time) time.Duration
}

type systemEnvironment struct{}

func (systemEnvironment) Uint64() uint64 { return rand.Uint64() }

func (systemEnvironment) Since(start time.Time) time.Duration { return time.Since(start) }

// GetWallClockOffset returns how far the wall clock has advanced beyond the monotonic one, as during a suspension of the host.
func (n *Node) GetWallClockOffset() time.Duration {
	return n.options.Environment.Since(n.startTime.Round(0)) - n.options.Environment.Since(n.startTime)
}
