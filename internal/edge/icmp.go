package edge

import (
	"net/netip"
	"slices"

	"vasterline.dev/vasterline/internal/ippacket"
)

func (n *Node) setSitePrefixes(texts []string) {
	prefixes := make([]netip.Prefix, len(texts))
	for index, text := range texts {
		prefixes[index], _ = netip.ParsePrefix(text) // An invalid prefix contains no address.
	}
	n.sitePrefixes.Store(&prefixes)
}

// correctICMPSource lets an error pass the PoP's source check although its sender, the edge's host or
// a router behind it, has no address in the site's prefixes. Path MTU discovery depends on it.
func (s *sender) correctICMPSource(packet []byte) {
	if ippacket.IsICMPError(packet, &s.flow) &&
		!slices.ContainsFunc(*s.node.sitePrefixes.Load(), func(prefix netip.Prefix) bool { return prefix.Contains(s.flow.Source) }) {
		ippacket.ReplaceICMPErrorSource(packet, &s.flow)
	}
}
