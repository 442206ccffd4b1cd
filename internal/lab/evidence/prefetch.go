package evidence

import (
	"time"

	"vasterline.dev/vasterline/internal/prefetch"
	"vasterline.dev/vasterline/internal/wire"
)

// PrefetchDepth is the number of levels of PrefetchDatagram.
const PrefetchDepth = 3

// PrefetchDatagram prefetches one level of the state that ObserveDatagram uses for the first record.
func (o *Observer) PrefetchDatagram(depth int, datagram *Datagram) {
	recording := o.recording.Load()
	if offset, isRecorded := recording.convertTime(datagram.Time); depth == 0 && isRecorded {
		loads := recording.loads
		for _, ends := range [...][2]int{{datagram.Source, datagram.Destination}, {datagram.Source, AnyPoP}, {AnyPoP, datagram.Destination}} {
			prefetch.Value(&loads.seconds[offset/time.Second][loads.encodeLink(ends[0], ends[1], datagram.Provider)])
		}
		prefetch.Value(&o.senders[datagram.Source].controlBytes)
	}
	_, body, _ := wire.ParseHeader(datagram.Payload)
	recordType, value, _, _ := wire.ParseRecord(body)
	if header, payload, isRouted := wire.FindRouteHeader(recordType, value); isRouted {
		if depth == 0 {
			prefetch.Value(o.tracker.getBucket(o.tracker.hashIdentity(header, payload)))
		}
		recording.traces.prefetchFlow(depth, header.FlowLabel())
	}
}

func (t *traceTable) prefetchFlow(depth int, label uint32) {
	shard := &t[label%traceShardCount]
	if prefetch.Value(shard); depth == 0 || !shard.TryLock() {
		return
	}
	defer shard.Unlock()
	prefetch.Slice(shard.traces)
	for index := 0; depth == 2 && index < len(shard.traces); index++ {
		trace := &shard.traces[index]
		prefetch.Slice(trace.Stamps[max(len(trace.Stamps)-1, 0):])
		prefetch.Slice(trace.Spans[max(len(trace.Spans)-1, 0):])
	}
}
