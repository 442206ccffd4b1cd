// Package hugepage puts the Go heap in transparent huge pages.
package hugepage

import (
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// The runtime zeroes, and so touches, all of an allocation that overlaps memory that it has used before.
	chunkSize = 8 << 20
	// These cover the peak heap of a PoP with 1,000 sites at full load.
	baseSize, sizePerWorker = 192 << 20, 32 << 20
)

var once sync.Once

// AdviseHeap must precede the allocations of a PoP with workerCount workers. The state of its peers and flows
// is spread over far more 4 KiB pages than a TLB holds, and most systems use huge pages only where they are
// advised. So it advises the address range that the heap will grow into, without touching it.
func AdviseHeap(workerCount int) {
	once.Do(func() {
		adviseChunks((baseSize + workerCount*sizePerWorker) / chunkSize)
		runtime.GC()
	})
}

func adviseChunks(count int) {
	chunks := make([][]byte, count)
	for index := range chunks {
		chunks[index] = make([]byte, chunkSize)
		_ = unix.Madvise(chunks[index], unix.MADV_HUGEPAGE) // A kernel without huge pages refuses it.
	}
}
