package topology

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"pgfanout/testbed/process"
)

// Daemon is a command line that can be started repeatedly, such as a relay or an applier. Its
// methods are safe for concurrent use, except that calls of Start must not overlap.
type Daemon struct {
	Name string
	// Options takes effect at the next Start. All executions append to Options.LogPath.
	Options process.Options

	current atomic.Pointer[process.Process] // nil before the first Start
}

// AddDaemon registers a daemon, which Close kills, without starting it. The name must be unique.
func (t *Topology) AddDaemon(name, path string, arguments ...string) *Daemon {
	daemon := &Daemon{Name: name, Options: process.Options{
		Path: path, Arguments: arguments, LogPath: filepath.Join(t.Directory, name+".log"),
	}}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.daemons = append(t.daemons, daemon)
	return daemon
}

// AddCommand registers `pgfanout ARGUMENTS -c FILE` as a daemon, without starting it.
func (t *Topology) AddCommand(name string, arguments ...string) *Daemon {
	return t.AddDaemon(name, t.Binary, append(arguments, "-c", t.ConfigPath)...)
}

// Start starts the process unless it is running.
func (d *Daemon) Start() error {
	if d.IsRunning() {
		return nil
	}
	started, err := process.Start(d.Options)
	if err == nil {
		d.current.Store(started)
	}
	return err
}

// IsRunning reports whether the process was started and has not exited.
func (d *Daemon) IsRunning() bool { return d.current.Load().IsRunning() }

// GetPID returns the PID of the latest execution. The daemon must have been started.
func (d *Daemon) GetPID() int { return d.current.Load().GetPID() }

// Kill sends SIGKILL and waits for the exit.
func (d *Daemon) Kill() { d.current.Load().Kill() }

// Pause sends SIGSTOP.
func (d *Daemon) Pause() { d.current.Load().Pause() }

// Resume sends SIGCONT.
func (d *Daemon) Resume() { d.current.Load().Resume() }

// Stop sends SIGTERM if the process is running, and returns an error unless it exits with code 0.
func (d *Daemon) Stop(ctx context.Context) error {
	if !d.IsRunning() {
		return nil
	}
	ctx, cancel := withDefaultTimeout(ctx)
	defer cancel()
	exitCode, err := d.current.Load().Stop(ctx, syscall.SIGTERM)
	if err == nil && exitCode != 0 {
		err = fmt.Errorf("%s exited with code %d after SIGTERM:\n%s", d.Name, exitCode, d.ReadLogTail())
	}
	return err
}

// Wait waits for the exit of the latest execution and returns its exit code, -1 after a fatal signal.
func (d *Daemon) Wait(ctx context.Context) (int, error) {
	ctx, cancel := withDefaultTimeout(ctx)
	defer cancel()
	return d.current.Load().Wait(ctx)
}

// ReadLog returns the output of all executions.
func (d *Daemon) ReadLog() string {
	content, _ := os.ReadFile(d.Options.LogPath) // absent before the first Start
	return string(content)
}

// ReadLogTail returns the last lines of the output.
func (d *Daemon) ReadLogTail() string { return process.ReadLogTail(d.Options.LogPath, 30) }
