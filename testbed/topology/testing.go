package topology

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/process"
)

// crashPattern matches the start of a Go crash or race report in a daemon's log.
var crashPattern = regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: )`)

// RequireNoError ends the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// CreateForTest is Create with a cleanup. The test fails if a daemon panics or reports a data
// race, and a failed test prints the end of every log and the result of DumpState.
func CreateForTest(t testing.TB, options Options) *Topology {
	t.Helper()
	pgserver.AcquirePermit(t)
	top, err := Create(t.Context(), options)
	RequireNoError(t, err)
	dumpBeforeDeadline(t, top)
	t.Cleanup(func() {
		for _, daemon := range top.ListDaemons() {
			log := daemon.ReadLog()
			if match := crashPattern.FindStringIndex(log); match != nil {
				t.Errorf("%s crashed or has a data race:\n%.16000s", daemon.Name, log[match[0]:])
			}
		}
		if t.Failed() {
			for _, daemon := range top.ListDaemons() {
				t.Logf("log of %s:\n%s", daemon.Name, daemon.ReadLogTail())
			}
			for _, server := range top.servers {
				t.Logf("log of PostgreSQL on port %d:\n%s", server.Port, process.ReadLogTail(server.LogPath, 10))
			}
			t.Log(top.DumpState())
		}
		RequireNoError(t, top.Close())
	})
	return top
}

// dumpBeforeDeadline prints the result of DumpState before the flag -timeout ends the process, which runs no cleanup.
func dumpBeforeDeadline(t testing.TB, top *Topology) {
	test, isTest := t.(*testing.T)
	if !isTest {
		return
	}
	if deadline, ok := test.Deadline(); ok {
		timer := time.AfterFunc(time.Until(deadline)-time.Second, func() { fmt.Printf("%s is about to exceed -timeout\n%s", t.Name(), top.DumpState()) })
		t.Cleanup(func() { timer.Stop() })
	}
}

// CreateOutputDirectory returns a directory that outlasts a failed test, because the failure may not repeat.
func CreateOutputDirectory(t testing.TB) string {
	directory, err := os.MkdirTemp("", "pgfanout-output-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("the output is in", directory)
		} else if err := os.RemoveAll(directory); err != nil {
			t.Error(err)
		}
	})
	return directory
}

// StartForTest is CreateForTest followed by StartDaemons.
func StartForTest(t testing.TB, options Options) *Topology {
	t.Helper()
	top := CreateForTest(t, options)
	RequireNoError(t, top.StartDaemons(t.Context()))
	return top
}

// RequireConverged waits until the given subscribers, or all if there are none, have applied
// everything, and ends the test unless they equal their slices.
func (t *Topology) RequireConverged(test testing.TB, subscribers ...*Subscriber) {
	test.Helper()
	RequireNoError(test, t.WaitUntilApplied(test.Context(), subscribers...))
	RequireNoError(test, t.CompareSlices(test.Context(), subscribers...))
}

// RequireState waits until a subscription has the given state, and returns its status.
func (t *Topology) RequireState(test testing.TB, name, state string) SubscriptionStatus {
	test.Helper()
	status, err := t.WaitForState(test.Context(), name, state)
	RequireNoError(test, err)
	return status
}

// MustRunCommand is RunCommand that ends the test unless the exit code is 0. It returns the
// standard output.
func (t *Topology) MustRunCommand(test testing.TB, arguments ...string) string {
	test.Helper()
	result, err := t.RunCommand(test.Context(), arguments...)
	if err != nil || result.ExitCode != 0 {
		test.Fatalf("pgfanout %q: exit code %d, error %v\n%s%s", arguments, result.ExitCode, err, result.Stdout, result.Stderr)
	}
	return result.Stdout
}

// MustExec is Exec that ends the test on an error.
func (d Database) MustExec(t testing.TB, sql string, arguments ...any) {
	t.Helper()
	if err := d.Exec(t.Context(), sql, arguments...); err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
}

// MustQueryText returns the only value of a query's first row as text, and "" for NULL.
func (d Database) MustQueryText(t testing.TB, sql string, arguments ...any) string {
	t.Helper()
	text, err := QueryValue[string](t.Context(), d.GetDSN(), "SELECT coalesce(("+sql+")::text, '')", arguments...)
	RequireNoError(t, err)
	return text
}

// ConnectForTest returns a connection that is closed when the test ends.
func (d Database) ConnectForTest(t testing.TB) *pgx.Conn {
	t.Helper()
	return d.Server.ConnectForTest(t, d.DatabaseName)
}

// RequirePreparedGIDs waits until the database's prepared transactions are exactly the given ones.
func (d Database) RequirePreparedGIDs(t testing.TB, gids ...string) {
	t.Helper()
	expected := slices.Sorted(slices.Values(gids))
	RequireNoError(t, WaitUntil(t.Context(), func(ctx context.Context) error {
		actual, err := d.ListPreparedGIDs(ctx)
		if err == nil && !slices.Equal(actual, expected) {
			err = fmt.Errorf("prepared transactions of %s: expected %q, actual %q", d.DatabaseName, expected, actual)
		}
		return err
	}))
}
