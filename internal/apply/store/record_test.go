package store

import (
	"encoding/hex"
	"reflect"
	"strings"
	"testing"

	"pgfanout/internal/apply/order"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// goldenRecords holds the bytes of format version 1, which subscribers store.
var goldenRecords = []struct {
	name, hexadecimal string
	record            order.Record
}{
	{"position", "07 01 8001  00  00  00", order.Record{Position: pg.Position{SystemID: 7, Timeline: 1, LSN: 0x80}}},
	{"rollback", "07 01 20  00  01 10 00 07 02 28  00", order.Record{
		Position: pg.Position{SystemID: 7, Timeline: 1, LSN: 0x20},
		Verdicts: []order.Verdict{{PrepareLSN: 0x10, Position: pg.Position{SystemID: 7, Timeline: 2, LSN: 0x28}}},
	}},
	{
		"complete",
		"ffffffffffffffffff01 03 8080808010  02 10 02 67e9 ac02 18 00 ffffffffffffffffff01  01 10 01 07 03 8880808010" +
			"  01 05 06 4c4154494e31 01 02 08 30 01 01 73 01 74",
		order.Record{
			Position: pg.Position{SystemID: 1<<64 - 1, Timeline: 3, LSN: 1 << 32},
			Prepared: []order.Prepared{{LSN: 0x10, GID: "g\xe9", Time: 300}, {LSN: 0x18, Time: -1}},
			Verdicts: []order.Verdict{{PrepareLSN: 0x10, IsCommit: true, Position: pg.Position{SystemID: 7, Timeline: 3, LSN: 1<<32 + 8}}},
			Settings: &order.Settings{
				Generation: 5, Encoding: "LATIN1", IsTwoPhase: true,
				PreparesToResend: []pg.LSN{0x08, 0x30}, CopyTables: []entry.PendingCopy{{Table: schema.TableName{Namespace: "s", Name: "t"}, LSN: 1 << 32}},
			},
		},
	},
}

func TestRecordFormat(t *testing.T) {
	record := order.Record{
		Position: pg.Position{SystemID: 7, Timeline: 1, LSN: 0x20, Anchor: pg.Anchor{Timeline: 1, LSN: 0x18, XID: 5, Time: 6}},
		Verdicts: []order.Verdict{{PrepareLSN: 0x10, Position: pg.Position{SystemID: 7, Timeline: 2, LSN: 0x28, Anchor: pg.Anchor{Timeline: 2, LSN: 0x28, XID: 3, Time: 9}}}},
	}
	encoded := appendRecord(nil, &record)
	expected := strings.ReplaceAll("07 01 20  00  01 10 00 07 02 28  00  01 18 05 06  02 28 03 09", " ", "")
	if actual := hex.EncodeToString(encoded); actual != expected {
		t.Fatalf("bytes: expected %s, actual %s", expected, actual)
	}
	requireParsed(t, encoded, &record)
}

func TestRecordKeepsPendingCopies(t *testing.T) {
	pending := entry.PendingCopy{Table: schema.TableName{Namespace: "s", Name: "t"}, Mode: entry.CopyModeWiden, LSN: 0x28, IsRequested: true}
	adopted := entry.PendingCopy{Table: schema.TableName{Namespace: "s", Name: "adopted"}, Mode: entry.CopyModeWiden}
	rewritten := entry.PendingCopy{Table: schema.TableName{Namespace: "s", Name: "rewritten"}, Mode: entry.CopyModePause, IsCancelable: true}
	record := order.Record{Settings: &order.Settings{CopyTables: []entry.PendingCopy{pending, adopted, rewritten}}}
	requireParsed(t, appendRecord(nil, &record), &record)
}

func TestRecordKeepsKeysOfPreparedTransactions(t *testing.T) {
	prepared := []order.Prepared{{LSN: 0x10, GID: "unknown"}, {LSN: 0x18, GID: "known", Keys: "\x01\x00\xff"}}
	for _, settings := range []*order.Settings{nil, {}, {Preempted: []pg.LSN{0x08}}} {
		record := order.Record{Prepared: prepared, Settings: settings}
		requireParsed(t, appendRecord(nil, &record), &record)
	}
}

func TestRecordFormatVersion1(t *testing.T) {
	for _, golden := range goldenRecords {
		t.Run(golden.name, func(t *testing.T) {
			encoded, err := hex.DecodeString(strings.ReplaceAll(golden.hexadecimal, " ", ""))
			if err != nil {
				t.Fatal(err)
			}
			requireParsed(t, appendRecord(nil, &golden.record), &golden.record)
			requireParsed(t, encoded, &golden.record)
			for length := range encoded {
				if _, err := parseRecord(encoded[:length]); err == nil {
					t.Errorf("prefix of %d bytes: expected an error, actual nil", length)
				}
			}
			if _, err := parseRecord(append(encoded, 0)); err == nil {
				t.Error("trailing byte: expected an error, actual nil")
			}
		})
	}
}

func requireParsed(t *testing.T, encoded []byte, expected *order.Record) {
	t.Helper()
	if actual, err := parseRecord(encoded); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("parse %x: expected %+v, actual %+v, %v", encoded, expected, actual, err)
	}
}

func FuzzParseRecord(f *testing.F) {
	for _, golden := range goldenRecords {
		f.Add(appendRecord(nil, &golden.record))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if record, err := parseRecord(encoded); err == nil {
			requireParsed(t, appendRecord(nil, record), record)
		}
	})
}
