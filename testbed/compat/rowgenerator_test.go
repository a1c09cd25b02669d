package compat

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

var (
	rowSeedFlag   = flag.Uint64("row-seed", 0, "seed of TestRandomLocalWriters and TestRandomTriggers")
	rowBinaryFlag = flag.String("row-binary", "", "path of the pgfanout for TestRandomLocalWriters and TestRandomTriggers")
)

const rowColumnsSQL = "(id int NOT NULL, line int NOT NULL, quantity int, body text)"

// rowLayouts has one table definition for each way in which the applier finds a row. The argument is the table's name.
var rowLayouts = []struct{ sharedSQL, publisherSQL string }{
	{sharedSQL: "; ALTER TABLE %[1]s ADD PRIMARY KEY (id, line)"},
	{sharedSQL: "; ALTER TABLE %[1]s ADD PRIMARY KEY (id, line); CREATE INDEX ON %[1]s (id)"},
	{sharedSQL: "; ALTER TABLE %[1]s REPLICA IDENTITY FULL"},
	{sharedSQL: "; ALTER TABLE %[1]s REPLICA IDENTITY FULL; CREATE INDEX ON %[1]s (id)"},
	{sharedSQL: ` PARTITION BY HASH (line); ALTER TABLE %[1]s ADD PRIMARY KEY (id, line); CREATE INDEX ON %[1]s (id);
		CREATE TABLE %[1]s_0 PARTITION OF %[1]s FOR VALUES WITH (MODULUS 2, REMAINDER 0);
		CREATE TABLE %[1]s_1 PARTITION OF %[1]s FOR VALUES WITH (MODULUS 2, REMAINDER 1)`},
	{sharedSQL: ` PARTITION BY RANGE (line, id); ALTER TABLE %[1]s REPLICA IDENTITY FULL;
		CREATE TABLE %[1]s_0 PARTITION OF %[1]s FOR VALUES FROM (1, MINVALUE) TO (2, MINVALUE); ALTER TABLE %[1]s_0 REPLICA IDENTITY FULL;
		CREATE TABLE %[1]s_1 PARTITION OF %[1]s DEFAULT; ALTER TABLE %[1]s_1 REPLICA IDENTITY FULL`},
	// Built-in replication refuses this one, which must be the last.
	{sharedSQL: "; CREATE INDEX ON %[1]s (id)", publisherSQL: "ADD PRIMARY KEY (id, line)"},
}

// rowGenerator generates tables with the same columns, and changes of their rows.
type rowGenerator struct {
	random                      *rand.Rand
	version                     int
	tableNames                  []string
	publisherSQL, subscriberSQL string
	lastID                      int
}

const initialRowIDCount = 12

func newRowGenerator(version, layoutCount, tableCount int) *rowGenerator {
	g := &rowGenerator{random: rand.New(rand.NewPCG(*rowSeedFlag, uint64(version))), version: version, lastID: initialRowIDCount}
	for index := range tableCount {
		name := fmt.Sprintf("table_%d", index)
		layout := rowLayouts[index%layoutCount]
		sql := fmt.Sprintf("CREATE TABLE %[1]s "+rowColumnsSQL+layout.sharedSQL+"; ALTER TABLE %[1]s ALTER body SET STORAGE EXTERNAL;\n", name)
		g.tableNames = append(g.tableNames, name)
		g.subscriberSQL += sql
		g.publisherSQL += sql
		if layout.publisherSQL != "" {
			g.publisherSQL += "ALTER TABLE " + name + " " + layout.publisherSQL + ";"
		}
	}
	return g
}

func (g *rowGenerator) startTopology(t *testing.T) *topology.Topology {
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("-row-seed %d, schema of the subscriber:\n%s", *rowSeedFlag, g.subscriberSQL)
		}
	})
	return topology.StartForTest(t, topology.Options{
		Binary: *rowBinaryFlag, Schema: g.publisherSQL, PublisherSQL: "CREATE PUBLICATION p FOR TABLES IN SCHEMA public WITH (publish_via_partition_root)",
		Subscriptions:    []topology.Subscription{{Name: "copy", Publications: []string{"p"}, Schema: g.subscriberSQL}},
		PublisherOptions: pgserver.Options{Version: g.version}, SubscriberOptions: pgserver.Options{Version: g.version},
	})
}

func formatRowInsert(table string, firstID, lastID int) string {
	return fmt.Sprintf("INSERT INTO %s SELECT id, line, 0, repeat('x', id %% 2 * 3000) FROM generate_series(%d, %d) id, generate_series(1, 2) line;", table, firstID, lastID)
}

func (g *rowGenerator) formatInitialRows() (sql string) {
	for _, table := range g.tableNames {
		sql += formatRowInsert(table, 1, initialRowIDCount)
	}
	return sql
}

// generateCondition selects one row or several, which exist.
func (g *rowGenerator) generateCondition(table string) string {
	return fmt.Sprintf("(id, line) IN (SELECT id, line FROM %s ORDER BY md5(concat(id, line, %d)) LIMIT %d)", table, g.random.Int32(), chooseItem(g.random, 1, 1, 8))
}

// generateChange changes the rows that satisfy condition, and never reduces the number of rows.
func (g *rowGenerator) generateChange(table, condition string) string {
	if drawPercent(g.random, 30) {
		g.lastID += 4
		return fmt.Sprintf("DELETE FROM %s WHERE %s;", table, condition) + formatRowInsert(table, g.lastID-3, g.lastID)
	}
	assignments := []string{"quantity = quantity + 1"}
	for _, assignment := range []string{"body = body || 'y'", "id = -id"} {
		if drawPercent(g.random, 25) {
			assignments = append(assignments, assignment)
		}
	}
	return fmt.Sprintf("UPDATE %s SET %s WHERE %s;", table, strings.Join(assignments, ", "), condition)
}

func requireNoFailedBatch(t *testing.T, subscriber *topology.Subscriber) {
	t.Helper()
	for line := range strings.Lines(subscriber.Applier.ReadLog()) {
		if strings.Contains(line, "a batch failed") {
			t.Fatalf("expected no failed batch, actual %s", line)
		}
	}
}
