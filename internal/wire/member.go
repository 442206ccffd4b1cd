package wire

import (
	"encoding/binary"
	"math/bits"
)

// MaxMembers is the number of machines that a PoP can have.
const MaxMembers = 16

// MemberIndex is less than MaxMembers.
type MemberIndex uint8

// MemberID names one machine of the backbone.
type MemberID struct {
	PoP   PoPID
	Index MemberIndex
}

// MemberSet is a bitmap of the members of one PoP.
type MemberSet uint16

// Add inserts index.
func (s *MemberSet) Add(index MemberIndex) { *s |= 1 << index }

// Contains reports whether index is in the set.
func (s MemberSet) Contains(index MemberIndex) bool { return s>>index&1 != 0 }

// Len returns the number of members.
func (s MemberSet) Len() int { return bits.OnesCount16(uint16(s)) }

// First returns the lowest member, or 0 for an empty set.
func (s MemberSet) First() MemberIndex {
	return MemberIndex(bits.TrailingZeros16(uint16(s)) % MaxMembers)
}

// All yields the members in ascending order.
func (s MemberSet) All(yield func(MemberIndex) bool) {
	for s != 0 && yield(s.First()) {
		s &= s - 1
	}
}

// MemberStatus is the value of a RecordMemberStatus. A member of a PoP that has several sends it with each RecordStatus.
type MemberStatus struct {
	// Weight is the member's share of the PoP's sites and transit flows, relative to the other members.
	// With 0 it asks for none.
	Weight uint16
	// IsDesignated claims the role of probing the PoP's idle paths.
	IsDesignated bool
	// Unreachable holds the other members that the sender does not reach.
	Unreachable MemberSet
	// Only the other members use these two.
	WorkingPortCount uint8
	PacketsPerSecond uint32
}

// Append appends the encoded status to buffer.
func (s MemberStatus) Append(buffer []byte) []byte {
	buffer, _ = binary.Append(buffer, binary.BigEndian, s) // It fails only for fields of variable size.
	return buffer
}

// ParseMemberStatus decodes the value of a RecordMemberStatus.
func ParseMemberStatus(value []byte) (status MemberStatus, ok bool) {
	_, err := binary.Decode(value, binary.BigEndian, &status)
	return status, err == nil
}
