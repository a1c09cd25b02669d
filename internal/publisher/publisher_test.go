package publisher

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/publisher/slot"
	"pgfanout/testbed/pgserver"
)

func requireEqual[T any](t *testing.T, description string, expected, actual T, err error) {
	t.Helper()
	if err != nil || !reflect.DeepEqual(expected, actual) {
		t.Fatalf("%s: expected %+v, actual %+v, error %v", description, expected, actual, err)
	}
}

func TestCheckNamesEveryFix(t *testing.T) {
	t.Parallel()
	server := pgserver.StartForTest(t, pgserver.Options{Settings: map[string]string{
		"wal_level": "replica", "full_page_writes": "off", "max_slot_wal_keep_size": "-1",
		"synchronous_standby_names": "absent", "synchronous_commit": "local",
	}})
	conn := server.ConnectForTest(t, "postgres")
	pgserver.MustExec(t, conn, `CREATE ROLE "Plain Role"; SET ROLE "Plain Role"`)
	findings, err := Check(t.Context(), conn)
	var subjects []string
	pgserver.MustExec(t, conn, "RESET ROLE")
	for _, finding := range findings {
		subjects = append(subjects, finding.Subject)
		statement, _, _ := strings.Cut(finding.Fix, ";")
		pgserver.MustExec(t, conn, statement)
	}
	requireEqual(t, "subjects", []string{"wal_level", "full_page_writes", "max_slot_wal_keep_size", "REPLICATION", "pg_read_all_stats", "CREATE"}, subjects, err)

	err = server.Restart(t.Context())
	conn = server.ConnectForTest(t, "postgres")
	pgserver.MustExec(t, conn, `SET ROLE "Plain Role"`)
	err = errors.Join(err, CreateTables(t.Context(), conn))
	findings, checkErr := Check(t.Context(), conn)
	requireEqual(t, "findings after the fixes", nil, findings, errors.Join(err, checkErr))
}

func TestWritesAreCompareAndSet(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	conn := pgserver.StartForTest(t, pgserver.Options{}).ConnectForTest(t, "postgres")
	created := slot.Slot{Name: "it's", Generation: 1, Publications: []string{`a,"b"`}, IsTwoPhase: true, State: slot.StateCopying, RestartLSN: 1 << 40}
	advanced, err := created.Advance(1, 2<<40, pg.Position{LSN: 3 << 40, Anchor: pg.Anchor{LSN: 5}})
	advanced.RewoundLSN, advanced.ReleasedLSN = 4<<40, 6
	requireEqual(t, "create tables", nil, CreateTables(ctx, conn), err)
	var options []string
	err = conn.QueryRow(ctx, "SELECT reloptions FROM pg_class WHERE oid = 'pgfanout.slots'::regclass").Scan(&options)
	requireEqual(t, "options of the slots", []string{"fillfactor=20", "autovacuum_analyze_threshold=2147483647"}, options, err)
	for index, step := range []struct {
		change        SlotChange
		expectedCount int
		expected      slot.Slot
	}{
		{SlotChange{Next: created}, 1, created},
		{SlotChange{Next: advanced}, 0, created},
		{SlotChange{Previous: created, Next: advanced}, 1, advanced},
		{SlotChange{Previous: created, Next: created.MarkLost("stale", 1)}, 0, advanced},
	} {
		count, err := WriteSlots(ctx, conn, []SlotChange{step.change})
		requireEqual(t, "step and applied count", []int{index, step.expectedCount}, []int{index, count}, err)
		slots, err := ReadSlots(ctx, conn)
		requireEqual(t, "slots", []slot.Slot{step.expected}, slots, err)
	}

	first := Claim{BootstrapID: 1, Relay: "first", IsRelayRunning: true}
	requireEqual(t, "first claim", nil, ReplaceClaim(ctx, conn, Claim{}, first, "replaced"), RegisterRelay(ctx, conn, first.Relay))
	requireEqual(t, "second claim", ErrClaimChanged, ReplaceClaim(ctx, conn, Claim{}, Claim{BootstrapID: 2}, "unused"), nil)
	claim, err := ReadClaim(ctx, conn)
	requireEqual(t, "claim", first, claim, err)
	slots, err := ReadSlots(ctx, conn)
	requireEqual(t, "slots after a claim", []slot.Slot{advanced.MarkLost("replaced", advanced.RestartLSN)}, slots, err)
}

// The XID of an open transaction is at or above the xmax of a snapshot until a later one ends.
func TestSampleCoversOpenTransaction(t *testing.T) {
	t.Parallel()
	server := pgserver.StartForTest(t, pgserver.Options{Settings: map[string]string{"autovacuum": "off"}})
	open := server.ConnectForTest(t, "postgres")
	pgserver.MustExec(t, open, "BEGIN")
	xid := pg.XID(pgserver.MustQueryValue[int64](t, open, "SELECT pg_current_xact_id()::text::int8"))
	sample, err := SampleTransactions(t.Context(), server.ConnectForTest(t, "postgres"))
	requireEqual(t, "xmin and next XID", []pg.XID{xid, xid + 1}, []pg.XID{sample.Xmin, sample.NextXID}, err)
}

func TestParseHosts(t *testing.T) {
	t.Parallel()
	hosts, err := ParseHosts("host=first.invalid,second.invalid port=1,2 sslmode=prefer target_session_attrs=read-write")
	requireEqual(t, "host count", 2, len(hosts), err)
	requireEqual(t, "second host", "second.invalid:2", hosts[1].String(), nil)
	requireEqual(t, "fallback count", 1, len(hosts[1].config.Fallbacks), nil)
}

func TestParseQuorumSize(t *testing.T) {
	t.Parallel()
	for names, expected := range map[string]int{"": 0, "*": 1, "a, b": 1, "2, 3": 1, "2 (a, b)": 2, "FIRST 3(a,b,c)": 3, " any 2 (*)": 2} {
		requireEqual(t, names, expected, parseQuorumSize(names), nil)
	}
}

func TestHistory(t *testing.T) {
	t.Parallel()
	history, err := parseHistory("1\t0/100\tno recovery target specified\n\n# comment\n3\t0/200\tat restore point \"x\"\n", 4)
	requireEqual(t, "history", History{{1, 0x100}, {3, 0x200}, {4, math.MaxUint64}}, history, err)
	for position, expected := range map[pg.Position]bool{
		{Timeline: 1, LSN: 0x100}: true, {Timeline: 1, LSN: 0x108}: false, {Timeline: 2, LSN: 0x108}: false, {Timeline: 4, LSN: 1 << 50}: true,
	} {
		requireEqual(t, "contains "+position.LSN.String(), expected, history.Contains(position), nil)
	}
	requireEqual(t, "timeline at a fork", 3, history.FindTimeline(0x100), nil)
}

func FuzzParseHistory(f *testing.F) {
	f.Add("1\t0/100\treason\n")
	f.Fuzz(func(t *testing.T, text string) {
		history, err := parseHistory(text, 9)
		if err == nil && !slices.IsSortedFunc(history, func(a, b Branch) int { return int(a.Timeline) - int(b.Timeline) }) {
			t.Errorf("expected ascending timelines, actual %v", history)
		}
	})
}

func FuzzWALStream(f *testing.F) {
	f.Add([]byte("d\x00\x00\x00\x20w" + strings.Repeat("\x00", 24) + "wal" + "d\x00\x00\x00\x16k" + strings.Repeat("\x01", 17) + "c\x00\x00\x00\x04"))
	f.Add([]byte("E\x00\x00\x00\x0cC58P01\x00\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		stream := &WALStream{reader: bufio.NewReaderSize(bytes.NewReader(data), maxControlMessageSize), writer: io.Discard}
		received, _ := io.ReadAll(stream) // any input may be refused
		if position := stream.nextLSN.Load(); position != uint64(len(received)) {
			t.Errorf("position: expected %d, actual %d", len(received), position)
		}
	})
}
