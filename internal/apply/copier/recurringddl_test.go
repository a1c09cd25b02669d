package copier_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/testbed/topology"
)

// The rate limit makes one read of the table last for several periods of the DDL. $n is the number of a period, and $m its predecessor.
func TestCopyEndsUnderRecurringDDL(t *testing.T) {
	const (
		addColumn      = "ALTER TABLE item ADD c$n int DEFAULT $n, ADD n$n text, ADD t$n timestamptz DEFAULT now(), ADD e$n state DEFAULT 's0'"
		replaceColumn  = "ALTER TABLE item ADD c$n text[] DEFAULT '{$n,it''s}', DROP c$m; ALTER TABLE item RENAME r$m TO r$n"
		extendTypes    = "ALTER TYPE state ADD VALUE 's$n'; ALTER TABLE item ALTER label TYPE varchar(100$n); CREATE INDEX ON item (id) WHERE id = $n"
		exchangeNames  = "ALTER TABLE item RENAME c0 TO moved; ALTER TABLE item RENAME r0 TO c0; ALTER TABLE item RENAME moved TO r0"
		truncate       = "TRUNCATE item_small; INSERT INTO item VALUES (0, $n)"
		attachNonEmpty = "CREATE TABLE item_$n (LIKE item); INSERT INTO item_$n VALUES (-$n); COMMIT; ALTER TABLE item ATTACH PARTITION item_$n FOR VALUES FROM (-$n) TO (-$m)"
	)
	for name, test := range map[string]struct {
		sql               string
		isAdded, lacksKey bool
	}{
		"added columns, first copy, no key": {sql: addColumn, lacksKey: true},
		"added columns, no key":             {sql: addColumn, isAdded: true, lacksKey: true},
		"replaced columns, first copy":      {sql: replaceColumn},
		"replaced columns":                  {sql: replaceColumn, isAdded: true},
		"extended types":                    {sql: extendTypes, isAdded: true},
		"exchanged names, no key":           {sql: exchangeNames, isAdded: true, lacksKey: true},
		"truncated partition":               {sql: truncate, isAdded: true},
		"attached partitions":               {sql: attachNonEmpty, isAdded: true},
		"attached partitions, first copy":   {sql: attachNonEmpty},
	} {
		t.Run(name, func(t *testing.T) {
			schema := "CREATE TYPE state AS ENUM ('s0'); CREATE TABLE other (id int); CREATE TABLE item (id int PRIMARY KEY, c0 int, r0 int, state state, label varchar(1000))"
			if test.lacksKey {
				schema = strings.Replace(schema, "PRIMARY KEY", "", 1)
			}
			top, subscriber := createTopology(t, topology.Options{PublisherSQL: schema + ` PARTITION BY RANGE (id);
				CREATE TABLE item_large PARTITION OF item FOR VALUES FROM (1) TO (MAXVALUE); CREATE TABLE item_small PARTITION OF item FOR VALUES FROM (0) TO (1);
				INSERT INTO item SELECT g, g, -g, 's0', repeat('x', 1000) FROM generate_series(0, 3000) g;
				CREATE PUBLICATION items FOR TABLE other WITH (publish_via_partition_root)`},
				topology.Subscription{Schema: schema, Keys: topology.Keys{"max_copy_rate": "1MiB", "max_copy_connections": 1}})
			if test.lacksKey {
				top.Publisher.MustExec(t, "ALTER TABLE item REPLICA IDENTITY FULL; ALTER TABLE item_large REPLICA IDENTITY FULL")
			}
			if test.isAdded {
				startAndConverge(t, top)
			}
			top.Publisher.MustExec(t, "ALTER PUBLICATION items ADD TABLE item")
			period := 0
			stop := repeatUntilStopped(t, top.Publisher, func(conn *pgx.Conn) error {
				period++
				_, err := conn.Exec(t.Context(), strings.NewReplacer("$n", strconv.Itoa(period), "$m", strconv.Itoa(period-1)).Replace(
					"INSERT INTO item VALUES (5000 + $n); UPDATE item SET id = id + 9000 WHERE id = $n; DELETE FROM item WHERE id = 2000 + $n; COMMIT; "+test.sql))
				time.Sleep(time.Second)
				return err
			})
			defer stop()
			topology.RequireNoError(t, subscriber.Applier.Start())
			waitForRow(t, subscriber.Database, "item WHERE id = 3000")
			stop()
			top.RequireConverged(t)
		})
	}
}
