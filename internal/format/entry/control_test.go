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
	name := schema.TableName{Namespace: "public", Name: "item"}
	numeric := &schema.Type{Name: "numeric", Kind: schema.KindBase}
	composite := &schema.Type{Kind: schema.KindComposite, Fields: []schema.Field{
		{Name: "price", Type: &schema.Type{Kind: schema.KindDomain, Element: numeric, BaseModifier: 524295}, TypeModifier: -1}, {},
	}}
	table := &schema.Table{Name: name, Columns: []schema.Column{{Name: "value", Number: 1, Type: composite}}}
	version := &schema.SliceTable{Table: table, Definition: &schema.Definition{
		NotNullColumns: []int16{1}, Indexes: []schema.Index{{Name: "key", Columns: []int16{1}}}, Enums: []schema.Enum{{Type: 1, Labels: []string{"a"}}},
	}}
	values := schema.PartitionValues{Strategy: schema.PartitionByList, List: []schema.BoundValue{{Text: "1"}}}
	bound := &schema.Bound{Terms: []schema.BoundTerm{{Columns: []schema.BoundColumn{{Name: "value"}}, Values: values}}}
	for _, message := range []Message{
		AppendTable(nil, table), AppendSchema(nil, &schema.Change{Relations: []schema.Relation{{Table: table}}}),
		AppendSchemaChange(nil, []schema.TableChange{{
			Before: version, After: version, Removals: []schema.Removal{{Partition: name, Bound: bound}},
			Partitions: []schema.Partition{{Name: name, KeyColumns: []string{"value"}, Values: values}},
			AddedValue: &schema.AddedValue{Column: "value", Value: AppendNull(nil)},
		}}),
		AppendAddedColumnValue(nil, AddedColumnValue{Value: AppendNull(nil)}), AppendCopyStart(nil, CopyStart{Prepares: []UnresolvedPrepare{{LSN: 1}}}),
		AppendTableRewrite(nil, schema.TableRewrite{Table: 1, FileNode: 2}),
	} {
		f.Add(message.GetBody())
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		message := FinishMessage(append(StartMessage(nil, MessageTable), body...), 0)
		requireStableEncoding(t, message, ParseTable, AppendTable)
		requireStableEncoding(t, message, ParseSchema, AppendSchema)
		requireStableEncoding(t, message, ParseTruncate, AppendTruncate)
		requireStableEncoding(t, message, ParseAddedColumnValue, AppendAddedColumnValue)
		requireStableEncoding(t, message, ParseFailure, AppendFailure)
		requireStableEncoding(t, message, ParseCopyRequired, AppendCopyRequired)
		requireStableEncoding(t, message, ParseMovedRow, AppendMovedRow)
		requireStableEncoding(t, message, ParseCopyStart, AppendCopyStart)
		requireStableEncoding(t, message, ParseSchemaChange, AppendSchemaChange)
		requireStableEncoding(t, message, ParseTableRewrite, AppendTableRewrite)
	})
}
