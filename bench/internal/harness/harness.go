// Package harness has what the benchmarks share: the rate search, CPU accounting and pinning.
package harness

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
)

const (
	minRate        = 1000.0
	bisectionCount = 4
)

// RunMain runs command until it returns or a signal arrives, and exits with 1 after an error.
func RunMain(command *cobra.Command) {
	command.SilenceUsage, command.CompletionOptions.DisableDefaultCmd = true, true
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := command.ExecuteContext(ctx)
	if stop(); err != nil {
		os.Exit(1)
	}
}

// Result is the outcome of a trial at one rate.
type Result interface{ IsSustained() bool }

// SearchRate finds the highest sustained rate, as RFC 2544 does: it doubles and bisects with short
// trials, and then lowers the rate until a trial of the full duration passes.
func SearchRate[R Result](initialRate float64, duration time.Duration, runTrial func(rate float64, duration time.Duration) (R, error)) (_ float64, none R, _ error) {
	var passed, failed float64
	for rate, remainingCount := initialRate, bisectionCount; remainingCount >= 0; {
		result, err := runTrial(rate, duration/4)
		if err == nil && !result.IsSustained() && failed == 0 { // one stall of the machine must not end the doubling
			result, err = runTrial(rate, duration/4)
		}
		if err != nil {
			return 0, none, err
		}
		if result.IsSustained() {
			passed = rate
		} else {
			failed = rate
		}
		if rate *= 2; failed > 0 {
			rate, remainingCount = (passed+failed)/2, remainingCount-1
		}
	}
	for rate := passed; rate >= minRate; rate *= 0.92 {
		if result, err := runTrial(rate, duration); err != nil || result.IsSustained() {
			return rate, result, err
		}
	}
	return 0, none, errors.New("the loss is 1% or more at every rate")
}

// SleepPrecisely avoids the runtime's timers, which round up to a millisecond.
func SleepPrecisely(duration time.Duration) {
	_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(duration))), nil)
}

// ReadCPUTime returns the user plus system time of a running process.
func ReadCPUTime(process *os.Process) (time.Duration, error) {
	var value unix.Timespec
	err := unix.ClockGettime(int32(^process.Pid<<3|2), &value) // the ID that clock_getcpuclockid(3) computes
	return time.Duration(value.Nano()), err
}

// ReadStealTime returns the mean time for which the hypervisor has withheld each of cores.
func ReadStealTime(cores []string) (time.Duration, error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	statistics, err := filesystem.Stat()
	var seconds float64
	for core, times := range statistics.CPU {
		if slices.Contains(cores, strconv.FormatInt(core, 10)) {
			seconds += times.Steal
		}
	}
	return time.Duration(seconds * float64(time.Second) / float64(len(cores))), err
}

// ListCores returns the numbers of the cores that this process may use.
func ListCores() (cores []string, err error) {
	var allowed unix.CPUSet
	err = unix.SchedGetaffinity(0, &allowed)
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	return cores, err
}

// PinProcess moves every thread of this process to cores.
func PinProcess(cores []string) error {
	return exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", strings.Join(cores, ","), strconv.Itoa(os.Getpid())).Run()
}

// NewPinnedCommand returns a command that runs on cores and does not outlive this process.
func NewPinnedCommand(cores []string, arguments ...string) *exec.Cmd {
	command := exec.Command("taskset", append([]string{"--cpu-list", strings.Join(cores, ",")}, arguments...)...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}
