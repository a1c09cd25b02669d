package stream

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs/vfstest"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/entry/entrytest"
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

// buildEntry returns an entry whose record occupies 10 bytes at lsn.
func buildEntry(kind entry.Kind, lsn, prepareLSN pg.LSN, contents ...[]byte) []byte {
	begin := entry.AppendBegin(nil, &entry.Header{Kind: kind, Timeline: 1, LSN: lsn, EndLSN: lsn + 10, PrepareLSN: prepareLSN})
	return entry.AppendEnd(append(begin, bytes.Join(contents, nil)...))
}

func buildInsert(payload string) []byte {
	return entrytest.AppendRow(nil, entry.MessageInsert, entry.Row{Table: itemTable.ID, New: entry.AppendValue(nil, []byte(payload))})
}

// createLog returns a log that has every case of two-phase transaction, and ends with a Gap entry.
func createLog(t *testing.T) *changelog.Log {
	t.Helper()
	log, err := changelog.Create(vfstest.NewMemory(), "log", pg.Position{SystemID: 1, Timeline: 1, LSN: 1}, itemState, changelog.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = log.Close() })
	table := entry.AppendTable(nil, itemTable)
	err = log.Append(slices.Concat(
		buildEntry(entry.Prepare, 100, 0, table, buildInsert("undone")),
		buildEntry(entry.Prepare, 110, 0, buildInsert("cached")),
		buildEntry(entry.Prepare, 120, 0, buildInsert("large"+strings.Repeat(" ", resolverCacheSize))),
		buildEntry(entry.Prepare, 130, 0, buildInsert("before_schema")),
		buildEntry(entry.Commit, 140, 0, buildInsert("ordinary")),
		buildEntry(entry.RollbackPrepared, 150, 100),
		buildEntry(entry.CommitPrepared, 160, 120),
		buildEntry(entry.CommitPrepared, 170, 110),
		buildEntry(entry.Commit, 180, 0, entry.AppendSchema(nil, itemState.ToChange())),
		buildEntry(entry.CommitPrepared, 190, 130),
		buildEntry(entry.Gap, 200, 0),
	))
	if err != nil {
		t.Fatal(err)
	}
	log.SetUnresolved(180, []entry.PendingPrepare{{LSN: 130}})
	return log
}

func TestStreamEntries(t *testing.T) {
	for name, test := range map[string]struct {
		sender   Sender
		expected string
	}{
		"two-phase": {
			Sender{IsTwoPhase: true, Position: 130, PreparedLSNs: []pg.LSN{100, 110}}, "p130 before_schema c140 ordinary r150 k170 k190",
		},
		"prepares to resend": {
			Sender{IsTwoPhase: true, Position: 150, PreparesToResend: []pg.LSN{100, 130}}, "p100 resolved undone p130 before_schema r150 k190",
		},
		"prepare to resend outside the slice": {
			Sender{IsTwoPhase: true, Position: 150, PreparesToResend: []pg.LSN{100}, PendingCopies: []entry.PendingCopy{{Table: itemTable.Name, Mode: entry.CopyModeOmit}}}, "",
		},
		"verdict in a later buffer": {
			Sender{IsTwoPhase: true, Position: 1}, "p100 resolved undone p110 resolved cached p120 resolved large p130 before_schema c140 ordinary r150 k160 k170 k190",
		},
		"at commit": {
			Sender{Position: 1}, "c140 ordinary c160 large c170 cached c190 before_schema",
		},
		"at commit, prepared before the position": {
			Sender{Position: 150}, "c160 large c170 cached c190 before_schema",
		},
	} {
		t.Run(name, func(t *testing.T) {
			var received []string
			sender := test.sender
			sender.Log = createLog(t)
			sender.Publications = []string{"items"}
			sender.Send = func(messages []byte) error {
				return entry.ForEachMessage(messages, func(message entry.Message) (err error) {
					var header entry.Header
					var row entry.Row
					switch message.GetKind() {
					case entry.MessageBegin:
						err = entry.ParseBegin(message, &header)
						received = append(received, fmt.Sprintf("%c%d", header.Kind, uint64(header.LSN)))
						if header.IsResolved {
							received = append(received, "resolved")
						}
					case entry.MessageInsert:
						row, err = entry.ParseRow(message)
						received = append(received, strings.TrimSpace(string(entry.Value(row.New).GetData())))
					default:
					}
					return err
				})
			}
			err := Run(t.Context(), sender)
			if gap, isGap := errors.AsType[*GapError](err); !isGap || gap.LSN != 200 {
				t.Errorf("expected a gap at 200, actual error %v", err)
			}
			if actual := strings.Join(received, " "); actual != test.expected {
				t.Errorf("expected %q, actual %q", test.expected, actual)
			}
		})
	}
}

func TestReadPreparesRefusesOtherEntries(t *testing.T) {
	err := ReadPrepares(t.Context(), logSource{Log: createLog(t)}, []pg.LSN{140}, func([]byte) error { return nil })
	if err == nil || !strings.Contains(err.Error(), "no Prepare entry") {
		t.Errorf("expected an error for a Commit entry, actual %v", err)
	}
}
