package ippacket

import "vasterline.dev/vasterline/internal/wire"

// FragmentCache remembers recent first fragments, so that policy can treat the rest of their datagrams alike.
// It is direct-mapped and holds no packets. The zero value is empty.
type FragmentCache [1024]struct {
	sourceSite wire.SiteID
	first      Flow
}

// ResolveFragment records a first fragment. It gives a later fragment the kind, protocol and ports of its
// first fragment, if the cache has that.
func (c *FragmentCache) ResolveFragment(sourceSite wire.SiteID, flow *Flow) {
	entry := &c[(flow.Label(sourceSite)+flow.DatagramID)%uint32(len(c))]
	if !flow.Fragment.IsLater() {
		entry.sourceSite, entry.first = sourceSite, *flow
		return
	}
	first := &entry.first
	hasSameProtocol := first.Protocol == flow.Protocol
	if flow.Fragment == AmbiguousLaterFragment {
		hasSameProtocol = first.Fragment == AmbiguousFirstFragment
	}
	if hasSameProtocol && entry.sourceSite == sourceSite && first.DatagramID == flow.DatagramID && first.Source == flow.Source && first.Destination == flow.Destination {
		flow.Fragment, flow.Protocol, flow.SourcePort, flow.DestinationPort = first.Fragment, first.Protocol, first.SourcePort, first.DestinationPort
	}
}
