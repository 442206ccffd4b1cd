package capacity

import (
	"vasterline.dev/vasterline/internal/prefetch"
	"vasterline.dev/vasterline/internal/wire"
)

// PrefetchPath prefetches the state that RecordReception uses.
func (p *Peer) PrefetchPath(provider wire.ProviderID) {
	if p != nil {
		prefetch.Value(&p.paths[provider].inbound)
	}
}
