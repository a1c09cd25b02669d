package relay_test

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/logreader"
	"pgfanout/internal/protocol/credential"
	"pgfanout/testbed/topology"
)

// documentSize is that of each body, which is stored without compression.
const documentSize = 5000

func newMovedDocumentOptions() topology.Options {
	return topology.Options{
		Schema: "CREATE TABLE document (id int, region int, body text, PRIMARY KEY (id, region)); ALTER TABLE document ALTER body SET STORAGE EXTERNAL",
		PublisherSQL: fmt.Sprintf(`INSERT INTO document SELECT id, 1, repeat(id::text, %d) FROM generate_series(1, 9) id;
			CREATE PUBLICATION documents FOR TABLE document WHERE (region = 2)`, documentSize),
		Subscriptions: []topology.Subscription{{Name: "copy", Publications: []string{"documents"}}},
	}
}

// moveDocument waits for the snapshots of all relays, and then moves a row whose value it replaces in the same transaction.
func moveDocument(t *testing.T, top *topology.Topology, id int) {
	t.Helper()
	waitForQuery(t, top.Publisher, fmt.Sprint(2*len(top.Relays)), "SELECT count(backend_xmin) FROM pg_stat_activity WHERE application_name = 'pgfanout toast'")
	top.Publisher.MustExec(t, fmt.Sprintf("UPDATE document SET region = 2 WHERE id = %d; UPDATE document SET body = '' WHERE id = %[1]d", id))
}

// waitForSavedValues waits until a relay has saved exactly the bodies of the documents with the given IDs.
func waitForSavedValues(t *testing.T, relay *topology.Relay, expected string) {
	t.Helper()
	waitUntil(t, func(context.Context) error {
		paths, err := filepath.Glob(filepath.Join(relay.DataDirectory, "pgfanout.toast", "*"))
		actual := ""
		for _, path := range paths {
			contents, _ := vfs.ReadFile(vfs.OS, path) // the relay may have removed it
			for id := range 10 {
				if bytes.Contains(contents, bytes.Repeat(fmt.Append(nil, id), documentSize)) {
					actual += fmt.Sprint(id)
				}
			}
		}
		if actual != expected {
			return fmt.Errorf("expected the values of documents %s, actual %s", expected, actual)
		}
		return err
	})
}

// readRowMessages returns the rows in a relay's change log between two positions.
func readRowMessages(t *testing.T, relay *topology.Relay, startLSN, endLSN pg.LSN) (messages []byte) {
	t.Helper()
	stream, err := newClient(t, &config.Config{}, relay.Address, credential.Identity{}).OpenLog(t.Context(), startLSN)
	requireNoError(t, err)
	defer stream.Close()
	for reader := logreader.New(stream.Receive); reader.Header.EndLSN < endLSN; {
		message, err := reader.Next()
		requireNoError(t, err)
		if message.GetKind() == entry.MessageUpdate {
			messages = append(messages, message...)
		}
	}
	return messages
}

func TestSavedToastValuesFollowAFailover(t *testing.T) {
	t.Parallel()
	options := newMovedDocumentOptions()
	options.RelayCount = 2
	top := topology.CreateForTest(t, options)
	standby := startStandby(t, top)
	setStandbyWait(t, top, "none")
	requireNoError(t, top.StartDaemons(t.Context()))
	subscriber := top.Subscribers[0]
	stopApplier(t, top, subscriber)
	startLSN := markPosition(t, top)
	moveDocument(t, top, 1)
	waitForCheckpoint(t, top, top.Relays...) // the relays return to their last fingerprint below the fork
	disconnectStandby(t, top, standby)
	top.Publisher.MustExec(t, "SELECT pg_switch_wal()")
	moveDocument(t, top, 2)
	for _, relay := range top.Relays {
		waitForSavedValues(t, relay, "12")
	}

	top.Publisher.Server.Kill()
	promoteStandby(t, top, standby)
	waitForCheckpoint(t, top, top.Relays...)
	moveDocument(t, top, 3) // at a lower LSN than the erased move
	for _, relay := range top.Relays {
		waitForSavedValues(t, relay, "13")
	}
	endLSN := markPosition(t, top)
	first, second := readRowMessages(t, top.Relays[0], startLSN, endLSN), readRowMessages(t, top.Relays[1], startLSN, endLSN)
	if len(first) == 0 || !bytes.Equal(first, second) {
		t.Errorf("expected equal change logs, actual rows %x and %x", first, second)
	}
	requireNoError(t, subscriber.Applier.Start())
	top.RequireConverged(t)
	if log := subscriber.Applier.ReadLog(); strings.Contains(log, "TOAST") {
		t.Errorf("expected no copy for a TOAST value, actual log:\n%s", log)
	}
}

// A lock on one table's TOAST relation does not cost another table its values, and the relay holds no lock of its own.
func TestLockedToastRelationDelaysNoOtherTable(t *testing.T) {
	t.Parallel()
	options := newMovedDocumentOptions()
	options.PublisherSQL += `; CREATE TABLE locked (LIKE document INCLUDING ALL); INSERT INTO locked VALUES (1, 1, repeat('x', 5000));
		CREATE PUBLICATION other FOR TABLE locked WHERE (region = 2)`
	top := topology.StartForTest(t, options)
	top.RequireConverged(t)
	requireNoError(t, top.Relays[0].Stop(t.Context())) // the relay forgets the values of recent WAL
	requireNoError(t, top.Relays[0].Start())
	moveDocument(t, top, 1)
	top.Publisher.MustExec(t, "BEGIN; UPDATE locked SET region = 2; TRUNCATE locked; PREPARE TRANSACTION 'lock'")
	moveDocument(t, top, 2)
	waitForSavedValues(t, top.Relays[0], "12")
	top.RequireConverged(t)
	const query = "SELECT count(*) FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE application_name = 'pgfanout toast' AND locktype = 'relation' AND state <> 'active'"
	if count := top.Publisher.MustQueryText(t, query); count != "0" {
		t.Errorf("expected no lock of the relay, actual %s", count)
	}
}

// The collector needs longer for the requests of the table "slow" than it keeps a snapshot, because each is a batch that waits for a lock.
func TestQueuedToastValuesDelayNoOtherTable(t *testing.T) {
	t.Parallel()
	options := newMovedDocumentOptions()
	options.PublisherSQL += `; CREATE TABLE slow (LIKE document INCLUDING ALL); INSERT INTO slow VALUES (1, 1, repeat('x', 1100000));
		CREATE PUBLICATION other FOR TABLE slow WHERE (region = 2)`
	top := topology.StartForTest(t, options)
	top.RequireConverged(t)
	requireNoError(t, top.Relays[0].Stop(t.Context())) // the relay forgets the values of recent WAL
	requireNoError(t, top.Relays[0].Start())
	moveDocument(t, top, 1)
	top.Publisher.MustExec(t, "BEGIN; REINDEX TABLE slow;"+strings.Repeat("UPDATE slow SET region = region + 1;", 300)+"PREPARE TRANSACTION 'lock'")
	moveDocument(t, top, 2)
	top.RequireConverged(t)
	if log := top.Subscribers[0].Applier.ReadLog(); strings.Contains(log, "TOAST") {
		t.Errorf("expected no copy for a TOAST value, actual log:\n%s", log)
	}
}
