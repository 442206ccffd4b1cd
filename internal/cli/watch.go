package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
)

func newWatchCommand() *cobra.Command {
	return newAPICommandWithTimeout(&cobra.Command{
		Use:   "watch",
		Short: "Print configuration changes as they happen",
		Args:  cobra.NoArgs,
	}, 0, func(ctx context.Context, call *apiCall) error {
		hasStarted := false
		err := call.Watch(ctx, func(update *vasterlinev1.ConfigUpdate) error {
			hasStarted = true
			return call.printResult(update, formatUpdate(update))
		})
		if hasStarted && ctx.Err() != nil {
			return nil
		}
		return err
	})
}

func formatUpdate(update *vasterlinev1.ConfigUpdate) string {
	if update.Full {
		return fmt.Sprintf("revision %d: loaded %d objects\n", update.Revision, len(update.Put))
	}
	var text strings.Builder
	for _, object := range update.Deleted {
		kind, name := object.GetKindAndName()
		fmt.Fprintf(&text, "revision %d: delete %s %s\n", update.Revision, kind, name)
	}
	for _, object := range update.Put {
		kind, name := object.GetKindAndName()
		fmt.Fprintf(&text, "revision %d: put %s %s\n", update.Revision, kind, name)
	}
	return text.String()
}
