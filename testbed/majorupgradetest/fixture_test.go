package majorupgradetest

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

const newVersion = 18

// The schema has each kind of object whose OID or node tree pg_upgrade changes.
const schemaSQL = `
	CREATE SCHEMA unused; DROP SCHEMA unused; CREATE SCHEMA sales;
	CREATE FUNCTION is_valid(int) RETURNS bool IMMUTABLE RETURN $1 > 0;
	CREATE TYPE state AS ENUM ('new', 'paid');
	CREATE DOMAIN amount AS numeric CHECK (VALUE >= 0);
	CREATE TABLE customers (id int PRIMARY KEY CHECK (is_valid(id)), name text, is_known bool GENERATED ALWAYS AS (is_valid(id)) STORED);
	CREATE UNIQUE INDEX ON customers (lower(name)) WHERE is_valid(id);
	CREATE TABLE orders (id int, region text, customer int REFERENCES customers, state state, total amount, note text, PRIMARY KEY (id, region));
	CREATE TABLE sales.events (day date, kind text COLLATE "C", PRIMARY KEY (day, kind)) PARTITION BY RANGE (day);
	CREATE TABLE sales.events_2026 PARTITION OF sales.events FOR VALUES FROM ('2026-01-01') TO ('2027-01-01') PARTITION BY LIST (kind);
	CREATE TABLE sales.events_2026_a PARTITION OF sales.events_2026 FOR VALUES IN ('a', 'b');
	CREATE TABLE sales.events_other PARTITION OF sales.events DEFAULT;`

const publisherSQL = `
	CREATE PUBLICATION everything FOR ALL TABLES;
	CREATE PUBLICATION north FOR TABLE customers, orders WHERE (region IN ('north', 'pole')), TABLES IN SCHEMA sales WITH (publish_via_partition_root);`

// fixture has the subscriptions analytics and depot.
type fixture struct {
	*topology.Topology
	t      *testing.T
	server *pgserver.Server
	lastID int
}

func startFixture(t *testing.T, oldVersion, relayCount int) *fixture {
	top := topology.StartForTest(t, topology.Options{
		Schema: schemaSQL, RelayCount: relayCount,
		PublisherSQL:     publisherSQL,
		PublisherOptions: pgserver.Options{Version: oldVersion, NeedsUniqueSystemID: true},
		Subscriptions:    []topology.Subscription{{Name: "analytics", Publications: []string{"everything"}}, {Name: "depot", Publications: []string{"north"}}},
	})
	f := &fixture{Topology: top, t: t, server: top.Publisher.Server}
	f.writeRows()
	f.RequireConverged(t)
	return f
}

// writeRows commits one ordinary and one prepared transaction.
func (f *fixture) writeRows() {
	f.lastID++
	f.Publisher.MustExec(f.t, fmt.Sprintf(`INSERT INTO customers (id, name) VALUES (%[1]d, 'customer %[1]d');
		INSERT INTO orders (id, region, customer, state, total) VALUES (%[1]d, 'north', %[1]d, 'new', 1), (%[1]d, 'south', %[1]d, 'new', 2);
		INSERT INTO sales.events VALUES ('2026-01-01'::date + %[1]d, 'a'), ('2030-01-01'::date + %[1]d, 'z')`, f.lastID))
	f.Publisher.MustExec(f.t, fmt.Sprintf("BEGIN; UPDATE orders SET state = 'paid' WHERE id = %d; PREPARE TRANSACTION 'payment'", f.lastID))
	f.Publisher.MustExec(f.t, "COMMIT PREPARED 'payment'")
}

func (f *fixture) runStep(arguments ...string) string {
	f.t.Helper()
	return f.MustRunCommand(f.t, append([]string{"upgrade-publisher"}, arguments...)...)
}

func (f *fixture) requireRefusal(expected string, arguments ...string) {
	f.t.Helper()
	result, err := f.RunCommand(f.t.Context(), append([]string{"upgrade-publisher"}, arguments...)...)
	if err != nil || result.ExitCode != 1 || !strings.Contains(result.Stderr, expected) {
		f.t.Fatalf("upgrade-publisher %v: expected exit code 1 and %q, actual %+v and error %v", arguments, expected, result, err)
	}
}

func (f *fixture) shutDown() {
	f.t.Helper()
	f.runStep("prepare")
	topology.RequireNoError(f.t, f.server.Stop(f.t.Context()))
	f.runStep("confirm")
}

func (f *fixture) upgradeCluster() {
	f.t.Helper()
	topology.RequireNoError(f.t, f.server.Upgrade(f.t.Context(), newVersion))
	topology.RequireNoError(f.t, f.server.Start(f.t.Context()))
}

// runUnobserved runs sql on the stopped old cluster, at a port that no relay knows.
func (f *fixture) runUnobserved(sql string) {
	port, err := pgserver.ReservePort()
	topology.RequireNoError(f.t, err)
	defer port.Release()
	usualPort := f.server.Port
	for _, number := range []int{port.Number, usualPort} {
		f.server.Port = number
		f.server.SetSetting("port", fmt.Sprint(number))
		if number != usualPort {
			topology.RequireNoError(f.t, f.server.Start(f.t.Context()))
			f.Publisher.MustExec(f.t, sql)
			topology.RequireNoError(f.t, f.server.Stop(f.t.Context()))
		}
	}
}

func (f *fixture) waitForRelays(state, expectedError string) {
	f.t.Helper()
	topology.RequireNoError(f.t, topology.WaitUntil(f.t.Context(), func(ctx context.Context) error {
		status, err := f.GetStatus(ctx)
		for index := 0; err == nil && index < len(status.Relays); index++ {
			if relay := status.Relays[index]; relay.State != state || !strings.Contains(relay.Error, expectedError) {
				err = errors.New(relay.Name + " is " + relay.State + ": " + relay.Error)
			}
		}
		return err
	}))
}

// markRows changes one published value of each table on a subscriber. Only a copy of the table undoes that.
func (f *fixture) markRows(subscriber *topology.Subscriber) {
	subscriber.MustExec(f.t, `UPDATE customers SET name = 'marked' WHERE id = 1; UPDATE orders SET total = 99 WHERE id = 1 AND region = 'north';
		INSERT INTO sales.events VALUES ('2026-12-31', 'b')`)
}

// requireCopiedTables fails unless exactly the expected tables have lost their marks, and removes the other marks.
func (f *fixture) requireCopiedTables(subscriber *topology.Subscriber, expected string) {
	f.t.Helper()
	f.MustRunCommand(f.t, "wait", subscriber.Name, "--timeout", "90s")
	actual := subscriber.MustQueryText(f.t, `SELECT concat_ws(' ', (SELECT 'customers' WHERE NOT EXISTS (SELECT FROM customers WHERE name = 'marked')),
		(SELECT 'orders' WHERE NOT EXISTS (SELECT FROM orders WHERE total = 99)), (SELECT 'events' WHERE NOT EXISTS (SELECT FROM sales.events WHERE day = '2026-12-31')))`)
	subscriber.MustExec(f.t, "UPDATE customers SET name = 'customer 1' WHERE name = 'marked'; UPDATE orders SET total = 1 WHERE total = 99; DELETE FROM sales.events WHERE day = '2026-12-31'")
	if actual != expected {
		f.t.Errorf("the tables that %s has copied: expected %q, actual %q", subscriber.Name, expected, actual)
	}
}

// describeSchema returns the OIDs of a subscriber's constraints, indexes and partition links, which any DDL on them changes.
func (f *fixture) describeSchema(subscriber *topology.Subscriber) string {
	return subscriber.MustQueryText(f.t, `SELECT concat_ws(' ',
		(SELECT array_agg(oid || conname ORDER BY oid) FROM pg_constraint WHERE connamespace::regnamespace::text IN ('public', 'sales')),
		(SELECT array_agg(oid || relname ORDER BY oid) FROM pg_class WHERE relnamespace::regnamespace::text IN ('public', 'sales')),
		(SELECT array_agg(xmin::text ORDER BY inhrelid) FROM pg_inherits))`)
}
