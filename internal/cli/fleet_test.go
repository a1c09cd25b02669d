package cli_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pgfanout/testbed/topology"
)

func TestDashboardQueriesReturnSeries(t *testing.T) {
	t.Parallel()
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	text, err := os.ReadFile("../../deploy/grafana/dashboard.json")
	topology.RequireNoError(t, err)
	topology.RequireNoError(t, json.Unmarshal(text, &dashboard))
	binary, _, err := topology.FindProgram("prometheus")
	topology.RequireNoError(t, err)

	top := topology.CreateForTest(t, newOptions(itemSchema))
	var addresses [3]string // of the relay, the applier and Prometheus
	for index := range addresses {
		addresses[index], err = top.ReserveAddress()
		topology.RequireNoError(t, err)
	}
	top.Relays[0].Keys = topology.Keys{"metrics_address": addresses[0]}
	top.Subscribers[0].Keys = topology.Keys{"metrics_address": addresses[1]}
	topology.RequireNoError(t, top.WriteConfig())
	topology.RequireNoError(t, top.StartDaemons(t.Context()))
	configPath := filepath.Join(top.Directory, "prometheus.yml")
	topology.RequireNoError(t, os.WriteFile(configPath, fmt.Appendf(nil,
		"scrape_configs: [{job_name: pgfanout, scrape_interval: 1s, static_configs: [{targets: [%q, %q]}]}]", addresses[0], addresses[1]), 0o600))
	topology.RequireNoError(t, top.AddDaemon("prometheus", binary,
		"--config.file", configPath, "--storage.tsdb.path", filepath.Join(top.Directory, "series"), "--web.listen-address", addresses[2]).Start())

	queryCount := 0
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queryCount++
			query := strings.ReplaceAll(target.Expr, "$__rate_interval", "1m")
			topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(context.Context) error { return requireSeries(addresses[2], query) }))
		}
	}
	if expected := strings.Count(string(text), `"expr"`); queryCount != expected {
		t.Errorf("expected %d queries, actual %d", expected, queryCount)
	}
}

func requireSeries(address, query string) error {
	response, err := http.PostForm("http://"+address+"/api/v1/query", url.Values{"query": {query}})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var body struct {
		Error string
		Data  struct{ Result []json.RawMessage }
	}
	if err := json.NewDecoder(response.Body).Decode(&body); err != nil || len(body.Data.Result) > 0 {
		return err
	}
	return fmt.Errorf("query %s: expected a series, actual none and error %q", query, body.Error)
}

func TestResyncLostCopiesOnlyLostSubscriptions(t *testing.T) {
	t.Parallel()
	options := newOptions(itemSchema)
	publications := options.Subscriptions[0].Publications
	options.Subscriptions = nil
	for _, name := range []string{"unreachable", "first", "healthy", "second"} {
		options.Subscriptions = append(options.Subscriptions, topology.Subscription{Name: name, Publications: publications})
	}
	top := topology.StartForTest(t, options)
	if output := top.MustRunCommand(t, "resync", "--lost"); !strings.Contains(output, "lost subscriptions: 0;") {
		t.Errorf("expected no lost subscription, actual %q", output)
	}
	top.Publisher.MustExec(t, "UPDATE pgfanout.slots SET state = 'lost', lost_reason = 'test' WHERE name <> 'healthy'")
	for _, name := range []string{"unreachable", "first", "second"} {
		top.RequireState(t, name, "lost")
		top.GetSubscriber(name).Applier.Kill()
	}
	topology.RequireNoError(t, top.Subscribers[0].Drop(t.Context()))
	top.Publisher.MustExec(t, "INSERT INTO item (id) VALUES (1000)")

	result, err := top.RunCommand(t.Context(), "resync", "--lost")
	topology.RequireNoError(t, err)
	if result.ExitCode != 1 || !strings.Contains(result.Stdout, "lost subscriptions: 3; with a new slot: 2") ||
		strings.Contains(result.Stdout, "healthy") || !strings.Contains(result.Stderr, "pgfanout resync unreachable: ") {
		t.Fatalf("expected two new slots and one failure, actual %+v", result)
	}
	for _, name := range []string{"first", "second"} {
		topology.RequireNoError(t, top.GetSubscriber(name).Applier.Start())
	}
	top.RequireConverged(t, top.Subscribers[1:]...)
}
