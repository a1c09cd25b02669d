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

// Fill gives the value that ADD COLUMN assigned to all existing rows without writing them.
type Fill struct {
	Table       schema.TableID
	ColumnIndex uint16 // index into the descriptor's Columns
	Value       Value
}

// AppendFill appends a Fill message.
func AppendFill(dst []byte, fill Fill) []byte {
	message := codec.AppendInteger(codec.AppendInteger(StartMessage(dst, MessageFill), fill.Table), fill.ColumnIndex)
	return FinishMessage(codec.AppendBytes(message, fill.Value), len(dst))
}

// ParseFill decodes a Fill message. The value aliases the message.
func ParseFill(message Message) (Fill, error) {
	return parseBody(message, func(r *codec.Reader) Fill {
		fill := Fill{Table: codec.ReadInteger[schema.TableID](r), ColumnIndex: codec.ReadInteger[uint16](r), Value: r.ReadBytes()}
		if Tuple(fill.Value).Split(make([]Value, 1)) != nil {
			r.Fail()
		}
		return fill
	})
}

// Created states that a table enters the slice without rows. It precedes the entry's row changes.
type Created struct {
	Table schema.TableName
	// IsExact is false if the subscriber may be meant to keep rows that the publisher no longer has.
	IsExact bool
}

// AppendCreated appends a Created message.
func AppendCreated(dst []byte, created Created) []byte {
	message := schema.AppendTableName(StartMessage(dst, MessageCreated), created.Table)
	return FinishMessage(codec.AppendBool(message, created.IsExact), len(dst))
}

// ParseCreated decodes a Created message.
func ParseCreated(message Message) (Created, error) {
	return parseBody(message, func(r *codec.Reader) Created {
		return Created{Table: schema.ReadTableName(r), IsExact: r.ReadBool()}
	})
}

// Renamed states that a published column has a new name. It precedes the entry's row changes.
type Renamed struct {
	Table            schema.TableID // has NewName
	OldName, NewName string
	IsExact          bool // as in Created
}

// AppendRenamed appends a Renamed message.
func AppendRenamed(dst []byte, renamed Renamed) []byte {
	message := codec.AppendInteger(StartMessage(dst, MessageRenamed), renamed.Table)
	message = codec.AppendBytes(codec.AppendBytes(message, renamed.OldName), renamed.NewName)
	return FinishMessage(codec.AppendBool(message, renamed.IsExact), len(dst))
}

// ParseRenamed decodes a Renamed message.
func ParseRenamed(message Message) (Renamed, error) {
	return parseBody(message, func(r *codec.Reader) Renamed {
		return Renamed{Table: codec.ReadInteger[schema.TableID](r), OldName: r.ReadString(), NewName: r.ReadString(), IsExact: r.ReadBool()}
	})
}

// Added gives the attnum of a column that the committing prepared transaction added to a partitioned
// table. Its Prepare entry had only a provisional number.
type Added struct {
	Table       schema.TableID
	ColumnIndex uint16 // index into the descriptor's Columns
}

// AppendAdded appends an Added message.
func AppendAdded(dst []byte, added Added) []byte {
	return FinishMessage(codec.AppendInteger(codec.AppendInteger(StartMessage(dst, MessageAdded), added.Table), added.ColumnIndex), len(dst))
}

// ParseAdded decodes an Added message.
func ParseAdded(message Message) (Added, error) {
	return parseBody(message, func(r *codec.Reader) Added {
		return Added{Table: codec.ReadInteger[schema.TableID](r), ColumnIndex: codec.ReadInteger[uint16](r)}
	})
}
