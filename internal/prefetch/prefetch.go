// Package prefetch asks the CPU to load memory that the caller will soon use, so that several cache
// misses overlap. It has no other effect, and does nothing on architectures other than amd64.
package prefetch

import (
	"reflect"
	"unsafe"
)

// ForRead loads data.
func ForRead(data []byte) { loadShared(unsafe.Pointer(unsafe.SliceData(data)), uintptr(len(data))) }

// ForWrite loads data and invalidates the copies of other cores.
func ForWrite(data []byte) { loadExclusive(unsafe.Pointer(unsafe.SliceData(data)), uintptr(len(data))) }

// Value loads *pointer, which may be nil.
func Value[T any](pointer *T) { loadShared(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer)) }

// Line loads the first cache line of *pointer, which may be nil.
func Line[T any](pointer *T) { loadShared(unsafe.Pointer(pointer), 1) }

// Fields loads the fields of one struct from *first to *last.
func Fields[First, Last any](first *First, last *Last) {
	loadShared(unsafe.Pointer(first), uintptr(unsafe.Pointer(last))-uintptr(unsafe.Pointer(first))+unsafe.Sizeof(*last))
}

// Object is the memory of a value whose type another package hides.
type Object struct {
	start unsafe.Pointer
	size  uintptr
}

// FindObject returns what value points to, or the zero Object if it is no pointer.
func FindObject(value any) Object {
	if pointer := reflect.ValueOf(value); pointer.Kind() == reflect.Pointer {
		return Object{pointer.UnsafePointer(), pointer.Type().Elem().Size()}
	}
	return Object{}
}

// Load loads the whole object.
func (o Object) Load() { loadShared(o.start, o.size) }
