// Package process runs child processes that cannot outlive their parent, and measures them.
package process

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	logExcerptBytes  = 2000
	terminateTimeout = 5 * time.Second
	shortSlice       = time.Millisecond
)

// Linux sends the parent-death signal when the thread that forked exits, and a child inherits that
// thread's nice value. So each nice increment has one thread that forks and never exits.
var forkThreads sync.Map

func getForkThread(niceIncrement int) chan<- func() {
	value, exists := forkThreads.LoadOrStore(niceIncrement, make(chan func()))
	tasks := value.(chan func())
	if exists {
		return tasks
	}
	go func() {
		runtime.LockOSThread()
		// The system call returns 20 minus the nice value. Raising that value needs no privilege.
		priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0)
		_ = unix.Setpriority(unix.PRIO_PROCESS, 0, 20-priority+niceIncrement)
		if niceIncrement == 0 {
			// Since Linux 6.12, a thread with a shorter slice preempts at once when it wakes.
			_ = unix.SchedSetAttr(0, &unix.SchedAttr{Nice: int32(20 - priority), Runtime: uint64(shortSlice)}, 0)
		}
		for task := range tasks {
			task()
		}
	}()
	return tasks
}

// Options describes a child.
type Options struct {
	Path      string
	Arguments []string
	// LogPath is the file to which the child appends its stdout and stderr.
	LogPath string
	// MaxProcs is the child's GOMAXPROCS, limited to that of the parent.
	MaxProcs int
	// NiceIncrement lowers the child's priority below that of the parent.
	NiceIncrement int
	// HasNamespace gives the child a network namespace, which has no name and ends with its last user.
	HasNamespace bool
	// Stdin is nil for the null device.
	Stdin *os.File
}

// Usage is the resource use of a process since its start.
type Usage struct {
	CPUTime     time.Duration
	MaxRSSBytes uint64
}

// Process is a child. It is safe for concurrent use.
type Process struct {
	command *exec.Cmd
	logPath string
	exited  chan struct{}

	usageMutex sync.Mutex
	usage      Usage
}

// Start starts a child that gets SIGKILL when this process ends, even while the child is stopped.
func Start(options Options) (*Process, error) {
	logFile, err := os.OpenFile(options.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(options.Path, options.Arguments...)
	command.Stdout, command.Stderr = logFile, logFile
	if options.Stdin != nil {
		command.Stdin = options.Stdin
	}
	command.Env = append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", min(options.MaxProcs, runtime.GOMAXPROCS(0))))
	// In its own process group, the child does not get the terminal's SIGINT before the parent acts.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	if options.HasNamespace {
		command.SysProcAttr.Cloneflags = syscall.CLONE_NEWNET
	}
	started := make(chan error)
	getForkThread(options.NiceIncrement) <- func() { started <- command.Start() }
	if err := <-started; err != nil {
		return nil, err
	}
	p := &Process{command: command, logPath: options.LogPath, exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // DescribeExit reports the result
		close(p.exited)
	}()
	return p, nil
}

// PID returns the process ID.
func (p *Process) PID() int { return p.command.Process.Pid }

// IsAlive reports whether the child is running or stopped. A nil Process is not alive.
func (p *Process) IsAlive() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// SendSignal has no effect after the child has exited.
func (p *Process) SendSignal(signal syscall.Signal) { _ = p.command.Process.Signal(signal) }

// Terminate sends signal, and SIGKILL after terminateTimeout, and waits for the child to exit.
func (p *Process) Terminate(signal syscall.Signal) {
	defer time.AfterFunc(terminateTimeout, func() { p.SendSignal(syscall.SIGKILL) }).Stop()
	p.ReadUsage()
	p.SendSignal(signal)
	p.SendSignal(syscall.SIGCONT)
	<-p.exited
}

// ReadUsage returns the current usage, or the last one read if the child has exited. The usage that
// wait4 reports is no substitute: its peak RSS includes the parent's at the time of the fork.
func (p *Process) ReadUsage() Usage {
	p.usageMutex.Lock()
	defer p.usageMutex.Unlock()
	if proc, err := procfs.NewProc(p.PID()); err == nil && p.IsAlive() {
		// Both reads fail, and yield zeros, only if the child exits meanwhile.
		stat, _ := proc.Stat()
		status, _ := proc.NewStatus()
		p.usage.CPUTime = max(p.usage.CPUTime, time.Duration(stat.CPUTime()*float64(time.Second)))
		p.usage.MaxRSSBytes = max(p.usage.MaxRSSBytes, status.VmHWM)
	}
	return p.usage
}

// DescribeExit waits for the child to exit. It returns the exit status and an excerpt of the log:
// the start of a Go panic, or else the end.
func (p *Process) DescribeExit() string {
	<-p.exited
	state := p.command.ProcessState
	log, err := os.ReadFile(p.logPath)
	if err != nil || state.ExitCode() <= 0 {
		return state.String()
	}
	start := max(bytes.LastIndex(log, []byte("panic: ")), bytes.LastIndex(log, []byte("fatal error: ")))
	if start < 0 {
		start = max(len(log)-logExcerptBytes, 0)
	}
	return fmt.Sprintf("%v\n%s", state, bytes.TrimSpace(log[start:min(start+logExcerptBytes, len(log))]))
}
