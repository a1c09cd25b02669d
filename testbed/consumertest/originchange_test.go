package consumertest

import (
	"slices"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// Each stream uses the other relay, so only the slot can tell which PREPAREs the client has.
func TestOriginChangesBetweenPrepareAndVerdict(t *testing.T) {
	t.Parallel()
	f := createFixture(t, topology.Options{RelayCount: 2})
	f.Publisher.MustExec(t, "SELECT pg_replication_origin_create('remote')")
	f.startRelays()
	f.createSlot("items")
	remote := f.Publisher.ConnectForTest(t)
	pgserver.MustExec(t, remote, "SELECT pg_replication_origin_session_setup('remote')")
	prepare := func(gids ...string) {
		for _, gid := range gids {
			pgserver.MustExec(t, remote, "BEGIN; INSERT INTO secret VALUES (txid_current()); PREPARE TRANSACTION '"+gid+"'")
		}
	}
	var resumeLSN pg.LSN
	streamCount := 0
	requireStream := func(origin, expected string) {
		t.Helper()
		streamCount++
		client := f.connectClient(f.Relays[streamCount%2])
		requireNoError(t, client.StartStream(f.ctx, "items", resumeLSN, append(slices.Clone(twoPhaseOptions), "origin '"+origin+"'")...))
		f.requireMessages(f.readAll(client), expected)
		resumeLSN = client.SentLSN
		requireNoError(t, client.FinishStream(f.ctx))
	}

	prepare("local_commit", "remote_rollback", "late_commit")
	requireStream("any", "b Oremote P b Oremote P b Oremote P")
	f.Publisher.MustExec(t, "COMMIT PREPARED 'local_commit'")
	pgserver.MustExec(t, remote, "ROLLBACK PREPARED 'remote_rollback'")
	requireStream("none", "K r")

	prepare("excluded", "excluded_twice")
	requireStream("none", "")
	f.Publisher.MustExec(t, "COMMIT PREPARED 'excluded'")
	requireStream("any", "")
	f.Publisher.MustExec(t, "COMMIT PREPARED 'excluded_twice'")
	requireStream("none", "")
	pgserver.MustExec(t, remote, "COMMIT PREPARED 'late_commit'")
	requireStream("none", "K")

	// The client may have lost these PREPAREs, or only its position. A real slot sends the verdicts without an origin.
	prepare("first_repeated", "second_repeated", "third_repeated")
	repeatedLSN := resumeLSN
	requireStream("any", "b Oremote P b Oremote P b Oremote P")
	resumeLSN = repeatedLSN
	f.Publisher.MustExec(t, "COMMIT PREPARED 'first_repeated'")
	pgserver.MustExec(t, remote, "ROLLBACK PREPARED 'second_repeated'")
	requireStream("none", "K")
	f.Publisher.MustExec(t, "ROLLBACK PREPARED 'third_repeated'")
	requireStream("none", "r")
}
