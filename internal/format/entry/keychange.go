package entry

import (
	"pgfanout/internal/base/codec"
	"pgfanout/internal/format/schema"
)

// MessageKeyChange is the kind of a KeyChange. It occurs only in a Copy entry, just before CopyInstall.
const MessageKeyChange MessageKind = 'k'

// KeyChange states that a transaction whose rows a copy replaces has changed the key of a row.
type KeyChange struct {
	Table schema.TableName
	// Columns is empty if any row's key may have changed in an unknown way.
	Columns []KeyColumn
}

// KeyColumn has the values of one column of a KeyChange, as text.
type KeyColumn struct{ Name, Old, New string }

// AppendKeyChange appends a KeyChange message.
func AppendKeyChange(dst []byte, change KeyChange) []byte {
	message := codec.AppendList(schema.AppendTableName(StartMessage(dst, MessageKeyChange), change.Table), change.Columns, func(dst []byte, column KeyColumn) []byte {
		return codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(dst, column.Name), column.Old), column.New)
	})
	return FinishMessage(message, len(dst))
}

// ParseKeyChange decodes a KeyChange message.
func ParseKeyChange(message Message) (KeyChange, error) {
	return parseBody(message, func(r *codec.Reader) KeyChange {
		return KeyChange{Table: schema.ReadTableName(r), Columns: codec.ReadList(r, func(r *codec.Reader) KeyColumn {
			return KeyColumn{Name: r.ReadString(), Old: r.ReadString(), New: r.ReadString()}
		})}
	})
}
