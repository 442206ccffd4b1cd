package pop

import (
	"vasterline.dev/vasterline/internal/ippacket"
	"vasterline.dev/vasterline/internal/mesh"
	"vasterline.dev/vasterline/internal/prefetch"
	"vasterline.dev/vasterline/internal/wire"
)

// flowVector holds the flows of the next records.
type flowVector struct {
	labels  []uint32
	entries []*flowEntry
}

func (v *flowVector) addLabel(flows *flowTable, label uint32) {
	if len(v.labels) == 0 || v.labels[len(v.labels)-1] != label {
		v.labels = append(v.labels, label)
		flows.PrefetchSet(label)
	}
}

// takeEntries returns the entries of the known flows, and empties the vector.
func (v *flowVector) takeEntries(flows *flowTable) []*flowEntry {
	v.entries = v.entries[:0]
	for _, label := range v.labels {
		if entry := flows.FindEntry(label); entry != nil {
			v.entries = append(v.entries, entry)
			prefetch.Value(entry)
		}
	}
	v.labels = v.labels[:0]
	return v.entries
}

// PrefetchRecords implements mesh.RecordPrefetcher. Each loop reads what an earlier one has requested.
func (w *worker) PrefetchRecords(records []mesh.Record) {
	flows := &w.flows
	for index := range records {
		w.collectFlow(&records[index])
	}
	ingresses, egresses := flows.ingresses.takeEntries(flows), flows.egresses.takeEntries(flows)
	for _, entry := range ingresses {
		if entry.pinnedFlow.Prefetch(); entry.aggregate != nil {
			prefetch.Line(entry.aggregate.choice.Load())
		}
	}
	for _, entry := range egresses {
		prefetch.Value(w.node.sites.getBucket(entry.destination.ID).Load())
	}
	for _, entry := range ingresses {
		if entry.pinnedFlow.PrefetchRoute(w.index); entry.aggregate != nil {
			choice := entry.aggregate.choice.Load()
			choice.limits.Prefetch()
			prefetch.Line(choice.routes.Routes[0].Copies[0].Target)
		}
	}
	for _, entry := range egresses {
		if site := w.node.sites.find(entry.destination.ID); site != nil && site.hasEdge() {
			w.PrefetchSlot(site.getPeer())
		}
	}
}

func (w *worker) collectFlow(record *mesh.Record) {
	if source, ok := record.Peer.Owner.(*attachedSite); ok {
		prefetch.Value(source)
		if packet, _ := wire.ParseAccessPacket(record.Value); ippacket.Parse(packet.Data, &w.flow) {
			w.flows.ingresses.addLabel(&w.flows, w.flow.Label(source.id))
		}
	} else if header := wire.RouteHeader(record.Value); len(header) >= wire.RouteHeaderSize(0) && header.Index() == header.SegmentCount()-1 {
		w.flows.egresses.addLabel(&w.flows, header.FlowLabel())
	}
}
