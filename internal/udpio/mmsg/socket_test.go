package mmsg

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSocketIgnoresTheCachedPathMTU(t *testing.T) {
	socket, err := Open(Options{Address: netip.MustParseAddrPort("127.0.0.1:0")})
	require.NoError(t, err)
	defer socket.Close()
	mode, err := unix.GetsockoptInt(socket.fd, unix.SOL_IP, unix.IP_MTU_DISCOVER)
	require.NoError(t, err)
	assert.Equal(t, unix.IP_PMTUDISC_OMIT, mode)
}
