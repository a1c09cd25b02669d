package store

import (
	"fmt"
	"testing"

	"pgfanout/internal/apply/order"
	"pgfanout/internal/base/pg"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// A failure between a record's COMMIT and its verdict is too brief a state for a fault to hit reliably.
func TestRecoverRunsAnnouncedVerdict(t *testing.T) {
	const prepareLSN, verdictLSN = 800, 1600
	conn := pgserver.StartForTest(t, pgserver.Options{}).ConnectForTest(t, "postgres")
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, isCommit := range []bool{true, false} {
		store, err := Open(t.Context(), conn, fmt.Sprint(isCommit))
		requireNoError(err)
		requireNoError(store.RecordCrash(t.Context())) // as an applier does before its first PREPARE
		pgserver.MustExec(t, conn, fmt.Sprintf(`BEGIN; INSERT INTO pgfanout.markers VALUES (%d, %d); SELECT pg_advisory_xact_lock(%d);
			CREATE TABLE outcome_%t (); PREPARE TRANSACTION 'payment'`, store.ID, prepareLSN, store.ID.getPrepareLockKey(prepareLSN), isCommit))
		requireNoError(store.InsertRecord(t.Context(), 1, &order.Record{
			Settings: &order.Settings{Generation: 1, IsTwoPhase: true}, Position: pg.Position{LSN: verdictLSN - 8},
			Prepared: []order.Prepared{{LSN: prepareLSN, GID: "payment"}},
			Verdicts: []order.Verdict{{PrepareLSN: prepareLSN, IsCommit: isCommit, Position: pg.Position{LSN: verdictLSN}}},
		}))

		state, preparedAheadGIDs, err := store.Recover(t.Context())
		requireNoError(err)
		if state.Position.LSN != verdictLSN || len(state.Prepared)+len(preparedAheadGIDs) != 0 {
			t.Errorf("isCommit %t: expected the position after the verdict, actual %+v with untracked %v", isCommit, state, preparedAheadGIDs)
		}
		if actual := pgserver.MustQueryValue[bool](t, conn, "SELECT to_regclass($1) IS NOT NULL", fmt.Sprintf("outcome_%t", isCommit)); actual != isCommit {
			t.Errorf("committed: expected %t, actual %t", isCommit, actual)
		}
	}
}

func TestCompactionDeletesOnlyItsRange(t *testing.T) {
	conn := pgserver.StartForTest(t, pgserver.Options{}).ConnectForTest(t, "postgres")
	own, err := Open(t.Context(), conn, "own")
	topology.RequireNoError(t, err)
	_, err = Open(t.Context(), conn, "other")
	topology.RequireNoError(t, err)
	pgserver.MustExec(t, conn, `INSERT INTO pgfanout.positions SELECT id, generate_series(1, 5), '' FROM pgfanout.subscriptions;
		INSERT INTO pgfanout.markers SELECT id, generate_series(8, 40, 8) FROM pgfanout.subscriptions`)
	requireRows := func(expected string) {
		t.Helper()
		expected += " {1,2,3,4,5}{8,16,24,32,40}"
		actual := pgserver.MustQueryValue[string](t, conn, `SELECT string_agg(concat(
			ARRAY(SELECT sequence FROM pgfanout.positions WHERE subscription_id = id ORDER BY 1),
			ARRAY(SELECT prepare_lsn FROM pgfanout.markers WHERE subscription_id = id ORDER BY 1)), ' ' ORDER BY id) FROM pgfanout.subscriptions`)
		if actual != expected {
			t.Errorf("records and markers by subscription: expected %s, actual %s", expected, actual)
		}
	}
	topology.RequireNoError(t, DeleteObsolete(t.Context(), conn, own.ID, order.Cleanup{FirstSequence: 2, EndSequence: 4, PrepareLSNs: []int64{16}}))
	requireRows("{1,4,5}{8,24,32,40}")
	state := &order.State{Settings: order.Settings{PreparesToResend: []pg.LSN{8}}, Sequence: 5, Position: pg.Position{LSN: 40}, Prepared: map[pg.LSN]order.Prepared{32: {LSN: 32}}}
	topology.RequireNoError(t, own.ReplaceState(t.Context(), state))
	requireRows("{6}{8,32,40}")
}

func BenchmarkListOwnTransactions(b *testing.B) {
	conn := pgserver.StartForTest(b, pgserver.Options{Settings: map[string]string{"max_prepared_transactions": "10000"}}).ConnectForTest(b, "postgres")
	store, err := Open(b.Context(), conn, "own")
	topology.RequireNoError(b, err)
	preparedCount := 0
	for _, count := range []int{1250, 2500, 5000, 10000} {
		for ; preparedCount < count; preparedCount++ {
			lsn := pg.LSN(preparedCount+1) * lsnAlignment
			pgserver.MustExec(b, conn, fmt.Sprintf("BEGIN; INSERT INTO pgfanout.markers SELECT %d, %d FROM pg_advisory_xact_lock(%d); PREPARE TRANSACTION '%[2]d'",
				store.ID, uint64(lsn), store.ID.getPrepareLockKey(lsn)))
		}
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				if own, err := store.ListOwnTransactions(b.Context()); err != nil || len(own) != count {
					b.Fatalf("transactions: expected %d, actual %d (%v)", count, len(own), err)
				}
			}
		})
	}
}
