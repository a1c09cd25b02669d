package entry

import (
	"pgfanout/internal/base/codec"
	"pgfanout/internal/format/schema"
)

// MessageMovedRow is the kind of a MovedRow. It occurs only in a stream to an applier, for a table in CopyModeWiden whose row filter has changed.
const MessageMovedRow MessageKind = 'v'

// MoveKind tells what has happened to a row that the later filter of a widening passes. A row is hidden while the earlier filter rejects it.
type MoveKind uint8

// The kinds of MovedRow.
const (
	// MoveUnknown means that any hidden row may have lost its key.
	MoveUnknown MoveKind = iota
	// MoveHidden means that an UPDATE has hidden the row. It has no Columns unless the replica identity is a key.
	MoveHidden
	// MoveUpdated means that a hidden row has received another key, and is still hidden.
	MoveUpdated
	// MoveDeleted means that a hidden row was deleted, or has left the later filter.
	MoveDeleted
	// MoveRevealed follows the Insert of a row that was hidden under the old key.
	MoveRevealed
)

// MovedRow lets an applier keep the subscriber-only values of a row that the stream deletes, and the pending copy inserts again.
type MovedRow struct {
	Kind    MoveKind
	Table   schema.TableID
	Columns []KeyColumn // of the replica identity
	// Deletion is the Delete message that MoveHidden replaces, and is otherwise empty.
	Deletion Message
}

// AppendMovedRow appends a MovedRow message.
func AppendMovedRow(dst []byte, moved MovedRow) []byte {
	message := codec.AppendInteger(codec.AppendInteger(StartMessage(dst, MessageMovedRow), moved.Kind), moved.Table)
	return FinishMessage(codec.AppendBytes(appendKeyColumns(message, moved.Columns), []byte(moved.Deletion)), len(dst))
}

// ParseMovedRow decodes a MovedRow message. The result aliases the message.
func ParseMovedRow(message Message) (MovedRow, error) {
	return parseBody(message, func(r *codec.Reader) MovedRow {
		moved := MovedRow{Kind: codec.ReadInteger[MoveKind](r), Table: codec.ReadInteger[schema.TableID](r), Columns: readKeyColumns(r), Deletion: r.ReadBytes()}
		if moved.Kind == MoveHidden {
			if deletion, rest, err := CutMessage(moved.Deletion); err != nil || len(rest) > 0 || deletion.GetKind() != MessageDelete {
				r.Fail()
			}
		}
		return moved
	})
}
