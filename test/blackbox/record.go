package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"time"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
)

// record is the format of the plan and of each recorder's output. Each fills its own fields.
type record struct {
	Plan       *plan
	Senders    []sender
	Arrivals   []arrival
	Operations []operation
	Statuses   []status
	Hops       []hop
	Loads      []load
	Network    *network
}

type plan struct {
	Flows            []flow
	Events           []event
	PathCapacityMbps float64
}

// flow is identified by its index in the plan. Class is a default traffic class, or "tcp".
// Backup is the backup site of Address, if it has one.
type flow struct {
	Source, Destination, Backup, Class string
	Address                            netip.Addr
	Rate, Bytes                        int
}

func (f flow) getInterval() time.Duration { return time.Second / time.Duration(f.Rate) }

// event is a fault from second At until second Until. NoLoss forbids packet loss until the next event.
type event struct {
	Name       string
	At, Until  float64
	NoMajority bool
	NoLoss     bool
	// FailedSite is unreachable, so its backup site may get its packets.
	FailedSite string
	// DeniedSite is the destination of a deny rule. At and Until are when its addition and removal were requested.
	DeniedSite string
}

// covers reports whether t is between startDelay after At and endDelay after Until.
func (e event) covers(t, startDelay, endDelay time.Duration) bool {
	return (t-startDelay).Seconds() >= e.At && (t-endDelay).Seconds() <= e.Until
}

type sender struct{ Flow, Count int }

// arrival is a series of consecutive packets that a site received without a pause.
type arrival struct {
	Site                  string
	Flow, Sequence, Count int
	First, Last           time.Duration
}

// corruptFlow is the Flow of an arrival that no sender produced.
const corruptFlow = -1

// operation is a write or a successful read of the two sites of one key.
type operation struct {
	Key        int
	Outcome    string // outcomeRead, or a client.Outcome
	Values     [2]int
	Revision   uint64
	Start, End time.Duration
}

const outcomeRead = "read"

// status is the leader's view. 99% of the reporting PoPs have reported InstalledEpoch or a later one.
type status struct {
	Time                  time.Duration
	Epoch, InstalledEpoch uint64
	UpPathCount           int
}

// hop is a route header on its way to the PoP Receiver.
type hop struct {
	Time            time.Duration
	Packet          string
	Epoch           uint64
	Segments        []uint16
	Index, Receiver int
	IsLowLatency    bool
}

// load is the traffic of one path in a second in which it carried bulk traffic.
type load struct {
	Path          string
	Second, Bytes int
}

// network holds the measured paths at the end of the run.
type network struct {
	Time     time.Duration
	PoPNames map[int]string
	Paths    *vasterlinev1.ListPathsResponse
}

func readRecords(paths ...string) (*record, error) {
	merged := &record{}
	for _, path := range paths {
		var part record
		content, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(content, &part)
		}
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
		merged.Plan, merged.Network = cmp.Or(part.Plan, merged.Plan), cmp.Or(part.Network, merged.Network)
		merged.Senders = append(merged.Senders, part.Senders...)
		merged.Arrivals = append(merged.Arrivals, part.Arrivals...)
		merged.Operations = append(merged.Operations, part.Operations...)
		merged.Statuses = append(merged.Statuses, part.Statuses...)
		merged.Hops = append(merged.Hops, part.Hops...)
		merged.Loads = append(merged.Loads, part.Loads...)
	}
	if merged.Plan == nil {
		return nil, fmt.Errorf("none of %v holds a plan", paths)
	}
	return merged, nil
}
