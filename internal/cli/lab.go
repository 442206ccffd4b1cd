package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"vasterline.dev/vasterline/internal/lab/labdir"
	"vasterline.dev/vasterline/internal/lab/plan"
	"vasterline.dev/vasterline/internal/lab/report"
	"vasterline.dev/vasterline/internal/lab/scenario"
	"vasterline.dev/vasterline/internal/lab/supervisor"
	"vasterline.dev/vasterline/internal/lab/worker"
	"vasterline.dev/vasterline/scenarios"
)

const (
	exitBadInput = 2
	// sitesPerTenant applies to `lab up --sites` without a scenario.
	sitesPerTenant = 30
)

func newLabCommand() *cobra.Command {
	command := newCommandGroup("lab", "Run a whole backbone on this machine, over an emulated underlay",
		newLabUpCommand(), newLabRunCommand(), newLabDrawCommand(), newLabStatusCommand(), newLabExecCommand(), newLabFaultCommand(),
		&cobra.Command{
			Use: "worker KIND", Hidden: true, Args: cobra.ExactArgs(1),
			RunE: func(command *cobra.Command, arguments []string) error {
				return worker.Serve(command.Context(), arguments[0])
			},
		})
	command.SetFlagErrorFunc(func(_ *cobra.Command, err error) error { return markBadInput(err) })
	wrapArgumentErrors(command, func(_ *cobra.Command, err error) error { return markBadInput(err) })
	return command
}

func markBadInput(err error) error { return exitError{err, exitBadInput} }

// loadScenario reads a file or, if no file has that name, a built-in scenario.
func loadScenario(name string) (*scenario.Scenario, error) {
	info, err := os.Stat(name)
	if text, builtInErr := scenarios.ReadScenario(name); builtInErr == nil && (err != nil || info.IsDir()) {
		return scenario.Parse(name, text)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: no such file or built-in scenario (built in: %s)", name, strings.Join(scenarios.ListNames(), ", "))
	}
	return scenario.Load(name)
}

func addLabOptionFlags(command *cobra.Command, defaultDirectory string) *supervisor.Options {
	options := &supervisor.Options{}
	command.Flags().StringVar(&options.Directory, "dir", "", "`directory` for the nodes' files (default: "+defaultDirectory+")")
	command.Flags().BoolVar(&options.KeepFiles, "keep", false, "keep the directory, with every node's log, after the lab ends")
	return options
}

func newLabUpCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "up [SCENARIO]",
		Short:   "Start a lab and run it until SIGINT or SIGTERM",
		Long:    "Start a lab and run it until SIGINT or SIGTERM.\nA scenario supplies the topology and the traffic; its events and config_load are not played.",
		Example: "  vasterline lab up --pops 12\n  sudo vasterline lab up --netns-sites 2",
		Args:    cobra.MaximumNArgs(1),
	}
	options, flags := addLabOptionFlags(command, "$"+labdir.EnvironmentVariable+", or a fixed one for each user"), command.Flags()
	popCount := flags.Int("pops", scenario.Default().Underlay.PoPs, "`number` of PoPs, from the built-in world")
	siteCount := flags.Int("sites", 0, "`number` of in-memory sites (default: 4 for each PoP)")
	namespaceSiteCount := flags.Int("netns-sites", 0, "`number` of further sites with a network namespace and a TUN device; needs root")
	buildPlan := func(arguments []string) (_ *plan.Plan, err error) {
		s := scenario.Default()
		if len(arguments) == 0 {
			s.Sites.Tenants = max(1, *siteCount/sitesPerTenant)
		} else if s, err = loadScenario(arguments[0]); err != nil {
			return nil, err
		}
		if flags.Changed("pops") {
			s.Underlay.PoPs = *popCount
		}
		s.Sites.Count, s.Duration, s.Events = cmp.Or(*siteCount, s.Sites.Count), scenario.MaxDuration, nil
		return plan.Build(s, *namespaceSiteCount)
	}
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if options.Plan, err = buildPlan(arguments); err != nil {
			return markBadInput(err)
		}
		options.Progress = command.ErrOrStderr()
		ctx := command.Context()
		lab, err := supervisor.Start(ctx, *options)
		if err != nil {
			return err
		}
		err = lab.Serve(ctx, func(dashboardURL string) {
			fmt.Fprintf(command.OutOrStdout(), "ready: %d PoPs, %d sites; API and dashboard at %s\n",
				len(options.Plan.Network.PoPs), len(options.Plan.Sites), dashboardURL)
		})
		return errors.Join(err, lab.Close())
	}
	return command
}

func newLabRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run SCENARIO",
		Short: "Play a scenario in a new lab and check every promise",
		Long: "Play a scenario in a new lab and check every promise.\nSCENARIO is a file or one of: " + strings.Join(scenarios.ListNames(), ", ") + `.

Exit codes: 0, all promises held; 1, one was broken or the lab failed; 2, bad input;
3, none was broken, but the machine was too slow for a valid run.`,
		Example: "  vasterline lab run demo\n  vasterline lab run outage.yaml --report report.json --html report.html",
		Args:    cobra.ExactArgs(1),
	}
	options := addLabOptionFlags(command, "a temporary one")
	options.IsMeasured = true
	jsonPath := command.Flags().String("report", "", "write the report as JSON to `file`")
	htmlPath := command.Flags().String("html", "", "write the report as HTML, with plots, to `file`")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		s, err := loadScenario(arguments[0])
		if err == nil {
			options.Plan, err = plan.Build(s, 0)
		}
		if err == nil {
			err = cmp.Or(options.Plan.CheckRecordable(), checkWritable(*jsonPath), checkWritable(*htmlPath))
		}
		if err != nil {
			return markBadInput(err)
		}
		options.Directory, options.Progress = cmp.Or(options.Directory, labdir.NewTemporaryPath()), command.ErrOrStderr()
		lab, err := supervisor.Start(command.Context(), *options)
		if err != nil {
			return err
		}
		result, err := lab.Run(command.Context())
		if err = errors.Join(err, lab.Close()); result == nil {
			return err
		}
		err = errors.Join(err, writeReport(*jsonPath, result.WriteJSON), writeReport(*htmlPath, result.WriteHTML), result.WriteSummary(command.OutOrStdout()))
		switch code := result.ExitCode(); code {
		case report.ExitBroken:
			return exitError{errors.Join(errors.New("a promise was broken"), err), code}
		case report.ExitInvalid:
			return exitError{errors.Join(errors.New("the run is not valid, because the lab fell behind"), err), code}
		}
		return err
	}
	return command
}

// checkWritable finds a wrong output path before the run, without creating the file.
func checkWritable(path string) error {
	info, err := os.Stat(path)
	switch {
	case path == "":
		return nil
	case err != nil:
		err = unix.Access(filepath.Dir(path)+"/", unix.W_OK)
	case info.IsDir():
		err = unix.EISDIR
	default:
		err = unix.Access(path, unix.W_OK)
	}
	if err != nil {
		return fmt.Errorf("cannot write %s: %w", path, err)
	}
	return nil
}

func writeReport(path string, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}
