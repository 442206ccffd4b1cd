package hostroute

import (
	"net/netip"

	"github.com/gaissmai/bart"
	"golang.org/x/sys/unix"
)

// Tables, as offsets from the first identifier.
const (
	// tenantTable holds the tenant's prefixes other than default routes.
	tenantTable = iota
	// hubTable holds the default routes of other sites.
	hubTable
	// guardTable makes unreachable what those two leave to a LAN route, in case that route is missing.
	guardTable
	tableCount
)

// Metrics order the routes to one prefix. The kernel removes a route with its device, which uncovers the next.
const (
	gatewayMetric = 1 + iota
	throwMetric
	deviceMetric
	unreachableMetric
)

type route struct {
	prefix    netip.Prefix
	gateway   netip.Addr
	table     uint8
	routeType uint8
	metric    uint32
	// linkIndex is set only for a unicast route without a gateway.
	linkIndex int32
}

// state is the part of the kernel's state that the edge owns.
type state struct {
	routes    map[route]bool
	rules     map[rule]bool
	addresses map[netip.Prefix]bool
}

func newState(routeCount int) state {
	return state{make(map[route]bool, routeCount), map[rule]bool{}, map[netip.Prefix]bool{}}
}

// planner computes the desired state.
type planner struct {
	state
	config *Config
	host   *host
	// isLocal maps the tenant's present and withdrawn prefixes to whether this site receives their packets.
	isLocal bart.Table[bool]
	// isLAN maps the main table's routes other than default routes to whether they avoid the uplinks.
	isLAN bart.Table[bool]
	// hubPrefixes are the default routes of other sites.
	hubPrefixes bart.Lite
}

func planState(config *Config, host *host) state {
	p := &planner{state: newState(2 * max(len(config.KnownPrefixes), len(config.RemotePrefixes))), config: config, host: host}
	p.addPresentPrefixes()
	p.planAddresses()
	p.classifyMainRoutes()
	p.addWithdrawnPrefixes()
	for prefix := range p.isLocal.All() {
		p.planRoutes(prefix)
	}
	for prefix := range p.isLAN.All() {
		p.planRoutes(prefix)
	}
	for _, configured := range config.LANRoutes {
		p.routes[route{table: tenantTable, prefix: configured.Prefix, routeType: unix.RTN_UNICAST, metric: gatewayMetric, gateway: configured.Via}] = true
	}
	p.planRules()
	return p.state
}

func (p *planner) addPresentPrefixes() {
	for _, prefix := range p.config.RemotePrefixes {
		p.isLocal.Insert(prefix, false)
		if IsDefaultRoute(prefix) {
			p.hubPrefixes.Insert(prefix)
		}
	}
	for _, prefix := range p.config.SitePrefixes {
		p.isLocal.Insert(prefix, true)
	}
}

// addWithdrawnPrefixes gives each one to the owner of a wider prefix. Without one, the PoP refuses its packets.
func (p *planner) addWithdrawnPrefixes() {
	for _, prefix := range p.config.KnownPrefixes {
		if cover, isLocal, _ := p.isLocal.LookupPrefixLPM(prefix); cover != prefix {
			p.isLocal.Insert(prefix, isLocal)
		}
	}
}

// isSiteAddress is false for an address of an uplink that only this site's default route covers.
func (p *planner) isSiteAddress(address hostAddress) bool {
	cover, isLocal, _ := p.isLocal.LookupPrefixLPM(newHostPrefix(address.prefix.Addr()))
	return isLocal && (!IsDefaultRoute(cover) || !p.host.isUplink[address.linkIndex])
}

// planAddresses makes the kernel choose a source that the PoPs accept, for the host's packets and ICMP errors.
func (p *planner) planAddresses() {
	if p.host.device == nil {
		return
	}
	hasFamily := map[int]bool{}
	for _, address := range p.config.Addresses {
		p.addresses[address], hasFamily[getFamily(address.Addr())] = true, true
	}
	preferences := [...]func(netip.Prefix) bool{
		// The PoPs learn of a new prefix at different times, and drop its packets until then.
		func(address netip.Prefix) bool { return p.host.deviceAddresses[newHostPrefix(address.Addr())] },
		// A single address may be a virtual one that moves to another router.
		func(address netip.Prefix) bool { return !address.IsSingleIP() },
		netip.Prefix.IsSingleIP,
	}
	for _, isPreferred := range preferences {
		for _, address := range p.host.addresses {
			if family := getFamily(address.prefix.Addr()); !hasFamily[family] && isPreferred(address.prefix) && p.isSiteAddress(address) {
				p.addresses[newHostPrefix(address.prefix.Addr())], hasFamily[family] = true, true
			}
		}
	}
}

// classifyMainRoutes counts an uplink with an address of the site as its LAN: the edge has one interface there.
func (p *planner) classifyMainRoutes() {
	isInSite := map[int]bool{}
	for _, address := range p.host.addresses {
		isInSite[address.linkIndex] = isInSite[address.linkIndex] || p.isSiteAddress(address)
	}
	for _, main := range p.host.mainRoutes {
		if wasLAN, isKnown := p.isLAN.Get(main.prefix); !IsDefaultRoute(main.prefix) && (wasLAN || !isKnown) {
			p.isLAN.Insert(main.prefix, !p.host.isUplink[main.linkIndex] || isInSite[main.linkIndex] || main.prefix.Addr().IsLinkLocalUnicast())
		}
	}
}

// planRoutes decides prefix by the longest tenant prefix and the longest main route that cover it.
func (p *planner) planRoutes(prefix netip.Prefix) {
	cover, isLocal, isCovered := p.isLocal.LookupPrefixLPM(prefix)
	main, isLAN, hasMainRoute := p.isLAN.LookupPrefixLPM(prefix)
	table := uint8(tenantTable)
	if IsDefaultRoute(cover) {
		table = hubTable
	}
	switch {
	case !isCovered:
	case isLocal && IsDefaultRoute(cover):
		p.addThrowRoutes(table, prefix)
	case isLocal && !hasMainRoute, isLAN && (isLocal || main.Bits() >= cover.Bits()):
		p.addThrowRoutes(table, prefix)
		p.addUnreachableRoute(guardTable, prefix)
	default:
		p.addUnreachableRoute(table, prefix)
		if !isLocal && p.host.device != nil {
			p.routes[route{table: table, prefix: prefix, routeType: unix.RTN_UNICAST, metric: deviceMetric, linkIndex: int32(p.host.device.Attrs().Index)}] = true
		}
	}
}

// addThrowRoutes passes prefix from firstTable on to the main table.
func (p *planner) addThrowRoutes(firstTable uint8, prefix netip.Prefix) {
	if firstTable == tenantTable {
		p.routes[route{table: tenantTable, prefix: prefix, routeType: unix.RTN_THROW, metric: throwMetric}] = true
	}
	if p.hubPrefixes.OverlapsPrefix(prefix) {
		p.routes[route{table: hubTable, prefix: prefix, routeType: unix.RTN_THROW, metric: throwMetric}] = true
	}
}

func (p *planner) addUnreachableRoute(table uint8, prefix netip.Prefix) {
	p.routes[route{table: table, prefix: prefix, routeType: unix.RTN_UNREACHABLE, metric: unreachableMetric}] = true
}
