package session

import (
	"vasterline.dev/vasterline/internal/prefetch"
	"vasterline.dev/vasterline/internal/wire"
)

// KeyReference locates a key for prefetching. The zero value is a key that has not been derived.
type KeyReference struct{ key *spaceKey }

// PrefetchKey starts to load the counters of the key for datagrams on provider in space.
func (s *Session) PrefetchKey(isInbound bool, provider wire.ProviderID, space wire.SequenceSpace) (found KeyReference) {
	table := &s.outbound
	if isInbound {
		table = &s.inbound
	}
	if keys := table.spaces[space].Load(); keys != nil {
		found.key = keys[provider].Load()
		prefetch.Value(found.key)
	}
	return found
}

// PrefetchCipher starts to load the round keys and tables.
func (r KeyReference) PrefetchCipher() {
	if r.key != nil {
		r.key.aeadState.Load()
	}
}
