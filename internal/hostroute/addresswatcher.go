package hostroute

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"vasterline.dev/vasterline/internal/ctxtime"
	"vasterline.dev/vasterline/internal/namespace"
)

// WatchAddress returns a task that tells report whether the host has address, at its start and after each
// change. It ignores the TUN device deviceName, which may have borrowed the address. It is apart from the
// Reconciler, because a takeover must not wait for a pass over thousands of routes.
func WatchAddress(namespacePath, deviceName string, address netip.Addr, report func(isPresent bool)) (func(context.Context), error) {
	var handle *netlink.Handle
	var events *nl.NetlinkSocket
	err := namespace.Run(namespacePath, func() (err error) {
		if handle, err = netlink.NewHandle(unix.NETLINK_ROUTE); err != nil {
			return err
		}
		if events, err = nl.Subscribe(unix.NETLINK_ROUTE, unix.RTNLGRP_IPV4_IFADDR, unix.RTNLGRP_IPV6_IFADDR); err != nil {
			handle.Close()
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("open netlink socket: %w", err)
	}
	isWatched := func(candidate netlink.Addr) bool {
		if !candidate.IP.Equal(address.AsSlice()) {
			return false
		}
		link, err := handle.LinkByIndex(candidate.LinkIndex)
		return err == nil && link.Attrs().Name != deviceName
	}
	return func(ctx context.Context) {
		defer handle.Close()
		context.AfterFunc(ctx, events.Close)
		for ctx.Err() == nil {
			addresses, err := handle.AddrList(nil, netlink.FAMILY_ALL)
			if err != nil { // A concurrent change has interrupted the dump.
				_ = ctxtime.Sleep(ctx, minPassInterval)
				continue
			}
			report(slices.ContainsFunc(addresses, isWatched))
			if _, _, err := events.Receive(); err != nil && !errors.Is(err, unix.ENOBUFS) {
				return
			}
		}
	}, nil
}
