package catalog

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/wal"
	"pgfanout/testbed/pgserver"
)

var (
	seedFlag      = flag.Uint64("seed", 1, "seed of TestRandomDDL")
	stepCountFlag = flag.Int("steps", 800, "steps of TestRandomDDL for each version")
)

// ddlTemplates can run in a transaction. A placeholder in braces is a list of alternatives or a name
// that expandPlaceholder defines. Statements that the server refuses are part of the test.
var ddlTemplates = []string{
	"CREATE {|||UNLOGGED} TABLE {table} (id int {PRIMARY KEY|NOT NULL|PRIMARY KEY DEFERRABLE}, c0 {type}, c1 {type})",
	"CREATE TABLE {table} (id int PRIMARY KEY, c0 {type}, c3 int GENERATED ALWAYS AS (id + 1) {STORED|VIRTUAL}) TABLESPACE second",
	"CREATE TABLE {table} AS SELECT 1 AS id, 'x' AS c0",
	"CREATE TABLE {table} () INHERITS ({table})",
	"DROP TABLE {table} CASCADE",
	"INSERT INTO {table} (id) VALUES ({number})",
	"INSERT INTO {table} (id) VALUES ({number})",
	"TRUNCATE {table}",
	"ALTER TABLE {table} ADD COLUMN {column} {type}",
	"ALTER TABLE {table} ADD COLUMN {column} {int DEFAULT 7|text DEFAULT repeat('ab', 9000)|int[] DEFAULT ARRAY[1, 2]|float8 DEFAULT random()}",
	"ALTER TABLE {table} ADD COLUMN {column} e{digit} DEFAULT 'l0'",
	"ALTER TABLE {table} DROP COLUMN {column} CASCADE",
	"ALTER TABLE {table} RENAME COLUMN {column} TO {column}",
	"ALTER TABLE {table} ALTER COLUMN {column} TYPE {type} {|USING NULL}",
	"ALTER TABLE {table} RENAME TO t{digit}",
	"ALTER TABLE {table} SET SCHEMA {schema}",
	"ALTER TABLE {table} SET {LOGGED|LOGGED|UNLOGGED|TABLESPACE second|TABLESPACE pg_default}",
	"ALTER TABLE {table} REPLICA IDENTITY {DEFAULT|FULL|NOTHING}",
	"CREATE UNIQUE INDEX i{digit} ON {table} (id) {|INCLUDE (c0)}",
	"ALTER TABLE {table} REPLICA IDENTITY USING INDEX i{digit}",
	"DROP INDEX i{digit}",
	"ALTER TABLE {table} ADD CONSTRAINT n{digit} CHECK (id NOT IN (-1, {numbers})) NOT VALID",
	"ALTER TABLE {table} ADD CONSTRAINT n{digit} {CHECK (id > -1)|CHECK (id > -2) NOT VALID|EXCLUDE (id WITH =)}",
	"ALTER TABLE {table} {DROP|VALIDATE} CONSTRAINT n{digit}",
	"ALTER TABLE {table} RENAME CONSTRAINT n{digit} TO n{digit}",
	"ALTER DOMAIN d{digit} {ADD CONSTRAINT n CHECK (true)|DROP CONSTRAINT n}",
	"CLUSTER {table} USING i{digit}",
	"CLUSTER {pg_enum USING pg_enum_oid_index|pg_publication_rel USING pg_publication_rel_oid_index|pg_type USING pg_type_oid_index}",
	"ANALYZE {table}",
	"GRANT {SELECT|INSERT} {|(c2)} ON {table} TO observer",
	"GRANT {SELECT|INSERT} ON leaf{digit} TO observer",
	"ALTER TABLE {table} {SET (fillfactor = 50)|RESET (fillfactor)|ALTER c2 SET STATISTICS 0|ALTER c2 SET STATISTICS -1}",
	"CREATE TABLE root{digit} (id int PRIMARY KEY, c0 text) PARTITION BY LIST (id)",
	"CREATE TABLE leaf{digit} PARTITION OF root{digit} FOR VALUES IN ({number})",
	"ALTER TABLE root{digit} ATTACH PARTITION {leaf|root}{digit} FOR VALUES IN ({number})",
	"ALTER TABLE root{digit} DETACH PARTITION {leaf|root}{digit}",
	"ALTER TABLE root{digit} ADD COLUMN {column} int DEFAULT 3",
	"CREATE SCHEMA {schema}",
	"ALTER SCHEMA {s0|s1|pgfanout} RENAME TO {s0|s1|pgfanout}",
	"DROP SCHEMA {s0|s1} CASCADE",
	"CREATE TYPE e{digit} AS ENUM ('l0', 'l1')",
	"ALTER TYPE e{digit} ADD VALUE 'l{digit}' {|BEFORE 'l1'}",
	"ALTER TYPE e{digit} RENAME VALUE 'l{digit}' TO 'l{digit}'",
	"CREATE DOMAIN d{digit} AS {type}",
	"CREATE TYPE k{digit} AS (c0 {type}, c1 {type})",
	"ALTER TYPE k{digit} {ADD ATTRIBUTE c2 text|DROP ATTRIBUTE c0|RENAME ATTRIBUTE c1 TO c3}",
	"CREATE TYPE r{digit} AS RANGE (subtype = {type})",
	"ALTER TYPE {e|d|k|r}{digit} {RENAME TO e1|RENAME TO d2|SET SCHEMA s0}",
	"DROP TYPE {e|d|k|r}{digit} CASCADE",
	"CREATE TEMPORARY TABLE temporary{digit} (id int PRIMARY KEY, c0 text) {|ON COMMIT DROP}",
	"DISCARD TEMPORARY",
	"CREATE MATERIALIZED VIEW v{digit} AS SELECT 'x' AS c0",
	"REFRESH MATERIALIZED VIEW v{digit}",
	"CREATE PUBLICATION p{digit} {|FOR ALL TABLES|FOR ALL TABLES EXCEPT (TABLE t0), ALL SEQUENCES|FOR TABLES IN SCHEMA public}",
	"ALTER PUBLICATION p{digit} {ADD|SET} TABLE {table} {|(id)|(id, c0)} {|WHERE (id > 3)}",
	"ALTER PUBLICATION p{digit} {ADD|SET} TABLE {table} WHERE (id IN ({numbers}))",
	"ALTER PUBLICATION p{digit} {ADD|DROP} TABLES IN SCHEMA {schema}",
	"ALTER PUBLICATION p{digit} SET ({publish = 'insert, delete'|publish_via_partition_root|publish_generated_columns = stored})",
	"ALTER PUBLICATION p{digit} RENAME TO p{digit}",
	"DROP PUBLICATION p{digit}",
}

// maintenanceTemplates cannot run in a transaction.
var maintenanceTemplates = []string{
	"CHECKPOINT",
	"VACUUM {|FULL|FREEZE} {catalog}",
	"VACUUM FULL {catalog}",
	"VACUUM FULL {table}",
	"REPACK {table}",
	"REINDEX TABLE {catalog}",
	"CREATE UNIQUE INDEX CONCURRENTLY i{digit} ON {table} (id)",
	"REINDEX TABLE CONCURRENTLY {table}",
	"ALTER TABLE root{digit} DETACH PARTITION leaf{digit} CONCURRENTLY",
}

var placeholderPattern = regexp.MustCompile(`\{[^{}]*\}`)

type ddlGenerator struct {
	*publisher
	random       *rand.Rand
	preparedGIDs []string
	successCount int
}

func (g *ddlGenerator) expandTemplate(templates ...string) string {
	return placeholderPattern.ReplaceAllStringFunc(templates[g.random.IntN(len(templates))], g.expandPlaceholder)
}

func (g *ddlGenerator) expandPlaceholder(placeholder string) string {
	switch name := placeholder[1 : len(placeholder)-1]; name {
	case "digit":
		return strconv.Itoa(g.random.IntN(4))
	case "number":
		return strconv.Itoa(g.random.IntN(1 << 30))
	case "numbers":
		return g.expandTemplate(strings.Repeat("{number}, ", g.random.IntN(400)) + "0")
	case "table":
		return g.expandTemplate("t{digit}", "t{digit}", "{schema}.t{digit}")
	case "column":
		return g.expandTemplate("c{digit}")
	case "schema":
		return g.expandTemplate("{public|s0|s1|pgfanout}")
	case "type":
		return g.expandTemplate("{int|bigint|text|varchar(9)|numeric(9, 2)|aclitem|regclass}{|[]}", "{e|d|k|r|t}{digit}{||[]}", "r{digit}_multirange")
	case "catalog":
		return g.expandTemplate(definitions[g.random.IntN(int(filterChunks))].name, definitions[g.random.IntN(int(filterChunks))].name, "pg_constraint")
	default:
		return g.expandTemplate(strings.Split(name, "|")...)
	}
}

// trySQL reports whether the server accepted a statement.
func (g *ddlGenerator) trySQL(conn *pgx.Conn, sql string) bool {
	_, err := conn.Exec(g.Context(), sql)
	if err == nil {
		g.successCount++
	} else if refusal := new(pgconn.PgError); !errors.As(err, &refusal) {
		g.Fatalf("%s: %v", sql, err)
	}
	return err == nil
}

func (g *ddlGenerator) connectWriter() *pgx.Conn {
	conn := g.server.ConnectForTest(g, "postgres")
	pgserver.MustExec(g, conn, "SET lock_timeout = '1ms'")
	return conn
}

// runDDL tries one template with different placeholder values until the server accepts it.
func (g *ddlGenerator) runDDL(conn *pgx.Conn) {
	const maxAttemptCount = 8
	template := ddlTemplates[g.random.IntN(len(ddlTemplates))]
	isOpen := conn.PgConn().TxStatus() != 'I'
	if isOpen {
		pgserver.MustExec(g, conn, "SAVEPOINT statement")
		defer pgserver.MustExec(g, conn, "RELEASE statement")
	}
	for attempt := 0; attempt < maxAttemptCount && !g.trySQL(conn, g.expandTemplate(template)); attempt++ {
		if isOpen {
			pgserver.MustExec(g, conn, "ROLLBACK TO statement")
		}
	}
}

func (g *ddlGenerator) runStep(conn *pgx.Conn) {
	choice := g.random.IntN(100)
	isOpen := conn.PgConn().TxStatus() != 'I'
	switch {
	case !isOpen && choice < 55, isOpen && choice < 60:
		g.runDDL(conn)
	case !isOpen && choice < 67:
		g.trySQL(conn, g.expandTemplate(maintenanceTemplates...))
	case !isOpen && choice < 70:
		g.trySQL(conn, g.expandTemplate("SET wal_compression = {off|pglz|lz4|zstd}")) // a build may lack a method
	case !isOpen && choice < 85 && len(g.preparedGIDs) > 0:
		pgserver.MustExec(g, conn, g.expandTemplate("{COMMIT|COMMIT|ROLLBACK} PREPARED ")+g.preparedGIDs[0])
		g.preparedGIDs = g.preparedGIDs[1:]
	case !isOpen:
		pgserver.MustExec(g, conn, "BEGIN; SAVEPOINT outer_scope")
	case choice < 70:
		pgserver.MustExec(g, conn, g.expandTemplate("{SAVEPOINT|ROLLBACK TO} outer_scope"))
	case choice < 80:
		if gid := g.expandTemplate("'{number}'"); g.trySQL(conn, "PREPARE TRANSACTION "+gid) {
			g.preparedGIDs = append(g.preparedGIDs, gid)
		}
	default:
		g.trySQL(conn, g.expandTemplate("COMMIT", "COMMIT", "COMMIT", "ROLLBACK"))
	}
}

// requireViewsMirrored compares the committed catalog, and the catalog that each open transaction
// sees. It does nothing while a transaction has an exclusive lock on a catalog.
func (g *ddlGenerator) requireViewsMirrored(writers []*pgx.Conn) {
	if pgserver.MustQueryValue[bool](g, g.conn, "SELECT EXISTS (SELECT FROM pg_locks WHERE relation < 16384 AND mode = 'AccessExclusiveLock')") {
		return
	}
	g.requireMirrored()
	for _, conn := range writers {
		if xid := pgserver.MustQueryValue[int64](g, conn, "SELECT coalesce(txid_current_if_assigned(), 0)"); xid != 0 {
			g.requireEqualRelations(g.queryExpected(conn), pg.XID(xid))
		}
	}
}

func startDDLGenerator(t *testing.T, version int) *ddlGenerator {
	g := &ddlGenerator{
		publisher: startPublisher(t, pgserver.Options{Version: version, Settings: map[string]string{
			"allow_in_place_tablespaces": "on", "autovacuum": "off",
		}}),
		random: rand.New(rand.NewPCG(*seedFlag, uint64(version))),
	}
	g.execSQL("CREATE TABLESPACE second LOCATION ''")
	for range 200 {
		g.runDDL(g.conn)
	}
	g.startMirror()
	return g
}

// TestRandomDDL interleaves the DDL of two connections, and restores the mirror from its checkpoint
// at random records.
func TestRandomDDL(t *testing.T) {
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		g := startDDLGenerator(t, version)
		g.Mirror.pages.retainedCount = 0
		restoreRandom := rand.New(rand.NewPCG(*seedFlag, 0))
		g.onRecord = func(record *wal.Record) {
			if restoreRandom.IntN(1500) == 0 {
				g.restoreMirror()
				g.Mirror.pages.livePageCount = -1000 // forces the removal
				if record.LSN > g.ConsistentLSN {
					g.Mirror.RemoveDeadTuples()
				}
			}
		}
		writers := []*pgx.Conn{g.connectWriter(), g.connectWriter()}
		for step := range *stepCountFlag {
			g.runStep(writers[g.random.IntN(len(writers))])
			if step%100 == 0 {
				g.requireViewsMirrored(writers)
			}
		}
		for _, conn := range writers {
			g.trySQL(conn, "COMMIT")
		}
		for _, gid := range g.preparedGIDs {
			g.execSQL("COMMIT PREPARED " + gid)
		}
		g.requireMirrored()
		requireEqual(t, "open transactions", nil, g.Mirror.GetOpenXIDs())
		requireEqual(t, "followed files", len(definitions), len(g.Mirror.pages.files))
		summary := fmt.Sprintf("%d accepted statements and %d schema changes", g.successCount, len(g.changes))
		if t.Log(summary); len(g.changes) < *stepCountFlag/50 {
			t.Fatalf("the test exercised too little: %s", summary)
		}
	})
}

// TestRandomDDLOnSummaries reduces the page cache to summaries before each statement, as if a promoted
// standby had logged no image. They come from SQL and from eviction in turn.
func TestRandomDDLOnSummaries(t *testing.T) {
	t.Parallel()
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		g := startDDLGenerator(t, version)
		for step := range *stepCountFlag / 2 {
			g.replayWAL()
			if step%20 == 0 {
				g.requireMirrored()
				g.requireSuccess(g.Mirror.queryPages(t.Context(), g.observer))
			}
			for _, file := range g.Mirror.pages.files {
				for _, cached := range file.pages {
					if cached.lsn != 0 {
						g.Mirror.summarizePage(file.catalog, cached)
					}
				}
			}
			g.runDDL(g.conn)
			if step%5 == 0 { // Reading such a value locks its type, so TestRandomDDL would wait for its own writers.
				g.trySQL(g.conn, g.expandTemplate("ALTER TABLE {table} ADD COLUMN {column} {k|t}{digit} DEFAULT {'(,)'|'(1,1)'|'(1,,)'}"))
			}
		}
		g.requireMirrored()
	})
}
