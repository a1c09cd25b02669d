package logreader

import (
	"errors"
	"io"
	"slices"
	"testing"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/entry/entrytest"
	"pgfanout/internal/format/schema"
)

func TestDescriptorsLastUntilTheNextSchemaMessage(t *testing.T) {
	table := (&schema.Table{OID: 1, Name: schema.TableName{Namespace: "public", Name: "items"}, Identity: schema.IdentityNone}).Seal()
	row := entrytest.AppendRow(nil, entry.MessageInsert, entry.Row{Table: table.ID})
	buffers := [][]byte{
		slices.Concat(entry.AppendBegin(nil, &entry.Header{Kind: entry.Commit, LSN: 8, EndLSN: 16}), entry.AppendTable(nil, table), entry.AppendEnd(nil)),
		nil,
		slices.Concat(entry.AppendBegin(nil, &entry.Header{Kind: entry.Commit, LSN: 16, EndLSN: 24}), row),
		slices.Concat(entry.AppendSchema(nil, &schema.Change{IsComplete: true, Database: schema.Database{Encoding: "UTF8"}}), row),
	}
	reader := New(func() ([]byte, error) {
		if len(buffers) == 0 {
			return nil, io.EOF
		}
		buffer := buffers[0]
		buffers = buffers[1:]
		return buffer, nil
	})
	readUntil := func(kind entry.MessageKind) entry.Message {
		t.Helper()
		for {
			message, err := reader.Next()
			if err != nil {
				t.Fatal(err)
			}
			if message.GetKind() == kind {
				return message
			}
		}
	}

	readUntil(entry.MessageEnd)
	if reader.IsInEntry() || reader.Header.LSN != 8 || reader.State != nil {
		t.Errorf("after the first entry: %+v", reader)
	}
	if _, actual, err := reader.ParseRow(readUntil(entry.MessageInsert)); err != nil || actual.Name != table.Name || reader.Header.LSN != 16 {
		t.Errorf("row of the second entry: table %+v, header %+v, error %v", actual, reader.Header, err)
	}
	if _, _, err := reader.ParseRow(readUntil(entry.MessageInsert)); !errors.Is(err, codec.ErrMalformed) || reader.State.Database.Encoding != "UTF8" {
		t.Errorf("row after the Schema message: state %+v, error %v", reader.State, err)
	}
	if _, err := reader.Next(); !errors.Is(err, io.EOF) || !reader.IsInEntry() {
		t.Errorf("incomplete entry: IsInEntry %t, error %v", reader.IsInEntry(), err)
	}
}
