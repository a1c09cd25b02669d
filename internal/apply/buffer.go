package apply

import (
	"pgfanout/internal/apply/tablecache"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// entryBuffer holds the changes of the current entry until it is known whether they fit a batch.
type entryBuffer struct {
	stream   *streamReader
	tables   *tablecache.Cache
	buffered bufferedEntry
}

// BufferChanges implements order.Batcher.
func (b *entryBuffer) BufferChanges(header *entry.Header) (isComplete bool, err error) {
	for {
		message, err := b.stream.ReadMessage()
		if err != nil {
			return false, err
		}
		isBuffered := false
		switch message.GetKind() {
		case entry.MessageEnd:
			return true, nil
		case entry.MessageInsert, entry.MessageUpdate, entry.MessageDelete:
			isBuffered, err = b.bufferRow(message)
		case entry.MessageTruncate:
			isBuffered, err = b.bufferTruncate(header, message)
		}
		if err != nil || !isBuffered {
			b.stream.UnreadMessages(message)
			return false, err
		}
	}
}

func (b *entryBuffer) bufferRow(message entry.Message) (isBuffered bool, err error) {
	row, err := entry.ParseRow(message)
	if err != nil || b.buffered.size+len(message) > maxBufferedSize {
		return false, err
	}
	table, err := b.findTable(row.Table)
	if table == nil {
		return false, err
	}
	b.buffered.changes = append(b.buffered.changes, change{table: table, Operation: newOperation(message, row)})
	b.buffered.size += getChangeSize(message)
	return true, nil
}

// bufferTruncate buffers no TRUNCATE of a prepared transaction, whose table locks the planner does not track.
func (b *entryBuffer) bufferTruncate(header *entry.Header, message entry.Message) (isBuffered bool, err error) {
	truncate, err := entry.ParseTruncate(message)
	if err != nil || header.Kind != entry.Commit || b.buffered.size >= maxBufferedSize || len(truncate.Tables) == 0 {
		return false, err
	}
	truncation := &bufferedTruncation{Truncation: target.Truncation{RestartsIdentity: truncate.RestartIdentity}, message: message}
	for _, id := range truncate.Tables {
		table, err := b.findTable(id)
		if table == nil {
			return false, err
		}
		truncation.Tables = append(truncation.Tables, table)
	}
	b.buffered.changes = append(b.buffered.changes, change{truncation: truncation})
	b.buffered.size += truncatedTableSize * len(truncate.Tables)
	return true, nil
}

// findTable returns nil if the first use of the descriptor needs the directApplier.
func (b *entryBuffer) findTable(id schema.TableID) (*target.Table, error) {
	if table := b.tables.GetActiveModel(id); table != nil {
		return table, nil
	}
	return b.tables.ActivateRecordedTable(id, b.stream.buffer)
}
