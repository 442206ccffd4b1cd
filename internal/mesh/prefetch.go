package mesh

import (
	"vasterline.dev/vasterline/internal/link"
	"vasterline.dev/vasterline/internal/prefetch"
	"vasterline.dev/vasterline/internal/udpio"
	"vasterline.dev/vasterline/internal/wire"
)

// Prefetcher is an optional interface of Peer.Owner.
type Prefetcher interface {
	// PrefetchPath is called with depth 0 and then 1, before a datagram is received on provider.
	// Any goroutine may call it.
	PrefetchPath(depth int, provider wire.ProviderID)
}

const (
	prefetchDepth = 4
	// prefetchGroupSize exceeds the number of cache misses that a core has in flight.
	prefetchGroupSize = 32
)

// prefetchTarget is one lane of one path, or with wire.AnyProvider all paths of a peer and no key.
type prefetchTarget struct {
	session  *peerSession
	provider wire.ProviderID
	lane     wire.Lane
}

// prefetchGroup overlaps the cache misses of its targets. A peer that is not busy has left every
// cache by its next datagram, and a dozen misses in sequence cost more than all other work on it.
type prefetchGroup struct {
	targets     [prefetchGroupSize]prefetchTarget
	targetCount int
}

func (g *prefetchGroup) addTarget(target prefetchTarget) {
	if target.session == nil || g.targetCount > 0 && g.targets[g.targetCount-1] == target {
		return
	}
	if g.targetCount == len(g.targets) {
		g.flushTargets()
	}
	prefetch.Value(target.session)
	g.targets[g.targetCount] = target
	g.targetCount++
}

func (g *prefetchGroup) flushTargets() {
	for depth := range prefetchDepth {
		for _, target := range g.targets[:g.targetCount] {
			target.prefetchLevel(depth)
		}
	}
	g.targetCount = 0
}

func (t prefetchTarget) prefetchLevel(depth int) {
	peer, providers := t.session.peer, ^link.ProviderSet(0)
	if t.provider != wire.AnyProvider {
		providers = 1 << t.provider
		t.session.PrefetchKey(depth, t.provider, t.lane)
		if depth >= 2 && peer.prefetcher != nil {
			peer.prefetcher.PrefetchPath(depth-2, t.provider)
		}
	}
	switch {
	case depth == 0:
		prefetch.Value(peer)
	case depth == 1:
		prefetch.Value(peer.link)
		prefetch.Value(peer.sessions.Load())
	case peer.mutex.TryLock():
		peer.link.PrefetchPaths(depth-2, providers)
		peer.mutex.Unlock()
		prefetch.Slice(peer.listSessions())
	}
}

func (t *sessionTable) prefetchSenders(messages []udpio.Message) {
	var group prefetchGroup
	t.mutex.RLock()
	for index := range messages {
		if header, _, ok := wire.ParseHeader(messages[index].Data); ok {
			group.addTarget(prefetchTarget{t.byIndex[header.Session], header.Provider, header.Lane})
		}
	}
	t.mutex.RUnlock()
	group.flushTargets()
}

func prefetchLinks(peers []*Peer) {
	var group prefetchGroup
	for _, peer := range peers {
		group.addTarget(prefetchTarget{session: peer.current.Load(), provider: wire.AnyProvider})
	}
	group.flushTargets()
}
