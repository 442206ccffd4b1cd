package session

import (
	"vasterline.dev/vasterline/internal/prefetch"
	"vasterline.dev/vasterline/internal/wire"
)

// PrefetchKey prefetches the level at depth, from 0 to 3, of the pointer chain to an inbound key.
func (s *Session) PrefetchKey(depth int, provider wire.ProviderID, lane wire.Lane) {
	if s == nil {
		return
	}
	slot := &s.inbound.lanes[lane]
	if depth == 0 {
		prefetch.Value(slot)
		prefetch.Value(&s.Remote)
		return
	}
	switch keys := slot.Load(); {
	case keys == nil:
	case depth == 1:
		prefetch.Value(keys)
	case depth == 2:
		prefetch.Value(keys[provider].Load())
	case keys[provider].Load() != nil:
		prefetch.Interface(keys[provider].Load().aead)
	}
}
