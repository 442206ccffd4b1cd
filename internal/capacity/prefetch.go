package capacity

import (
	"vasterline.dev/vasterline/internal/prefetch"
	"vasterline.dev/vasterline/internal/wire"
)

// PrefetchPath prefetches the state that RecordReception uses if isInbound, and else that of RecordSend.
func (p *Peer) PrefetchPath(provider wire.ProviderID, isInbound bool) {
	if p == nil {
		return
	}
	if isInbound {
		prefetch.Value(&p.paths[provider].inbound)
	} else {
		prefetch.Value(&p.paths[provider].outbound)
	}
}
