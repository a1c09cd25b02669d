package dump

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/changelog"
	"pgfanout/internal/config"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/entry/entrytest"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/relay/transfer"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// createStoppedRelay writes a change log with one UPDATE at each of the LSNs 0/10, 0/20 and 0/30.
func createStoppedRelay(t *testing.T) *config.Config {
	t.Helper()
	port, err := pgserver.ReservePort()
	topology.RequireNoError(t, err)
	t.Cleanup(port.Release)
	relay := config.Relay{Name: "relay1", Address: port.GetAddress(), DataDirectory: t.TempDir()}
	log, err := changelog.Create(vfs.OS, filepath.Join(relay.DataDirectory, transfer.LogDirectory),
		pg.Position{Timeline: 1, LSN: 8}, &schema.State{Database: schema.Database{Encoding: "LATIN1"}}, changelog.Options{})
	topology.RequireNoError(t, err)
	text := &schema.Type{OID: datum.TextOID, Namespace: "pg_catalog", Name: "text", Kind: schema.KindBase, Storage: schema.Storage{Length: -1, Alignment: 4}}
	table := &schema.Table{Name: schema.TableName{Namespace: "public", Name: "item"}, Columns: []schema.Column{
		{Name: "id", Number: 1, Type: text, IsKey: true}, {Name: "note", Number: 2, Type: text}, {Name: "large", Number: 3, Type: text},
	}}
	table.Seal()
	row := entry.Row{
		Table: table.ID,
		Old:   entry.AppendNull(entry.AppendNull(entry.AppendValue(nil, []byte("a")))),
		New:   entry.AppendUnchanged(entry.AppendNull(entry.AppendValue(nil, []byte("\xe9")))),
	}
	for _, lsn := range []pg.LSN{0x10, 0x20, 0x30} {
		messages := entry.AppendTable(entry.AppendBegin(nil, &entry.Header{Kind: entry.Commit, Timeline: 1, XID: pg.XID(lsn), LSN: lsn, EndLSN: lsn + 8}), table)
		topology.RequireNoError(t, log.Append(entry.AppendEnd(entrytest.AppendRow(messages, entry.MessageUpdate, row))))
	}
	topology.RequireNoError(t, errors.Join(log.Sync(), log.Close()))
	return &config.Config{Relays: []config.Relay{relay}}
}

func TestRunPrintsAnInclusiveRangeInUTF8(t *testing.T) {
	const expectedRow = `"table":"public.item","old":{"id":"a"},"new":{"id":"é","note":null},"unchanged":["large"]`
	cfg := createStoppedRelay(t)
	for expectedCount, options := range []Options{
		{From: new(pg.LSN(0x11)), To: new(pg.LSN(0x1f))}, {From: new(pg.LSN(0x30))}, {To: new(pg.LSN(0x20))}, {},
	} {
		var output strings.Builder
		count, err := Run(t.Context(), cfg, options, &output)
		if err != nil || count != expectedCount || strings.Count(output.String(), expectedRow) != expectedCount {
			t.Errorf("expected %d entries, actual %d, error %v:\n%s", expectedCount, count, err, &output)
		}
	}
	if _, err := Run(t.Context(), cfg, Options{From: new(pg.LSN(1))}, nil); err == nil || !strings.Contains(err.Error(), "covers 0/8 to 0/38") {
		t.Errorf("expected the range of the change log, actual error %v", err)
	}
}
