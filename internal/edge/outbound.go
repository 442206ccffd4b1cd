package edge

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"vasterline.dev/vasterline/internal/drop"
	"vasterline.dev/vasterline/internal/ippacket"
	"vasterline.dev/vasterline/internal/mesh"
	"vasterline.dev/vasterline/internal/mesh/pipeline"
	"vasterline.dev/vasterline/internal/tun"
	"vasterline.dev/vasterline/internal/wire"
)

// maxHintedFlows bounds the treatment table to about 1 MiB.
const maxHintedFlows = 1 << 16

// sender moves packets from one TUN queue to the active PoP.
type sender struct {
	*mesh.Worker
	node    *Node
	queue   tun.Queue
	flow    ippacket.Flow
	batches [pipeline.MaxGoroutines][][]byte
}

func (s *sender) run() error {
	if err := s.RunSource(s); !errors.Is(err, os.ErrClosed) {
		return fmt.Errorf("read TUN queue: %w", err)
	}
	return nil
}

// ReadBatch implements pipeline.Source.
func (s *sender) ReadBatch(bufferIndex int, mayWait bool) (_ pipeline.BatchKind, err error) {
	hasSegments := false
	if reader, ok := s.queue.(tun.BatchReader); ok {
		s.batches[bufferIndex], hasSegments, err = reader.ReadBatch(bufferIndex, mayWait)
	} else {
		s.batches[bufferIndex], err = s.queue.ReadPackets()
	}
	switch {
	case len(s.batches[bufferIndex]) == 0:
		return pipeline.BatchEmpty, err
	case hasSegments:
		return pipeline.BatchLong, err
	}
	return pipeline.BatchOrdinary, err
}

// PrepareBatch implements pipeline.Source.
func (*sender) PrepareBatch(int) {}

// HandleBatch implements pipeline.Source.
func (s *sender) HandleBatch(bufferIndex int) {
	s.node.treatments.mutex.RLock()
	for _, packet := range s.batches[bufferIndex] {
		s.node.mesh.Drops.Add(s.sendPacket(packet), 1)
	}
	s.node.treatments.mutex.RUnlock()
	s.Flush()
	s.node.sentCount.Add(uint64(len(s.batches[bufferIndex])))
}

func (s *sender) sendPacket(packet []byte) drop.Reason {
	active := s.node.active.Load()
	switch {
	case !ippacket.Parse(packet, &s.flow):
		return drop.MalformedPacket
	case active == nil:
		return drop.NoSession
	case len(packet) > wire.MaxPacketSize:
		s.node.sendTooBig(packet)
		return drop.TooBig
	}
	s.correctICMPSource(packet)
	hint := s.node.treatments.byFlow[wire.HintedFlow{FlowLabel: s.flow.Label(s.node.site), DSCP: s.flow.DSCP}]
	s.sendCopies(active, hint, wire.Packet{Data: packet})
	return drop.None
}

// sendTooBig answers a packet that only a raised MTU on the TUN device lets through.
func (n *Node) sendTooBig(cause []byte) {
	if reply, ok := ippacket.AppendICMPError(nil, cause, ippacket.TooBig(wire.MaxPacketSize)); ok {
		n.pendingError.Store(&reply)
		n.conn.Wake()
	}
}

// treatmentTable caches the PoP's hints for flows that are expedited or duplicated. A wrong or
// missing entry costs one round trip to the PoP, which then sends the hint again.
type treatmentTable struct {
	mutex  sync.RWMutex
	byFlow map[wire.HintedFlow]cachedHint
}

type cachedHint struct {
	treatment wire.Treatment
	// isCurrent means that the hint came after the last split and the last change of the active PoP.
	isCurrent bool
}

func (t *treatmentTable) applyHint(hint wire.FlowHint) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byFlow == nil || len(t.byFlow) >= maxHintedFlows {
		t.byFlow = map[wire.HintedFlow]cachedHint{}
	}
	t.byFlow[hint.HintedFlow] = cachedHint{hint.Treatment, true}
}

func (t *treatmentTable) invalidateHints() { t.resetHints(0) }

// clearDiversions follows a change of the active PoP. The previous one's hints would divert flows back to it.
func (t *treatmentTable) clearDiversions() { t.resetHints(wire.StandbyTreatments) }

func (t *treatmentTable) resetHints(removed wire.Treatment) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for flow, hint := range t.byFlow {
		t.byFlow[flow] = cachedHint{treatment: hint.treatment &^ removed}
	}
}
