package entry

import (
	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
)

// MessageChangedTables has ChangedTables as its body. It occurs only in the change log, at the end of a
// CommitPrepared entry, so that a reader can tell whether it needs a Prepare entry that has been deleted.
// Releases before 0.3.0 did not write it.
const MessageChangedTables MessageKind = 'A'

// ChangedTables lists the tables whose rows a prepared transaction changes. OID 0 stands for any table.
type ChangedTables []pg.OID

// PendingPrepare describes a Prepare entry that has no verdict.
type PendingPrepare struct {
	LSN    pg.LSN
	Tables ChangedTables
}

// AppendChangedTables appends a ChangedTables message.
func AppendChangedTables(dst []byte, tables ChangedTables) []byte {
	return FinishMessage(codec.AppendList(StartMessage(dst, MessageChangedTables), tables, codec.AppendInteger), len(dst))
}

// ParseChangedTables decodes a ChangedTables message.
func ParseChangedTables(message Message) (ChangedTables, error) {
	return parseBody(message, func(r *codec.Reader) ChangedTables { return codec.ReadList(r, codec.ReadInteger[pg.OID]) })
}
