package consumertest

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/testbed/oracle"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// omitDescriptions removes the Relation and Type messages, which each stream repeats.
func omitDescriptions(messages []oracle.Message) []oracle.Message {
	return slices.DeleteFunc(messages, func(message oracle.Message) bool { return message.Data[0] == 'R' || message.Data[0] == 'Y' })
}

// A client may request or confirm the highest LSN of the messages that it has received. On either relay and across a failover, its next
// stream must then have exactly the transactions and verdicts that it has not received completely, however stale the slot is.
func TestRestartAfterEachMessage(t *testing.T) {
	t.Parallel()
	f := createFixture(t, topology.Options{RelayCount: 2})
	f.consumer.Keys["message_prefixes"] = []string{"outbox"}
	standby := f.addStandby()
	f.Publisher.MustExec(t, "SELECT pg_replication_origin_create('remote')")
	f.Publisher.MustExec(t, "ALTER SYSTEM SET synchronous_standby_names = 'standby'")
	f.Publisher.MustExec(t, "SELECT pg_reload_conf()")
	f.startRelays()
	prepare := func(gid, statement string) {
		f.Publisher.MustExec(t, fmt.Sprintf("BEGIN; %s; PREPARE TRANSACTION '%s'", statement, gid))
	}
	prepare("before_slot", "INSERT INTO item VALUES (1)")
	startLSN := f.createSlot("one_phase")
	f.createSlot("two_phase")
	prepare("before_two_phase", "INSERT INTO item VALUES (2)")
	twoPhaseLSN := f.markPosition()
	requireNoError(t, f.startStream("two_phase", twoPhaseLSN, twoPhaseOptions).FinishStream(f.ctx))

	open := f.Publisher.ConnectForTest(t)
	pgserver.MustExec(t, open, "BEGIN; INSERT INTO item VALUES (3)")
	prepare("commit", "INSERT INTO item VALUES (4);"+formatEmit(true, "outbox", "'a'"))
	prepare("rollback", "SELECT pg_replication_origin_session_setup('remote'), pg_replication_origin_xact_setup('0/8', '2020-01-01'); INSERT INTO item VALUES (5)")
	prepare("outside", "INSERT INTO secret VALUES (1)")
	prepare("reused", "INSERT INTO item VALUES (6)")
	f.Publisher.MustExec(t, "ROLLBACK PREPARED 'reused'")
	prepare("reused", "INSERT INTO item VALUES (7)")
	pgserver.MustExec(t, open, formatEmit(false, "outbox", "'b'")+"INSERT INTO item VALUES (8); COMMIT")
	f.Publisher.MustExec(t, "COMMIT PREPARED 'before_slot'")
	f.waitUntilStandbyIsReady(standby)
	f.Publisher.Server.Kill()
	requireNoError(t, standby.Promote(f.ctx))
	f.Publisher.Server = standby
	for _, verdict := range []string{"COMMIT PREPARED 'commit'", "ROLLBACK PREPARED 'rollback'", "COMMIT PREPARED 'before_two_phase'", "COMMIT PREPARED 'outside'", "COMMIT PREPARED 'reused'"} {
		f.Publisher.MustExec(t, verdict)
	}
	f.Publisher.MustExec(t, "INSERT INTO item VALUES (9)")
	f.waitUntil(f.WaitUntilDecoded)

	for _, test := range []struct {
		slot     string
		startLSN pg.LSN
		expected string
	}{
		{"one_phase", startLSN, "Mb B I3 I8 C B I1 C B I4 Ma C B I2 C B I7 C B I9 C"},
		{"two_phase", twoPhaseLSN, "b I4 Ma P b Oremote I5 P b P b I6 P r b I7 P Mb B I3 I8 C B I1 C K r B I2 C K K B I9 C"},
	} {
		clients := []*oracle.Client{f.connectClient(f.Relays[0]), f.connectClient(f.Relays[1])}
		requireNoError(t, clients[0].StartStream(f.ctx, test.slot, test.startLSN, messageOptions...))
		all := omitDescriptions(f.readAll(clients[0]))
		f.requireMessages(all, test.expected)
		requireNoError(t, clients[0].FinishStream(f.ctx))
		requireRemainder := func(client *oracle.Client, requestedLSN, confirmedLSN pg.LSN, expected []oracle.Message) {
			t.Helper()
			requireNoError(t, client.StartStream(f.ctx, test.slot, requestedLSN, messageOptions...))
			actual, err := client.ReadUntil(f.ctx, all[len(all)-1].WALStart)
			requireNoError(t, err)
			if !slices.EqualFunc(omitDescriptions(actual), expected, func(a, b oracle.Message) bool { return a.WALStart == b.WALStart && bytes.Equal(a.Data, b.Data) }) {
				t.Fatalf("slot %s from LSN %s: expected %q, actual %q", test.slot, requestedLSN, expected, actual)
			}
			requireNoError(t, client.Confirm(f.ctx, confirmedLSN))
			requireNoError(t, client.FinishStream(f.ctx))
		}
		for _, isConfirming := range []bool{false, true} {
			receivedLSN, remainder := test.startLSN, all
			for index, message := range all[:len(all)-1] {
				if receivedLSN = max(receivedLSN, message.WALStart); message.IsOutcome() {
					remainder = all[index+1:]
				}
				if isConfirming {
					requireRemainder(clients[index%2], receivedLSN, receivedLSN, remainder)
					requireRemainder(clients[1-index%2], 0, 0, remainder)
				} else {
					requireRemainder(clients[0], receivedLSN, 0, remainder)
					requireRemainder(clients[1], receivedLSN, 0, remainder)
				}
			}
		}
	}
}

// A client must receive a verdict unless it has skipped the PREPARE, even if other publications would now give another result for that PREPARE.
func TestVerdictAfterRefusedPrepare(t *testing.T) {
	t.Parallel()
	f := startFixture(t, topology.Options{
		Schema:       "CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE other (owner regclass)",
		PublisherSQL: "CREATE PUBLICATION items FOR TABLE item; CREATE PUBLICATION others FOR TABLE other",
	}, "items", "others")
	f.createSlot("items")
	refusedOptions := []string{"proto_version '3'", "publication_names 'items,others'", "two_phase 'on'"}
	var resumeLSN pg.LSN
	requireStream := func(options []string, expected string) {
		t.Helper()
		client := f.startStream("items", resumeLSN, options)
		f.requireMessages(f.readAll(client), expected)
		resumeLSN = client.SentLSN
		requireNoError(t, client.FinishStream(f.ctx))
	}
	requireRefusal := func() (hint string) {
		t.Helper()
		_, err := f.readError(f.startStream("items", resumeLSN, refusedOptions))
		return requireErrorCode(t, err, "0A000", `column "owner" of table public.other`)
	}
	prepare := func(gid string) {
		f.Publisher.MustExec(t, "BEGIN; INSERT INTO other VALUES ('item'); PREPARE TRANSACTION '"+gid+"'")
	}

	prepare("received")
	requireStream(twoPhaseOptions, "b P")
	f.Publisher.MustExec(t, "COMMIT PREPARED 'received'")
	requireStream(refusedOptions, "K")

	prepare("refused_and_received")
	requireRefusal()
	requireStream(twoPhaseOptions, "b P")
	f.Publisher.MustExec(t, "COMMIT PREPARED 'refused_and_received'")
	requireStream(refusedOptions, "K")

	for _, gid := range []string{"first_skipped", "second_skipped"} {
		prepare(gid)
		arguments := strings.Fields(requireRefusal())
		var err error
		resumeLSN, err = pg.ParseLSN(arguments[slices.Index(arguments, "--startpos")+1])
		requireNoError(t, err)
	}
	f.Relays[0].Kill()
	f.startRelays()
	f.Publisher.MustExec(t, "COMMIT PREPARED 'first_skipped'")
	requireStream(twoPhaseOptions, "")
	f.Publisher.MustExec(t, "ROLLBACK PREPARED 'second_skipped'")
	requireStream(refusedOptions, "")
}
