package copysource

import (
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs/vfstest"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

var itemTable = (&schema.Table{
	OID: pg.FirstNormalOID, Name: schema.TableName{Namespace: "public", Name: "item"}, Identity: schema.IdentityFull,
	Columns: []schema.Column{{Name: "payload", Number: 1, IsKey: true, Type: &schema.Type{
		OID: 25, Namespace: "pg_catalog", Name: "text", Kind: schema.KindBase, Storage: schema.Storage{Length: -1, Alignment: 4},
	}}},
}).Seal()

var itemState = &schema.State{
	Database:     schema.Database{MajorVersion: 18, Encoding: "UTF8"},
	Publications: []schema.Publication{{Name: "items", IsAllTables: true, Actions: schema.AllActions}},
	Relations:    schema.NewRelationMap(schema.Relation{Table: itemTable}),
}

// createLog returns a log with an unresolved Prepare entry at 130, and Commit entries at 140 and 180.
func createLog(t *testing.T) *changelog.Log {
	t.Helper()
	log, err := changelog.Create(vfstest.NewMemory(), "log", pg.Position{SystemID: 1, Timeline: 1, LSN: 1}, itemState, changelog.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = log.Close() })
	for _, header := range []entry.Header{{Kind: entry.Prepare, LSN: 130}, {Kind: entry.Commit, LSN: 140}, {Kind: entry.Commit, LSN: 180}} {
		header.Timeline, header.EndLSN = 1, header.LSN+10
		if err := log.Append(entry.AppendEnd(entry.AppendBegin(nil, &header))); err != nil {
			t.Fatal(err)
		}
	}
	log.SetUnresolved(180, []entry.PendingPrepare{{LSN: 130}})
	return log
}
