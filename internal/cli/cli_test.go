package cli_test

import (
	"encoding/json"
	"strings"
	"testing"

	"pgfanout/internal/cli"
	"pgfanout/testbed/topology"
)

const (
	itemSchema      = "CREATE TABLE item (id int PRIMARY KEY, region int NOT NULL DEFAULT 1, note text)"
	itemPublication = "CREATE PUBLICATION everything FOR ALL TABLES"
)

// newOptions describes a publisher of all tables, and one subscriber named replica.
func newOptions(schema string) topology.Options {
	return topology.Options{
		Schema: schema, PublisherSQL: itemPublication,
		Subscriptions: []topology.Subscription{{Name: "replica", Publications: []string{"everything"}}},
	}
}

// requireRun runs a command line in this process, and returns its standard output. Each expected
// text must be in the standard output or the standard error.
func requireRun(t *testing.T, arguments []string, expectedCode int, expectedTexts ...string) string {
	t.Helper()
	var stdout, stderr strings.Builder
	code := cli.Run(t.Context(), arguments, &stdout, &stderr)
	output := stdout.String() + stderr.String()
	if code != expectedCode {
		t.Fatalf("%q: expected exit code %d, actual %d:\n%s", arguments, expectedCode, code, output)
	}
	for _, expected := range expectedTexts {
		if !strings.Contains(output, expected) {
			t.Fatalf("%q: expected %q in:\n%s", arguments, expected, output)
		}
	}
	return stdout.String()
}

// requireCommand is requireRun for a command line without quotes, with the topology's configuration.
func requireCommand(t *testing.T, top *topology.Topology, commandLine string, expectedCode int, expectedTexts ...string) string {
	t.Helper()
	return requireRun(t, append(strings.Fields(commandLine), "-c", top.ConfigPath), expectedCode, expectedTexts...)
}

func decodeLines[T any](t *testing.T, text string) (values []T) {
	t.Helper()
	for line := range strings.Lines(text) {
		var value T
		topology.RequireNoError(t, json.Unmarshal([]byte(line), &value))
		values = append(values, value)
	}
	return values
}

func TestUsageErrorsNameTheFix(t *testing.T) {
	const sample = " -c ../config/testdata/pgfanout.toml"
	for _, test := range []struct {
		commandLine  string
		expectedCode int
		expectedText string
	}{
		{"--version", 0, "pgfanout "},
		{"completion bash", 0, "__start_pgfanout"},
		{"__complete skip" + sample + " ware", 0, "warehouse_1"},
		{"stauts", 2, "status"},
		{"apply", 2, "expected the name of one subscription"},
		{"skip billing", 2, `"lsn" not set`},
		{"skip billing --lsn 16B374D848", 2, "expected the form 16/B374D848"},
		{"dump --from 0/2 --to 0/1", 2, "--from is greater than --to"},
		{"status --log-format xml", 2, "expected text or json"},
		{"status -c absent.toml", 1, "pgfanout init"},
		{"apply warehouse" + sample, 1, "its names are: warehouse_1, billing"},
		{"apply billing" + sample, 1, "dsn is not set"},
		{"up" + sample, 1, `subscription "billing": dsn is not set`},
		{"up --machine other" + sample, 1, "assigns no process to this machine"},
	} {
		requireRun(t, strings.Fields(test.commandLine), test.expectedCode, test.expectedText)
	}
}
