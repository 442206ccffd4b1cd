// Package prefetch asks the CPU to load memory that the caller will soon use, so that several cache
// misses overlap. It has no other effect, and does nothing on architectures other than amd64.
package prefetch

import "unsafe"

// ForRead loads data.
func ForRead(data []byte) { loadShared(unsafe.Pointer(unsafe.SliceData(data)), uintptr(len(data))) }

// ForWrite loads data and invalidates the copies of other cores.
func ForWrite(data []byte) { loadExclusive(unsafe.Pointer(unsafe.SliceData(data)), uintptr(len(data))) }

// Value loads *pointer, which may be nil.
func Value[T any](pointer *T) { loadShared(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer)) }
