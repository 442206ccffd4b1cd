package controller

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"vasterline.dev/vasterline/internal/nodeconfig"
)

// apiListeners holds one listener per address of the API.
type apiListeners []net.Listener

// openAPIListeners also binds an address that the host does not have yet.
func openAPIListeners(settings *nodeconfig.Controller) (listeners apiListeners, err error) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) (optionErr error) {
		err := socket.Control(func(fd uintptr) { optionErr = unix.SetsockoptInt(int(fd), unix.SOL_IP, unix.IP_FREEBIND, 1) })
		return errors.Join(err, optionErr)
	}}
	for _, address := range settings.ListAPIListenAddresses() {
		listener, err := config.Listen(context.Background(), "tcp", address.String())
		if err != nil {
			return nil, errors.Join(fmt.Errorf("api_listen: %w", err), listeners.Close())
		}
		listeners = append(listeners, listener)
	}
	return listeners, nil
}

func (l apiListeners) Close() (err error) {
	for _, listener := range l {
		err = errors.Join(err, listener.Close())
	}
	return err
}
