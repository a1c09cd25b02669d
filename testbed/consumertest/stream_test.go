package consumertest

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/protocol"
	"pgfanout/testbed/oracle"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func findMessage(messages []oracle.Message, kind byte) oracle.Message {
	return messages[slices.IndexFunc(messages, func(message oracle.Message) bool { return message.Data[0] == kind })]
}

func TestResume(t *testing.T) {
	t.Parallel()
	f := startFixture(t, topology.Options{})
	f.createSlot("items")
	f.Publisher.MustExec(t, "INSERT INTO item VALUES (1), (2); INSERT INTO secret VALUES (1)")
	f.Publisher.MustExec(t, "INSERT INTO secret VALUES (2)")
	f.Publisher.MustExec(t, "INSERT INTO item VALUES (3)")
	client := f.startStream("items", 0, textOptions)
	messages := f.readAll(client)
	f.requireMessages(messages, "B I1 I2 C B I3 C")
	commit := findMessage(messages, 'C')
	commitLSN := pg.LSN(binary.BigEndian.Uint64(commit.Data[2:]))

	for _, test := range []struct {
		confirmedLSN, requestedLSN pg.LSN
		expected                   string
	}{
		{findMessage(messages, 'I').WALStart + 1, 0, "B I1 I2 C B I3 C"}, // pg-logical-replication confirms each row in this way
		{0, commitLSN + 1, "B I3 C"},                                     // PeerDB resumes in this way
		{0, 0, "B I1 I2 C B I3 C"},                                       // a request confirms nothing
		{commit.WALStart, 0, "B I3 C"},
		{0, commitLSN, "B I3 C"},
		{^pg.LSN(0), 0, ""},
	} {
		requireNoError(t, client.Confirm(f.ctx, test.confirmedLSN))
		requireNoError(t, client.FinishStream(f.ctx))
		requireNoError(t, client.StartStream(f.ctx, "items", test.requestedLSN, textOptions...))
		f.requireMessages(f.readAll(client), test.expected)
	}
	// The last confirmation has not passed what the relay had sent.
	f.Publisher.MustExec(t, "INSERT INTO item VALUES (4)")
	f.requireMessages(f.readAll(client), "B I4 C")
}

func TestPreparedTransactions(t *testing.T) {
	t.Parallel()
	f := startFixture(t, topology.Options{})
	prepare := func(gid, statement string) {
		f.Publisher.MustExec(t, fmt.Sprintf("BEGIN; %s; PREPARE TRANSACTION '%s'", statement, gid))
	}
	prepare("before_slot", "INSERT INTO item VALUES (1)")
	f.createSlot("items")
	prepare("one_phase", "INSERT INTO item VALUES (2)")
	prepare("one_phase_rollback", "INSERT INTO item VALUES (3)")
	prepare("large", "INSERT INTO item VALUES (4, repeat('x', 5000000))")
	client := f.startStream("items", 0, textOptions)
	f.requireMessages(f.readAll(client), "")
	f.Publisher.MustExec(t, "COMMIT PREPARED 'large'")
	f.requireMessages(f.readAll(client), "B I4 C")
	restartStream := func(options []string) {
		resumeLSN := client.SentLSN
		requireNoError(t, client.FinishStream(f.ctx))
		requireNoError(t, client.StartStream(f.ctx, "items", resumeLSN, options...))
	}

	restartStream(twoPhaseOptions)
	prepare("commit", "INSERT INTO item VALUES (5)")
	prepare("rollback", "INSERT INTO item VALUES (6)")
	prepare("outside", "INSERT INTO secret VALUES (1)")
	prepared := f.readAll(client)
	f.requireMessages(prepared, "b I5 P b I6 P b P")

	restartStream(textOptions) // the slot keeps two-phase commit
	for _, verdict := range []string{"COMMIT PREPARED 'outside'", "COMMIT PREPARED 'one_phase'", "COMMIT PREPARED 'commit'",
		"ROLLBACK PREPARED 'one_phase_rollback'", "ROLLBACK PREPARED 'rollback'", "COMMIT PREPARED 'before_slot'"} {
		f.Publisher.MustExec(t, verdict)
	}
	verdicts := f.readAll(client)
	f.requireMessages(verdicts, "K B I2 C K r B I1 C")
	prepareMessage, rollback := prepared[len(prepared)-3].Data, findMessage(verdicts, 'r').Data
	if !slices.Equal(prepareMessage[10:18], rollback[2:10]) || !slices.Equal(prepareMessage[18:26], rollback[18:26]) || !strings.HasSuffix(string(rollback), "rollback\x00") {
		t.Fatalf("Rollback Prepared %q lacks the end LSN, the time or the GID of Prepare %q", rollback, prepareMessage)
	}
}

// A snapshot with its stream must contain each row exactly once, although asynchronous commits become visible out of LSN order.
func TestExportedSnapshotsAreExact(t *testing.T) {
	t.Parallel()
	const connectionCount, slotCount = 6, 25
	f := startFixture(t, topology.Options{PublisherOptions: pgserver.Options{Settings: map[string]string{"fsync": "on", "commit_delay": "2000", "commit_siblings": "0"}}})
	stopLoad := f.startLoad(connectionCount, func(connectionIndex, iteration int) string {
		return fmt.Sprintf("SET LOCAL synchronous_commit = %t; INSERT INTO item VALUES (%d); SELECT pg_sleep(0.001)", connectionIndex > 0 && iteration%4 == 0, iteration*connectionCount+connectionIndex)
	})
	defer stopLoad()
	reader, err := pgx.Connect(f.ctx, f.consumer.GetDSN())
	requireNoError(t, err)
	defer reader.Close(f.ctx)
	for range slotCount {
		client := f.connectClient()
		snapshotName := f.runCommand(client, "CREATE_REPLICATION_SLOT exact TEMPORARY LOGICAL pgoutput")[2]
		pgserver.MustExec(t, reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '"+snapshotName+"'")
		ids := pgserver.MustQueryValue[[]int](t, reader, "SELECT ARRAY(SELECT id FROM item ORDER BY id)")
		pgserver.MustExec(t, reader, "COMMIT")
		requireNoError(t, client.StartStream(f.ctx, "exact", 0, textOptions...))
		for nextIDs := map[int]bool{}; len(nextIDs) < connectionCount; {
			for word := range strings.FieldsSeq(describeMessages(t, f.readAll(client))) {
				var id int
				if _, err := fmt.Sscanf(word, "I%d", &id); err != nil || nextIDs[id%connectionCount] {
					continue
				}
				nextIDs[id%connectionCount] = true
				_, isDuplicate := slices.BinarySearch(ids, id)
				if _, hasPrevious := slices.BinarySearch(ids, id-connectionCount); isDuplicate || !hasPrevious && id >= connectionCount {
					t.Fatalf("the stream starts with row %d; the snapshot has that row = %t, and the preceding row = %t", id, isDuplicate, hasPrevious)
				}
			}
		}
		client.Close()
	}
}

func TestMoneyHasTheServersText(t *testing.T) {
	t.Parallel()
	f := startFixture(t, topology.Options{
		Schema: "CREATE TYPE fee AS (name text, amounts money[]); CREATE TABLE item (fee fee)", PublisherSQL: "CREATE PUBLICATION items FOR TABLE item",
	}, "items")
	f.createSlot("items")
	f.Publisher.MustExec(t, "INSERT INTO item VALUES (('x', '{0.05,-1002003.4}'))")
	f.requireMessages(f.readAll(f.startStream("items", 0, textOptions)), "B I"+f.Publisher.MustQueryText(t, "SELECT fee::text FROM item")+" C")
}

func TestStreamStopsAtRowsThatCannotBeSent(t *testing.T) {
	t.Parallel()
	f := startFixture(t, topology.Options{
		Schema:       "CREATE TABLE item (id int PRIMARY KEY, owner regclass); CREATE TABLE loaded (note text); CREATE TABLE other (owner regclass)",
		PublisherSQL: "CREATE PUBLICATION items FOR TABLE item; CREATE PUBLICATION others FOR TABLE other",
		RelayKeys:    topology.Keys{"buffer_size": "64KiB"},
	}, "items")
	f.createSlot("items")
	f.Publisher.MustExec(t, "INSERT INTO other VALUES ('item'); INSERT INTO item VALUES (1)")
	f.Publisher.MustExec(t, "INSERT INTO item VALUES (2, 'item')")
	resumeLSN := f.markPosition()
	messages, err := f.readError(f.startStream("items", 0, textOptions))
	f.requireMessages(messages, "B I1 C")
	requireErrorCode(t, err, "0A000", `column "owner" of table public.item`)
	f.waitForSlot("items", protocol.StateBlocked, 0)

	// The relay keeps no large row of an unpublished table.
	loader := f.Publisher.ConnectForTest(t)
	pgserver.MustExec(t, loader, "BEGIN; INSERT INTO loaded VALUES (repeat('x', 5000000))")
	f.Publisher.MustExec(t, "ALTER PUBLICATION items ADD TABLE loaded")
	pgserver.MustExec(t, loader, "COMMIT")
	_, err = f.readError(f.startStream("items", resumeLSN, textOptions))
	requireErrorCode(t, err, "0A000", "the client must copy the table again")

	client := f.startStream("items", f.markPosition(), textOptions)
	f.Publisher.MustExec(t, "DROP PUBLICATION items")
	_, err = f.readError(client)
	requireErrorCode(t, err, "42704", `publication "items" does not exist`)
	requireErrorCode(t, f.connectClient().StartStream(f.ctx, "items", 0, textOptions...), "42704", `publication "items" does not exist`)
}
