package vasterlinev1

import (
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"
)

// FormatNodeName returns the name of one node of an object, such as "iad/1" for a member of a PoP.
func FormatNodeName(objectName string, index uint32) string {
	return objectName + "/" + strconv.FormatUint(uint64(index), 10)
}

// ParseNodeName is the inverse of FormatNodeName. Any other name is returned whole, with index 0.
func ParseNodeName(name string) (objectName string, index uint32, hasIndex bool) {
	objectName, indexText, _ := strings.Cut(name, "/")
	parsed, _ := strconv.ParseUint(indexText, 10, 32)
	if FormatNodeName(objectName, uint32(parsed)) != name {
		return name, 0, false
	}
	return objectName, uint32(parsed), true
}

// FindMember returns the element of Members with index, or nil.
func (x *Pop) FindMember(index uint32) *Member {
	for _, member := range x.GetMembers() {
		if member.GetIndex() == index {
			return member
		}
	}
	return nil
}

// ListMembers returns all members in order of index. Member 0 is always among them, with the
// identity and addresses of the PoP itself.
func (x *Pop) ListMembers() []*Member {
	first := &Member{Identity: x.GetIdentity(), Addresses: map[string]string{}}
	proto.Merge(first, x.FindMember(0))
	for _, port := range x.GetPorts() {
		first.Addresses[port.GetProvider()] = port.GetAddress()
	}
	members := []*Member{first}
	for _, member := range x.GetMembers() {
		if member.GetIndex() > 0 {
			members = append(members, member)
		}
	}
	return members
}

// ListJoinedMembers returns those of ListMembers that have an identity.
func (x *Pop) ListJoinedMembers() (joined []*Member) {
	for _, member := range x.ListMembers() {
		if member.Identity != nil {
			joined = append(joined, member)
		}
	}
	return joined
}

// HasJoined reports whether any member has an identity.
func (x *Pop) HasJoined() bool { return x.GetIdentity() != nil || len(x.ListJoinedMembers()) > 0 }

// HasJoined reports whether either edge has an identity.
func (x *Site) HasJoined() bool { return x.GetIdentity() != nil || x.GetSecondIdentity() != nil }

// FindIdentityField returns the field with the identity of one node of a PoP or site, or nil if the
// object declares no node with index.
func (x *Object) FindIdentityField(index uint32) **Identity {
	switch member := x.GetPop().FindMember(index); {
	case index == 0 && x.GetPop() != nil:
		return &x.GetPop().Identity
	case index == 0 && x.GetSite() != nil:
		return &x.GetSite().Identity
	case index == 1 && x.GetSite() != nil:
		return &x.GetSite().SecondIdentity
	case member != nil:
		return &member.Identity
	}
	return nil
}

// GetNodeIdentity returns the identity of one node of a PoP or site, or nil.
func (x *Object) GetNodeIdentity(index uint32) *Identity {
	if field := x.FindIdentityField(index); field != nil {
		return *field
	}
	return nil
}
