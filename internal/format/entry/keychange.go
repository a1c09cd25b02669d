package entry

import (
	"pgfanout/internal/base/codec"
	"pgfanout/internal/format/schema"
)

// MessageKeyChange is the kind of a KeyChange. It occurs only in a Copy entry, just before CopyInstall.
const MessageKeyChange MessageKind = 'k'

// KeyChangeKind tells how a KeyChange affects the stored rows.
type KeyChangeKind uint8

const (
	// KeyUnknown means that any key may now belong to another row.
	KeyUnknown KeyChangeKind = iota
	// KeyUpdated means that the row with the old values of Columns has received the new ones.
	KeyUpdated
	// KeyDeleted means that the rows with the old values of Columns were deleted. A TRUNCATE has no Columns.
	KeyDeleted
	// KeyReused means that a row with the old values of Columns was inserted after a partition had lost all rows, which no
	// condition selects. Another partition may have a row with the same values.
	KeyReused
	// KeyRecreated means that the table was created under its present name, so no row is one of an earlier table of that name.
	KeyRecreated
	// KeyReleased is a KeyDeleted whose key no later row has, so that the merge can delete the row.
	KeyReleased
	// KeyReplaced means that the publisher has had a row with the old values of Columns in the slice at the stream's position, and has updated or deleted it since.
	KeyReplaced
)

// KeyChange states that a transaction whose rows a copy replaces has separated rows from their keys.
type KeyChange struct {
	Table   schema.TableName
	Kind    KeyChangeKind
	Bound   schema.Bound // limits the change to the rows of a partition
	Columns []KeyColumn
}

// IsTruncation reports whether the change deletes all rows within its Bound.
func (c KeyChange) IsTruncation() bool { return c.Kind == KeyDeleted && len(c.Columns) == 0 }

// KeyColumn has the values of one column of a KeyChange, as text.
type KeyColumn struct{ Name, Old, New string }

// AppendKeyChange appends a KeyChange message.
func AppendKeyChange(dst []byte, change KeyChange) []byte {
	message := codec.AppendInteger(schema.AppendTableName(StartMessage(dst, MessageKeyChange), change.Table), change.Kind)
	return FinishMessage(appendKeyColumns(schema.AppendBound(message, &change.Bound), change.Columns), len(dst))
}

func appendKeyColumns(dst []byte, columns []KeyColumn) []byte {
	return codec.AppendList(dst, columns, func(dst []byte, column KeyColumn) []byte {
		return codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(dst, column.Name), column.Old), column.New)
	})
}

func readKeyColumns(r *codec.Reader) []KeyColumn {
	return codec.ReadList(r, func(r *codec.Reader) KeyColumn {
		return KeyColumn{Name: r.ReadString(), Old: r.ReadString(), New: r.ReadString()}
	})
}

// ParseKeyChange decodes a KeyChange message.
func ParseKeyChange(message Message) (KeyChange, error) {
	return parseBody(message, func(r *codec.Reader) KeyChange {
		return KeyChange{
			Table: schema.ReadTableName(r), Kind: codec.ReadInteger[KeyChangeKind](r), Bound: *schema.ReadBound(r),
			Columns: readKeyColumns(r),
		}
	})
}
