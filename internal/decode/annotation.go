package decode

import (
	"cmp"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/format/entry"
)

// With Options.RecordsAnnotations, entries have the annotations of package entry.
//
// A Position message is buffered directly before the first change of its record, and counts from the transaction's first
// record. It therefore stays valid when other changes are rolled back or omitted. Whatever moves or removes that change
// does the same to the Position, which visitMessages passes with it.

// appendPosition appends the Position message of a change at lsn, unless t has no annotations or the zero Position applies.
func (t *transaction) appendPosition(dst []byte, lsn pg.LSN, origin pg.OriginID, flags entry.PositionFlags) []byte {
	if origin != 0 {
		flags |= entry.FlagOrigin
	}
	if t.firstLSN == 0 || lsn == t.firstLSN && flags == 0 {
		return dst
	}
	return entry.AppendPosition(dst, entry.Position{Offset: uint64(lsn - t.firstLSN), Flags: flags})
}

// cutPosition divides the bytes of a change into its Position message, which may be empty, and its own message.
func cutPosition(change []byte) (position, message entry.Message) {
	if entry.Message(change).GetKind() != entry.MessagePosition {
		return nil, change
	}
	size := entry.PeekMessageSize(change)
	return change[:size], change[size:]
}

// decodeLogicalMessage takes a record of wal.ManagerMessage. owner may be nil.
func (d *Decoder) decodeLogicalMessage(owner *transaction, record *wal.Record) error {
	var parsed wal.Message
	if err := parsed.Parse(record); err != nil || !parsed.IsFromApplication(d.database) {
		return err
	}
	logical := entry.LogicalMessage{Prefix: parsed.Prefix, Content: parsed.Content}
	if parsed.Size > wal.MaxMessageSize {
		logical.OmittedSize = parsed.Size
	}
	d.encoder.message = entry.AppendLogical(d.encoder.message[:0], logical)
	if !parsed.IsTransactional {
		return d.writeNontransactionalMessage(record, d.encoder.message)
	}
	if owner == nil {
		owner = d.transactions.findOrCreate(record.XID)
	}
	owner.hasLogicalMessages = true
	return d.rowFiles.bufferChange(owner, record.XID, owner.appendPosition(nil, record.EndLSN, record.Origin, 0), d.encoder.message)
}

func (d *Decoder) writeNontransactionalMessage(record *wal.Record, message []byte) error {
	header := d.newHeader(entry.Commit, record)
	position := (&transaction{firstLSN: record.LSN}).appendPosition(entry.AppendFirstRecord(nil, &header, record.LSN), record.EndLSN, record.Origin, 0)
	return cmp.Or(d.output.beginEntry(&header, nil, nil), d.output.writeMessages(position), d.output.writeMessages(message), d.output.endEntry())
}

// writeTransactionAnnotations outputs the Origin and FirstRecord messages of the record in w.transactionEnd.
func (w *entryWriter) writeTransactionAnnotations(t *transaction, header *entry.Header) error {
	if t.firstLSN == 0 {
		return nil
	}
	if end := w.transactionEnd; end.Origin != 0 {
		origin := entry.ReplicationOrigin{ID: end.Origin, Name: w.origins.GetName(end.Origin), LSN: end.OriginLSN, Time: end.OriginTime}
		if err := w.output.writeMessages(entry.AppendOrigin(nil, origin)); err != nil {
			return err
		}
	}
	if !header.IsVerdict() {
		w.output.pending = entry.AppendFirstRecord(w.output.pending, header, t.firstLSN)
	}
	return nil
}
