package entry

import (
	"pgfanout/internal/base/codec"
	"pgfanout/internal/format/schema"
)

// AppendTable appends a Table message.
func AppendTable(dst []byte, table *schema.Table) []byte {
	return FinishMessage(schema.AppendTable(StartMessage(dst, MessageTable), table), len(dst))
}

// ParseTable decodes a Table message.
func ParseTable(message Message) (*schema.Table, error) { return parseBody(message, schema.ReadTable) }

// AppendSchema appends a Schema message.
func AppendSchema(dst []byte, change *schema.Change) []byte {
	return FinishMessage(schema.AppendChange(StartMessage(dst, MessageSchema), change), len(dst))
}

// ParseSchema decodes a Schema message.
func ParseSchema(message Message) (*schema.Change, error) {
	return parseBody(message, schema.ReadChange)
}

// Truncate empties tables.
type Truncate struct {
	Tables          []schema.TableID
	RestartIdentity bool
}

// AppendTruncate appends a Truncate message.
func AppendTruncate(dst []byte, truncate Truncate) []byte {
	message := codec.AppendList(StartMessage(dst, MessageTruncate), truncate.Tables, codec.AppendInteger)
	return FinishMessage(codec.AppendBool(message, truncate.RestartIdentity), len(dst))
}

// ParseTruncate decodes a Truncate message.
func ParseTruncate(message Message) (Truncate, error) {
	return parseBody(message, func(r *codec.Reader) Truncate {
		return Truncate{Tables: codec.ReadList(r, codec.ReadInteger[schema.TableID]), RestartIdentity: r.ReadBool()}
	})
}

// AddedColumnValue gives the value that ADD COLUMN assigned to all existing rows without writing them.
type AddedColumnValue struct {
	Table       schema.TableID
	ColumnIndex uint16 // index into the descriptor's Columns
	Value       Value
}

// AppendAddedColumnValue appends a AddedColumnValue message.
func AppendAddedColumnValue(dst []byte, fill AddedColumnValue) []byte {
	message := codec.AppendInteger(codec.AppendInteger(StartMessage(dst, MessageAddedColumnValue), fill.Table), fill.ColumnIndex)
	return FinishMessage(codec.AppendBytes(message, fill.Value), len(dst))
}

// ParseAddedColumnValue decodes a AddedColumnValue message. The value aliases the message.
func ParseAddedColumnValue(message Message) (AddedColumnValue, error) {
	return parseBody(message, func(r *codec.Reader) AddedColumnValue {
		fill := AddedColumnValue{Table: codec.ReadInteger[schema.TableID](r), ColumnIndex: codec.ReadInteger[uint16](r), Value: r.ReadBytes()}
		if Tuple(fill.Value).Split(make([]Value, 1)) != nil {
			r.Fail()
		}
		return fill
	})
}
