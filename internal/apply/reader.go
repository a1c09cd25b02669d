package apply

import (
	"context"
	"slices"
	"time"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

const (
	// maxStagedSize is the size above which a transaction is streamed to one connection instead of
	// joining a batch.
	maxStagedSize = 4 << 20
)

// change is a parsed row message.
type change struct {
	table *target.Table
	target.Operation
}

// reader is the part of a session that splits the stream into entries.
type reader struct {
	header     entry.Header
	staged     []change // the rows of the current entry
	stagedSize int
}

func (s *session) readEntries() error {
	for {
		message, err := s.stream.readMessage()
		if err != nil {
			return err
		}
		if message.GetKind() != entry.MessageBegin {
			return newSequenceError("a message of kind %q outside an entry", message.GetKind())
		}
		if err = entry.ParseBegin(message, &s.header); err != nil {
			return err
		}
		if err = s.startEntry(); err != nil {
			return err
		}
		if err = s.startVerdict(); err != nil {
			return err
		}
		if err = s.readEntry(); err != nil {
			return err
		}
	}
}

// startEntry checks the current entry's position. The first new entry shows that no owed or
// untracked transaction before it will arrive.
func (s *session) startEntry() error {
	header := &s.header
	if isNew, err := checkOrder(s.state, header); !isNew {
		return err
	}
	if len(s.state.OwedPrepares) > 0 {
		s.state.OwedPrepares, s.needsCompleteRecord = nil, true
	}
	if len(s.preparedAheadGIDs) == 0 {
		return nil
	}
	endLSN := header.LSN
	if header.Timeline != s.state.Position.Timeline {
		// A failover has erased the rest of the old timeline, and its LSNs now belong to other transactions.
		endLSN = ^pg.LSN(0)
	}
	return s.runWithTimeout(func(ctx context.Context) error { return s.rollBackUntracked(ctx, endLSN) })
}

// startVerdict supplies the GID of a verdict entry, which the relay omits, and ends an adopted transaction.
func (s *session) startVerdict() error {
	header := &s.header
	if header.Kind != entry.CommitPrepared && header.Kind != entry.RollbackPrepared {
		return nil
	}
	header.GID = s.state.Prepared[header.PrepareLSN].GID
	if !s.adopted.isPending(header.PrepareLSN) {
		return nil
	}
	if err := s.drainJobs(); err != nil {
		return err
	}
	return s.adopted.applyVerdict(header, header.LSN == s.skipLSN)
}

// submitDueJob is the streamReader's idleHandler.
func (s *session) submitDueJob() (time.Duration, error) {
	if !s.isBatchOpen {
		return 0, nil
	}
	if delay := s.getSubmitDelay(); delay > 0 {
		return delay, nil
	}
	return 0, s.submitJob(nil)
}

// readEntry stages the rows of an ordinary entry and plans them at its end. It passes any other
// entry to applyDirectly.
func (s *session) readEntry() error {
	clear(s.staged)
	s.staged, s.stagedSize = s.staged[:0], 0
	header := &s.header
	if header.Kind == entry.Prepare && header.LSN != s.skipLSN && slices.Contains(s.externallyCommittedLSNs, header.LSN) {
		return newStopError(header, "", errCommittedByHand)
	}
	if header.Kind != entry.Heartbeat && (header.Kind == entry.Copy || s.isExact() || header.LSN == s.skipLSN) {
		return s.applyDirectly(nil)
	}
	for {
		message, err := s.stream.readMessage()
		if err != nil {
			return err
		}
		switch message.GetKind() {
		case entry.MessageEnd:
			return s.planEntry()
		case entry.MessageInsert, entry.MessageUpdate, entry.MessageDelete:
			row, err := entry.ParseRow(message)
			if err != nil {
				return err
			}
			table := s.tables.loaded[row.Table]
			if table == nil {
				if table, err = s.tables.activateRecordedTable(row.Table, s.stream.buffer); err != nil {
					return err
				}
			}
			if table != nil && s.stagedSize < maxStagedSize {
				s.staged = append(s.staged, change{table: table, Operation: newOperation(message, row)})
				s.stagedSize += getChangeSize(message)
				continue
			}
		}
		return s.applyDirectly(message)
	}
}

// getChangeSize estimates the memory that a row occupies until its batch is done.
func getChangeSize(message entry.Message) int { return len(message) + 150 }

func newOperation(message entry.Message, row entry.Row) target.Operation {
	operation := target.Operation{Kind: target.Update, Old: row.Old, New: row.New}
	switch message.GetKind() {
	case entry.MessageInsert:
		operation.Kind = target.Insert
	case entry.MessageDelete:
		operation.Kind = target.Delete
	}
	return operation
}

// isExact reports whether the current entry is replayed one row at a time. An owed PREPARE is too,
// because it lies below the position.
func (s *session) isExact() bool {
	endLSN := s.header.EndLSN
	return s.header.Kind != entry.Copy && (s.exactFrom < endLSN && endLSN <= s.exactUntil || endLSN <= s.state.Position.LSN)
}
