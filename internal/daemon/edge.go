package daemon

import (
	"context"
	"fmt"
	"io"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"

	"vasterline.dev/vasterline/api/client"
	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/edge"
	"vasterline.dev/vasterline/internal/nodeconfig"
	"vasterline.dev/vasterline/internal/pki"
	"vasterline.dev/vasterline/internal/tun"
	"vasterline.dev/vasterline/internal/udpio"
)

// JoinEdge enrolls the edge of a site and writes its configuration to configPath. For a site without
// PoPs it measures them all, and the controller assigns the nearest two.
func JoinEdge(ctx context.Context, tokenText, configPath string, config *nodeconfig.Edge) error {
	if err := config.Normalize(filepath.Dir(configPath)); err != nil {
		return err
	}
	token, err := prepareJoin(tokenText, vasterlinev1.KindSite, configPath, &config.Common)
	if err != nil {
		return err
	}
	delays, err := measureCandidatePoPs(ctx, token)
	if err != nil {
		return err
	}
	response, err := joinWithNoiseKey(ctx, token, &vasterlinev1.JoinRequest{PopDelaysUs: delays}, config.CredentialsDirectory)
	if err != nil {
		return err
	}
	if err := saveAssignment(config.CredentialsDirectory, response.Assignment); err != nil {
		return err
	}
	return nodeconfig.Write(configPath, config)
}

// DescribeEdge prints the PoPs of a joined edge, and warns of settings whose packets they would drop.
func DescribeEdge(output io.Writer, config *nodeconfig.Edge) error {
	assignment, err := loadLatestAssignment(config.Common)
	if err != nil {
		return err
	}
	var names []string
	for _, pop := range assignment.Pops {
		names = append(names, pop.Name)
	}
	fmt.Fprintf(output, "The site has the PoPs %s and the prefixes %s.\n", strings.Join(names, ", "), strings.Join(assignment.Prefixes, ", "))
	sources := slices.Clone(config.TUN.Addresses)
	for _, route := range config.LANRoutes {
		sources = append(sources, route.Prefix)
	}
	for _, source := range sources {
		if !slices.ContainsFunc(assignment.Prefixes, func(text string) bool {
			prefix, err := netip.ParsePrefix(text)
			return err == nil && prefix.Contains(source.Addr())
		}) {
			fmt.Fprintf(output, "Warning: %s is outside those prefixes, so the PoPs will drop packets from it.\n", source)
		}
	}
	return nil
}

func measureCandidatePoPs(ctx context.Context, token *vasterlinev1.JoinToken) (microsecondsByPoP map[uint32]uint32, err error) {
	candidates, err := client.ListJoinPops(ctx, token)
	if err != nil || len(candidates) == 0 {
		return nil, err
	}
	delays, err := edge.MeasurePoPs(ctx, udpio.Listen, candidates)
	if err != nil {
		return nil, err
	}
	if len(delays) == 0 {
		return nil, fmt.Errorf("none of the %d PoPs answered: they must be running, and reachable over UDP", len(candidates))
	}
	microsecondsByPoP = map[uint32]uint32{}
	for id, delay := range delays {
		microsecondsByPoP[uint32(id)] = uint32(delay.Microseconds())
	}
	return microsecondsByPoP, nil
}

// RunEdge runs an edge until ctx ends.
func RunEdge(ctx context.Context, config *nodeconfig.Edge, logOutput io.Writer) error {
	return runProcess(config.Common, logOutput, func(p *process) error {
		noiseKey, err := pki.LoadNoiseKey(config.CredentialsDirectory, pki.NoiseKeyFile)
		if err != nil {
			return err
		}
		assignment, err := loadLatestAssignment(config.Common)
		if err != nil {
			return err
		}
		device, err := tun.Open(tun.Options{
			Name: config.TUN.Name, QueueCount: config.TUN.Queues, Namespace: config.TUN.NetworkNamespace, DisableOffload: config.DisableOffload,
		})
		if err != nil {
			return err
		}
		defer device.Close()
		if err := configureDevice(device, config); err != nil {
			return err
		}
		installer := newAssignmentInstaller(config, device.SetRoutes, p.logger)
		installer.submitAssignment(assignment)
		forwarder, err := edge.New(edge.Options{
			PrivateKey: noiseKey, Assignment: assignment, OnAssignment: installer.submitAssignment, FetchRoutes: true,
			Queues: device.Queues(), Uplinks: []edge.Uplink{{Address: config.Listen}},
			WakeInterval: config.WakeInterval, DisableOffload: config.DisableOffload, Listen: udpio.Listen, Logger: p.logger,
		})
		if err != nil {
			return err
		}
		p.registry.MustRegister(forwarder)
		return p.runNode(ctx, forwarder, installer.installAssignments)
	})
}

func configureDevice(device *tun.Device, config *nodeconfig.Edge) error {
	for _, route := range config.LANRoutes {
		if err := device.AddGatewayRoute(route.Prefix, route.Via); err != nil {
			return fmt.Errorf("lan_routes: %w", err)
		}
	}
	return device.SetAddresses(config.TUN.Addresses)
}
