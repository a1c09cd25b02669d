package monitor

import (
	"cmp"
	"log/slog"
	"testing"
	"time"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestFillfactorIsRestoredIfUpdatesStillLeaveTheirPages(t *testing.T) {
	for hotUpdateCount, expected := range map[int64]bool{10_000: false, 30_000: true} {
		var sample updateSample
		if actual := sample.shouldBeLowered(store.UpdateCounts{UpdateCount: 40_000, HOTUpdateCount: hotUpdateCount, LoweredFillfactor: store.LowFillfactor}); actual != expected {
			t.Errorf("%d HOT updates: expected %t, actual %t", hotUpdateCount, expected, actual)
		}
		if actual := sample.shouldBeLowered(store.UpdateCounts{UpdateCount: 80_000, HOTUpdateCount: 2 * hotUpdateCount}); actual != expected {
			t.Errorf("%d HOT updates, after a restore: expected %t, actual %t", hotUpdateCount, expected, actual)
		}
	}
}

func TestFillfactorIsLowOnlyIfDeadVersionsOutweighRows(t *testing.T) {
	for name, c := range map[string]struct {
		counts   store.UpdateCounts
		expected bool
	}{
		"versions accumulate":     {store.UpdateCounts{RowCount: 20_000, DeadRowCount: 20_000, UpdateCount: 20_000, HOTUpdateCount: 15_000}, true},
		"versions are pruned":     {store.UpdateCounts{RowCount: 20_000, DeadRowCount: 5000, UpdateCount: 20_000, HOTUpdateCount: 15_000}, false},
		"a few rows are inserted": {store.UpdateCounts{RowCount: 20_000, InsertCount: 10, LoweredFillfactor: store.LowFillfactor}, true},
		"a bulk load starts":      {store.UpdateCounts{RowCount: 20_000, InsertCount: 5000, LoweredFillfactor: store.LowFillfactor}, false},
	} {
		if actual := new(updateSample).shouldBeLowered(c.counts); actual != c.expected {
			t.Errorf("%s: expected %t, actual %t", name, c.expected, actual)
		}
	}
}

func TestFillfactorOfGrowingTableIsItsShareOfInserts(t *testing.T) {
	for name, c := range map[string]struct {
		insertCount, hotUpdateCount int64
		lowered, expected           int
		hasFewPrepared              bool
	}{
		"new rows are updated":         {insertCount: 80_000, hotUpdateCount: 30_000, expected: 40},
		"few transactions":             {insertCount: 80_000, hotUpdateCount: 30_000, hasFewPrepared: true},
		"an indexed column changes":    {insertCount: 80_000},
		"most updates are already HOT": {insertCount: 80_000, hotUpdateCount: 90_000},
		"few updates":                  {insertCount: 150_000, hotUpdateCount: 10_000},
		"the fillfactor is effective":  {insertCount: 90_000, hotUpdateCount: 100_000, lowered: 40, expected: 40},
		"old rows are updated":         {insertCount: 80_000, hotUpdateCount: 30_000, lowered: 40},
		"a bulk load starts":           {insertCount: 190_000, hotUpdateCount: 10_000, lowered: 40},
	} {
		counts := store.UpdateCounts{
			RowCount: 1_000_000, InsertCount: c.insertCount, UpdateCount: growthSampleSize - c.insertCount, HOTUpdateCount: c.hotUpdateCount,
			Fillfactor: cmp.Or(c.lowered, 100), LoweredFillfactor: c.lowered,
		}
		if actual := new(updateSample).chooseFillfactor(counts, !c.hasFewPrepared); actual != c.expected {
			t.Errorf("%s: expected %d, actual %d", name, c.expected, actual)
		}
	}
}

func TestFillfactorOfHotTablesIsLowWhilePruningIsBlocked(t *testing.T) {
	t.Parallel()
	conn := pgserver.StartForTest(t, pgserver.Options{}).ConnectForTest(t, "postgres")
	subscriberStore, err := store.Open(t.Context(), conn, "copy")
	topology.RequireNoError(t, err)
	names := []string{"edited", "indexed", "local", "plain", "tuned %s"}
	for _, name := range names {
		table := schema.TableName{Namespace: "public", Name: name}
		pgserver.MustExec(t, conn, "CREATE TABLE "+table.Quote()+" (id int PRIMARY KEY, amount int); INSERT INTO "+table.Quote()+" SELECT generate_series(1, 1000), 0")
		if name != "local" {
			topology.RequireNoError(t, subscriberStore.AddTables(t.Context(), table))
		}
	}
	pgserver.MustExec(t, conn, `CREATE INDEX ON indexed (amount); ALTER TABLE "tuned %s" SET (fillfactor = 80)`)
	adjuster := NewFillfactorAdjuster(subscriberStore.ID, slog.New(slog.DiscardHandler))
	requireOptions := func(isPruningBlocked bool, delay time.Duration, expected string) {
		t.Helper()
		topology.RequireNoError(t, adjuster.adjustTables(t.Context(), conn, isPruningBlocked, true, time.Now().Add(delay)))
		actual := pgserver.MustQueryValue[string](t, conn,
			"SELECT string_agg(relname || reloptions::text, ' ' ORDER BY relname) FROM pg_class WHERE relnamespace = 'public'::regnamespace")
		if actual != expected {
			t.Fatalf("options: expected %q, actual %q", expected, actual)
		}
	}
	for _, expected := range []string{"tuned %s{fillfactor=80}", "edited{fillfactor=10} plain{fillfactor=10} tuned %s{fillfactor=10}"} {
		for _, name := range names {
			pgserver.MustExec(t, conn, `DO $$ BEGIN FOR step IN 1..11000 LOOP
				UPDATE "`+name+`" SET amount = amount + 1 WHERE id = 1 + step * 7 % (1 + step % 997); END LOOP; END $$`)
		}
		pgserver.MustExec(t, conn, "SELECT pg_stat_force_next_flush()")
		requireOptions(true, 0, expected)
	}
	if pgserver.MustQueryValue[bool](t, conn, "SELECT pgfanout.find_swap_obstacle('plain'::regclass, true) IS NULL OR pgfanout.find_swap_obstacle('local'::regclass, true) IS NOT NULL") {
		t.Error("expected that only the table with its own fillfactor is swappable")
	}
	pgserver.MustExec(t, conn, "ALTER TABLE edited SET (fillfactor = 20)")
	_, err = subscriberStore.ID.LowerFillfactor(t.Context(), conn, pgserver.MustQueryValue[pg.OID](t, conn, "SELECT 'indexed'::regclass::oid"), 40)
	topology.RequireNoError(t, err)
	requireOptions(false, 0, "edited{fillfactor=20} indexed{fillfactor=40} plain{fillfactor=10} tuned %s{fillfactor=10}")
	requireOptions(false, fillfactorRestoreDelay, "edited{fillfactor=20} tuned %s{fillfactor=80}")
}
