package main

import (
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"pgfanout/testbed/history"
	"pgfanout/testbed/load"
	"pgfanout/testbed/pgserver"
)

func runCommand(t *testing.T, arguments ...string) error {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetErr(io.Discard)
	return root.ExecuteContext(t.Context())
}

func TestInvalidArgumentsAreRefusedBeforeConnecting(t *testing.T) {
	dsn := "host=" + t.TempDir()
	for arguments, expected := range map[string]string{
		"compare --publisher DSN orders": `"subscriber" not set`,
		"setup":                          "at least one of the flags",
		"setup --publisher DSN --workload absent":     "absent",
		"load --publisher DSN --workload absent":      "absent",
		"faults --only (":                             "missing closing )",
		"faults --features absent":                    `--features: "absent" is not one of`,
		"faults setup --dsn DSN --publication absent": `--publication "absent" is not one of`,
		"find-postgres newest":                        "invalid syntax",
	} {
		err := runCommand(t, strings.Fields(strings.ReplaceAll(arguments, "DSN", dsn))...)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: expected an error with %q, actual %v", arguments, expected, err)
		}
	}
}

func TestParseSubscriber(t *testing.T) {
	const dsn = "postgres://first:5432,second:5433/orders"
	for description, expected := range map[string]history.Subscriber{
		"a,all":                   {Name: "a", Publication: "all", IsTwoPhase: true},
		"b,all,one_phase,keep":    {Name: "b", Publication: "all", KeepsPartitions: true},
		"keep,payments":           {Name: "keep", Publication: "payments", IsTwoPhase: true},
		"c,all,coalesce,payments": {Name: "c", Publication: "all", IsTwoPhase: true, HasPayments: true, IsCoalescing: true},
	} {
		actual, err := parseSubscriber(description + ":" + dsn)
		if err != nil || actual.DSN != dsn || !reflect.DeepEqual(actual.Subscriber, expected) {
			t.Errorf("%s: expected %+v, actual %+v, error %v", description, expected, actual, err)
		}
	}
	for _, specification := range []string{"", "a,all", "a:" + dsn, "a,all,two_phase:" + dsn} {
		if _, err := parseSubscriber(specification); err == nil {
			t.Errorf("%q: expected an error", specification)
		}
	}
}

func TestFeaturesFlag(t *testing.T) {
	for flag, expected := range map[string][]history.Feature{
		"":            history.Features,
		"--features=": nil,
		"--features=" + string(history.Features[1]): history.Features[1:2],
	} {
		command := &cobra.Command{}
		parseFeatures := addFeaturesFlag(command, history.Features)
		if err := command.ParseFlags(strings.Fields(flag)); err != nil {
			t.Fatal(err)
		}
		if actual, err := parseFeatures(); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("%q: expected %v, actual %v, error %v", flag, expected, actual, err)
		}
	}
}

func TestRatePrinterReportsEachInterval(t *testing.T) {
	var output strings.Builder
	command := &cobra.Command{}
	command.SetErr(&output)
	printRate := newRatePrinter(command)
	printRate(load.Counts{Committed: 100, Elapsed: time.Second})
	printRate(load.Counts{Committed: 700, Elapsed: 3 * time.Second})
	if expected := "   1 s: 100 txn/s committed\n   3 s: 300 txn/s committed\n"; output.String() != expected {
		t.Errorf("expected %q, actual %q", expected, output.String())
	}
}

func TestSetupLoadAndCompare(t *testing.T) {
	server := pgserver.StartForTest(t, pgserver.Options{})
	conn := server.ConnectForTest(t, "postgres")
	pgserver.MustExec(t, conn, "CREATE DATABASE subscriber")
	publisherFlag := "--publisher=" + server.GetDSN("postgres")
	subscriberFlag := "--subscriber=" + server.GetDSN("subscriber")
	requireSuccess := func(arguments ...string) {
		t.Helper()
		if err := runCommand(t, arguments...); err != nil {
			t.Fatalf("%s: %v", arguments[0], err)
		}
	}
	requireSuccess("setup", "--workload=pgbench", publisherFlag, subscriberFlag)
	pgserver.MustExec(t, conn, "CREATE PUBLICATION compared FOR TABLE pgbench_history")
	requireSuccess("compare", publisherFlag, subscriberFlag, "compared")
	requireSuccess("load", "--workload=pgbench", publisherFlag, "--transactions=20", "--connections=2", "--two-phase-share=0")
	if rowCount := pgserver.MustQueryValue[int](t, conn, "SELECT count(*) FROM pgbench_history"); rowCount != 20 {
		t.Errorf("pgbench_history: expected 20 rows, actual %d", rowCount)
	}
	if err := runCommand(t, "compare", publisherFlag, subscriberFlag, "compared"); err == nil || !strings.Contains(err.Error(), "pgbench_history") {
		t.Errorf("compare: expected a difference in pgbench_history, actual %v", err)
	}
}
