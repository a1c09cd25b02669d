package apply_test

import (
	"context"
	"errors"
	"testing"

	"pgfanout/internal/apply/admin"
	"pgfanout/internal/config"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestSkipOfTextOutsideSubscriberEncoding(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, topology.Options{
		Schema: "CREATE TABLE item (id text PRIMARY KEY)", PublisherSQL: "CREATE PUBLICATION everything FOR ALL TABLES",
		Subscriptions:     []topology.Subscription{{Name: "copy", Publications: []string{"everything"}}},
		SubscriberOptions: pgserver.Options{InitdbArguments: []string{"--encoding=LATIN1"}},
	})
	commitBacklog(t, top, "INSERT INTO item VALUES ('€')", "INSERT INTO item VALUES ('next')")
	status := requireStop(t, top, "conflict", "key (id)=(€)", "has no equivalent")
	top.MustRunCommand(t, "skip", "copy", "--lsn", status.ErrorLSN.String())
	topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
	requireText(t, top.Subscribers[0].Database, "SELECT string_agg(id, ' ') FROM item", "next")
}

func TestProgressListsTransactionPreparedAheadOfPosition(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE item (id int PRIMARY KEY)", "")
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO item VALUES (1); PREPARE TRANSACTION 'tracked'")
	top.RequireConverged(t)
	subscriber.Applier.Kill()
	// The lock of subscription 1 for the prepare LSN 8/0.
	subscriber.MustExec(t, "BEGIN; INSERT INTO pgfanout.markers SELECT 1, 0 FROM pg_advisory_xact_lock((1::int8 << 56) + (2::int8 << 53) + (1::int8 << 32)); PREPARE TRANSACTION 'ahead'")
	cfg, err := config.Load(top.ConfigPath)
	topology.RequireNoError(t, err)
	progress, err := admin.ReadProgress(t.Context(), &cfg.Subscriptions[0])
	topology.RequireNoError(t, err)
	if list := progress.Prepared; len(list) != 2 || list[0].GID != "tracked" || list[1].GID != "ahead" ||
		list[1].LSN.String() != "8/0" || list[1].PreparedAt.Before(list[0].PreparedAt) {
		t.Fatalf("prepared transactions: expected tracked, then ahead at 8/0, actual %+v", list)
	}
}

func TestRestartAtAStopPreparesNoLaterTransaction(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE item (id int PRIMARY KEY)", "")
	subscriber.MustExec(t, "INSERT INTO item VALUES (1)")
	commitBacklog(t, top, "INSERT INTO item VALUES (1)", "BEGIN; INSERT INTO item VALUES (2); PREPARE TRANSACTION 'later'")
	requireStop(t, top, "conflict", "key (id)=(1)")
	subscriber.Applier.Kill()
	countText := enableStatementLog(t, subscriber)
	initialCount := countText("duplicate key value")
	topology.RequireNoError(t, subscriber.Applier.Start())
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(context.Context) error {
		if countText("duplicate key value") < initialCount+3 {
			return errors.New("the applier has not retried the transaction")
		}
		return nil
	}))
	if count := countText("PREPARE TRANSACTION"); count > 0 {
		t.Errorf("expected no PREPARE after the stop, actual %d", count)
	}
}
