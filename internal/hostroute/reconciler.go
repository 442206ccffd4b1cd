package hostroute

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"vasterline.dev/vasterline/internal/ctxtime"
	"vasterline.dev/vasterline/internal/namespace"
)

const (
	// minPassInterval lets one pass cover a burst of events.
	minPassInterval = 20 * time.Millisecond
	retryInterval   = time.Second
)

var (
	errNotInstalled = errors.New("routes and rules are not installed yet")
	errRepairing    = errors.New("routes, rules or addresses were removed and are being restored")
)

// Reconciler makes one network namespace follow a Config. What it installs outlives it, except the
// routes through the TUN device. Only SubmitConfig and GetError may run concurrently with other methods.
type Reconciler struct {
	kernel  *kernel
	events  *nl.NetlinkSocket
	config  atomic.Pointer[Config]
	changed chan struct{}
	err     atomic.Pointer[error]
	// confirmed is what the last pass found in the kernel. Only its loss is damage: the rest may be new, or unsupported.
	confirmed state
}

// Open changes nothing yet. namespacePath is as for namespace.Run.
func Open(namespacePath string, config *Config) (*Reconciler, error) {
	r := &Reconciler{changed: make(chan struct{}, 1)}
	err := namespace.Run(namespacePath, func() (err error) {
		if r.kernel, err = openKernel(config.DeviceName); err != nil {
			return err
		}
		r.events, err = nl.Subscribe(unix.NETLINK_ROUTE, unix.RTNLGRP_LINK, unix.RTNLGRP_IPV4_IFADDR, unix.RTNLGRP_IPV6_IFADDR,
			unix.RTNLGRP_IPV4_ROUTE, unix.RTNLGRP_IPV6_ROUTE, unix.RTNLGRP_IPV4_RULE, unix.RTNLGRP_IPV6_RULE)
		if err != nil {
			r.kernel.handle.Close()
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("open netlink socket: %w", err)
	}
	r.err.Store(&errNotInstalled)
	r.SubmitConfig(config)
	return r, nil
}

// Close leaves the kernel's state as it is.
func (r *Reconciler) Close() {
	r.events.Close()
	r.kernel.handle.Close()
}

// SubmitConfig replaces the Config without blocking. Its DeviceName must stay the same.
func (r *Reconciler) SubmitConfig(config *Config) {
	r.config.Store(config)
	r.requestPass()
}

func (r *Reconciler) requestPass() {
	select {
	case r.changed <- struct{}{}:
	default:
	}
}

// GetError returns why the kernel's state is incomplete, or nil.
func (r *Reconciler) GetError() error { return *r.err.Load() }

// Run reconciles after each change until ctx ends.
func (r *Reconciler) Run(ctx context.Context, logger *slog.Logger) {
	go r.watchEvents()
	var retry <-chan time.Time
	for {
		select {
		case <-r.changed:
		case <-retry:
		case <-ctx.Done():
			return
		}
		previous := r.GetError()
		if err := r.Reconcile(); err != nil {
			retry = time.After(retryInterval)
			if previous == nil || previous.Error() != err.Error() {
				logger.Error("cannot install routes; retrying", "error", err)
			}
		}
		_ = ctxtime.Sleep(ctx, minPassInterval) // The select reports the end of ctx.
	}
}

// watchEvents ignores the content of events, because the kernel removes some IPv4 routes without
// one. So an overflow loses nothing. It returns after Close.
func (r *Reconciler) watchEvents() {
	for {
		if _, _, err := r.events.Receive(); err != nil && !errors.Is(err, unix.ENOBUFS) {
			return
		}
		r.requestPass()
	}
}

// Reconcile makes one pass. It continues after a failure and returns the first error.
func (r *Reconciler) Reconcile() (err error) {
	defer func() { r.err.Store(&err) }()
	config := r.config.Load()
	current, installed, err := r.readConsistentState(config)
	if err != nil {
		return err
	}
	desired := planState(config, current)
	missing := desired.subtract(installed)
	if r.confirmed.containsAny(missing) {
		r.err.Store(&errRepairing)
	}
	r.confirmed = installed
	if current.device != nil && current.device.Attrs().RawFlags&unix.IFF_UP == 0 {
		err = r.kernel.handle.LinkSetUp(current.device)
	}
	return cmp.Or(err, r.kernel.addElements(current.device, missing), r.kernel.removeElements(current.device, installed.subtract(desired)))
}

// Erase removes all routes and rules. Packets for the tenant then follow the host's own routes.
func (r *Reconciler) Erase() error {
	current, installed, err := r.readConsistentState(r.config.Load())
	if err != nil {
		return err
	}
	installed.addresses = nil // They end with the device.
	return r.kernel.removeElements(current.device, installed.subtract(state{}))
}

// readConsistentState repeats a dump that a concurrent change has interrupted.
func (r *Reconciler) readConsistentState(config *Config) (current *host, installed state, err error) {
	const maxAttemptCount = 10
	for range maxAttemptCount {
		if current, installed, err = r.kernel.readState(config); !errors.Is(err, netlink.ErrDumpInterrupted) {
			break
		}
	}
	return current, installed, err
}
