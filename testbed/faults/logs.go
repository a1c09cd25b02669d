package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"

	"pgfanout/testbed/topology"
)

var (
	crashPattern = regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: )`)
	stopPattern  = regexp.MustCompile(`(?m)^.*\bstate=(conflict|blocked|lost)\b.*$`)

	// The causes of the stops that a scenario can permit.
	injectedStopPattern   = regexp.MustCompile(`history\.conflict`)
	missingStandbyPattern = regexp.MustCompile(`synchronous.standby`)
)

// effectsByLogText names the effects that only a daemon's log shows.
var effectsByLogText = map[string]string{
	"continuing a transaction that was written ahead": "transaction was written ahead of its commit",
	"rolling back prepared transactions":              "prepared transactions were rolled back for DDL or a copy",
	"continuing a copy that was compared or inserted": "copy took over the work that ran beside the stream",
	"early insertion of the copied rows is undone":    "work of a copy beside the stream was undone",
}

const activitySQL = `SELECT coalesce(string_agg(concat_ws(' | ', pid, application_name, state, wait_event, backend_xid,
	pg_blocking_pids(pid), left(query, 200)), E'\n'), '') || E'\nprepared: ' || array(SELECT gid FROM pg_prepared_xacts)::text
	FROM pg_stat_activity WHERE backend_type = 'client backend'`

// readNewLog returns the output of a daemon since the previous call.
func (c *cluster) readNewLog(daemon *topology.Daemon) string {
	log := daemon.ReadLog()
	offset := c.logOffsets[daemon]
	c.logOffsets[daemon] = len(log)
	return log[offset:]
}

// checkLogs finds crashes, and stops without cause that were too brief for a status to show.
func (c *campaign) checkLogs() (err error) {
	logs := map[*topology.Daemon]string{}
	for _, daemon := range c.ListDaemons() {
		logs[daemon] = c.readNewLog(daemon)
		for text, effect := range effectsByLogText {
			for range strings.Count(logs[daemon], text) {
				c.countEffect(effect)
			}
		}
		if match := crashPattern.FindStringIndex(logs[daemon]); match != nil {
			err = errors.Join(err, fmt.Errorf("%s crashed:\n%.4000s", daemon.Name, logs[daemon][match[0]:]))
		}
	}
	for index, subscriber := range c.Subscribers {
		for _, match := range stopPattern.FindAllStringSubmatch(logs[subscriber.Applier]+logs[c.spareAppliers[index]], -1) {
			if !c.isStopPermitted(index, match[1], match[0]) {
				err = errors.Join(err, fmt.Errorf("%s stopped without cause: %s", subscriber.Name, match[0]))
			}
		}
	}
	return err
}

// isStopPermitted reports whether the round's scenario explains the state conflict, blocked or lost.
func (c *campaign) isStopPermitted(index int, state, cause string) bool {
	if state == "lost" {
		return c.mayBeLost[index]
	}
	if c.isRewound[index] && c.subscriptions[index].KeepsPartitions && keptRowsStopPattern.MatchString(cause) {
		return true
	}
	return c.permittedStops[index] != nil && c.permittedStops[index].MatchString(cause)
}

// dumpDiagnostics logs the status and the subscribers' sessions, and makes the daemons write their
// goroutines to their logs and exit.
func (c *campaign) dumpDiagnostics(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	result, _ := c.RunCommand(ctx, "status") // diagnostics are best effort
	c.logf("status:\n%s%s", result.Stdout, result.Stderr)
	for _, subscriber := range c.Subscribers {
		activity, _ := topology.QueryValue[string](ctx, subscriber.GetDSN(), activitySQL)
		_ = os.MkdirAll(c.options.OutputDirectory, 0o755)
		_ = os.WriteFile(filepath.Join(c.options.OutputDirectory, subscriber.Name+"-activity.txt"), []byte(activity), 0o644)
	}
	for _, daemon := range c.ListDaemons() {
		if daemon.IsRunning() && daemon != c.coordinator.Daemon {
			_ = syscall.Kill(daemon.GetPID(), syscall.SIGQUIT)
			_, _ = daemon.Wait(ctx)
		}
	}
}

func (c *campaign) saveLogs() error {
	paths := map[string]string{}
	for _, hosts := range c.listHostPairs() {
		for index, server := range hosts.servers {
			paths[fmt.Sprintf("%s-%d", hosts.database.DatabaseName, index)] = server.LogPath
		}
	}
	for _, daemon := range c.ListDaemons() {
		paths[daemon.Name] = daemon.Options.LogPath
	}
	err := os.MkdirAll(c.options.OutputDirectory, 0o755)
	for name, path := range paths {
		if content, readErr := os.ReadFile(path); readErr == nil { // a daemon that never ran has no log
			err = errors.Join(err, os.WriteFile(filepath.Join(c.options.OutputDirectory, name+".log"), content, 0o644))
		}
	}
	return err
}
