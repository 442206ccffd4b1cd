package hostroute

import (
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Steps of a route lookup, as offsets of rule priorities from the first identifier.
const (
	stepSkipTunnel = iota
	stepSelectForwarded
	// Only the host's own packets take the steps up to stepSiteTenant. A reverse-path filter looks up
	// the source of a tunnel packet without its mark, so it needs stepSkipPoP.
	stepSkipPoP
	stepSelectSiteSource
	stepSelectUplinkSource
	// An ICMP error about a forwarded packet has no source address yet, and quotes a customer's packet.
	stepSelectICMPError
	stepSelectICMPTimeExceeded
	stepHost
	stepSkipUplinkNetwork
	stepHostTenant
	stepSkipHub
	stepSiteTenant
	stepSiteHub
	stepLAN
	stepGuard
	// stepRefuseDecrypted covers a prefix that the PoP has given the site before the edge knows it.
	stepRefuseDecrypted
	stepEnd
)

// rule is one rule of a step. The step determines its other selectors and its action.
type rule struct {
	family, step        int
	source, destination netip.Prefix
}

func (p *planner) planRules() {
	for _, family := range families {
		for _, step := range [...]int{
			stepSkipTunnel, stepSelectForwarded, stepSelectICMPError, stepHost, stepHostTenant, stepSkipHub,
			stepSiteTenant, stepSiteHub, stepLAN, stepGuard, stepRefuseDecrypted, stepEnd,
		} {
			p.rules[rule{family: family, step: step}] = true
		}
	}
	p.rules[rule{family: unix.AF_INET, step: stepSelectICMPTimeExceeded}] = true
	for _, prefix := range p.config.SitePrefixes {
		if family := getFamily(prefix.Addr()); IsDefaultRoute(prefix) {
			delete(p.rules, rule{family: family, step: stepRefuseDecrypted})
		} else {
			p.rules[rule{family: family, step: stepSelectSiteSource, source: prefix}] = true
		}
	}
	for _, address := range p.host.addresses {
		if source := address.prefix.Addr(); p.host.isUplink[address.linkIndex] {
			p.rules[rule{family: getFamily(source), step: stepSelectUplinkSource, source: newHostPrefix(source)}] = true
		}
	}
	p.planExemptions()
}

// planExemptions keeps for the host what its uplinks need, where a prefix of the tenant covers it.
func (p *planner) planExemptions() {
	for _, address := range p.config.PoPAddresses {
		p.addExemption(stepSkipPoP, newHostPrefix(address))
	}
	for _, main := range p.host.mainRoutes {
		if main.gateway.IsGlobalUnicast() && p.host.isUplink[main.linkIndex] {
			p.addExemption(stepSkipUplinkNetwork, newHostPrefix(main.gateway))
		}
	}
	for prefix, isLAN := range p.isLAN.All() {
		if !isLAN && !p.hasLongerPrefix(prefix) && !slices.Contains(p.config.SitePrefixes, prefix) {
			p.addExemption(stepSkipUplinkNetwork, prefix)
		}
	}
}

func (p *planner) addExemption(step int, destination netip.Prefix) {
	if _, isCovered := p.isLocal.LookupPrefix(destination); isCovered {
		p.rules[rule{family: getFamily(destination.Addr()), step: step, destination: destination}] = true
	}
}

func (p *planner) hasLongerPrefix(prefix netip.Prefix) bool {
	for subnet := range p.isLocal.Subnets(prefix) {
		if subnet != prefix {
			return true
		}
	}
	return false
}

// encodeSelector returns what identifies r to the kernel.
func (k *kernel) encodeSelector(r rule) *netlink.Rule {
	encoded := netlink.NewRule()
	encoded.Family, encoded.Priority, encoded.Protocol = r.family, k.firstIdentifier+r.step, ownProtocol
	encoded.Src, encoded.Dst = convertPrefix(r.source), convertPrefix(r.destination)
	return encoded
}

func (k *kernel) encodeRule(r rule) *netlink.Rule {
	encoded, first := k.encodeSelector(r), k.firstIdentifier
	switch r.step {
	case stepSkipTunnel:
		encoded.IifName, encoded.Mark, encoded.Goto = "lo", TunnelMark, first+stepEnd
	case stepSelectForwarded:
		encoded.Invert, encoded.IifName, encoded.Goto = true, "lo", first+stepSiteTenant
	case stepSkipPoP, stepSkipUplinkNetwork:
		encoded.Goto = first + stepEnd
	case stepSelectSiteSource:
		encoded.Goto = first + stepSiteTenant
	case stepSelectUplinkSource:
		encoded.Goto = first + stepHost
	case stepSelectICMPError, stepSelectICMPTimeExceeded:
		encoded.IPProto, encoded.Dport = selectICMPTypes(r)
		// Without the interface, a port selector makes the kernel parse every forwarded packet.
		encoded.IifName, encoded.Goto = "lo", first+stepSiteTenant
	case stepHostTenant, stepSiteTenant:
		encoded.Table = first + tenantTable
	case stepSkipHub:
		encoded.Goto = first + stepLAN
	case stepSiteHub:
		encoded.Table = first + hubTable
	case stepLAN:
		encoded.Table, encoded.SuppressPrefixlen = unix.RT_TABLE_MAIN, maxDefaultRouteBits
	case stepGuard:
		encoded.Table = first + guardTable
	case stepRefuseDecrypted:
		encoded.IifName, encoded.Type = k.deviceName, unix.FR_ACT_UNREACHABLE
	case stepHost, stepEnd: // targets of other steps
		encoded.Type = unix.FR_ACT_NOP
	}
	return encoded
}

// selectICMPTypes relies on the kernel's lookup key, which has the ICMP type and code at the offset of the destination port.
func selectICMPTypes(r rule) (protocol int, ports *netlink.RulePortRange) {
	encodeTypes := func(first, last uint16) *netlink.RulePortRange {
		return netlink.NewRulePortRange(first<<8, last<<8|0xff)
	}
	switch {
	case r.family == unix.AF_INET6:
		return unix.IPPROTO_ICMPV6, encodeTypes(1, 4)
	case r.step == stepSelectICMPTimeExceeded:
		return unix.IPPROTO_ICMP, encodeTypes(11, 12)
	}
	return unix.IPPROTO_ICMP, encodeTypes(3, 3)
}
