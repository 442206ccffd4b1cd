package link

import (
	"vasterline.dev/vasterline/internal/prefetch"
	"vasterline.dev/vasterline/internal/wire"
)

// Unlike the other methods of a Link, those in this file are safe for concurrent use.

// PrefetchReception starts to load what RecordReception needs.
func (l *Link) PrefetchReception(provider wire.ProviderID) {
	prefetch.Line(&l.lastArrivalAt)
	if p := l.findPath(provider); p != nil {
		prefetch.Fields(&p.receivedBytes, &p.inbound.ackDueAt)
	}
}

// PrefetchSend starts to load what RecordSend needs.
func (l *Link) PrefetchSend(provider wire.ProviderID) {
	prefetch.Value(l)
	if p := l.findPath(provider); p != nil {
		p.prefetchOutbound()
	}
}

// PrefetchPoll starts to load what Poll needs.
func (l *Link) PrefetchPoll() {
	prefetch.Value(l)
	for provider := range wire.ProviderID(wire.MaxProviders) {
		if p := l.findPath(provider); p != nil {
			p.prefetchOutbound()
			prefetch.Fields(&p.loss.logOdds, &p.loss.avoidUntil)
			prefetch.Fields(&p.inbound.lastArrivalAt, &p.inbound.ackDueAt)
		}
	}
}

func (p *path) prefetchOutbound() {
	prefetch.Fields(&p.provider, &p.delay)
	prefetch.Fields(&p.size, &p.steadyUntil)
}
