package wire

import "encoding/binary"

// PortOffsetSize is the size of the value of a RecordPortOffset.
const PortOffsetSize = 4

// FeedbackKind says what a LoadFeedback describes.
type FeedbackKind uint8

// Kinds of feedback. A receiver ignores one that it does not know.
const (
	// FeedbackBound gives lower bounds of the capacities of the path and of the sender's port.
	FeedbackBound FeedbackKind = iota
	// FeedbackQueue gives their rates during a standing queue.
	FeedbackQueue
	// FeedbackOverflow is a FeedbackQueue for a queue that dropped datagrams.
	FeedbackOverflow
	// FeedbackBurstRequest asks for a burst, because the capacity may not be what the sender assumes.
	FeedbackBurstRequest
	// FeedbackGrant gives the path's share of an inbound port, which binds unplanned bulk, and of
	// that port's next load test.
	FeedbackGrant
	// FeedbackBackoff is a rate grant that binds all bulk, because the port is over its limit.
	FeedbackBackoff
	// FeedbackBackup gives the peer a copy of a PoP's estimates of its port and of its path to that peer.
	FeedbackBackup
	// FeedbackRestore returns the last FeedbackBackup to a PoP that has restarted.
	FeedbackRestore
	// FeedbackForeignLoad tells the receiver of a path that other members' links load it with PathKbps.
	FeedbackForeignLoad
	// FeedbackDelivery gives the rate that has arrived on this link alone, behind a standing queue.
	// InboundPortKbps is set if that queue is at the receiver's port.
	FeedbackDelivery
	// FeedbackLossyDelivery is a FeedbackDelivery for a queue that dropped datagrams.
	FeedbackLossyDelivery
)

// IsSentOnce is false for the kinds that a later record repeats.
func (k FeedbackKind) IsSentOnce() bool {
	return k == FeedbackQueue || k == FeedbackOverflow || k == FeedbackBurstRequest || k == FeedbackDelivery || k == FeedbackLossyDelivery
}

// LoadFeedback is the value of a RecordLoadFeedback. A rate that is unknown or does not apply is 0.
type LoadFeedback struct {
	Kind                                        FeedbackKind
	Provider                                    ProviderID
	PathKbps, OutboundPortKbps, InboundPortKbps uint32
	// The test of the inbound port needs PaddingKbps on this path, and permits MaxPaddingKbps.
	PaddingKbps, MaxPaddingKbps uint32
	// SendTime is when the measured datagrams were sent, on their sender's clock.
	SendTime Timestamp
	// RawDelay is the base delay, including the offset between the two clocks.
	RawDelay Timestamp
}

// Append appends the encoded feedback to buffer.
func (f LoadFeedback) Append(buffer []byte) []byte {
	buffer, _ = binary.Append(buffer, binary.BigEndian, f) // It fails only for fields of variable size.
	return buffer
}

// ParseLoadFeedback decodes the value of a RecordLoadFeedback.
func ParseLoadFeedback(value []byte) (feedback LoadFeedback, ok bool) {
	_, err := binary.Decode(value, binary.BigEndian, &feedback)
	return feedback, err == nil && feedback.Provider < MaxProviders
}
