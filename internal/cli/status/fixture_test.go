package status_test

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"pgfanout/internal/cli/status"
	"pgfanout/internal/format/failure"
	"pgfanout/testbed/topology"
)

const (
	subscriptionName = "warehouse"
	tableSQL         = "CREATE TABLE item (id int PRIMARY KEY, note text)"
	publicationSQL   = "INSERT INTO item SELECT generate_series(1, 1000), 'original'; CREATE PUBLICATION slice FOR TABLE item"
)

func newOptions() topology.Options {
	return topology.Options{
		Schema: tableSQL, PublisherSQL: publicationSQL,
		Subscriptions: []topology.Subscription{{Name: subscriptionName, Publications: []string{"slice"}, Keys: topology.Keys{"schema_changes": "none"}}},
	}
}

func startReplication(t *testing.T) (*topology.Topology, *topology.Subscriber) {
	t.Parallel()
	top := topology.StartForTest(t, newOptions())
	return top, top.Subscribers[0]
}

// requireFailure waits until status shows a failure with the expected code, and returns the subscription.
func requireFailure(t *testing.T, top *topology.Topology, expected failure.Code) (actual status.Subscription) {
	t.Helper()
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
		result, err := top.RunCommand(ctx, "status", "--json")
		if err != nil {
			return err
		}
		var report status.Report
		if err := json.Unmarshal([]byte(result.Stdout), &report); err != nil {
			return err
		}
		actual = report.Subscriptions[0]
		if result.ExitCode == 0 || actual.Failure == nil || actual.Failure.Code != expected {
			return fmt.Errorf("status: expected failure %s, actual %+v", expected, result)
		}
		return nil
	}))
	return actual
}

func requireWaitFails(t *testing.T, top *topology.Topology, arguments ...string) {
	t.Helper()
	result, err := top.RunCommand(t.Context(), append([]string{"wait", "--timeout", "2s"}, arguments...)...)
	if err != nil || result.ExitCode == 0 {
		t.Fatalf("wait %q: expected a nonzero exit code, actual %+v, error %v", arguments, result, err)
	}
}

// requireWaitIsTrue compares the subscriber with its slice as soon as wait has succeeded.
func requireWaitIsTrue(t *testing.T, top *topology.Topology) {
	t.Helper()
	top.MustRunCommand(t, "wait", "--timeout", "1m")
	topology.RequireNoError(t, top.CompareSlices(t.Context()))
}

func requireSubstring(t *testing.T, actual, expected string) {
	t.Helper()
	if !strings.Contains(actual, expected) {
		t.Fatalf("expected %q in %q", expected, actual)
	}
}

func setServerSetting(t *testing.T, database topology.Database, name, value string) {
	database.MustExec(t, fmt.Sprintf("ALTER SYSTEM SET %s = '%s'", name, value))
	database.MustExec(t, "SELECT pg_reload_conf()")
}
