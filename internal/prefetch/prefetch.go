// Package prefetch starts loading memory into the CPU's caches without waiting for it.
//
// A batch of datagrams from different peers is as many independent pointer chains. Prefetching one
// level of all chains at a time overlaps their cache misses (journal/lab-cpu.md).
//
// To take the address of a field, Go reads the struct's first byte as a nil check, which is a cache
// miss. An explicit comparison with nil removes that read.
package prefetch

import (
	"reflect"
	"unsafe"
)

// maxSize keeps a large value from evicting the rest of a batch.
const maxSize = 1024

// Value prefetches *pointer. A prefetch is no access: pointer may be nil, and needs no lock.
func Value[T any](pointer *T) {
	if pointer != nil {
		prefetchRange(unsafe.Pointer(pointer), min(unsafe.Sizeof(*pointer), maxSize))
	}
}

// Slice prefetches the elements of slice.
func Slice[T any](slice []T) {
	if len(slice) > 0 {
		prefetchRange(unsafe.Pointer(&slice[0]), min(uintptr(len(slice))*unsafe.Sizeof(slice[0]), maxSize))
	}
}

// Interface is Value for the pointer in an interface. It ignores other dynamic types.
func Interface(pointer any) {
	if value := reflect.ValueOf(pointer); value.Kind() == reflect.Pointer {
		prefetchRange(value.UnsafePointer(), min(value.Type().Elem().Size(), maxSize))
	}
}
