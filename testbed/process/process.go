// Package process runs child processes that terminate with their parent, injects signals into
// their process trees and reads their resource usage from /proc. It requires Linux.
package process

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"time"
)

// Options describes a child process.
type Options struct {
	Path      string
	Arguments []string
	// Environment is added to the parent's environment.
	Environment []string
	// Directory is the working directory; empty selects the parent's.
	Directory string
	// LogPath is the file to which standard output and standard error are appended.
	LogPath string
	// Credential is the user that runs the process; nil selects the parent's.
	Credential *syscall.Credential
	// ParentDeathSignal is sent to the process when its parent exits; 0 selects SIGKILL.
	ParentDeathSignal syscall.Signal
}

// Process is one execution of a program.
type Process struct {
	command *exec.Cmd
	exited  chan struct{} // closed once command.ProcessState is set
}

// Start starts a process in its own process group, so that only the parent receives Ctrl-C.
func Start(options Options) (*Process, error) {
	logFile, err := os.OpenFile(options.LogPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	if options.ParentDeathSignal == 0 {
		options.ParentDeathSignal = syscall.SIGKILL
	}
	command := exec.Command(options.Path, options.Arguments...)
	command.Env = append(os.Environ(), options.Environment...)
	command.Dir = options.Directory
	command.Stdout = logFile
	command.Stderr = logFile
	// With sched_autogroup_enabled, Linux divides CPU time equally among sessions, and each PostgreSQL backend
	// has its own. Without Setsid, all daemons together would get the share of one backend.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: options.ParentDeathSignal, Credential: options.Credential}
	p := &Process{command: command, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// Linux sends the parent death signal when the creating thread exits.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		started <- err
		if err == nil {
			_ = command.Wait() // the result is in ProcessState
			close(p.exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", options.Path, err)
	}
	return p, nil
}

// GetPID returns the process identifier.
func (p *Process) GetPID() int { return p.command.Process.Pid }

// IsRunning reports whether the process has not exited. It is false for a nil Process.
func (p *Process) IsRunning() bool {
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

// Wait waits for the process to exit and returns its exit code, which is -1 after a fatal signal.
func (p *Process) Wait(ctx context.Context) (int, error) {
	select {
	case <-p.exited:
		return p.command.ProcessState.ExitCode(), nil
	case <-ctx.Done():
		return 0, fmt.Errorf("wait for the exit of %s (PID %d): %w", p.command.Path, p.GetPID(), ctx.Err())
	}
}

// Stop resumes the process, sends it the signal and returns its exit code. If ctx expires first,
// Stop kills the process and returns an error.
func (p *Process) Stop(ctx context.Context, signal syscall.Signal) (int, error) {
	p.Resume()
	_ = p.command.Process.Signal(signal) // fails only if the process has exited
	exitCode, err := p.Wait(ctx)
	if err != nil {
		p.Kill()
	}
	return exitCode, err
}

// DescribeState returns the exit status, or the state in /proc, which is T for a paused process.
func (p *Process) DescribeState() string {
	switch {
	case p == nil:
		return "not started"
	case p.IsRunning():
		return fmt.Sprintf("state %c", readState(p.GetPID()))
	}
	return p.command.ProcessState.String()
}

// Kill sends SIGKILL to the process and its descendants, and waits until all have exited.
func (p *Process) Kill() {
	if !p.IsRunning() {
		return
	}
	// Pausing first keeps each process from reacting to the exit of another.
	pids := p.signalTree(syscall.SIGSTOP)
	for _, pid := range pids {
		_ = syscall.Kill(pid, syscall.SIGKILL)
	}
	<-p.exited
	for _, pid := range pids {
		for isAlive(pid) {
			time.Sleep(time.Millisecond)
		}
	}
}

// Pause sends SIGSTOP to the process and its descendants.
func (p *Process) Pause() { p.signalTree(syscall.SIGSTOP) }

// Resume sends SIGCONT to the process and its descendants.
func (p *Process) Resume() { p.signalTree(syscall.SIGCONT) }

// signalTree signals each process before it lists that process's children, and returns the PIDs.
func (p *Process) signalTree(signal syscall.Signal) []int {
	if !p.IsRunning() {
		return nil
	}
	pids := []int{p.GetPID()}
	for index := 0; index < len(pids); index++ {
		pid := pids[index]
		_ = syscall.Kill(pid, signal) // fails only if the process has exited
		if signal == syscall.SIGSTOP {
			waitUntilStopped(pid)
		}
		pids = append(pids, listChildren(pid)...)
	}
	return pids
}

// ReadLogTail returns the last lineCount lines of a log file, or the reason it is unreadable.
func ReadLogTail(path string, lineCount int) string {
	content, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimRight(string(content), "\n"), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}
