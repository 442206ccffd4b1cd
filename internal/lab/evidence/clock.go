package evidence

import (
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// clockBase is the Go time at which CLOCK_MONOTONIC was 0. Go reads the same
// clock without a system call, but exposes only differences.
var clockBase = sync.OnceValue(func() time.Time {
	var base time.Time
	// The pair with the least time between its readings was not preempted.
	leastGap := Forever
	for range 16 {
		var reading unix.Timespec
		before := time.Now()
		if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading); err != nil {
			panic("evidence: clock_gettime(CLOCK_MONOTONIC): " + err.Error())
		}
		if gap := time.Since(before); gap < leastGap {
			base, leastGap = before.Add(-time.Duration(reading.Nano())), gap
		}
	}
	return base
})

// ReadClock returns the machine's CLOCK_MONOTONIC, which is the same in every process.
func ReadClock() time.Duration { return time.Since(clockBase()) }

// SleepThread is precise below 1 ms, unlike time.Sleep. The raw system call keeps the runtime from
// handing this thread's processor to another thread; a preemption signal ends the sleep early.
func SleepThread(duration time.Duration) {
	if duration > 0 {
		timeout := unix.NsecToTimespec(int64(duration))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
	}
}
