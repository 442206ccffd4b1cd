package hostroute

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// ownProtocol keeps systemd-networkd from removing the routes and rules as foreign.
const ownProtocol = unix.RTPROT_KERNEL

var families = [...]int{unix.AF_INET, unix.AF_INET6}

// host is the part of the kernel's state that others own.
type host struct {
	// device is nil if the TUN device does not exist.
	device netlink.Link
	// mainRoutes has one element per next hop. Like addresses, it leaves out those of device.
	mainRoutes      []mainRoute
	addresses       []hostAddress
	isUplink        map[int]bool // by link index
	deviceAddresses map[netip.Prefix]bool
}

type mainRoute struct {
	prefix    netip.Prefix
	gateway   netip.Addr
	linkIndex int
}

type hostAddress struct {
	prefix    netip.Prefix
	linkIndex int
}

// kernel reads and writes the state of one network namespace.
type kernel struct {
	handle          *netlink.Handle
	deviceName      string
	firstIdentifier int
	// isUplink only grows: a link whose default route has expired still leads to the ISP.
	isUplink map[int]bool
	// routeCount is that of the last readState.
	routeCount int
}

// openKernel opens the namespace of the calling thread.
func openKernel(deviceName string) (*kernel, error) {
	handle, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	return &kernel{handle: handle, deviceName: deviceName, firstIdentifier: getFirstIdentifier(deviceName), isUplink: map[int]bool{}}, err
}

func (k *kernel) readState(config *Config) (*host, state, error) {
	current, installed := &host{isUplink: k.isUplink}, newState(k.routeCount)
	links, err := k.handle.LinkList()
	for _, link := range links {
		if attributes := link.Attrs(); attributes.Name == k.deviceName && link.Type() == "tuntap" {
			current.device = link
		} else if slices.Contains(config.UplinkNames, attributes.Name) {
			k.isUplink[attributes.Index] = true
		}
	}
	err = cmp.Or(err, k.readAddresses(current, installed))
	for _, family := range families {
		err = cmp.Or(err, k.readRoutes(family, config, current, installed), ignoreDisabledIPv6(family, k.readRules(family, installed)))
	}
	if err != nil {
		return nil, state{}, fmt.Errorf("list links, addresses, routes and rules: %w", err)
	}
	k.routeCount = len(installed.routes)
	return current, installed, nil
}

func (h *host) isDevice(linkIndex int) bool {
	return h.device != nil && h.device.Attrs().Index == linkIndex
}

func (k *kernel) readAddresses(current *host, installed state) error {
	current.deviceAddresses = installed.addresses
	addresses, err := k.handle.AddrList(nil, netlink.FAMILY_ALL)
	for _, address := range addresses {
		if current.isDevice(address.LinkIndex) {
			installed.addresses[convertIPNet(address.IPNet)] = true
		} else if address.Scope == unix.RT_SCOPE_UNIVERSE {
			current.addresses = append(current.addresses, hostAddress{convertIPNet(address.IPNet), address.LinkIndex})
		}
	}
	return err
}

func (k *kernel) readRoutes(family int, config *Config, current *host, installed state) error {
	return k.handle.RouteListFilteredIter(family, &netlink.Route{}, netlink.RT_FILTER_TABLE, func(listed netlink.Route) bool {
		prefix := convertIPNet(listed.Dst)
		if table := listed.Table - k.firstIdentifier; table >= 0 && table < tableCount {
			own := route{table: uint8(table), prefix: prefix, routeType: uint8(listed.Type), metric: uint32(listed.Priority), gateway: convertIP(listed.Gw)}
			if listed.Type == unix.RTN_UNICAST && listed.Gw == nil {
				own.linkIndex = int32(listed.LinkIndex)
			}
			installed.routes[own] = true
			return true
		}
		for _, hop := range append(listed.MultiPath, &netlink.NexthopInfo{LinkIndex: listed.LinkIndex, Gw: listed.Gw}) {
			if listed.Type != unix.RTN_UNICAST || hop.LinkIndex == 0 || current.isDevice(hop.LinkIndex) {
				continue
			}
			if IsDefaultRoute(prefix) || slices.ContainsFunc(config.PoPAddresses, prefix.Contains) {
				k.isUplink[hop.LinkIndex] = true
			}
			if listed.Table == unix.RT_TABLE_MAIN {
				current.mainRoutes = append(current.mainRoutes, mainRoute{prefix, convertIP(hop.Gw), hop.LinkIndex})
			}
		}
		return true
	})
}

func (k *kernel) readRules(family int, installed state) error {
	rules, err := k.handle.RuleList(family)
	for _, listed := range rules {
		if step := listed.Priority - k.firstIdentifier; step >= 0 && step <= stepEnd && listed.Protocol == ownProtocol {
			installed.rules[rule{family, step, convertIPNet(listed.Src), convertIPNet(listed.Dst)}] = true
		}
	}
	return err
}

// ignoreDisabledIPv6 ignores the errors of a kernel or interface without IPv6, which forwards no such packet.
func ignoreDisabledIPv6(family int, err error) error {
	if family == unix.AF_INET6 && (errors.Is(err, unix.EAFNOSUPPORT) || errors.Is(err, unix.EOPNOTSUPP) || errors.Is(err, unix.EACCES)) {
		return nil
	}
	return err
}

func getFamily(address netip.Addr) int {
	if address.Is4() {
		return unix.AF_INET
	}
	return unix.AF_INET6
}

func convertIP(ip net.IP) netip.Addr {
	address, _ := netip.AddrFromSlice(ip)
	return address.Unmap()
}

func convertIPNet(network *net.IPNet) netip.Prefix {
	if network == nil {
		return netip.Prefix{}
	}
	length, _ := network.Mask.Size()
	return netip.PrefixFrom(convertIP(network.IP), length)
}

func convertPrefix(prefix netip.Prefix) *net.IPNet {
	if !prefix.IsValid() {
		return nil
	}
	return &net.IPNet{IP: prefix.Addr().AsSlice(), Mask: net.CIDRMask(prefix.Bits(), prefix.Addr().BitLen())}
}
