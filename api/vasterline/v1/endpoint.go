// Package vasterlinev1 holds the messages of the public API.
package vasterlinev1

import "cmp"

// NewPopEndpoint returns the endpoint of pop. providerIDs maps provider names to IDs.
func NewPopEndpoint(pop *Pop, providerIDs map[string]uint32) *PopEndpoint {
	endpoint := &PopEndpoint{
		Id:        pop.GetId(),
		Name:      pop.GetName(),
		PublicKey: pop.GetIdentity().GetPublicKey(),
		Drained:   pop.GetDrained(),
	}
	for _, port := range pop.GetPorts() {
		endpoint.Ports = append(endpoint.Ports, &PortEndpoint{
			ProviderId: providerIDs[port.GetProvider()],
			Address:    port.GetAddress(),
			Drained:    port.GetDrained(),
		})
	}
	if len(pop.GetMembers()) > 0 {
		endpoint.addMembers(pop)
	}
	return endpoint
}

func (x *PopEndpoint) addMembers(pop *Pop) {
	for _, member := range pop.ListJoinedMembers() {
		added := &MemberEndpoint{Index: member.Index, PublicKey: member.Identity.PublicKey, Drained: member.Drained}
		for portIndex, port := range pop.Ports {
			added.Addresses = append(added.Addresses, member.Addresses[port.Provider])
			if len(x.Members) == 0 {
				x.PublicKey, x.Ports[portIndex].Address = added.PublicKey, added.Addresses[portIndex]
			}
		}
		x.Members = append(x.Members, added)
	}
}

// ListMembers returns the members that have joined, also for a PoP that declares none.
func (x *PopEndpoint) ListMembers() []*MemberEndpoint {
	if len(x.GetMembers()) > 0 || len(x.GetPublicKey()) == 0 {
		return x.GetMembers()
	}
	only := &MemberEndpoint{PublicKey: x.PublicKey}
	for _, port := range x.Ports {
		only.Addresses = append(only.Addresses, port.Address)
	}
	return []*MemberEndpoint{only}
}

// GetPathCapacityTo returns the declared capacity of the path to the named PoP, in Mbit/s.
func (x *Port) GetPathCapacityTo(pop string) float64 {
	return cmp.Or(x.GetPathCapacityOverridesMbps()[pop], x.GetPathCapacityMbps(), x.GetCapacityMbps())
}
