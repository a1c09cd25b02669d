package store

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"pgfanout/internal/apply/order"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// A session opens connections lazily, and may not have noticed that its state is outdated.
func TestJoinFailsAfterSessionIsFenced(t *testing.T) {
	server := pgserver.StartForTest(t, pgserver.Options{})
	ctx := t.Context()
	applier, err := Open(ctx, server.ConnectForTest(t, "postgres"), "copy")
	topology.RequireNoError(t, err)
	epoch, err := applier.ClaimEpoch(ctx, nil)
	topology.RequireNoError(t, err)
	topology.RequireNoError(t, applier.StartSession(ctx, epoch))
	topology.RequireNoError(t, applier.Join(ctx, server.ConnectForTest(t, "postgres"), epoch))

	operator, err := Open(ctx, server.ConnectForTest(t, "postgres"), "copy")
	topology.RequireNoError(t, err)
	topology.RequireNoError(t, operator.Fence(ctx, 0))
	topology.RequireNoError(t, operator.Unfence(ctx))
	if err := applier.Join(ctx, server.ConnectForTest(t, "postgres"), epoch); !errors.Is(err, errSessionEnded) {
		t.Fatalf("Join after Fence: expected %v, actual %v", errSessionEnded, err)
	}
}

// An applier holds the fence during its recovery, and its backend outlasts a pause or the loss of its machine.
func TestSessionEndsOnlyFenceOfEarlierApplier(t *testing.T) {
	t.Parallel()
	server := pgserver.StartForTest(t, pgserver.Options{})
	ctx := t.Context()
	openStore := func() *Store {
		s, err := Open(ctx, server.ConnectForTest(t, "postgres"), "copy")
		topology.RequireNoError(t, err)
		pgserver.MustExec(t, s.Conn, "SET lock_timeout = '30s'")
		return s
	}
	startRecovery := func() (*Store, Epoch) {
		s := openStore()
		epoch, err := s.ClaimEpoch(ctx, nil)
		topology.RequireNoError(t, err)
		topology.RequireNoError(t, s.StartSession(ctx, epoch))
		topology.RequireNoError(t, s.Fence(ctx, epoch))
		return s, epoch
	}
	requireWait := func(holder *Store, epoch Epoch) {
		t.Helper()
		s := openStore()
		pgserver.MustExec(t, s.Conn, "SET lock_timeout = '10ms'")
		if err := s.StartSession(ctx, epoch); !sqlconn.HasErrorCode(err, sqlconn.CodeLockNotAvailable) {
			t.Fatalf("StartSession: expected a lock timeout, actual %v", err)
		}
		topology.RequireNoError(t, holder.Unfence(ctx))
	}
	paused, pausedEpoch := startRecovery()
	successor, successorEpoch := startRecovery()
	if paused.Conn.Ping(ctx) == nil {
		t.Fatal("expected the end of the paused applier's connection")
	}
	requireWait(successor, pausedEpoch)
	operator := openStore()
	topology.RequireNoError(t, operator.Fence(ctx, 0))
	requireWait(operator, successorEpoch)
}

// A waiter that polls gives up after a while, which would restart a slow batch forever.
func TestAwaitCommitBlocksOnDistantBatch(t *testing.T) {
	server := pgserver.StartForTest(t, pgserver.Options{})
	ctx := t.Context()
	slow, err := Open(ctx, server.ConnectForTest(t, "postgres"), "copy")
	topology.RequireNoError(t, err)
	_, err = slow.Conn.Exec(ctx, "SELECT pg_advisory_lock($1)", slow.ID.getLockKey(lockSequence, 1))
	topology.RequireNoError(t, err)
	result := make(chan error, 1)
	go func() {
		result <- server.Exec(ctx, "postgres", "SELECT pgfanout.await_commit($1, $2, 128, 1000)",
			slow.ID.getLockKey(lockSequence, 128), slow.ID)
	}()
	topology.RequireNoError(t, topology.WaitUntil(ctx, func(ctx context.Context) error {
		return slow.Conn.QueryRow(ctx, "SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted").Scan()
	}))
	topology.RequireNoError(t, slow.InsertRecord(ctx, 128, &order.Record{}))
	topology.RequireNoError(t, slow.Conn.Close(ctx))
	topology.RequireNoError(t, <-result)
}

func TestAwaitVerdictChecksOutcomeAfterPollingOrSleeping(t *testing.T) {
	server := pgserver.StartForTest(t, pgserver.Options{})
	ctx := t.Context()
	s, err := Open(ctx, server.ConnectForTest(t, "postgres"), "copy")
	topology.RequireNoError(t, err)
	const isSleepingSQL = "SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"
	const isPollingSQL = "SELECT FROM pg_stat_activity WHERE query LIKE 'SELECT pgfanout.await_verdict%' AND state = 'active' AND wait_event IS NULL AND now() - query_start > '50 ms'"
	lsn := 0
	for pollTime, isWaitingSQL := range map[time.Duration]string{0: isSleepingSQL, time.Millisecond: isSleepingSQL, time.Hour: isPollingSQL} {
		for _, isCommit := range []bool{true, false} {
			lsn++
			key := s.ID.getLockKey(lockPrepare, int64(lsn))
			topology.RequireNoError(t, server.Exec(ctx, "postgres", fmt.Sprintf(
				"BEGIN; INSERT INTO pgfanout.markers SELECT %d, %d FROM pg_advisory_xact_lock(%d); PREPARE TRANSACTION 'g'", s.ID, lsn, key)))
			result := make(chan error, 1)
			go func() {
				result <- server.Exec(ctx, "postgres", "SELECT pgfanout.await_verdict($1, $2, $3, 1, $4)", key, s.ID, lsn, pollTime.Microseconds())
			}()
			topology.RequireNoError(t, topology.WaitUntil(ctx, func(ctx context.Context) error { return s.Conn.QueryRow(ctx, isWaitingSQL).Scan() }))
			topology.RequireNoError(t, s.EndPrepared(ctx, "g", isCommit))
			if err := <-result; (err == nil) != isCommit {
				t.Errorf("await a commit with poll time %s: expected success %t, actual error %v", pollTime, isCommit, err)
			}
		}
	}
}

// A commit that has written nothing does not wait for a synchronous standby, which may still lack the first request.
func TestRepeatedSkipWritesItsRequestAgain(t *testing.T) {
	server := pgserver.StartForTest(t, pgserver.Options{})
	ctx := t.Context()
	operator, err := Open(ctx, server.ConnectForTest(t, "postgres"), "copy")
	topology.RequireNoError(t, err)
	topology.RequireNoError(t, operator.SetStop(ctx, order.EntryID{LSN: 100}, "conflict"))
	var writerXIDs []string
	for range 2 {
		topology.RequireNoError(t, operator.Skip(ctx, 100))
		writerXIDs = append(writerXIDs, pgserver.MustQueryValue[string](t, operator.Conn, "SELECT xmin::text FROM pgfanout.skips"))
	}
	if writerXIDs[0] == writerXIDs[1] {
		t.Errorf("xmin of the request after the second Skip: expected a new XID, actual %s again", writerXIDs[0])
	}
}

// A standby can be paused between its decision to take over and its claim.
func TestClaimEpochKeepsLaterApplier(t *testing.T) {
	t.Parallel()
	server := pgserver.StartForTest(t, pgserver.Options{})
	ctx := t.Context()
	applier, err := Open(ctx, server.ConnectForTest(t, "postgres"), "copy")
	topology.RequireNoError(t, err)
	observed, err := InspectEpoch(ctx, applier.Conn, "copy")
	topology.RequireNoError(t, err)
	_, err = applier.ClaimEpoch(ctx, &observed)
	topology.RequireNoError(t, err)
	if _, err = applier.ClaimEpoch(ctx, &observed); !errors.Is(err, ErrSuperseded) {
		t.Fatalf("second claim after epoch %d: expected %v, actual %v", observed, ErrSuperseded, err)
	}
}
