package compat_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/testbed/topology"
)

// migrationLoad describes the transactions that run during a migration.
type migrationLoad struct {
	transactionFormat string // takes a unique number
	differenceSQL     string // returns 0 on a subscriber unless its snapshot has part of a transaction
}

var stopOrCopyPattern = regexp.MustCompile(`(?m)^.*(must be copied|copying tables|level=ERROR|state=(blocked|conflict)).*`)

// repeatQueries calls run on one connection until isDone is set or it fails.
func repeatQueries(ctx context.Context, database topology.Database, isDone *atomic.Bool, pause time.Duration, run func(*pgx.Conn) error) error {
	conn, err := database.Connect(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for err == nil && !isDone.Load() {
		// A migration can lock tables in another order than the load's foreign keys.
		if err = run(conn); sqlconn.HasErrorCode(err, "40P01") {
			_, err = conn.Exec(ctx, "ROLLBACK")
		}
		time.Sleep(pause)
	}
	return err
}

// migrateUnderLoad requires that migrate causes no stop, no copy and no partial snapshot. A third of the
// transactions are prepared, and the first subscriber's applier is down throughout.
func migrateUnderLoad(t *testing.T, top *topology.Topology, load migrationLoad, migrate func(waitForTransactions func())) {
	const writerCount = 2
	top.Subscribers[0].Applier.Kill()
	var isDone atomic.Bool
	var transactionCount, snapshotCount atomic.Int64
	group, ctx := errgroup.WithContext(t.Context())
	writeTransaction := func(conn *pgx.Conn) error {
		number := transactionCount.Add(1)
		sql := fmt.Sprintf(load.transactionFormat, number)
		if number%3 == 0 {
			if _, err := conn.Exec(ctx, fmt.Sprintf("BEGIN; %s; PREPARE TRANSACTION '%d'", sql, number)); err != nil {
				return err
			}
			sql = fmt.Sprintf("COMMIT PREPARED '%d'", number)
		}
		_, err := conn.Exec(ctx, sql)
		return err
	}
	for range writerCount {
		group.Go(func() error { return repeatQueries(ctx, top.Publisher, &isDone, 2*time.Millisecond, writeTransaction) })
	}
	logOffsets := map[string]int{}
	for _, subscriber := range top.Subscribers {
		logOffsets[subscriber.Name] = len(subscriber.Applier.ReadLog())
		group.Go(func() error {
			return repeatQueries(ctx, subscriber.Database, &isDone, 5*time.Millisecond, func(conn *pgx.Conn) error {
				var difference int
				snapshotCount.Add(1)
				if err := conn.QueryRow(ctx, load.differenceSQL, pgx.QueryExecModeSimpleProtocol).Scan(&difference); err != nil || difference == 0 {
					return err
				}
				return fmt.Errorf("a snapshot of subscriber %s has a difference of %d rows, expected 0", subscriber.Name, difference)
			})
		})
	}
	migrate(func() {
		for expected := transactionCount.Load() + 30; transactionCount.Load() < expected && ctx.Err() == nil; {
			time.Sleep(time.Millisecond)
		}
	})
	topology.RequireNoError(t, top.Subscribers[0].Applier.Start())
	waitErr := top.WaitUntilApplied(ctx)
	isDone.Store(true)
	topology.RequireNoError(t, errors.Join(group.Wait(), waitErr))
	top.RequireConverged(t)
	for _, subscriber := range top.Subscribers {
		if line := stopOrCopyPattern.FindString(subscriber.Applier.ReadLog()[logOffsets[subscriber.Name]:]); line != "" {
			t.Errorf("the applier of %s logged: %s", subscriber.Name, line)
		}
	}
	t.Logf("%d transactions, %d snapshots", transactionCount.Load(), snapshotCount.Load())
}

var subscriberCount = flag.Int("subscribers", 4, "number of subscribers in TestNightlyPartitionJob")

func TestNightlyPartitionJob(t *testing.T) {
	t.Parallel()
	const columns = "(id bigint, day int, quantity int, PRIMARY KEY (id, day))"
	const receipt = "CREATE TABLE receipt (id bigint PRIMARY KEY, day int); "
	createPartition := func(day int) string {
		return fmt.Sprintf("CREATE TABLE event_%d PARTITION OF event FOR VALUES FROM (%[1]d) TO (%d)", day, day+1)
	}
	options := topology.Options{
		Schema: receipt + "CREATE TABLE event " + columns + " PARTITION BY RANGE (day); " + createPartition(1) + "; " + createPartition(2),
		PublisherSQL: `CREATE SEQUENCE today START 2; CREATE PUBLICATION everything FOR ALL TABLES WITH (publish_via_partition_root);
			CREATE PUBLICATION billing FOR TABLE receipt, event (id, day) WITH (publish_via_partition_root)`,
		Subscriptions: []topology.Subscription{
			{Name: "analytics", Publications: []string{"everything"}},
			{Name: "billing", Publications: []string{"billing"}, Keys: topology.Keys{"schema_changes": "all"}},
		},
	}
	regionCount := *subscriberCount - len(options.Subscriptions)
	for region := range regionCount {
		name := fmt.Sprintf("region_%d", region)
		options.PublisherSQL += fmt.Sprintf("; CREATE PUBLICATION %s FOR TABLE receipt WHERE (id %% %d = %d), event WHERE (id %% %[2]d = %[3]d) "+
			"WITH (publish_via_partition_root)", name, regionCount, region)
		options.Subscriptions = append(options.Subscriptions,
			topology.Subscription{Name: name, Publications: []string{name}, Schema: receipt + "CREATE TABLE event " + columns})
	}
	top := topology.StartForTest(t, options)
	migrateUnderLoad(t, top, migrationLoad{
		transactionFormat: "WITH added AS (INSERT INTO event SELECT %d, last_value, 1 FROM today RETURNING id, day) INSERT INTO receipt TABLE added",
		differenceSQL: `SELECT (SELECT count(*) FROM event WHERE day >= last) - (SELECT count(*) FROM receipt WHERE day >= last)
			FROM coalesce((SELECT max(day) FROM receipt), 0) last`,
	}, func(waitForTransactions func()) {
		for day := 3; day <= 8; day++ {
			for _, sql := range []string{
				createPartition(day),
				fmt.Sprintf("SELECT setval('today', %d)", day),
				fmt.Sprintf("ALTER TABLE event DETACH PARTITION event_%d %s", day-2, []string{"", "CONCURRENTLY"}[day%2]),
				fmt.Sprintf("DROP TABLE event_%d", day-2),
				fmt.Sprintf("ALTER TABLE event ALTER quantity TYPE %s USING quantity + 1", []string{"bigint", "numeric", "int"}[day%3]),
			} {
				top.Publisher.MustExec(t, sql)
				waitForTransactions()
			}
		}
	})
}
