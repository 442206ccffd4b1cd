package store

import (
	"slices"
	"time"
)

const (
	// clockTolerance is the offset up to which a peer's clock counts as equal. It exceeds the network delay.
	clockTolerance = time.Second
	// clockRefreshInterval bounds the drift of a clockSample. It is long because a hello does not fit a small packet.
	clockRefreshInterval = 10 * time.Minute
)

// clockSample extrapolates a wall clock with the local monotonic one. The zero value is an unknown clock.
type clockSample struct {
	unixTimeNs int64
	takenAt    time.Time
}

func (c clockSample) estimateUnixTimeNs() int64 {
	if c.unixTimeNs == 0 {
		return 0
	}
	return c.unixTimeNs + int64(time.Since(c.takenAt))
}

func (c clockSample) computeOffset(now time.Time) time.Duration {
	return time.Unix(0, c.estimateUnixTimeNs()).Sub(now)
}

func (s *Store) readWallClock() time.Time {
	if s.options.ReadWallClock != nil {
		return s.options.ReadWallClock()
	}
	return time.Now()
}

// tickClock sends a new hello after a step of the wall clock.
func (s *Store) tickClock() {
	if sent := s.hello.Load().clock; time.Since(sent.takenAt) > clockRefreshInterval || sent.computeOffset(s.readWallClock()).Abs() > clockTolerance/4 {
		s.storeHello(s.getMembership())
	}
}

func estimateClocks(members []MemberStatus) map[uint64]int64 {
	unixTimesNs := map[uint64]int64{}
	for _, member := range members {
		if member.clock != (clockSample{}) {
			unixTimesNs[member.ID] = member.clock.estimateUnixTimeNs()
		}
	}
	return unixTimesNs
}

// adoptPeerClocks takes from origin the clocks of the members that this process has not heard, so that
// a member which is down still breaks a tie after a restart.
func (s *Store) adoptPeerClocks(origin *hello) {
	for id, unixTimeNs := range origin.PeerUnixTimesNs {
		if p := s.peers[id]; p != nil && p.clock == (clockSample{}) {
			p.clock = clockSample{unixTimeNs, origin.clock.takenAt}
			if now := s.readWallClock(); p.clock.computeOffset(now).Abs() < clockTolerance {
				p.clock = clockSample{now.UnixNano(), time.Now()} // Otherwise each restart would add a network delay.
			}
		}
	}
}

// ReadClock returns the median of the wall clocks of this replica and of the voters that it or a peer has heard.
// For an even count, it returns both middle values: either may be the correct one.
func (s *Store) ReadClock() (earliest, latest time.Time) {
	now, offsets := s.readWallClock(), []time.Duration{0}
	for _, member := range s.Status().Members {
		if member.IsLearner || member.clock == (clockSample{}) {
			continue
		}
		offset := member.clock.computeOffset(now)
		if offset.Abs() < clockTolerance {
			offset = 0
		}
		offsets = append(offsets, offset)
	}
	slices.Sort(offsets)
	return now.Add(offsets[(len(offsets)-1)/2]), now.Add(offsets[len(offsets)/2])
}
