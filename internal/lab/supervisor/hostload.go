package supervisor

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"vasterline.dev/vasterline/internal/lab/evidence"
)

// readHostTimes sums over the cores that the lab may use. It returns zeros if /proc is unreadable.
func readHostTimes() (times evidence.HostTimes) {
	var cores unix.CPUSet
	var own unix.Rusage
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &cores) != nil || unix.Getrusage(unix.RUSAGE_SELF, &own) != nil {
		return times
	}
	stat, _ := proc.Stat() // It has no cores after an error.
	toDuration := func(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
	for index, core := range stat.CPU {
		if cores.IsSet(int(index)) {
			times.Steal += toDuration(core.Steal)
			times.Idle += toDuration(core.Idle + core.Iowait)
			times.Interrupts += toDuration(core.IRQ + core.SoftIRQ)
			times.Programs += toDuration(core.User + core.Nice + core.System)
		}
	}
	times.Supervisor = time.Duration(own.Utime.Nano() + own.Stime.Nano())
	return times
}
