package consumertest

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgfanout/internal/protocol"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

const accountSchema = `
	CREATE TYPE mood AS ENUM ('calm', 'busy');
	CREATE TABLE account (id int PRIMARY KEY, balance bigint, price money, mood mood, changed timestamptz);
	CREATE TABLE event (account int, note text);
	CREATE TABLE measure (id int, region int, PRIMARY KEY (id, region)) PARTITION BY LIST (region);
	CREATE TABLE measure_0 PARTITION OF measure FOR VALUES IN (0); CREATE TABLE measure_1 PARTITION OF measure DEFAULT`

// buildTransfer writes a table without a key, in which an inexact snapshot leaves a duplicate or a missing row.
func buildTransfer(connectionIndex, iteration int) string {
	statement := fmt.Sprintf("BEGIN; UPDATE account SET balance = balance + 1, price = balance * 1234.56, changed = now() WHERE id = %d; "+
		"INSERT INTO event VALUES (%[1]d, 'é %d'); INSERT INTO measure VALUES (%[2]d, %[1]d); SELECT pg_sleep(0.002); ", connectionIndex, iteration)
	gid := fmt.Sprintf("'g%d_%d'", connectionIndex, iteration)
	switch iteration % 10 {
	case 0:
		return statement + "PREPARE TRANSACTION " + gid + "\nCOMMIT PREPARED " + gid
	case 1:
		return statement + "PREPARE TRANSACTION " + gid + "\nROLLBACK PREPARED " + gid
	default:
		return statement + "COMMIT"
	}
}

func TestCreateSubscriptionUnderLoad(t *testing.T) {
	t.Parallel()
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		index := slices.Index(pgserver.Versions, version)
		f := startFixture(t, topology.Options{
			Schema: accountSchema, PublisherOptions: pgserver.Options{Version: pgserver.Versions[len(pgserver.Versions)-1-index]},
			PublisherSQL: "INSERT INTO account SELECT id, 0, 0, 'busy' FROM generate_series(0, 99) id; CREATE PUBLICATION everything FOR ALL TABLES; " +
				"CREATE PUBLICATION part FOR TABLE account (id, balance) WHERE (id % 2 = 0), measure WITH (publish_via_partition_root = true)",
		}, "everything", "part")
		complete := f.createSubscriber(pgserver.Options{Version: version}, accountSchema)
		partial, err := topology.CreateDatabase(f.ctx, complete.Server, "partial", accountSchema)
		requireNoError(t, err)
		// A real slot would wait for these verdicts.
		f.Publisher.MustExec(t, "BEGIN; INSERT INTO event VALUES (-1, 'early'); PREPARE TRANSACTION 'early_commit'")
		f.Publisher.MustExec(t, "BEGIN; INSERT INTO event VALUES (-2, 'early'); PREPARE TRANSACTION 'early_rollback'")
		stopLoad := f.startLoad(3, buildTransfer)
		f.createSubscription(complete, "complete", "everything", fmt.Sprintf("two_phase = true, binary = %t", version%2 == 0))
		f.createSubscription(partial, "partial", "part", fmt.Sprintf("streaming = on, binary = %t", version%2 == 1))
		f.waitUntilSynchronized(complete)
		f.waitUntilSynchronized(partial)
		f.Relays[0].Kill()
		f.startRelays()
		stopLoad()
		f.Publisher.MustExec(t, "COMMIT PREPARED 'early_commit'")
		f.Publisher.MustExec(t, "ROLLBACK PREPARED 'early_rollback'")
		f.waitUntilEqual(complete, "everything")
		f.waitUntilEqual(partial, "part")
		f.waitForSlotNames("reports/complete reports/partial")
		f.waitForValue(f.Publisher, "SELECT count(*) FROM pg_replication_slots WHERE slot_type = 'logical'", "0")
		f.waitForValue(f.Publisher, "SELECT count(*) FROM pg_stat_activity WHERE usename = 'reports'", "0")

		// The verdict reaches a stream that has not read the PREPARE.
		for _, verdict := range []string{"ROLLBACK", "COMMIT"} {
			f.Publisher.MustExec(t, "BEGIN; INSERT INTO event VALUES (-3, 'late'); PREPARE TRANSACTION 'late'")
			f.waitForValue(complete, "SELECT count(*) FROM pg_prepared_xacts", "1")
			f.waitForSlot("complete", protocol.StateStreaming, f.markPosition())
			f.Relays[0].Kill()
			f.Publisher.MustExec(t, verdict+" PREPARED 'late'")
			f.startRelays()
			f.waitForValue(complete, "SELECT count(*) FROM pg_prepared_xacts", "0")
			f.waitUntilEqual(complete, "everything")
		}
		if version >= 18 {
			complete.MustExec(t, "ALTER SUBSCRIPTION complete DISABLE")
			f.waitForValue(complete, "SELECT count(pid) FROM pg_stat_subscription WHERE subname = 'complete'", "0")
			complete.MustExec(t, "ALTER SUBSCRIPTION complete SET (two_phase = false, failover = true)")
			complete.MustExec(t, "ALTER SUBSCRIPTION complete ENABLE")
			f.Publisher.MustExec(t, "BEGIN; INSERT INTO event VALUES (-4, 'one phase'); PREPARE TRANSACTION 'late'")
			f.waitForSlot("complete", protocol.StateStreaming, f.markPosition())
			f.waitForValue(complete, "SELECT count(*) FROM pg_prepared_xacts", "0")
			f.Publisher.MustExec(t, "COMMIT PREPARED 'late'")
			f.waitUntilEqual(complete, "everything")
		}
		complete.MustExec(t, "DROP SUBSCRIPTION complete")
		partial.MustExec(t, "DROP SUBSCRIPTION partial")
		f.waitForSlotNames("")
	})
}

func TestSubscriberFollowsPublicationAndRewrite(t *testing.T) {
	t.Parallel()
	const schema = "CREATE TABLE item (id int PRIMARY KEY, amount int); CREATE TABLE added (id int, note text); " +
		"CREATE TABLE document (id int, region int, body text, PRIMARY KEY (id, region)); ALTER TABLE document ALTER body SET STORAGE EXTERNAL"
	f := startFixture(t, topology.Options{Schema: schema, PublisherSQL: "CREATE PUBLICATION items FOR TABLE item, document WHERE (region = 1)"}, "items")
	subscriber := f.createSubscriber(pgserver.Options{}, schema)
	f.createSubscription(subscriber, "items", "items", "copy_data = true")
	f.waitUntilSynchronized(subscriber)

	// The rows of a rewrite would be duplicates.
	f.Publisher.MustExec(t, "INSERT INTO item VALUES (1, 1); INSERT INTO added VALUES (1)")
	f.Publisher.MustExec(t, "INSERT INTO item VALUES (2, 2); ALTER TABLE item ALTER amount TYPE bigint; INSERT INTO item VALUES (3, 3)")
	// A transaction that began before the table was published commits after the table's copy.
	open := f.Publisher.ConnectForTest(t)
	pgserver.MustExec(t, open, "BEGIN; INSERT INTO added VALUES (2)")
	f.Publisher.MustExec(t, "BEGIN; INSERT INTO added VALUES (3); PREPARE TRANSACTION 'before'")
	f.Publisher.MustExec(t, "ALTER PUBLICATION items ADD TABLE added")
	subscriber.MustExec(t, "ALTER SUBSCRIPTION items REFRESH PUBLICATION")
	f.waitUntilSynchronized(subscriber)
	pgserver.MustExec(t, open, "COMMIT")
	f.Publisher.MustExec(t, "COMMIT PREPARED 'before'")
	f.Publisher.MustExec(t, "INSERT INTO added VALUES (4, repeat('large', 2000000))")
	// pgoutput would send the entering row without its body.
	f.Publisher.MustExec(t, "INSERT INTO document VALUES (1, 0, repeat('x', 100000)), (2, 0, repeat('y', 5000000)), (3, 1, 'leaves')")
	f.Publisher.MustExec(t, "UPDATE document SET region = 1 - region")
	f.waitUntilEqual(subscriber, "items")
	f.waitForValue(subscriber, "SELECT apply_error_count + sync_error_count FROM pg_stat_subscription_stats", "0")
}

func TestSubscriberWithOtherEncoding(t *testing.T) {
	t.Parallel()
	const schema = `CREATE TABLE "größe" (id int PRIMARY KEY, note text)`
	f := startFixture(t, topology.Options{Schema: schema, PublisherSQL: `CREATE PUBLICATION "für" FOR TABLE "größe"; INSERT INTO "größe" VALUES (1, 'é')`}, "für")
	toLatin1 := strings.NewReplacer("ö", "\xf6", "ß", "\xdf", "ü", "\xfc", "é", "\xe9").Replace
	notesSQL := toLatin1(`SELECT string_agg(note, ' ' ORDER BY id) FROM "größe"`)
	subscriber := f.createSubscriber(pgserver.Options{InitdbArguments: []string{"--encoding=LATIN1"}}, toLatin1(schema))
	f.createSubscription(subscriber, "sizes", toLatin1(`"für"`), "copy_data = true")
	f.waitUntilSynchronized(subscriber)
	f.Publisher.MustExec(t, `INSERT INTO "größe" VALUES (2, 'ü')`)
	f.waitForValue(subscriber, notesSQL, toLatin1("é ü"))

	// The client's error has the command that skips a transaction which cannot be sent.
	f.Publisher.MustExec(t, `INSERT INTO "größe" VALUES (3, '日本')`)
	f.Publisher.MustExec(t, `INSERT INTO "größe" VALUES (4, 'ö')`)
	if slot := f.waitForSlot("sizes", protocol.StateBlocked, 0); !strings.Contains(slot.Error, `column "note" of table public.größe`) {
		t.Fatalf("expected the column in the error, actual %q", slot.Error)
	}
	subscriber.MustExec(t, "ALTER SUBSCRIPTION sizes DISABLE")
	f.waitForValue(subscriber, "SELECT count(pid) FROM pg_stat_subscription", "0")
	client := f.connectClient()
	f.runCommand(client, "SET client_encoding = LATIN1")
	requireErrorCode(t, client.StartStream(f.ctx, "sizes", 0, "proto_version '1'", "publication_names 'f\xfcr'", "binary 'true'"), "0A000", "needs client_encoding UTF8")
	client = f.connectClient()
	f.runCommand(client, "SET client_encoding = LATIN1")
	requireNoError(t, client.StartStream(f.ctx, "sizes", 0, "proto_version '1'", "publication_names 'f\xfcr'"))
	_, err := f.readError(client)
	_, command, _ := strings.Cut(requireErrorCode(t, err, "0A000", "cannot convert a character"), "run: pg_recvlogical ")
	arguments := strings.Fields(strings.Replace(command, "PUBLICATION", "für", 1))
	arguments[slices.Index(arguments, "CONNECTION")] = f.getProgramDSN() + " client_encoding=UTF8"
	_, err = subscriber.Server.RunProgram(f.ctx, "pg_recvlogical", arguments...)
	requireNoError(t, err)
	subscriber.MustExec(t, "ALTER SUBSCRIPTION sizes ENABLE")
	f.waitForValue(subscriber, notesSQL, toLatin1("é ü ö"))
	f.waitForSlot("sizes", protocol.StateStreaming, 0)
}

// A subscriber must receive the verdict of exactly those transactions that it has prepared, whichever publications it names later.
func TestPublicationsChangeBetweenPrepareAndVerdict(t *testing.T) {
	t.Parallel()
	f := startFixture(t, topology.Options{Schema: itemSchema, PublisherSQL: itemPublications}, "items", "secrets")
	subscriber := f.createSubscriber(pgserver.Options{}, itemSchema)
	f.createSubscription(subscriber, "items", "items", "two_phase = true")
	f.waitUntilSynchronized(subscriber)
	f.Publisher.MustExec(t, "BEGIN; INSERT INTO secret VALUES (1); PREPARE TRANSACTION 'outside'")
	f.Publisher.MustExec(t, "BEGIN; INSERT INTO item VALUES (1); PREPARE TRANSACTION 'inside'")
	f.Publisher.MustExec(t, "INSERT INTO item VALUES (2)")
	f.waitForValue(subscriber, "SELECT count(*) FROM item", "1")

	workerPID := subscriber.MustQueryText(t, "SELECT pid::text FROM pg_stat_subscription")
	subscriber.MustExec(t, "ALTER SUBSCRIPTION items SET PUBLICATION secrets WITH (copy_data = false)")
	f.waitForValue(subscriber, "SELECT pid <> "+workerPID+" FROM pg_stat_subscription", "true")
	f.Publisher.MustExec(t, "COMMIT PREPARED 'inside'")
	f.Publisher.MustExec(t, "COMMIT PREPARED 'outside'")
	f.Publisher.MustExec(t, "INSERT INTO secret VALUES (2)")
	f.waitForValue(subscriber, "SELECT string_agg(id::text, ' ') FROM secret", "2")
	f.waitForValue(subscriber, "SELECT count(*) FROM item", "2")
	f.waitForValue(subscriber, "SELECT count(*) FROM pg_prepared_xacts", "0")
}
