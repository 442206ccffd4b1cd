package transport

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"vasterline.dev/vasterline/internal/pki"
	"vasterline.dev/vasterline/internal/udpio"
)

// Each loopback address stands for the local address of one provider's NAT.
func TestProvidersShareAWildcardSocket(t *testing.T) {
	t.Parallel()
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	openEndpoint := func(nodeID uint64) (endpoint *Endpoint, udpPort uint16) {
		credentials, err := authority.CreateCredentials(t.TempDir(), pki.Identity{Role: pki.RoleController, NodeID: nodeID})
		require.NoError(t, err)
		wildcard := netip.AddrPortFrom(netip.IPv4Unspecified(), 7400)
		endpoint, err = Open(Options{
			Credentials: credentials, Ports: []Address{{Provider: "a", AddrPort: wildcard}, {Provider: "b", AddrPort: wildcard}},
			Listen: func(options udpio.Options) ([]udpio.Conn, error) {
				require.Equal(t, []netip.AddrPort{wildcard}, options.Addresses)
				options.Addresses = []netip.AddrPort{netip.AddrPortFrom(wildcard.Addr(), 0)}
				sockets, err := udpio.Listen(options)
				require.NoError(t, err)
				udpPort = sockets[0].LocalAddresses()[0].Port()
				return sockets, nil
			},
		})
		require.NoError(t, err)
		t.Cleanup(func() { endpoint.Close() })
		return endpoint, udpPort
	}
	dialer, _ := openEndpoint(1)
	server, udpPort := openEndpoint(2)
	for provider, host := range map[string]string{"a": "127.0.0.2", "b": "127.0.0.3"} {
		address := Address{Provider: provider, AddrPort: netip.AddrPortFrom(netip.MustParseAddr(host), udpPort)}
		_, err := dialer.Dial(t.Context(), ProtocolRaft, 2, []string{address.String()})
		require.NoError(t, err)
		accepted, err := server.Listen(ProtocolRaft).Accept()
		require.NoError(t, err)
		require.EqualValues(t, 1, GetPeer(accepted).NodeID)
	}
}
