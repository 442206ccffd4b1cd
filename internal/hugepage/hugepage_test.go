package hugepage

import (
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyDenseRegionsAreListed(t *testing.T) {
	if os.Getpagesize() != pageSize {
		t.Skip("needs 4 KiB pages")
	}
	memory, err := unix.Mmap(-1, 0, 3*regionSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(memory)) }()
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // fails on a kernel without huge pages
	getAddress := func(region []byte) uintptr { return uintptr(unsafe.Pointer(&region[0])) }
	aligned := memory[-getAddress(memory)%regionSize:]
	dense, sparse := aligned[:regionSize], aligned[regionSize:][:regionSize]
	clear(dense[pageSize:])
	clear(sparse[:regionSize/2])
	assert.Contains(t, listDenseRegions(), getAddress(dense))
	assert.NotContains(t, listDenseRegions(), getAddress(sparse))

	require.NoError(t, unix.Madvise(dense[:regionSize/2], unix.MADV_DONTNEED))
	assert.NotContains(t, listDenseRegions(), getAddress(dense), "released memory must stay released")
}
