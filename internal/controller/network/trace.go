package network

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"connectrpc.com/connect"

	controlv1 "vasterline.dev/vasterline/api/vasterline/control/v1"
	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/config"
	"vasterline.dev/vasterline/internal/policy"
)

// traceTimeout covers a PoP's wait for its probes and a round trip to that PoP.
const traceTimeout = 3 * time.Second

// Tracer is what Trace needs of a replica.
type Tracer struct {
	GetState func() *config.State
	// RequestTrace asks the PoP that has nodeID.
	RequestTrace func(ctx context.Context, nodeID uint64, request *vasterlinev1.TraceRequest) (*controlv1.TraceResult, error)
}

// Trace implements the method of NetworkService.
func (t Tracer) Trace(ctx context.Context, request *connect.Request[vasterlinev1.TraceRequest],
) (*connect.Response[vasterlinev1.TraceResponse], error) {
	state, flow := t.GetState(), request.Msg
	site, err := findSite(ctx, state, flow.Site)
	if err != nil {
		return nil, err
	}
	if err := completeFlow(flow, site, state); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if len(site.Pops) == 0 {
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("site %q has no PoPs yet", site.Name))
	}
	response, err := t.traceAtIngress(ctx, state, site, flow)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	return connect.NewResponse(response), nil
}

// completeFlow fills in the defaults of flow, and validates it.
func completeFlow(flow *vasterlinev1.TraceRequest, site *vasterlinev1.Site, state *config.State) error {
	flow.Protocol, flow.Dscp = cmp.Or(flow.Protocol, "udp"), cmp.Or(flow.Dscp, "0")
	if destination, err := netip.ParseAddr(flow.DestinationAddress); err == nil && flow.SourceAddress == "" {
		source, found := findHostAddress(site, state.Objects(vasterlinev1.KindSite), destination.BitLen())
		if !found {
			return fmt.Errorf("site %q has no prefix of the IP version of %s with an address of its own", site.Name, destination)
		}
		flow.SourceAddress = source.String()
	}
	_, err := policy.ParseFlow(flow)
	return err
}

// traceAtIngress asks all members of both PoPs of site, because only they know which of them the site is using.
func (t Tracer) traceAtIngress(ctx context.Context, state *config.State, site *vasterlinev1.Site, flow *vasterlinev1.TraceRequest,
) (*vasterlinev1.TraceResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, traceTimeout)
	defer cancel()
	var names []string
	var nodeIDs []uint64
	for _, popName := range site.Pops {
		pop := state.FindObject(vasterlinev1.KindPop, popName).GetPop()
		if len(pop.GetMembers()) == 0 || !pop.HasJoined() {
			names, nodeIDs = append(names, popName), append(nodeIDs, pop.GetIdentity().GetNodeId())
			continue
		}
		for _, member := range pop.ListJoinedMembers() {
			names, nodeIDs = append(names, vasterlinev1.FormatNodeName(popName, member.Index)), append(nodeIDs, member.Identity.NodeId)
		}
	}
	results, failures := make([]*controlv1.TraceResult, len(names)), make([]error, len(names))
	var requests sync.WaitGroup
	for index, name := range names {
		requests.Go(func() {
			var err error
			if results[index], err = t.RequestTrace(ctx, nodeIDs[index], flow); err != nil {
				failures[index] = fmt.Errorf("pop %s, which site %s may be using, gave no trace: %w", name, site.Name, err)
			}
		})
	}
	requests.Wait()
	var warnings []string
	for index, failure := range failures {
		if failure != nil {
			warnings, results[index] = append(warnings, failure.Error()), nil
		}
	}
	best := SelectIngressTrace(results)
	if best == nil {
		return nil, errors.Join(failures...)
	}
	best.Response.Warnings = warnings
	return best.Response, nil
}

// SelectIngressTrace returns the result of the PoP that carries the flow, or nil. It skips nil elements. Between
// two PoPs that a site avoids, its edge diverts a flow to the one that delivers it.
func SelectIngressTrace(results []*controlv1.TraceResult) (best *controlv1.TraceResult) {
	isDivertedTo := func(result *controlv1.TraceResult) bool {
		return result.IngressRole == controlv1.TraceResult_AVOIDED && result.Response.GetOutcome() == vasterlinev1.TraceResponse_DELIVERED
	}
	for _, result := range results {
		if result != nil && (best == nil || result.IngressRole > best.IngressRole || result.IngressRole == best.IngressRole && isDivertedTo(result) && !isDivertedTo(best)) {
			best = result
		}
	}
	return best
}
