package apply_test

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"pgfanout/internal/apply/admin"
	"pgfanout/internal/config"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

const (
	largeTableSchema = "CREATE TABLE item (id int PRIMARY KEY, code int, label text);"
	// largeTableRows exceeds minRebuildRowCount.
	largeTableRows = "INSERT INTO item SELECT g, g, 'label ' || g FROM generate_series(1, 25000) g;"

	// indexDefinitionsSQL describes the indexes and constraints of schema public, without OIDs.
	indexDefinitionsSQL = `SELECT string_agg(line, E'\n' ORDER BY line) FROM (
		SELECT concat_ws(' ', pg_get_indexdef(c.oid), indisvalid, indisprimary, indisclustered, indisreplident, relowner::regrole, reltablespace,
			obj_description(c.oid, 'pg_class'), ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = c.oid ORDER BY attnum))
		FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE relnamespace = 'public'::regnamespace
		UNION ALL SELECT concat_ws(' ', conname, pg_get_constraintdef(oid), conislocal, connoinherit, obj_description(oid, 'pg_constraint'))
		FROM pg_constraint WHERE connamespace = 'public'::regnamespace
		UNION ALL SELECT concat_ws(' ', a.identity, b.identity, deptype)
		FROM pg_depend, pg_identify_object(classid, objid, objsubid) a, pg_identify_object(refclassid, refobjid, refobjsubid) b
		WHERE b.schema = 'public') lines(line)`
)

// createLargeCopy returns a topology whose applier has yet to start.
func createLargeCopy(t *testing.T, version int, subscriberSchema string) (*topology.Topology, *topology.Subscriber) {
	t.Helper()
	t.Parallel()
	top := topology.CreateForTest(t, topology.Options{
		Schema: largeTableSchema, PublisherSQL: largeTableRows + "CREATE PUBLICATION everything FOR TABLE item",
		Subscriptions:     []topology.Subscription{{Name: "copy", Publications: []string{"everything"}, Schema: subscriberSchema}},
		SubscriberOptions: pgserver.Options{Version: version},
	})
	topology.RequireNoError(t, top.Relays[0].Start())
	subscriber := top.Subscribers[0]
	subscriber.MustExec(t, "CREATE SCHEMA test; CREATE TABLE test.original_index AS SELECT indexrelid FROM pg_index")
	return top, subscriber
}

func requireRebuiltIndexes(t *testing.T, subscriber *topology.Subscriber, expected string) {
	t.Helper()
	requireText(t, subscriber.Database, `SELECT coalesce(string_agg(indexrelid::regclass::text, ' ' ORDER BY indexrelid::regclass::text COLLATE "C"), '')
		FROM pg_index WHERE indrelid = 'item'::regclass AND indexrelid NOT IN (TABLE test.original_index)`, expected)
}

// copyAndCompare runs the copy, and requires that the definitions are the same afterwards.
func copyAndCompare(t *testing.T, top *topology.Topology, expectedRebuilt string) {
	t.Helper()
	subscriber := top.Subscribers[0]
	definitions := subscriber.MustQueryText(t, indexDefinitionsSQL)
	topology.RequireNoError(t, subscriber.Applier.Start())
	top.RequireConverged(t)
	requireText(t, subscriber.Database, indexDefinitionsSQL, definitions)
	requireRebuiltIndexes(t, subscriber, expectedRebuilt)
}

func TestCopyRebuildsOnlyReproducibleIndexes(t *testing.T) {
	for _, version := range []int{15, 18} {
		t.Run(strconv.Itoa(version), func(t *testing.T) {
			top, _ := createLargeCopy(t, version, `CREATE TABLE item (id int, code int NOT NULL, label text, old_name int);
				ALTER TABLE item ADD CONSTRAINT "Key'%" PRIMARY KEY (id) INCLUDE (code) WITH (fillfactor = 70),
					ADD CONSTRAINT unique_label UNIQUE NULLS NOT DISTINCT (label), ADD CONSTRAINT referenced UNIQUE (code),
					ADD CONSTRAINT commented_constraint UNIQUE (code, id), ADD CONSTRAINT exclusion EXCLUDE (id WITH =);
				CREATE TABLE detail (code int REFERENCES item (code));
				COMMENT ON CONSTRAINT commented_constraint ON item IS 'text';
				CREATE INDEX ordered ON item (label COLLATE "C" text_pattern_ops DESC NULLS LAST, id);
				CREATE INDEX commented ON item (code); COMMENT ON INDEX commented IS 'text';
				CREATE INDEX clustered ON item (code); ALTER TABLE item CLUSTER ON clustered;
				CREATE UNIQUE INDEX identity ON item (code); ALTER TABLE item REPLICA IDENTITY USING INDEX identity;
				CREATE INDEX computed ON item (lower(label)); CREATE INDEX partial ON item (id) WHERE code > 5;
				CREATE INDEX hashed ON item USING hash (id);
				CREATE INDEX renamed_column ON item (old_name); ALTER TABLE item RENAME old_name TO new_name`)
			copyAndCompare(t, top, `"Key'%" clustered commented commented_constraint computed hashed identity ordered partial unique_label`)
			top.Publisher.MustExec(t, "UPDATE item SET label = 'changed' WHERE id = 7")
			top.RequireConverged(t)
		})
	}
}

func TestCopyRebuildsIndexesByRole(t *testing.T) {
	for name, c := range map[string]struct{ grants, expectedRebuilt string }{
		"owner":                {"ALTER TABLE item OWNER TO writer; GRANT CREATE ON SCHEMA public TO writer", "item_pkey"},
		"owner without CREATE": {"ALTER TABLE item OWNER TO writer", ""},
		"not owner":            {"GRANT ALL ON item TO writer; GRANT CREATE ON SCHEMA public TO writer", ""},
	} {
		t.Run(name, func(t *testing.T) {
			top, subscriber := createLargeCopy(t, 0, "")
			subscriber.MustExec(t, `CREATE ROLE writer LOGIN; CREATE SCHEMA pgfanout AUTHORIZATION writer;
				GRANT SET ON PARAMETER session_replication_role TO writer; ALTER ROLE writer SET min_parallel_table_scan_size = 0;`+c.grants)
			subscriber.Keys = topology.Keys{"dsn": subscriber.GetDSN() + " user=writer"}
			topology.RequireNoError(t, top.WriteConfig())
			copyAndCompare(t, top, c.expectedRebuilt)
		})
	}
}

// openSession returns a connection that has run sql.
func openSession(t *testing.T, database topology.Database, sql string) *pgx.Conn {
	t.Helper()
	conn, err := pgx.Connect(t.Context(), database.GetDSN())
	topology.RequireNoError(t, err)
	t.Cleanup(func() { _ = conn.Close(context.Background()) })
	_, err = conn.Exec(t.Context(), sql)
	topology.RequireNoError(t, err)
	return conn
}

func TestCopyKeepsIndexesOfTableInUse(t *testing.T) {
	top, subscriber := createLargeCopy(t, 0, "")
	openSession(t, subscriber.Database, "BEGIN; TABLE item")
	copyAndCompare(t, top, "")
}

// Updates that commit just after the publisher's snapshot follow the index build in the same entry.
func TestCopyUnderLoadIsInvisibleToOlderSnapshot(t *testing.T) {
	top, subscriber := createLargeCopy(t, 0, "")
	reader := openSession(t, subscriber.Database, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	writer := openSession(t, top.Publisher, "SET synchronous_commit = off")
	var isCopied atomic.Bool
	var load errgroup.Group
	load.Go(func() (err error) {
		for id := 0; err == nil && !isCopied.Load(); id++ {
			_, err = writer.Exec(t.Context(), "UPDATE item SET code = code + 1 WHERE id = $1", id%25000)
		}
		return err
	})
	topology.RequireNoError(t, subscriber.Applier.Start())
	err := topology.WaitUntil(t.Context(), func(ctx context.Context) error {
		_, err := topology.QueryValue[int](ctx, subscriber.GetDSN(), "SELECT 1 FROM pgfanout.replicated_tables LIMIT 1")
		return err
	})
	isCopied.Store(true)
	topology.RequireNoError(t, errors.Join(err, load.Wait()))
	top.RequireConverged(t)
	requireRebuiltIndexes(t, subscriber, "item_pkey")

	var rowCount int
	topology.RequireNoError(t, reader.QueryRow(t.Context(), "SELECT count(*) FROM item").Scan(&rowCount))
	if rowCount != 0 {
		t.Fatalf("rows in a snapshot that precedes the copy: expected 0, actual %d", rowCount)
	}
}

func TestCopyKeepsIndexesOfTableWithRows(t *testing.T) {
	top, subscriber := createLargeCopy(t, 0, "")
	subscriber.MustExec(t, "INSERT INTO item VALUES (0)")
	maintenance, err := admin.StartMaintenance(t.Context(), &config.Subscription{Name: subscriber.Name, DSN: subscriber.GetDSN()})
	topology.RequireNoError(t, err)
	topology.RequireNoError(t, maintenance.ClearState(t.Context(), false))
	maintenance.Close()
	copyAndCompare(t, top, "")
}

// The snapshot has a duplicate that only the index build can find.
func TestFailedIndexBuildLeavesNothing(t *testing.T) {
	top, subscriber := createLargeCopy(t, 0, largeTableSchema+"ALTER TABLE item ADD UNIQUE (code)")
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (25001, 7)")
	topology.RequireNoError(t, subscriber.Applier.Start())
	requireStop(t, top, "blocked", "table public.item", "item_code_key", "(code)=(7) is duplicated")
	subscriber.Applier.Kill()
	requireText(t, subscriber.Database, "SELECT count(*) FROM item", "0")
	requireRebuiltIndexes(t, subscriber, "")

	top.Publisher.MustExec(t, "DELETE FROM item WHERE id = 25001")
	copyAndCompare(t, top, "item_code_key item_pkey")
}

// blockingIndexSchema adds an index, the last to be built, whose build waits for advisory lock 1.
const blockingIndexSchema = `CREATE FUNCTION compare_codes(a int, b int) RETURNS int LANGUAGE plpgsql AS $$
	BEGIN
		IF current_query() LIKE 'DO %' THEN PERFORM pg_advisory_xact_lock_shared(1); END IF;
		RETURN btint4cmp(a, b);
	END $$;
	CREATE OPERATOR CLASS blocking_ops FOR TYPE int USING btree AS OPERATOR 1 <, OPERATOR 3 =, FUNCTION 1 compare_codes(int, int);
	CREATE INDEX blocking ON item (code blocking_ops)`

// waitForIndexBuild returns the PID of a backend other than excludedPID that waits inside an index build.
func waitForIndexBuild(t *testing.T, subscriber *topology.Subscriber, excludedPID int) (pid int) {
	t.Helper()
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) (err error) {
		pid, err = topology.QueryValue[int](ctx, subscriber.GetDSN(),
			"SELECT pid FROM pg_stat_progress_create_index JOIN pg_locks USING (pid) WHERE NOT granted AND pid <> $1", excludedPID)
		return err
	}))
	return pid
}

func TestKillsDuringIndexBuild(t *testing.T) {
	top, subscriber := createLargeCopy(t, 0, largeTableSchema+blockingIndexSchema)
	definitions := subscriber.MustQueryText(t, indexDefinitionsSQL)
	openSession(t, subscriber.Database, "SELECT pg_advisory_lock(1)")
	topology.RequireNoError(t, subscriber.Applier.Start())
	firstPID := waitForIndexBuild(t, subscriber, 0)

	// The backend outlives its applier with an exclusive lock on the table, so the next applier must terminate it.
	subscriber.Applier.Kill()
	top.Publisher.MustExec(t, "UPDATE item SET label = 'changed' WHERE id = 7")
	topology.RequireNoError(t, subscriber.Applier.Start())
	waitForIndexBuild(t, subscriber, firstPID)

	// The checkpoint makes the uncommitted rows and catalog changes durable.
	subscriber.MustExec(t, "CHECKPOINT")
	subscriber.Applier.Pause()
	subscriber.Server.Kill()
	topology.RequireNoError(t, subscriber.Server.Start(t.Context()))
	requireText(t, subscriber.Database, "SELECT count(*) FROM item", "0")
	requireText(t, subscriber.Database, indexDefinitionsSQL, definitions)
	requireRebuiltIndexes(t, subscriber, "")

	subscriber.Applier.Resume()
	top.Publisher.MustExec(t, "DELETE FROM item WHERE id = 8")
	top.RequireConverged(t)
	requireText(t, subscriber.Database, indexDefinitionsSQL, definitions)
	requireRebuiltIndexes(t, subscriber, "blocking item_pkey")
}

func TestLargeTransactionOrdersInsertsAndOtherChanges(t *testing.T) {
	top, subscriber := start(t, largeTableSchema+"CREATE TABLE other (id int PRIMARY KEY)", "")
	top.RequireConverged(t)
	var sql string
	for _, first := range []int{1, 30001} {
		sql += fmt.Sprintf(`INSERT INTO item SELECT g, g FROM generate_series(%[1]d, %[1]d + 24999) g; INSERT INTO other VALUES (%[1]d);
			UPDATE item SET code = -code WHERE id >= %[1]d + 24990; DELETE FROM item WHERE id = %[1]d + 24999; INSERT INTO item VALUES (%[1]d + 24999);`, first)
	}
	top.Publisher.MustExec(t, sql)
	top.RequireConverged(t)
	requireNoReplay(t, subscriber)
	requireText(t, subscriber.Database, "SELECT count(*) FROM item WHERE code < 0", "18")
}
