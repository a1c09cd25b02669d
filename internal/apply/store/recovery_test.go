package store

import (
	"fmt"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/testbed/pgserver"
)

// A failure between a record's COMMIT and its verdict is too brief a state for a fault to hit reliably.
func TestRecoverSettlesAnnouncedVerdict(t *testing.T) {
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
		pgserver.MustExec(t, conn, fmt.Sprintf(`BEGIN; INSERT INTO pgfanout.markers VALUES (%d, %d); SELECT pg_advisory_xact_lock(%d);
			CREATE TABLE outcome_%t (); PREPARE TRANSACTION 'payment'`, store.ID, prepareLSN, store.ID.getPrepareLockKey(prepareLSN), isCommit))
		requireNoError(store.InsertRecord(t.Context(), 1, &Record{
			Settings: &Settings{Generation: 1, IsTwoPhase: true}, Position: pg.Position{LSN: verdictLSN - 8},
			Prepared: []Prepared{{LSN: prepareLSN, GID: "payment"}},
			Verdicts: []Verdict{{PrepareLSN: prepareLSN, IsCommit: isCommit, Position: pg.Position{LSN: verdictLSN}}},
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
