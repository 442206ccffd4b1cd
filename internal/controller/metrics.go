package controller

import (
	"context"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/controller/network"
)

var (
	utilizationMetric = prometheus.NewDesc("vasterline_network_max_utilization_ratio",
		"Measured load over capacity of a provider's busiest port or path.", []string{"provider", "resource"}, nil)
	outdatedMetric = prometheus.NewDesc("vasterline_network_outdated_pops",
		"Reporting PoPs that lack the current epoch or revision.", []string{"version"}, nil)
)

// networkCollector exports aggregates of NetworkService while the replica leads. A series for each
// port or path would grow with the square of the PoP count.
type networkCollector struct{ sources network.Sources }

func (networkCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- utilizationMetric
	descriptions <- outdatedMetric
}

func (c networkCollector) Collect(metrics chan<- prometheus.Metric) {
	service := network.NewService(c.sources)
	statusResponse, statusErr := service.GetNetworkStatus(context.Background(), connect.NewRequest(&vasterlinev1.GetNetworkStatusRequest{}))
	paths, pathsErr := service.ListPaths(context.Background(), connect.NewRequest(&vasterlinev1.ListPathsRequest{}))
	if statusErr != nil || pathsErr != nil {
		return // The replica does not lead.
	}
	emitGauge := func(description *prometheus.Desc, value float64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	status := statusResponse.Msg
	emitGauge(outdatedMetric, float64(status.ReportingPopCount-status.CurrentEpochPopCount), "epoch")
	emitGauge(outdatedMetric, float64(status.ReportingPopCount-status.CurrentRevisionPopCount), "revision")
	portRatios := map[string]float64{}
	for _, pop := range status.Pops {
		for _, port := range pop.Ports {
			portRatios[port.Provider] = max(portRatios[port.Provider], computeRatio(port.Outbound), computeRatio(port.Inbound))
		}
	}
	for _, matrix := range paths.Msg.Matrices {
		pathRatio := 0.0
		for _, utilization := range matrix.Utilizations {
			pathRatio = max(pathRatio, computeRatio(utilization))
		}
		emitGauge(utilizationMetric, pathRatio, matrix.Provider, "path")
		emitGauge(utilizationMetric, portRatios[matrix.Provider], matrix.Provider, "port")
	}
}

func computeRatio(utilization *vasterlinev1.Utilization) float64 {
	if utilization.CapacityMbps == 0 {
		return 0
	}
	return utilization.RateMbps / utilization.CapacityMbps
}
