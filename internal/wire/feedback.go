package wire

import "encoding/binary"

// FeedbackKind says what a LoadFeedback describes.
type FeedbackKind uint8

// Kinds of feedback. A receiver ignores one that it does not know.
const (
	// FeedbackSenderTest and FeedbackReceiverTest give the rate during the load test that is
	// scheduled by the sender's and by the receiver's clock.
	FeedbackSenderTest FeedbackKind = iota
	FeedbackReceiverTest
	// FeedbackOverload gives the rate during a standing queue.
	FeedbackOverload
	// FeedbackBurstRequest asks for a burst, because the capacity may not be what the sender assumes.
	FeedbackBurstRequest
	// FeedbackAllowance gives the path's share of a busy inbound port. It binds unplanned bulk.
	FeedbackAllowance
	// FeedbackBackoff is an allowance that binds all bulk, because the port is over its limit.
	FeedbackBackoff
	// FeedbackUnconfirmedBackoff is a backoff that only a lower bound of the port's capacity calls for.
	FeedbackUnconfirmedBackoff
)

// LoadFeedback is the value of a RecordLoadFeedback: what a PoP has seen on one inbound path.
type LoadFeedback struct {
	Kind     FeedbackKind
	Provider ProviderID
	// GrowthMicros is how much the delay grew during a load test. HasQueue is set when jitter
	// cannot explain that.
	GrowthMicros int32
	HasQueue     bool
	// NeedsOvershoot is set while the capacity of the receiver's port is reduced or unproven. A test
	// overshoots that port when all paths raise their load to OvershootPercent.
	NeedsOvershoot   bool
	OvershootPercent uint8
	RateKbps         uint32
	// BoundKbps is the lower bound of the path's capacity that a load test has shown.
	BoundKbps uint32
	// EndPhaseMicros is the offset in the test of the datagram that had the least queueing delay
	// near its end, and EndDelayMicros that delay, which includes the transmission of EndBytes.
	EndPhaseMicros, EndDelayMicros uint32
	EndBytes                       uint16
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
