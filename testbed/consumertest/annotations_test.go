package consumertest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/protocol"
	"pgfanout/testbed/oracle"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

var messageOptions = append(slices.Clone(textOptions), "messages 'true'")

func formatEmit(isTransactional bool, prefix, content string) string {
	return fmt.Sprintf("SELECT pg_logical_emit_message(%t, '%s', %s);", isTransactional, prefix, content)
}

func TestLogicalMessages(t *testing.T) {
	t.Parallel()
	f := createFixture(t, topology.Options{})
	f.consumer.Keys["message_prefixes"] = []string{"outbox", "app.*", "pgf*"}
	standby := f.addStandby()
	f.startRelays()
	f.createSlot("items")
	otherDatabase := topology.Database{Server: f.Publisher.Server, DatabaseName: "postgres"}
	otherDatabase.MustExec(t, formatEmit(true, "outbox", "'database'")+formatEmit(false, "outbox", "'database'"))
	for _, sql := range []string{
		"INSERT INTO item VALUES (1);" + formatEmit(true, "outbox", "'a'") + formatEmit(false, "app.log", "'b'") + "INSERT INTO item VALUES (2)",
		formatEmit(true, "outbox2", "'secret'") + formatEmit(false, "app", "'secret'") + formatEmit(true, "pgfanout", "'own'") + formatEmit(true, "other", "repeat('x', 5000000)"),
		"BEGIN;" + formatEmit(true, "outbox", "'aborted'") + formatEmit(false, "outbox", "'c'") + "ROLLBACK",
		"BEGIN; SAVEPOINT s;" + formatEmit(true, "outbox", "'aborted'") + "ROLLBACK TO s;" + formatEmit(true, "outbox", "'d'") + "COMMIT",
		"CREATE TABLE unpublished (id int)",
		"INSERT INTO unpublished VALUES (1);" + formatEmit(true, "outbox", "'e'"),
	} {
		f.Publisher.MustExec(t, sql)
	}
	open := f.Publisher.ConnectForTest(t)
	pgserver.MustExec(t, open, "BEGIN; INSERT INTO unpublished VALUES (2);"+formatEmit(true, "outbox", "'f'"))
	requireNoError(t, f.WaitUntilDecoded(f.ctx))
	requireNoError(t, f.Relays[0].Stop(f.ctx)) // at a checkpoint
	f.startRelays()
	pgserver.MustExec(t, open, "COMMIT")
	client := f.startStream("items", 0, textOptions)
	f.requireMessages(f.readAll(client), "B I1 I2 C")
	requireNoError(t, client.FinishStream(f.ctx))
	requireNoError(t, client.StartStream(f.ctx, "items", 0, messageOptions...))
	f.requireMessages(f.readAll(client), "Mb B I1 Ma I2 C Mc B Md C B Me C B Mf C")

	// The last transaction has only a message. A failover that erases later WAL must not lose the slot.
	const maxContentSize = wal.MaxMessageSize - len("outbox")
	f.Publisher.MustExec(t, formatEmit(true, "outbox", fmt.Sprintf("repeat('x', %d)", maxContentSize)))
	if actual := describeMessages(t, f.readAll(client)); actual != "B M"+strings.Repeat("x", maxContentSize)+" C" {
		t.Fatalf("expected a message of %d bytes, actual %.100q with length %d", maxContentSize, actual, len(actual))
	}
	resumeLSN := client.SentLSN
	f.waitUntilStandbyIsReady(standby)
	requireNoError(t, standby.Stop(f.ctx))
	f.Publisher.MustExec(t, "INSERT INTO secret VALUES (1)")
	requireNoError(t, f.WaitUntilDecoded(f.ctx))
	f.Publisher.Server.Kill()
	requireNoError(t, standby.Start(f.ctx))
	requireNoError(t, standby.Promote(f.ctx))
	f.Publisher.Server = standby
	f.Publisher.MustExec(t, formatEmit(false, "outbox", "'g'"))
	f.Publisher.MustExec(t, formatEmit(true, "outbox", fmt.Sprintf("repeat('x', %d)", maxContentSize+1)))
	f.waitUntil(f.WaitUntilDecoded)
	messages, err := f.readError(f.startStream("items", resumeLSN, messageOptions))
	f.requireMessages(messages, "Mg")
	requireErrorCode(t, err, "0A000", "has 1048577 bytes, expected at most 1048576")
	f.waitForSlot("items", protocol.StateBlocked, 0)
}

func TestOrigins(t *testing.T) {
	t.Parallel()
	f := createFixture(t, topology.Options{})
	f.Publisher.MustExec(t, "SELECT pg_replication_origin_create('first')")
	f.startRelays()
	f.createSlot("origin_any")
	f.createSlot("origin_none")
	otherDatabase := topology.Database{Server: f.Publisher.Server, DatabaseName: "postgres"}
	conn := f.Publisher.ConnectForTest(t)
	runWithOrigin := func(name, sql string) {
		for _, statement := range []string{"SELECT pg_replication_origin_session_setup('" + name + "')", sql, "SELECT pg_replication_origin_session_reset()"} {
			pgserver.MustExec(t, conn, statement)
		}
	}
	runWithOrigin("first", "INSERT INTO item VALUES (1)")
	// Each new origin reuses the ID. After a checkpoint, its row is only in a page image.
	for index, maintenance := range []string{"CHECKPOINT", "VACUUM FULL pg_replication_origin"} {
		otherDatabase.MustExec(t, "SELECT pg_replication_origin_drop(roname) FROM pg_replication_origin")
		otherDatabase.MustExec(t, maintenance)
		otherDatabase.MustExec(t, fmt.Sprintf("SELECT pg_replication_origin_create('next%d')", index))
		runWithOrigin(fmt.Sprint("next", index), fmt.Sprintf("INSERT INTO item VALUES (%d)", 2+index))
	}
	runWithOrigin("next1", "BEGIN; INSERT INTO item VALUES (4)")
	pgserver.MustExec(t, conn, "INSERT INTO item VALUES (5); COMMIT")
	runWithOrigin("next1", "BEGIN; INSERT INTO item VALUES (6); PREPARE TRANSACTION 'remote'")
	pgserver.MustExec(t, conn, "BEGIN; INSERT INTO item VALUES (7); PREPARE TRANSACTION 'local'")
	verdictLSN := f.markPosition()
	pgserver.MustExec(t, conn, "COMMIT PREPARED 'remote'")
	runWithOrigin("next1", "COMMIT PREPARED 'local'")
	client := f.connectClient()
	for _, test := range []struct {
		startLSN         pg.LSN
		origin, expected string
	}{
		{0, "any", "B Ofirst I1 C B Onext0 I2 C B Onext1 I3 C B I4 I5 C b Onext1 I6 P b I7 P K K"},
		{0, "none", "B I5 C b I7 P K"},
		{verdictLSN, "none", "K"},
	} {
		requireNoError(t, client.StartStream(f.ctx, "origin_"+test.origin, test.startLSN, append(slices.Clone(twoPhaseOptions), "origin '"+test.origin+"'")...))
		messages := f.readAll(client)
		if f.requireMessages(messages, test.expected); !strings.HasSuffix(string(messages[len(messages)-1].Data), "local\x00") {
			t.Fatalf("expected the verdict of GID local, actual %q", messages[len(messages)-1].Data)
		}
		requireNoError(t, client.FinishStream(f.ctx))
	}
}

// The random cases have no transaction that reaches a row file.
func TestLSNsOfLargeTransactionsEqualRealSlot(t *testing.T) {
	t.Parallel()
	f := createFixture(t, topology.Options{})
	f.consumer.Keys["message_prefixes"] = []string{"*"}
	f.Publisher.MustExec(t, "CREATE TABLE late (id int PRIMARY KEY, note text)")
	f.startRelays()
	f.createSlot("items")
	f.Publisher.MustExec(t, "SELECT pg_create_logical_replication_slot('items', 'pgoutput')")
	insert := func(table string, firstID int) string {
		return fmt.Sprintf("INSERT INTO %s SELECT id, repeat('x', 1500) FROM generate_series(%d, %[2]d + 2999) id;", table, firstID)
	}
	f.Publisher.MustExec(t, "BEGIN;"+insert("item", 0)+"SAVEPOINT s;"+insert("item", 10000)+"ROLLBACK TO s; INSERT INTO late VALUES (-1);"+formatEmit(true, "a", "'b'")+
		insert("item", 20000)+"COPY item (id) FROM PROGRAM 'seq 30000 35000'; INSERT INTO item VALUES (1), (-1) ON CONFLICT (id) DO UPDATE SET note = 'y'; TRUNCATE item CASCADE; COMMIT")
	f.Publisher.MustExec(t, "BEGIN; INSERT INTO item VALUES (1);"+insert("late", 0)+"INSERT INTO item VALUES (2); PREPARE TRANSACTION 'late'")
	f.Publisher.MustExec(t, "COMMIT PREPARED 'late'")
	native, err := oracle.ConnectClient(f.ctx, f.Publisher.GetDSN())
	requireNoError(t, err)
	defer native.Close()
	requireNoError(t, native.StartStream(f.ctx, "items", 0, messageOptions...))
	endLSN := f.markPosition()
	readTransactions := func(client *oracle.Client) []oracle.StreamTransaction {
		messages, err := client.ReadUntil(f.ctx, endLSN)
		requireNoError(t, err)
		transactions, err := oracle.GroupMessages(messages)
		requireNoError(t, err)
		return slices.DeleteFunc(transactions, func(transaction oracle.StreamTransaction) bool { return transaction.Outcome.WALStart > endLSN })
	}
	client := f.startStream("items", 0, messageOptions)
	expected, actual := readTransactions(native), readTransactions(client)
	comparison := oracle.StreamComparison{
		IsSliceChanged: func(_, _ pg.LSN) bool { return false }, IsVerdict: func(pg.LSN) bool { return false }, StartLSNs: map[pg.XID]pg.LSN{},
	}
	if requireNoError(t, comparison.Compare(expected, actual)); comparison.EqualMessageCount < 11000 {
		t.Fatalf("expected at least 11000 equal messages, actual %d", comparison.EqualMessageCount)
	}

	// A real slot omits the rows of a table that is published between the PREPARE and its commit.
	f.Publisher.MustExec(t, "BEGIN; INSERT INTO item VALUES (3);"+insert("late", 10000)+"PREPARE TRANSACTION 'late'")
	f.Publisher.MustExec(t, "ALTER PUBLICATION items ADD TABLE late")
	f.Publisher.MustExec(t, "COMMIT PREPARED 'late'")
	requireNoError(t, errors.Join(client.FinishStream(f.ctx), client.StartStream(f.ctx, "items", endLSN, textOptions...)))
	endLSN = f.markPosition()
	changes := readTransactions(client)[0].Changes
	if count := len(slices.CompactFunc(changes, func(a, b oracle.StreamChange) bool { return a.WALStart == b.WALStart })); count != 3001 {
		t.Fatalf("expected 3001 different LSNs, actual %d", count)
	}
}

// A relay records annotations only while the configuration has a pgoutput_address.
func TestSlotsNeedAnnotations(t *testing.T) {
	t.Parallel()
	f := createFixture(t, topology.Options{})
	f.consumer.Keys["message_prefixes"] = []string{"outbox"}
	relay := f.Relays[0]
	runWithoutConsumers := func(sql string) {
		address := relay.GetPgoutputAddress()
		delete(relay.Keys, "pgoutput_address")
		requireNoError(t, f.WriteConfig())
		requireNoError(t, relay.Start())
		f.waitUntil(f.WaitUntilDecoded)
		f.Publisher.MustExec(t, sql)
		f.waitUntil(f.WaitUntilDecoded)
		requireNoError(t, relay.Stop(f.ctx))
		relay.Keys["pgoutput_address"] = address
	}
	runWithoutConsumers("BEGIN; INSERT INTO item VALUES (1);" + formatEmit(true, "outbox", "'a'") + "PREPARE TRANSACTION 'earlier'")
	f.startRelays()
	client := f.connectClient()
	created := make(chan error, 1)
	go func() {
		_, err := client.RunCommand(f.ctx, "CREATE_REPLICATION_SLOT items LOGICAL pgoutput")
		created <- err
	}()
	f.Publisher.MustExec(t, "INSERT INTO item VALUES (2); SELECT pg_sleep(3)") // lets a creation that does not wait finish
	f.Publisher.MustExec(t, "COMMIT PREPARED 'earlier'")
	requireNoError(t, <-created)
	f.Publisher.MustExec(t, formatEmit(true, "outbox", "'b'"))
	f.requireMessages(f.readAll(f.startStream("items", 0, messageOptions)), "B Mb C")

	requireNoError(t, relay.Stop(f.ctx))
	runWithoutConsumers(formatEmit(false, "outbox", "'lost'"))
	requireNoError(t, f.WriteConfig())
	requireNoError(t, relay.Start())
	f.waitUntil(func(ctx context.Context) error {
		_, err := oracle.ConnectClient(ctx, f.consumer.GetDSN())
		if !strings.Contains(fmt.Sprint(err), "without a pgoutput_address") {
			return fmt.Errorf("expected a refusal for slot items, actual %w", err)
		}
		return nil
	})
	f.MustRunCommand(t, "drop", "reports/items")
	f.consumer.Keys["message_prefixes"] = []string{}
	requireNoError(t, errors.Join(relay.Stop(f.ctx), f.WriteConfig(), relay.Start()))
	f.createSlot("items")
	f.Publisher.MustExec(t, "INSERT INTO item VALUES (3);"+formatEmit(true, "outbox", "'c'"))
	f.requireMessages(f.readAll(f.startStream("items", 0, messageOptions)), "B I3 C")
}
