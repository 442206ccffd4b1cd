package cli

import (
	"github.com/spf13/cobra"

	"vasterline.dev/vasterline/internal/lab/chaos"
)

func newLabDrawCommand() *cobra.Command {
	var seed int64
	var isSmall bool
	command := &cobra.Command{
		Use:     "draw",
		Short:   "Print a random scenario with overlapping faults of every kind",
		Example: "  vasterline lab draw --seed 7 > chaos.yaml && vasterline lab run chaos.yaml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			drawScenario := chaos.DrawScenario
			if isSmall {
				drawScenario = chaos.DrawSmallScenario
			}
			drawn, err := drawScenario(seed)
			if err != nil {
				return err
			}
			file, err := drawn.Marshal()
			if err == nil {
				_, err = command.OutOrStdout().Write(file)
			}
			return err
		},
	}
	command.Flags().Int64Var(&seed, "seed", 1, "the same seed gives the same scenario")
	command.Flags().BoolVar(&isSmall, "small", false, "draw 2 to 4 PoPs with unequal providers, offline sites and bursts")
	return command
}
