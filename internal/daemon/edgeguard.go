package daemon

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"vasterline.dev/vasterline/internal/hostroute"
	"vasterline.dev/vasterline/internal/nodeconfig"
	"vasterline.dev/vasterline/internal/pki"
)

// GuardEdge makes the tenant's prefixes unreachable until the edge runs. It needs no network. If a
// file is damaged, it still installs what the others hold.
func GuardEdge(config *nodeconfig.Edge) error {
	assignment, assignmentErr := loadLatestAssignment(config.Common)
	known, knownErr := loadKnownPrefixes(config.CredentialsDirectory)
	routing, routingErr := buildRouting(config, assignment, known)
	routing.LANRoutes = nil // Their gateways are unreachable before the network starts.
	reconciler, err := hostroute.Open(config.TUN.NetworkNamespace, routing)
	if err != nil {
		return err
	}
	defer reconciler.Close()
	return errors.Join(assignmentErr, knownErr, routingErr, reconciler.Reconcile())
}

// EraseEdge removes the routes, rules and files of an edge that does not run. It keeps files that the edge did not write.
func EraseEdge(output io.Writer, configPath string, config *nodeconfig.Edge) error {
	lock, err := lockIdentity(config.Common)
	if err == nil {
		defer lock.Close()
	} else if !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("stop the edge first: %w", err)
	}
	if err := eraseRouting(config.TUN); err != nil {
		return err
	}
	for _, directory := range []string{config.DataDirectory, config.CredentialsDirectory} {
		for _, name := range []string{assignmentFile, knownPrefixesFile, statusSocketFile, pki.NoiseKeyFile} {
			if err := removeIfPresent(filepath.Join(directory, name)); err != nil {
				return err
			}
		}
		if err := removeIfPresent(directory); err != nil {
			fmt.Fprintf(output, "Warning: %v\n", err)
		}
	}
	return os.Remove(configPath)
}

func eraseRouting(device nodeconfig.TUN) error {
	reconciler, err := hostroute.Open(device.NetworkNamespace, &hostroute.Config{DeviceName: device.Name})
	if errors.Is(err, os.ErrNotExist) {
		return nil // The routes have ended with their namespace.
	}
	if err != nil {
		return err
	}
	defer reconciler.Close()
	return reconciler.Erase()
}

func removeIfPresent(path string) error {
	if err := os.Remove(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
