package batch

import (
	"pgfanout/internal/apply/tablecache"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// EntryBuffer holds the changes of the current entry until it is known whether they fit a batch.
type EntryBuffer struct {
	Stream   *streamReader
	Tables   *tablecache.Cache
	Buffered bufferedEntry
}

// BufferChanges implements order.Batcher.
func (b *EntryBuffer) BufferChanges(header *entry.Header) (isComplete bool, err error) {
	for {
		message, err := b.Stream.ReadMessage()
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
			b.Stream.UnreadMessages(message)
			return false, err
		}
	}
}

func (b *EntryBuffer) bufferRow(message entry.Message) (isBuffered bool, err error) {
	row, err := entry.ParseRow(message)
	if err != nil || b.Buffered.Size+len(message) > MaxBufferedSize {
		return false, err
	}
	table, err := b.findTable(row.Table)
	if table == nil {
		return false, err
	}
	b.Buffered.Changes = append(b.Buffered.Changes, change{Table: table, Operation: NewOperation(message, row)})
	b.Buffered.Size += GetChangeSize(message)
	return true, nil
}

// bufferTruncate buffers no TRUNCATE of a prepared transaction, whose table locks the planner does not track.
func (b *EntryBuffer) bufferTruncate(header *entry.Header, message entry.Message) (isBuffered bool, err error) {
	truncate, err := entry.ParseTruncate(message)
	if err != nil || header.Kind != entry.Commit || b.Buffered.Size >= MaxBufferedSize || len(truncate.Tables) == 0 {
		return false, err
	}
	truncation := &bufferedTruncation{Truncation: target.Truncation{RestartsIdentity: truncate.RestartIdentity}, Message: message}
	for _, id := range truncate.Tables {
		table, err := b.findTable(id)
		if table == nil {
			return false, err
		}
		truncation.Tables = append(truncation.Tables, table)
	}
	b.Buffered.Changes = append(b.Buffered.Changes, change{Truncation: truncation})
	b.Buffered.Size += truncatedTableSize * len(truncate.Tables)
	return true, nil
}

// findTable returns nil if the first use of the descriptor needs the directApplier.
func (b *EntryBuffer) findTable(id schema.TableID) (*target.Table, error) {
	if table := b.Tables.GetActiveModel(id); table != nil {
		return table, nil
	}
	return b.Tables.ActivateRecordedTable(id, b.Stream.buffer)
}
