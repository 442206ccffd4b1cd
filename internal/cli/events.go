package cli

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"vasterline.dev/vasterline/api/client"
	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
)

func newEventsCommand() *cobra.Command {
	command := &cobra.Command{Use: "events", Short: "List the failures and reroutes of the last 8 days", Args: cobra.NoArgs}
	request := &vasterlinev1.ListEventsRequest{}
	command.Flags().StringVar(&request.Pop, "pop", "", "list only events that involve this PoP")
	command.Flags().Uint32Var(&request.Limit, "limit", 100, "number of newest events to list; 0 lists 4096, which is the maximum")
	addPeriodFlags(command, &request.Since, &request.Until)
	return newAPICommand(command, func(ctx context.Context, call *apiCall) error {
		response, err := client.Call(ctx, call.Network.ListEvents, request)
		if err != nil {
			return err
		}
		table := newTextTable("TIME", "KIND", "EPOCH", "EVENT")
		for _, event := range response.Events {
			table.addRow(event.Time.AsTime().Format(time.DateOnly+"T15:04:05.000Z"), strings.ToLower(event.Kind.String()), event.Epoch, event.Message)
		}
		return call.printResult(response, table.String())
	})
}
