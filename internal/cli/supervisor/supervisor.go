// Package supervisor keeps a changing set of child processes running. It restarts a process that
// exits, with exponential backoff, and stops processes with SIGTERM. It can also run them as goroutines of its own process.
package supervisor

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os/exec"
	"runtime"
	"slices"
	"syscall"
	"time"

	"pgfanout/internal/base/isolation"
	"pgfanout/internal/base/task"
)

const (
	minimumBackoff = 100 * time.Millisecond
	maximumBackoff = 10 * time.Second
	// stableDuration is the run time after which a process restarts with minimumBackoff.
	stableDuration = 5 * time.Second
	// StopTimeout is the time between SIGTERM and SIGKILL.
	StopTimeout = 20 * time.Second
)

// Process describes a child process.
type Process struct {
	Name      string // unique among the processes of a Supervisor
	Arguments []string
	// Revision is any text; a process whose Revision changes is restarted. It is never logged.
	Revision string
}

// Supervisor runs processes of one executable. Its methods must not be called concurrently.
type Supervisor struct {
	Executable string
	Output     io.Writer // receives the standard output and standard error of all processes
	Logger     *slog.Logger
	// FinalExitCodes lists the exit codes after which a process is not restarted.
	FinalExitCodes []int
	// RunShared, unless nil, replaces the child process. After it has returned isolation.ErrAbandoned,
	// which leaks memory, the Process runs as a child for as long as its Revision stays the same.
	RunShared func(context.Context, Process) (exitCode int, err error)

	children map[string]*child
}

type child struct {
	revision string
	stop     context.CancelFunc
	done     chan struct{}
}

// SetProcesses stops the processes that are absent from processes or have a new Revision, waits for
// their exit, and starts those that are new. SetProcesses(nil) stops all.
func (s *Supervisor) SetProcesses(processes []Process) {
	retained := map[string]*child{}
	for _, process := range processes {
		if current := s.children[process.Name]; current != nil && current.revision == process.Revision {
			retained[process.Name] = current
			delete(s.children, process.Name)
		}
	}
	for _, obsolete := range s.children {
		obsolete.stop()
	}
	for _, obsolete := range s.children {
		<-obsolete.done
	}
	s.children = retained
	for _, process := range processes {
		if s.children[process.Name] == nil {
			ctx, stop := context.WithCancel(context.Background())
			started := &child{revision: process.Revision, stop: stop, done: make(chan struct{})}
			s.children[process.Name] = started
			go func() {
				defer close(started.done)
				s.superviseProcess(ctx, process)
			}()
		}
	}
}

func (s *Supervisor) superviseProcess(ctx context.Context, process Process) {
	logger := s.Logger.With("process", process.Name)
	runChild := func(ctx context.Context, process Process) (int, error) { return s.runProcess(ctx, process, logger) }
	run := s.RunShared
	if run == nil {
		run = runChild
	}
	for backoff := minimumBackoff; ; backoff = min(2*backoff, maximumBackoff) {
		startTime := time.Now()
		exitCode, err := run(ctx, process)
		if errors.Is(err, isolation.ErrAbandoned) {
			run = runChild
		}
		if ctx.Err() != nil {
			logger.Info("process stopped", "exit_code", exitCode)
			return
		}
		if slices.Contains(s.FinalExitCodes, exitCode) {
			logger.Error("process exited and will not be restarted", "exit_code", exitCode)
			return
		}
		if time.Since(startTime) >= stableDuration {
			backoff = minimumBackoff
		}
		logger.Warn("process exited", "exit_code", exitCode, "error", err, "restart_delay", backoff)
		if task.Sleep(ctx, backoff) != nil {
			return
		}
	}
}

// runProcess returns the exit code -1 if the process did not start or was ended by a signal.
func (s *Supervisor) runProcess(ctx context.Context, process Process, logger *slog.Logger) (exitCode int, err error) {
	// The kernel sends the parent-death signal when the starting thread exits, not the process.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	command := exec.CommandContext(ctx, s.Executable, process.Arguments...)
	command.Stdout = s.Output
	command.Stderr = s.Output
	command.SysProcAttr = newProcessAttributes()
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = StopTimeout
	if err := command.Start(); err != nil {
		return -1, err
	}
	logger.Info("process started", "pid", command.Process.Pid)
	err = command.Wait()
	return command.ProcessState.ExitCode(), err
}
