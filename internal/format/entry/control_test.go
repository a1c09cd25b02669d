package entry

import (
	"bytes"
	"testing"

	"pgfanout/internal/format/schema"
)

// requireStableEncoding checks that a message which parses has an encoding that survives a round trip.
func requireStableEncoding[T any](t *testing.T, message Message, parse func(Message) (T, error), encode func([]byte, T) []byte) {
	t.Helper()
	value, err := parse(message)
	if err != nil {
		return
	}
	expected := encode(nil, value)
	if value, err = parse(expected); err != nil || !bytes.Equal(encode(nil, value), expected) {
		t.Fatalf("message %x changed in a round trip: %+v, %v", expected, value, err)
	}
}

// FuzzParseControl passes one body to the parser of every control message.
func FuzzParseControl(f *testing.F) {
	name, numeric := schema.TableName{Namespace: "public", Name: "item"}, &schema.Type{Name: "numeric", Kind: schema.KindBase}
	composite := &schema.Type{Kind: schema.KindComposite, Fields: []schema.Field{
		{Name: "price", Type: &schema.Type{Kind: schema.KindDomain, Element: numeric, BaseModifier: 524295}, TypeModifier: -1}, {},
	}}
	table := &schema.Table{Name: name, Columns: []schema.Column{{Name: "value", Number: 1, Type: composite}}}
	for _, message := range []Message{
		AppendTable(nil, table), AppendSchema(nil, &schema.Change{Relations: []schema.Relation{{Table: table}}}),
		AppendCreated(nil, Created{Table: name, IsExact: true}), AppendRenamed(nil, Renamed{Table: 1, OldName: "a", NewName: "b"}),
		AppendFill(nil, Fill{Value: AppendNull(nil)}), AppendCopyStart(nil, CopyStart{Prepares: []UnresolvedPrepare{{LSN: 1}}}),
		AppendAdded(nil, Added{Table: 1, ColumnIndex: 2}),
	} {
		f.Add(message.GetBody())
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		message := FinishMessage(append(StartMessage(nil, MessageTable), body...), 0)
		requireStableEncoding(t, message, ParseTable, AppendTable)
		requireStableEncoding(t, message, ParseSchema, AppendSchema)
		requireStableEncoding(t, message, ParseTruncate, AppendTruncate)
		requireStableEncoding(t, message, ParseFill, AppendFill)
		requireStableEncoding(t, message, ParseFailure, AppendFailure)
		requireStableEncoding(t, message, ParseCopyRequired, AppendCopyRequired)
		requireStableEncoding(t, message, ParseCopyStart, AppendCopyStart)
		requireStableEncoding(t, message, ParseCreated, AppendCreated)
		requireStableEncoding(t, message, ParseRenamed, AppendRenamed)
		requireStableEncoding(t, message, ParseAdded, AppendAdded)
	})
}
