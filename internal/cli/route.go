package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"vasterline.dev/vasterline/api/client"
	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
)

func newRouteCommand() *cobra.Command {
	return newCommandGroup("route", "Inspect the routes between two PoPs", newRouteGetCommand(), newRouteExplainCommand())
}

func newRouteGetCommand() *cobra.Command {
	command := &cobra.Command{Use: "get INGRESS EGRESS", Short: "List the routes and backups between two PoPs", Args: cobra.ExactArgs(2)}
	class := command.Flags().String("class", "", "list only this traffic class")
	return newAPICommand(command, func(ctx context.Context, call *apiCall) error {
		request := &vasterlinev1.GetRoutesRequest{Ingress: call.arguments[0], Egress: call.arguments[1], Class: *class}
		response, err := client.Call(ctx, call.Network.GetRoutes, request)
		if err != nil {
			return err
		}
		return call.printResult(response, fmt.Sprintf("Epoch %s\n\n%s", response.Epoch, newRouteTable(response.Classes...)))
	})
}

func newRouteExplainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "explain INGRESS EGRESS",
		Short: "Say why a class has its routes, and compare them with the direct paths",
		Args:  cobra.ExactArgs(2),
	}
	class := command.Flags().String("class", "voice", "traffic class")
	return newAPICommand(command, func(ctx context.Context, call *apiCall) error {
		request := &vasterlinev1.ExplainRouteRequest{Ingress: call.arguments[0], Egress: call.arguments[1], Class: *class}
		response, err := client.Call(ctx, call.Network.ExplainRoute, request)
		if err != nil {
			return err
		}
		table := newRouteTable(response.Selected)
		table.addRoutes("", "shortest", "", "", response.Shortest)
		table.addRoutes("", "direct", "", "", response.Direct...)
		return call.printResult(response, fmt.Sprintf("%s\n\nEpoch %s, offered %.1f Mbit/s, flows %d\n\n%s", strings.Join(response.Reasons, "\n"),
			response.Epoch, response.Selected.GetOfferedMbps(), response.Selected.GetFlowCount(), table))
	})
}

type routeTable struct{ *textTable }

func newRouteTable(classes ...*vasterlinev1.ClassRoutes) routeTable {
	table := routeTable{newTextTable("CLASS", "ROLE", "STATE", "DELAY MS", "PLANNED MBIT/S", "LIMIT MBIT/S", "HOPS")}
	for _, class := range classes {
		for index, planned := range class.GetRoutes() {
			plannedRate, limit := fmt.Sprintf("%.2f", planned.PlannedMbps), fmt.Sprintf("%.2f", planned.LimitMbps)
			table.addRoutes(class.Class, fmt.Sprint("route ", index+1), plannedRate, limit, planned.Route)
			table.addRoutes(class.Class, "second copy", plannedRate, limit, planned.SecondCopy)
		}
		table.addRoutes(class.GetClass(), "backup", "", "", class.GetBackups()...)
	}
	return table
}

func (t routeTable) addRoutes(class, role, plannedRate, limit string, routes ...*vasterlinev1.RouteDetail) {
	for _, route := range routes {
		if len(route.GetHops()) == 0 {
			continue
		}
		hops := []string{route.Hops[0].From}
		for _, hop := range route.Hops {
			hops = append(hops, "-"+hop.Provider+"->", hop.To)
		}
		delay := ""
		if route.State != vasterlinev1.LinkState_LINK_STATE_DOWN && route.State != vasterlinev1.LinkState_LINK_STATE_UNKNOWN {
			delay = fmt.Sprintf("%.1f", route.DelayMs)
		}
		state := strings.ToLower(strings.TrimPrefix(route.State.String(), "LINK_STATE_"))
		t.addRow(class, role, state, delay, plannedRate, limit, strings.Join(hops, " "))
	}
}
