package apply

import (
	"slices"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// entryReader splits the stream into entries. It passes an ordinary one to the batcher, and any other to the
// directApplier.
type entryReader struct {
	stream   *streamReader
	tables   *tableCache
	batcher  *batcher
	direct   *directApplier
	editor   *stateEditor
	deferred *deferredPrepares
	replay   lsnRange
	skipLSN  pg.LSN
	// stopLSN is the entry of the last stop. It is tried alone, so that no later PREPARE runs ahead of it.
	stopLSN pg.LSN
	staged  *stagedEntry
}

func (r *entryReader) readEntries() error {
	for {
		if err := r.readHeader(); err != nil {
			return err
		}
		if err := r.editor.startEntry(); err != nil {
			return err
		}
		isDeferred, err := r.deferPrepare()
		if err == nil && !isDeferred {
			err = r.readChanges()
		}
		if err != nil {
			return err
		}
		r.staged.clearChanges()
	}
}

func (r *entryReader) readHeader() error {
	message, err := r.stream.readMessage()
	if err != nil {
		return err
	}
	if message.GetKind() != entry.MessageBegin {
		return newSequenceError("a message of kind %q outside an entry", message.GetKind())
	}
	header := &r.staged.header
	if err = entry.ParseBegin(message, header); err != nil {
		return err
	}
	if len(r.deferred.entries) > 0 {
		if isRestored, err := r.restoreDuePrepares(message); err != nil {
			return err
		} else if isRestored {
			return r.readHeader()
		}
	}
	isTransaction := header.Kind != entry.Copy && header.Kind != entry.Heartbeat
	r.staged.isReplayed = isTransaction && (r.replay.containsEnd(header.EndLSN) || slices.Contains(r.batcher.records.state.PreparesToResend, header.LSN))
	r.staged.isSkipped = isTransaction && header.LSN == r.skipLSN
	return nil
}

func (r *entryReader) hasFailedBefore(header *entry.Header) bool {
	return r.replay.containsEnd(header.EndLSN) || header.LSN == r.stopLSN
}

func (r *entryReader) readChanges() error {
	header := &r.staged.header
	isLastStop := header.Kind != entry.Heartbeat && header.LSN == r.stopLSN
	if header.Kind == entry.Copy || r.staged.isReplayed || r.staged.isSkipped || isLastStop {
		return r.direct.applyEntry(nil)
	}
	for {
		message, err := r.stream.readMessage()
		if err != nil {
			return err
		}
		isStaged := false
		switch message.GetKind() {
		case entry.MessageEnd:
			return r.batcher.planEntry(r.staged)
		case entry.MessageInsert, entry.MessageUpdate, entry.MessageDelete:
			isStaged, err = r.stageRow(message)
		case entry.MessageTruncate:
			isStaged, err = r.stageTruncate(message)
		}
		if err != nil {
			return err
		}
		if !isStaged {
			return r.direct.applyEntry(message)
		}
	}
}

func (r *entryReader) stageRow(message entry.Message) (isStaged bool, err error) {
	row, err := entry.ParseRow(message)
	if err != nil || r.staged.size+len(message) > maxStagedSize {
		return false, err
	}
	table, err := r.findTable(row.Table)
	if table == nil {
		return false, err
	}
	r.staged.changes = append(r.staged.changes, change{table: table, Operation: newOperation(message, row)})
	r.staged.size += getChangeSize(message)
	return true, nil
}

// stageTruncate stages no TRUNCATE of a prepared transaction, whose table locks the planner does not track.
func (r *entryReader) stageTruncate(message entry.Message) (isStaged bool, err error) {
	truncate, err := entry.ParseTruncate(message)
	if err != nil || r.staged.header.Kind != entry.Commit || r.staged.size >= maxStagedSize || len(truncate.Tables) == 0 {
		return false, err
	}
	truncation := &stagedTruncation{Truncation: target.Truncation{RestartsIdentity: truncate.RestartIdentity}, message: message}
	for _, id := range truncate.Tables {
		table, err := r.findTable(id)
		if table == nil {
			return false, err
		}
		truncation.Tables = append(truncation.Tables, table)
	}
	r.staged.changes = append(r.staged.changes, change{truncation: truncation})
	r.staged.size += truncatedTableSize * len(truncate.Tables)
	return true, nil
}

// findTable returns nil if the first use of the descriptor needs the directApplier.
func (r *entryReader) findTable(id schema.TableID) (*target.Table, error) {
	if table := r.tables.getActiveModel(id); table != nil {
		return table, nil
	}
	return r.tables.activateRecordedTable(id, r.stream.buffer)
}
