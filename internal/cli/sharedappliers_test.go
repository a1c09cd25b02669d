package cli_test

import (
	"bytes"
	"context"
	"os"
	"os/signal"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"pgfanout/internal/cli"
	"pgfanout/testbed/topology"
)

// panicVariable makes the test binary act as pgfanout. It panics at the first log line that has the variable's value.
const panicVariable = "PGFANOUT_TEST_PANIC_TEXT"

func TestMain(m *testing.M) {
	if text := os.Getenv(panicVariable); text != "" {
		ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
		_ = os.Setenv(panicVariable, "\n\n") // no line of a child has it
		os.Exit(cli.Run(ctx, os.Args[1:], os.Stdout, &panickingWriter{text: []byte(text)}))
	}
	m.Run()
}

type panickingWriter struct {
	text        []byte
	hasPanicked atomic.Bool
}

func (w *panickingWriter) Write(line []byte) (int, error) {
	if bytes.Contains(line, w.text) && !w.hasPanicked.Swap(true) {
		panic("test panic")
	}
	return os.Stderr.Write(line)
}

func TestSharedProcessIsolatesItsAppliers(t *testing.T) {
	t.Parallel()
	options := newOptions(itemSchema)
	options.Subscriptions = append(options.Subscriptions, topology.Subscription{Name: "failing", Publications: []string{"everything"}})
	top := topology.CreateForTest(t, options)
	replica, failing := top.Subscribers[0], top.Subscribers[1]
	metricsAddress, err := top.ReserveAddress()
	topology.RequireNoError(t, err)
	failing.Keys["metrics_address"] = metricsAddress
	topology.RequireNoError(t, top.WriteConfig())
	shared := top.AddCommand("shared", "up", "--shared-appliers")
	shared.Options.Path, err = os.Executable()
	topology.RequireNoError(t, err)
	shared.Options.Environment = []string{panicVariable + "=a batch failed"}
	topology.RequireNoError(t, top.Relays[0].Start())
	topology.RequireNoError(t, shared.Start())
	top.RequireConverged(t)
	const backendSQL = "SELECT min(backend_start)::text FROM pg_stat_activity WHERE application_name = 'pgfanout apply replica'"
	backendStart := replica.MustQueryText(t, backendSQL)

	failing.MustExec(t, "INSERT INTO item VALUES (1)")
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (1)")
	waitForLog(t, shared, "panic: test panic")
	waitForStart(t, shared, "apply failing", 1)
	top.RequireState(t, "failing", "conflict")
	if _, body := readEndpoint(t, metricsAddress, "/readyz"); body != "conflict\n" {
		t.Errorf("/readyz of the new process: expected conflict, actual %q", body)
	}
	failing.MustExec(t, "DELETE FROM item")
	top.RequireConverged(t)

	failing.Keys["max_connections"] = 4
	topology.RequireNoError(t, top.WriteConfig())
	waitForLog(t, shared, `msg="process stopped" process="apply failing" exit_code=0`)
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (2)")
	top.RequireConverged(t)
	waitForStart(t, shared, "apply failing", 1) // it has returned to the shared process
	if actual := replica.MustQueryText(t, backendSQL); actual != backendStart || strings.Count(shared.ReadLog(), "msg=starting subscription=replica") != 1 {
		t.Errorf("expected the other applier to keep its connection of %s, actual %s", backendStart, actual)
	}
	topology.RequireNoError(t, shared.Stop(t.Context()))
}
