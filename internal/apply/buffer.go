package apply

import (
	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// entryBuffer holds the changes of the current entry until it is known whether they fit a batch.
type entryBuffer struct {
	stream *streamReader
	tables *tableCache
	staged stagedEntry
}

// BufferChanges implements order.Batcher.
func (b *entryBuffer) BufferChanges(header *entry.Header) (isComplete bool, err error) {
	for {
		message, err := b.stream.ReadMessage()
		if err != nil {
			return false, err
		}
		isStaged := false
		switch message.GetKind() {
		case entry.MessageEnd:
			return true, nil
		case entry.MessageInsert, entry.MessageUpdate, entry.MessageDelete:
			isStaged, err = b.stageRow(message)
		case entry.MessageTruncate:
			isStaged, err = b.stageTruncate(header, message)
		}
		if err != nil || !isStaged {
			b.stream.UnreadMessages(message)
			return false, err
		}
	}
}

func (b *entryBuffer) stageRow(message entry.Message) (isStaged bool, err error) {
	row, err := entry.ParseRow(message)
	if err != nil || b.staged.size+len(message) > maxStagedSize {
		return false, err
	}
	table, err := b.findTable(row.Table)
	if table == nil {
		return false, err
	}
	b.staged.changes = append(b.staged.changes, change{table: table, Operation: newOperation(message, row)})
	b.staged.size += getChangeSize(message)
	return true, nil
}

// stageTruncate stages no TRUNCATE of a prepared transaction, whose table locks the planner does not track.
func (b *entryBuffer) stageTruncate(header *entry.Header, message entry.Message) (isStaged bool, err error) {
	truncate, err := entry.ParseTruncate(message)
	if err != nil || header.Kind != entry.Commit || b.staged.size >= maxStagedSize || len(truncate.Tables) == 0 {
		return false, err
	}
	truncation := &stagedTruncation{Truncation: target.Truncation{RestartsIdentity: truncate.RestartIdentity}, message: message}
	for _, id := range truncate.Tables {
		table, err := b.findTable(id)
		if table == nil {
			return false, err
		}
		truncation.Tables = append(truncation.Tables, table)
	}
	b.staged.changes = append(b.staged.changes, change{truncation: truncation})
	b.staged.size += truncatedTableSize * len(truncate.Tables)
	return true, nil
}

// findTable returns nil if the first use of the descriptor needs the directApplier.
func (b *entryBuffer) findTable(id schema.TableID) (*target.Table, error) {
	if table := b.tables.getActiveModel(id); table != nil {
		return table, nil
	}
	return b.tables.activateRecordedTable(id, b.stream.buffer)
}
