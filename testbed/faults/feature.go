package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"pgfanout/internal/base/task"
	"pgfanout/testbed/history"
	"pgfanout/testbed/topology"
)

// The features that a campaign adds to those of the workload.
const (
	// FeatureOptions gives schema_changes, busy_wait, max_copy_rate, removed_partitions and coalesce_resolved_prepares
	// other values than their defaults. The seed selects the last two.
	FeatureOptions history.Feature = "options"
	// FeatureSettings gives the role of the daemons and commands roleSettings.
	FeatureSettings history.Feature = "settings"
	// FeatureWaits runs `pgfanout wait` continuously, and records each success as a claim.
	FeatureWaits history.Feature = "waits"
	// FeatureTriggers runs triggersSQL on one subscriber.
	FeatureTriggers history.Feature = "triggers"
	// FeatureCopyDSN sets publisher.copy_dsn to both hosts of the publisher, if Options.HasStandby.
	FeatureCopyDSN history.Feature = "copy-dsn"
)

// Features lists all features.
var Features = append([]history.Feature{FeatureOptions, FeatureSettings, FeatureWaits, FeatureTriggers, FeatureCopyDSN}, history.Features...)

const (
	// roleName is the role of the daemons and commands on every server.
	roleName     = "replicator"
	waitInterval = 300 * time.Millisecond
)

var roleSettings = []string{
	"DateStyle = 'SQL, DMY'", "IntervalStyle = sql_standard", "TimeZone = 'Asia/Shanghai'", "extra_float_digits = -3", "bytea_output = escape",
	"search_path = history", "synchronous_commit = off", "default_transaction_isolation = serializable", "statement_timeout = '200ms'",
	"lock_timeout = '10ms'", "idle_in_transaction_session_timeout = '200ms'",
}

func (o *Options) hasFeature(feature history.Feature) bool {
	return slices.Contains(o.Features, feature)
}

// enableFeatures starts the features that need the current release.
func (c *campaign) enableFeatures(ctx context.Context) (err error) {
	c.recorder.SetFeatures(slices.DeleteFunc(slices.Clone(c.options.Features), func(feature history.Feature) bool {
		return feature == history.FeatureAttachedPartitions && c.subscriptions[region2Index].KeepsPartitions
	}))
	if c.options.hasFeature(FeatureSettings) {
		var sql string
		for _, setting := range roleSettings {
			sql += "ALTER ROLE " + roleName + " SET " + setting + ";"
		}
		for _, hosts := range c.listHostPairs() {
			err = errors.Join(err, c.waitUntil(ctx, func(ctx context.Context) error { return hosts.database.Exec(ctx, sql) }))
		}
	}
	if c.options.hasFeature(FeatureCopyDSN) && c.options.HasStandby {
		for _, view := range append(slices.Collect(maps.Values(c.views)), c.Topology) {
			keys := view.Keys["publisher"].(topology.Keys)
			keys["copy_dsn"] = keys["dsn"]
		}
		err = errors.Join(err, c.writeConfigs())
	}
	if c.options.hasFeature(FeatureWaits) {
		for index := range c.Subscribers {
			c.background.start(func(ctx context.Context) error {
				for task.Sleep(ctx, waitInterval) == nil {
					_ = c.tryWait(ctx, index) // only a success is a claim
				}
				return nil
			})
		}
	}
	return err
}

func (c *campaign) tryWait(ctx context.Context, index int) error {
	return c.recorder.RecordWait(index, func() error { return c.tryCommand(ctx, "wait", c.Subscribers[index].Name, "--timeout", "5s") })
}

// runWait repeats `pgfanout wait` until it succeeds.
func (a *actor) runWait(index int) error {
	return a.waitUntil(a.ctx, func(ctx context.Context) error { return a.tryWait(ctx, index) })
}

// removePartition checks that a row of a removed partition remains exactly if the subscriber keeps partitions.
func (a *actor) removePartition() error {
	subscriber := a.Subscribers[region2Index]
	a.logf("  %s: %s", a.name, subscriber.Name)
	defer a.recorder.PauseMigrations()()
	id := -1 - a.random.Int32()
	rotateSQL := fmt.Sprintf("SELECT history.rotate_partitions('2', %d)", a.random.Int32()) // one of two calls removes a partition
	for _, sql := range []string{fmt.Sprintf("INSERT INTO history.event SELECT min(day), %d, 2 FROM history.event_day", id), rotateSQL, rotateSQL} {
		if _, err := a.commitChange(history.Change{SQL: sql, IsTwoPhase: a.random.IntN(3) == 0}); err != nil {
			return err
		}
	}
	if err := a.runWait(region2Index); err != nil {
		return err
	}
	return a.waitUntil(a.ctx, func(ctx context.Context) error {
		isKept, err := topology.QueryValue[bool](ctx, subscriber.GetDSN(), "SELECT EXISTS (SELECT FROM history.event WHERE id = $1)", id)
		if expected := a.subscriptions[region2Index].KeepsPartitions; err == nil && isKept != expected {
			err = fmt.Errorf("%w: %s keeps the row %d of a removed partition: expected %t, actual %t", errFatal, subscriber.Name, id, expected, isKept)
		}
		return err
	})
}
