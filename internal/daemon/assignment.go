package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/hostroute"
	"vasterline.dev/vasterline/internal/nodeconfig"
	"vasterline.dev/vasterline/internal/statefile"
)

const (
	// assignmentFile has the version of its format, the message vasterline.v1.Assignment, in its name.
	assignmentFile       = "assignment.v1.json"
	installRetryInterval = 10 * time.Second
)

func saveAssignment(directory string, assignment *vasterlinev1.Assignment) error {
	return statefile.WriteJSON(directory, assignmentFile, assignment)
}

// loadLatestAssignment returns the copy in the credentials directory if the data directory has no usable one.
func loadLatestAssignment(config nodeconfig.Common) (*vasterlinev1.Assignment, error) {
	assignment := &vasterlinev1.Assignment{}
	if statefile.ReadJSON(config.DataDirectory, assignmentFile, assignment) == nil && len(assignment.Pops) > 0 {
		return assignment, nil
	}
	return assignment, statefile.ReadJSON(config.CredentialsDirectory, assignmentFile, assignment)
}

// assignmentInstaller installs and stores an edge's latest assignment, outside the forwarding path.
type assignmentInstaller struct {
	config        *nodeconfig.Edge
	known         *knownPrefixes
	submitRouting func(*hostroute.Config)
	logger        *slog.Logger
	latest        atomic.Pointer[vasterlinev1.Assignment]
	changed       chan struct{}
	// unconfirmed is the assignment from the disk.
	unconfirmed *vasterlinev1.Assignment
}

func newAssignmentInstaller(config *nodeconfig.Edge, known *knownPrefixes, submitRouting func(*hostroute.Config), logger *slog.Logger) *assignmentInstaller {
	return &assignmentInstaller{config: config, known: known, submitRouting: submitRouting, logger: logger, changed: make(chan struct{}, 1)}
}

func (i *assignmentInstaller) submitAssignment(assignment *vasterlinev1.Assignment) {
	i.latest.Store(assignment)
	select {
	case i.changed <- struct{}{}:
	default:
	}
}

func (i *assignmentInstaller) installAssignments(ctx context.Context) {
	var retry <-chan time.Time
	for {
		select {
		case <-i.changed:
		case <-retry:
		case <-ctx.Done():
			return
		}
		assignment := i.latest.Load()
		routing, err := buildRouting(i.config, assignment, i.known)
		routing.IsUnconfirmed = assignment == i.unconfirmed
		i.submitRouting(routing)
		if err = errors.Join(err, i.known.savePrefixes()); len(i.known.unstored) != len(routing.UnstoredPrefixes) {
			updated := *routing
			updated.UnstoredPrefixes = i.known.unstored
			i.submitRouting(&updated)
		}
		// Without its PoPs and its hub, an edge could neither recover an emptied data directory nor fail closed.
		if err := errors.Join(err, saveAssignment(i.config.CredentialsDirectory, assignment), saveAssignment(i.config.DataDirectory, assignment)); err != nil {
			i.logger.Error("cannot install or store the assignment; retrying", "revision", assignment.Revision, "error", err)
			retry = time.After(installRetryInterval)
		}
	}
}

// buildRouting adds the prefixes of assignment to known. With an error, the result lacks the invalid ones.
func buildRouting(config *nodeconfig.Edge, assignment *vasterlinev1.Assignment, known *knownPrefixes) (*hostroute.Config, error) {
	sitePrefixes, siteErr := parsePrefixes(assignment.Prefixes)
	remotePrefixes, remoteErr := parsePrefixes(assignment.Routes)
	backupPrefixes, backupErr := parsePrefixes(assignment.BackupPrefixes)
	known.addPrefixes(slices.Concat(sitePrefixes, remotePrefixes)...)
	routing := &hostroute.Config{
		DeviceName: config.TUN.Name, Addresses: config.TUN.Addresses, LANRoutes: config.LANRoutes,
		SitePrefixes: sitePrefixes, RemotePrefixes: remotePrefixes, KnownPrefixes: slices.Collect(maps.Keys(known.prefixes)),
		BackupPrefixes: backupPrefixes, UnstoredPrefixes: known.unstored,
	}
	if config.TUN.NetworkNamespace == "" { // Otherwise the uplinks are in another namespace.
		routing.PoPAddresses = listPoPAddresses(assignment)
		for _, uplink := range config.Uplinks {
			routing.UplinkNames = append(routing.UplinkNames, uplink.Interface)
		}
		for _, uplink := range listUplinks(config) {
			if source := uplink.Address.Addr(); source.IsValid() {
				routing.TunnelSources = append(routing.TunnelSources, source)
			}
		}
	}
	return routing, errors.Join(siteErr, remoteErr, backupErr)
}

func parsePrefixes(texts []string) (prefixes []netip.Prefix, lastErr error) {
	for _, text := range texts {
		if prefix, err := netip.ParsePrefix(text); err == nil {
			prefixes = append(prefixes, prefix.Masked())
		} else {
			lastErr = fmt.Errorf("%s: %w", assignmentFile, err)
		}
	}
	return prefixes, lastErr
}

func listPoPAddresses(assignment *vasterlinev1.Assignment) (addresses []netip.Addr) {
	var texts []string
	for _, pop := range assignment.Pops {
		for _, port := range pop.Ports {
			texts = append(texts, port.Address)
		}
		for _, member := range pop.Members {
			texts = append(texts, member.Addresses...)
		}
	}
	for _, text := range texts {
		if address, err := netip.ParseAddrPort(text); err == nil {
			addresses = append(addresses, address.Addr().Unmap())
		}
	}
	return addresses
}
