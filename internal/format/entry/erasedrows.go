package entry

import (
	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// RewindMethod tells how a Copy entry corrects a table that erased commits have changed. Each method also works where an earlier one does.
type RewindMethod uint8

// The methods of a rewind.
const (
	// RewindRevert deletes the rows that the erased commits have inserted, which were their only changes. The table needs no copy.
	RewindRevert RewindMethod = iota
	// RewindKeys copies the rows of the keys that have changed in either history.
	RewindKeys
	// RewindWhole copies the whole table.
	RewindWhole
)

// RewoundTable is a table of a subscriber that has the changes of an erased history, from the subscriber's position to Anchor.
type RewoundTable struct {
	Table  schema.TableName
	Anchor pg.Anchor
	Method RewindMethod
}

// MessageErasedRows is the kind of an ErasedRows. It occurs only in a Copy entry.
const MessageErasedRows MessageKind = 'e'

// ErasedAction is what an applier does with ErasedRows, besides saving them.
type ErasedAction uint8

// The actions. All but ErasedRevert are for a copied table, and directly precede the KeyChange messages.
const (
	// ErasedKeep is for rows that the erased commits have only updated.
	ErasedKeep ErasedAction = iota
	// ErasedDelete is for rows to which those commits have given their keys. A row of the publisher with such a key is another row.
	ErasedDelete
	// ErasedRevert deletes the rows of a table with RewindRevert. It precedes the skipped entries.
	ErasedRevert
)

// ErasedRows selects stored rows of a RewoundTable whose last versions the erased commits have written.
type ErasedRows struct {
	Table  schema.TableID
	Action ErasedAction
	// IsKeyless means that ColumnNames has all published columns instead of a key, and that each element of Rows stands for one of the equal rows.
	IsKeyless   bool
	ColumnNames []string
	Rows        [][]TextValue // the values of those columns
}

// TextValue is the text of a value, or NULL.
type TextValue struct {
	IsNull bool
	Text   string
}

// AppendTextValues appends an element of ErasedRows.Rows. No result is a prefix of another.
func AppendTextValues(dst []byte, values []TextValue) []byte {
	return codec.AppendList(dst, values, func(dst []byte, value TextValue) []byte {
		return codec.AppendBytes(codec.AppendBool(dst, value.IsNull), value.Text)
	})
}

// ReadTextValues is the inverse of AppendTextValues.
func ReadTextValues(r *codec.Reader) []TextValue {
	return codec.ReadList(r, func(r *codec.Reader) TextValue { return TextValue{IsNull: r.ReadBool(), Text: r.ReadString()} })
}

// AppendErasedRows appends an ErasedRows message.
func AppendErasedRows(dst []byte, rows ErasedRows) []byte {
	message := codec.AppendBool(codec.AppendInteger(codec.AppendInteger(StartMessage(dst, MessageErasedRows), rows.Table), rows.Action), rows.IsKeyless)
	return FinishMessage(codec.AppendList(codec.AppendList(message, rows.ColumnNames, codec.AppendBytes), rows.Rows, AppendTextValues), len(dst))
}

// ParseErasedRows decodes an ErasedRows message.
func ParseErasedRows(message Message) (ErasedRows, error) {
	return parseBody(message, func(r *codec.Reader) ErasedRows {
		rows := ErasedRows{
			Table: codec.ReadInteger[schema.TableID](r), Action: codec.ReadInteger[ErasedAction](r), IsKeyless: r.ReadBool(),
			ColumnNames: codec.ReadList(r, (*codec.Reader).ReadString), Rows: codec.ReadList(r, ReadTextValues),
		}
		for _, row := range rows.Rows {
			if len(row) != len(rows.ColumnNames) || len(row) == 0 {
				r.Fail()
			}
		}
		return rows
	})
}
