// Package hugepage backs the densely used memory of a process with transparent huge pages.
//
// A node touches the state of another peer for nearly every datagram, and in a virtual machine the
// TLB miss costs as much as the cache miss. The Go runtime requests no huge pages, so it gets none
// where they are in madvise mode (journal/lab-cpu.md).
package hugepage

import (
	"bytes"
	"context"
	"os"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"vasterline.dev/vasterline/internal/ctxtime"
)

const (
	pageSize, regionSize = 4 << 10, 2 << 20
	pagesPerRegion       = regionSize / pageSize
	// minResidentCount bounds the memory that a collapse adds, and leaves released memory released.
	minResidentCount = pagesPerRegion * 3 / 4

	scanInterval = 2 * time.Second
	// A collapse blocks the threads that use its region, so a pause of pauseFactor times its duration follows.
	pauseFactor = 10
	// retryInterval is the least time between two collapses of a region. The runtime splits a huge page
	// whenever it releases a part of it. That is rare, and even a needless collapse interrupts other cores.
	retryInterval = 5 * time.Minute
)

// Run collapses dense regions until ctx ends. It returns at once unless huge pages are in madvise mode.
func Run(ctx context.Context) {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if !bytes.Contains(mode, []byte("[madvise]")) || os.Getpagesize() != pageSize {
		return
	}
	collapseTimes := map[uintptr]time.Time{}
	for ctxtime.Sleep(ctx, scanInterval) == nil {
		for _, address := range listDenseRegions() {
			if time.Since(collapseTimes[address]) >= retryInterval && ctx.Err() == nil {
				collapseTimes[address] = time.Now()
				// It may compact memory, and blocks threads that use the region for up to 4 ms. It fails before Linux 6.1.
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, regionSize, unix.MADV_COLLAPSE)
				_ = ctxtime.Sleep(ctx, pauseFactor*time.Since(collapseTimes[address]))
			}
		}
	}
}

// listDenseRegions returns the aligned regions of anonymous memory with minResidentCount resident pages.
func listDenseRegions() (addresses []uintptr) {
	process, err := procfs.Self()
	if err != nil {
		return nil
	}
	mappings, _ := process.ProcMaps()
	for _, mapping := range mappings {
		if mapping.Inode != 0 || !mapping.Perms.Write {
			continue
		}
		for address := (mapping.StartAddr + regionSize - 1) &^ (regionSize - 1); address+regionSize <= mapping.EndAddr; address += regionSize {
			if countResidentPages(address) >= minResidentCount {
				addresses = append(addresses, address)
			}
		}
	}
	return addresses
}

func countResidentPages(address uintptr) int {
	var states [pagesPerRegion]byte // all 0 if the call fails
	_, _, _ = unix.Syscall(unix.SYS_MINCORE, address, regionSize, uintptr(unsafe.Pointer(&states)))
	return bytes.Count(states[:], []byte{1})
}
