package majorupgradetest

import (
	"context"
	"strings"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/testbed/oracle"
	"pgfanout/testbed/topology"
)

func TestConsumerContinues(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, 17, 1), t.Context()
	dsns := map[string]string{} // each consumer has one slot with its own name
	for name, prefixes := range map[string][]string{"north": {"outbox"}, "early": {"outbox", "early"}} {
		consumer, err := f.AddConsumer(ctx, name, "north")
		topology.RequireNoError(t, err)
		consumer.Keys["message_prefixes"], dsns[name] = prefixes, consumer.GetDSN()
	}
	topology.RequireNoError(t, f.WriteConfig())
	runSQL := func(name, sql string) {
		topology.RequireNoError(t, topology.WaitUntil(ctx, func(ctx context.Context) error {
			_, err := topology.QueryValue[string](ctx, dsns[name], sql)
			return err
		}))
	}
	for name := range dsns {
		runSQL(name, "SELECT lsn::text FROM pg_create_logical_replication_slot('"+name+"', 'pgoutput')")
	}
	// readUntil returns the kinds of the messages up to a transaction that it commits, and the end of that transaction.
	readUntil := func(slot string, startLSN pg.LSN, sql string) (kinds string, endLSN pg.LSN, err error) {
		f.Publisher.MustExec(t, sql+"; SELECT pg_logical_emit_message(true, 'outbox', 'last')")
		var client *oracle.Client
		topology.RequireNoError(t, topology.WaitUntil(ctx, func(ctx context.Context) (err error) {
			client, err = oracle.ConnectClient(ctx, dsns[slot])
			return err
		}))
		defer client.Close()
		topology.RequireNoError(t, client.StartStream(ctx, slot, startLSN, "proto_version '1'", "publication_names 'north'", "messages 'true'"))
		for len(kinds) < 2 || kinds[len(kinds)-2:] != "MC" {
			message, err := client.ReadMessage(ctx)
			if err != nil {
				return kinds, endLSN, err
			}
			if message.Data != nil && message.Data[0] != 'R' && message.Data[0] != 'Y' {
				kinds, endLSN = kinds+string(message.Data[:1]), message.WALStart
			}
		}
		return kinds, endLSN, nil
	}
	_, resumeLSN, err := readUntil("north", 0, "SELECT")
	topology.RequireNoError(t, err)
	f.Publisher.MustExec(t, "INSERT INTO customers VALUES (100)")
	f.shutDown()
	f.upgradeCluster()
	f.Publisher.MustExec(t, "SELECT pg_logical_emit_message(true, 'early', 'lost')")
	f.runStep("finish")
	f.Publisher.MustExec(t, "SELECT pg_replication_origin_create('remote')")
	if kinds, _, err := readUntil("north", resumeLSN, "SELECT pg_replication_origin_session_setup('remote'); INSERT INTO customers VALUES (101)"); kinds != "BICBOIMC" {
		t.Fatalf("messages: expected BICBOIMC, actual %s, %v", kinds, err)
	}
	if _, _, err := readUntil("early", resumeLSN, "SELECT"); err == nil || !strings.Contains(err.Error(), `lacks the logical messages with prefix "early"`) {
		t.Fatalf("expected an error for the prefix early, actual %v", err)
	}
	runSQL("north", "SELECT lsn::text FROM pg_create_logical_replication_slot('later', 'pgoutput')")
	runSQL("north", "SELECT end_lsn::text FROM pg_replication_slot_advance('later', pg_current_wal_lsn())")
}
