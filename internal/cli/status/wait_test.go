package status_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/cli/status"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol/credential"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestWaitIncludesRequestedCopy(t *testing.T) {
	top, subscriber := startReplication(t)
	for range 3 {
		for _, arguments := range [][]string{{"resync", subscriptionName}, {"resync", subscriptionName, "--table", "item"}} {
			subscriber.MustExec(t, "UPDATE item SET note = 'local' WHERE id = 1")
			top.MustRunCommand(t, arguments...)
			top.MustRunCommand(t, "wait", "--lsn", "0/1", "--timeout", "1m")
			topology.RequireNoError(t, top.CompareSlices(t.Context()))
		}
	}
}

func TestWaitFailsWhileCopyIsBlocked(t *testing.T) {
	top, subscriber := startReplication(t)
	const createSQL = "CREATE TABLE carrier (name text PRIMARY KEY)"
	top.Publisher.MustExec(t, createSQL+"; INSERT INTO carrier VALUES ('rail')")
	top.Publisher.MustExec(t, "ALTER PUBLICATION slice ADD TABLE carrier")
	top.RequireState(t, subscriptionName, "blocked")
	requireWaitFails(t, top)
	subscriber.Applier.Kill()
	requireWaitFails(t, top, "--lsn", "0/1")

	subscriber.MustExec(t, createSQL)
	topology.RequireNoError(t, subscriber.Applier.Start())
	requireWaitIsTrue(t, top)
}

func TestWaitImpliesDurability(t *testing.T) {
	top, subscriber := startReplication(t)
	setServerSetting(t, subscriber.Database, "wal_writer_delay", "10s")
	setServerSetting(t, subscriber.Database, "synchronous_commit", "off")
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (0)")
	requireWaitIsTrue(t, top)
	subscriber.Applier.Kill()
	subscriber.Server.Kill()
	topology.RequireNoError(t, subscriber.Server.Start(t.Context()))
	topology.RequireNoError(t, top.CompareSlices(t.Context()))
}

func TestWaitFailsForReplacedPublisher(t *testing.T) {
	top, _ := startReplication(t)
	for range 3 {
		top.Publisher.MustExec(t, "SELECT pg_logical_emit_message(true, 'test', ''), pg_switch_wal()")
	}
	requireWaitIsTrue(t, top)
	topology.RequireNoError(t, top.Publisher.Server.Stop(t.Context()))
	top.MustRunCommand(t, "wait", "--lsn", "0/1", "--timeout", "1m")

	replacement := pgserver.StartForTest(t, pgserver.Options{Port: top.Publisher.Server.Port, NeedsUniqueSystemID: true})
	_, err := topology.CreateDatabase(t.Context(), replacement, top.Publisher.DatabaseName, tableSQL+";"+publicationSQL)
	topology.RequireNoError(t, err)
	requireWaitFails(t, top)
	requireWaitFails(t, top, "--lsn", "0/1")
}

func TestWaitHoldsNoConnectionToPublisher(t *testing.T) {
	top, subscriber := startReplication(t)
	subscriber.Applier.Kill()
	cfg, err := config.Load(top.ConfigPath)
	topology.RequireNoError(t, err)
	relays, err := relayset.New(cfg, credential.Identity{})
	topology.RequireNoError(t, err)
	defer relays.Close()
	conn := top.Publisher.ConnectForTest(t)
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	query := fmt.Sprint("SELECT 1 WHERE NOT EXISTS (SELECT FROM pg_stat_activity WHERE pid = ", conn.PgConn().PID(), ")")
	group.Go(func() { _, _ = (&status.Collector{Config: cfg, Relays: relays}).WaitForCurrentLSN(ctx, conn) })
	topology.RequireNoError(t, topology.WaitUntil(ctx, func(ctx context.Context) error {
		_, err := topology.QueryValue[int](ctx, top.Publisher.GetDSN(), query)
		return err
	}))
}

func TestWaitFailsIfTheSlotHasOtherPublications(t *testing.T) {
	top, subscriber := startReplication(t)
	subscriber.Publications = append(subscriber.Publications, "added")
	top.ConfigPath += ".edited"
	topology.RequireNoError(t, top.WriteConfig())
	requireWaitFails(t, top)
}
