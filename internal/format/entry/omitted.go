package entry

import (
	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
)

// MessageOmitted has an Omitted as its body. It occurs only in the change log.
const MessageOmitted MessageKind = 'O'

// Omitted is part of an entry that publishes a table. It lists the earlier commits whose changes to
// the table the log omits, and which may not have become visible on the publisher yet. A copy of the
// table needs a snapshot that contains all of them.
type Omitted struct {
	Table pg.OID
	XIDs  []pg.XID
}

// AppendOmitted appends an Omitted message.
func AppendOmitted(dst []byte, omitted Omitted) []byte {
	message := codec.AppendInteger(StartMessage(dst, MessageOmitted), omitted.Table)
	return FinishMessage(codec.AppendList(message, omitted.XIDs, codec.AppendInteger), len(dst))
}

// ParseOmitted decodes an Omitted message.
func ParseOmitted(message Message) (Omitted, error) {
	return parseBody(message, func(r *codec.Reader) Omitted {
		return Omitted{Table: codec.ReadInteger[pg.OID](r), XIDs: codec.ReadList(r, codec.ReadInteger[pg.XID])}
	})
}
