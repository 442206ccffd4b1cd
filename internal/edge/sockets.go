package edge

import (
	"fmt"
	"net/netip"

	"vasterline.dev/vasterline/internal/udpio"
	"vasterline.dev/vasterline/internal/wire"
)

// Uplink is one Internet connection. The zero value follows the host's routes from an ephemeral port.
type Uplink struct {
	Name string
	// Address and Interface restrict the socket.
	Address   netip.AddrPort
	Interface string
	// IsMetered marks a backup, which carries customer packets only while no other uplink works.
	IsMetered bool
}

// listenOnUplinks returns one Conn, whose address indexes are those of uplinks.
func listenOnUplinks(listen udpio.ListenFunc, uplinks []Uplink, options udpio.Options) (udpio.Conn, error) {
	if len(uplinks) > wire.MaxUplinks {
		return nil, fmt.Errorf("uplink count %d is over %d", len(uplinks), wire.MaxUplinks)
	}
	options.WorkerCount, options.AllowsMissing = 1, true
	for _, uplink := range uplinks {
		options.Addresses, options.Interfaces = append(options.Addresses, uplink.Address), append(options.Interfaces, uplink.Interface)
	}
	conns, err := listen(options)
	if err != nil {
		return nil, err
	}
	return conns[0], nil
}
