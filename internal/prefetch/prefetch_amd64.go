package prefetch

import "unsafe"

//go:noescape
func loadShared(start unsafe.Pointer, size uintptr)

//go:noescape
func loadExclusive(start unsafe.Pointer, size uintptr)
