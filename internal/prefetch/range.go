//go:build amd64 || arm64

package prefetch

import "unsafe"

// prefetchRange prefetches the 64-byte lines that hold size bytes from start.
//
//go:noescape
func prefetchRange(start unsafe.Pointer, size uintptr)
