package pop

import (
	"vasterline.dev/vasterline/internal/prefetch"
	"vasterline.dev/vasterline/internal/wire"
)

// PrefetchPath implements mesh.Prefetcher.
func (n *neighbor) PrefetchPath(depth int, provider wire.ProviderID) {
	if n != nil && depth == 0 {
		prefetch.Value(&n.capacity)
	} else {
		n.capacity.PrefetchPath(provider)
	}
}

// PrefetchPath implements mesh.Prefetcher.
func (s *attachedSite) PrefetchPath(int, wire.ProviderID) { prefetch.Value(s) }
