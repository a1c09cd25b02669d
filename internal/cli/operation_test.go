package cli_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"pgfanout/testbed/topology"
)

func TestDumpPrintsTheSameRangeFromARelayAndFromItsFiles(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newOptions(itemSchema))
	start := top.Publisher.MustQueryText(t, "SELECT pg_current_wal_insert_lsn()")
	top.Publisher.MustExec(t, `INSERT INTO item VALUES (1, 1, 'a"b'), (2, 1, NULL)`)
	top.Publisher.MustExec(t, "BEGIN; UPDATE item SET id = 3 WHERE id = 2; PREPARE TRANSACTION 'payment'")
	top.Publisher.MustExec(t, "COMMIT PREPARED 'payment'")
	top.Publisher.MustExec(t, "DELETE FROM item WHERE id = 1; TRUNCATE item")
	requireCommand(t, top, "wait --timeout 2m", 0)

	output := requireCommand(t, top, "dump --from "+start, 0,
		`"table":"public.item","new":{"id":"1","note":"a\"b","region":"1"}`, `"old":{"id":"2"},"new":{"id":"3","note":null,"region":"1"}`, `"gid":"payment"`)
	lines := slices.DeleteFunc(decodeLines[struct{ Type, LSN string }](t, output), func(line struct{ Type, LSN string }) bool { return line.Type == "schema" })
	var types []string
	for _, line := range lines {
		types = append(types, line.Type)
	}
	actual := strings.Join(types, " ")
	expected := "commit insert insert prepare update commit_prepared commit delete truncate"
	if actual != expected {
		t.Fatalf("expected %s, actual %s", expected, actual)
	}
	for arguments, expectedCount := range map[string]int{"--lsn " + lines[3].LSN: 2, "--from " + start + " --to " + lines[5].LSN: 6} {
		if actual := requireCommand(t, top, "dump "+arguments, 0); strings.Count(actual, "\n") != expectedCount {
			t.Errorf("%s: expected %d lines, actual:\n%s", arguments, expectedCount, actual)
		}
	}
	requireCommand(t, top, "dump --lsn "+start, 1, "no transaction has the LSN")
	requireCommand(t, top, "dump --lsn 0/1", 1, "outside the change log")

	topology.RequireNoError(t, top.Relays[0].Stop(t.Context()))
	requireCommand(t, top, "dump --from "+start, 0, output)
	requireCommand(t, top, "status --json", 6, `"state":"unreachable"`, `"name":"replica","state":"disconnected"`)
	requireCommand(t, top, "wait --timeout 100ms", 6, "no relay is reachable")
}

// waitForStart returns the PID of the given start, counted from 1, of a child of `up`.
func waitForStart(t *testing.T, up *topology.Daemon, process string, startCount int) (pid int) {
	t.Helper()
	pattern := regexp.MustCompile(`msg="process started" process="` + process + `" pid=(\d+)`)
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(context.Context) (err error) {
		matches := pattern.FindAllStringSubmatch(up.ReadLog(), -1)
		if len(matches) != startCount {
			return fmt.Errorf("%s: expected %d starts, actual %d", process, startCount, len(matches))
		}
		pid, err = strconv.Atoi(matches[startCount-1][1])
		return err
	}))
	return pid
}

func waitForLog(t *testing.T, daemon *topology.Daemon, expected string) {
	t.Helper()
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(context.Context) error {
		if !strings.Contains(daemon.ReadLog(), expected) {
			return fmt.Errorf("expected %s in the log", expected)
		}
		return nil
	}))
}

func TestUpRestartsProcessesAndFollowsTheFile(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newOptions(itemSchema))
	up := top.AddCommand("up", "up")
	topology.RequireNoError(t, up.Start())
	top.RequireConverged(t)
	topology.RequireNoError(t, syscall.Kill(waitForStart(t, up, "apply replica", 1), syscall.SIGKILL))
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (1)")
	top.RequireConverged(t)

	topology.RequireNoError(t, os.WriteFile(top.ConfigPath, []byte("[[relay"), 0o600))
	waitForLog(t, up, "the running processes are unchanged")
	_, err := top.AddSubscriber(t.Context(), topology.Subscription{Name: "second", Publications: []string{"everything"}})
	topology.RequireNoError(t, err)
	top.RequireConverged(t)

	top.Subscribers = top.Subscribers[:1]
	topology.RequireNoError(t, top.WriteConfig())
	waitForLog(t, up, `msg="process stopped" process="apply second" exit_code=0`)
	requireCommand(t, top, "drop secnod", 1, "no reachable relay has a slot of that name")
	requireCommand(t, top, "drop second", 0, "dropped slot second")
	requireCommand(t, top, "status", 0, "streaming")

	pids := []int{waitForStart(t, up, "relay relay1", 1), waitForStart(t, up, "apply replica", 2)}
	topology.RequireNoError(t, up.Stop(t.Context()))
	for _, pid := range pids {
		if syscall.Kill(pid, 0) == nil {
			t.Errorf("process %d outlives its supervisor", pid)
		}
	}
}

func readEndpoint(t *testing.T, address, path string) (statusCode int, body string) {
	t.Helper()
	response, err := http.Get("http://" + address + path)
	topology.RequireNoError(t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	topology.RequireNoError(t, err)
	return response.StatusCode, string(data)
}

func TestAlertRulesAndTheManualNameExistingMetrics(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newOptions(itemSchema))
	relayAddress, err := top.ReserveAddress()
	topology.RequireNoError(t, err)
	applierAddress, err := top.ReserveAddress()
	topology.RequireNoError(t, err)
	top.Relays[0].Keys = topology.Keys{"metrics_address": relayAddress}
	top.Subscribers[0].Keys = topology.Keys{"metrics_address": applierAddress}
	_, err = top.AddConsumer(t.Context(), "reports", top.Subscribers[0].Publications...)
	topology.RequireNoError(t, err)
	topology.RequireNoError(t, top.StartDaemons(t.Context()))
	top.RequireConverged(t)
	var metrics string
	for _, address := range []string{relayAddress, applierAddress} {
		if statusCode, body := readEndpoint(t, address, "/readyz"); statusCode != http.StatusOK {
			t.Errorf("%s/readyz: actual %d %s", address, statusCode, body)
		}
		_, body := readEndpoint(t, address, "/metrics")
		metrics += body
	}
	for _, path := range []string{"../../deploy/prometheus/alerts.yml", "../../docs/monitoring.md"} {
		text, err := os.ReadFile(path)
		topology.RequireNoError(t, err)
		for _, name := range regexp.MustCompile(`pgfanout_[a-z_]+`).FindAllString(string(text), -1) {
			if !strings.Contains(metrics, "# TYPE "+name+" ") {
				t.Errorf("%s names the metric %s, which no daemon exports", path, name)
			}
		}
	}
}
