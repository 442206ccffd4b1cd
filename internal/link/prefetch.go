package link

import "vasterline.dev/vasterline/internal/prefetch"

// PrefetchPaths prefetches the paths on providers at depth 0, and what they point to at depth 1.
func (l *Link) PrefetchPaths(depth int, providers ProviderSet) {
	prefetch.Slice(l.paths)
	for provider := range providers.All() {
		switch found := l.findPath(provider); {
		case found == nil:
		case depth == 0:
			prefetch.Value(found)
		default:
			prefetch.Slice(found.liveness.expectations)
		}
	}
}
