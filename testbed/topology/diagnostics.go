package topology

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

// dumpTimeout limits the wait for the stacks of one process, and for the sessions of one server.
const dumpTimeout = 10 * time.Second

const sessionsSQL = `SELECT coalesce(string_agg(concat_ws(' | ', pid, application_name, state, wait_event, pg_blocking_pids(pid),
	now() - query_start, left(regexp_replace(query, '\s+', ' ', 'g'), 200)), E'\n' ORDER BY pid), '')
	FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND backend_type IN ('client backend', 'walsender')`

var (
	// ownFramePattern matches a function of this module in a stack.
	ownFramePattern = regexp.MustCompile(`(?m)^(pgfanout/|main\.)`)
	// stackNoisePattern matches the frames of Go's runtime, and the registers of the other frames.
	stackNoisePattern = regexp.MustCompile(`(?m)^runtime\..*\n\t.*\n?| \+0x\w+( fp=.*)?$`)
)

// DumpState returns the sessions of each server, and the goroutines of each running daemon. It terminates the daemons.
func (t *Topology) DumpState() string {
	var dump strings.Builder
	t.mutex.Lock()
	servers := slices.Clone(t.servers)
	t.mutex.Unlock()
	for _, server := range servers {
		ctx, cancel := context.WithTimeout(context.Background(), dumpTimeout)
		sessions, err := QueryValue[string](ctx, server.GetDSN("postgres"), sessionsSQL)
		cancel()
		if err != nil {
			sessions = err.Error()
		}
		fmt.Fprintf(&dump, "-- sessions of PostgreSQL on port %d (PID, application, state, wait event, blockers, duration, query)\n%s\n", server.Port, sessions)
	}
	for _, daemon := range t.ListDaemons() {
		state := daemon.current.Load().DescribeState()
		fmt.Fprintf(&dump, "-- goroutines of %s (%s)\n%s\n", daemon.Name, state, daemon.dumpGoroutines())
	}
	return dump.String()
}

// CloseWithError is Close for a run that ended with err, which may be nil. It adds the result of DumpState to a failure.
func (t *Topology) CloseWithError(err error) error {
	if err != nil && !errors.Is(err, context.Canceled) {
		err = fmt.Errorf("%w\n%s", err, t.DumpState())
	}
	return errors.Join(err, t.Close())
}

// dumpGoroutines terminates a running daemon with SIGQUIT, and returns the stacks that it has written to its log.
func (d *Daemon) dumpGoroutines() string {
	if !d.IsRunning() {
		return ""
	}
	ctx, cancel := context.WithTimeout(context.Background(), dumpTimeout)
	defer cancel()
	logSize := len(d.ReadLog())
	_, _ = d.current.Load().Stop(ctx, syscall.SIGQUIT) // after a timeout the stacks are missing
	return shortenStacks(d.ReadLog()[logSize:])
}

// shortenStacks returns the goroutines in a process's output that run code of this module.
func shortenStacks(output string) string {
	stacks := slices.DeleteFunc(strings.Split(output, "\n\n"), func(stack string) bool { return !ownFramePattern.MatchString(stack) })
	return stackNoisePattern.ReplaceAllString(strings.Join(stacks, "\n\n"), "")
}
