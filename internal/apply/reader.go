package apply

import (
	"context"
	"fmt"
	"slices"
	"time"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

const (
	// maxStagedSize is the size above which a transaction is streamed to one connection instead of
	// joining a batch.
	maxStagedSize = 4 << 20
	// receiveQueueLength is the number of received buffers that can await the reader.
	receiveQueueLength = 8
)

// change is a parsed row message.
type change struct {
	table *target.Table
	target.Operation
}

// reader is the part of a session that splits the stream into entries.
type reader struct {
	buffers      chan []byte
	streamErr    error // set before buffers is closed
	streamFailed bool  // the reader has seen streamErr
	buffer       []byte
	timer        *time.Timer

	header     entry.Header
	staged     []change // the rows of the current entry
	stagedSize int
}

func (s *session) startReader(stream *protocol.Stream) {
	s.buffers, s.timer = make(chan []byte, receiveQueueLength), time.NewTimer(time.Hour)
	s.tasks.Go(func() {
		defer close(s.buffers)
		for {
			buffer, err := stream.Receive()
			if err != nil {
				s.streamErr = err
				s.relayFailed.Store(s.ctx.Err() == nil)
				return
			}
			select {
			case s.buffers <- buffer:
			case <-s.ctx.Done():
				s.streamErr = context.Cause(s.ctx)
				return
			}
		}
	})
}

// readMessage returns the next message other than a table descriptor.
func (s *session) readMessage() (message entry.Message, err error) {
	for {
		for len(s.buffer) == 0 {
			if err = s.receiveBuffer(); err != nil {
				return nil, err
			}
		}
		if message, s.buffer, err = entry.CutMessage(s.buffer); err != nil || message.GetKind() != entry.MessageTable {
			return message, err
		}
		if _, err = s.addSource(message); err != nil {
			return nil, err
		}
	}
}

func (s *session) addSource(message entry.Message) (schema.TableID, error) {
	source, err := entry.ParseTable(message)
	if err != nil {
		return 0, err
	}
	s.sources[source.ID] = source
	return source.ID, nil
}

// receiveBuffer waits for more of the stream. If it has to wait, it submits the open batch when
// that is due.
func (s *session) receiveBuffer() error {
	var due <-chan time.Time
	if len(s.buffers) == 0 && s.isBatchOpen {
		delay := s.getSubmitDelay()
		if delay <= 0 {
			return s.submitJob(nil)
		}
		s.timer.Reset(delay)
		due = s.timer.C
	}
	select {
	case buffer, isOpen := <-s.buffers:
		if !isOpen {
			s.streamFailed = true
			return s.streamErr
		}
		s.buffer = buffer
	case <-due:
	}
	return nil
}

func (s *session) readEntries() error {
	for {
		message, err := s.readMessage()
		if err != nil {
			return err
		}
		if message.GetKind() != entry.MessageBegin {
			return newSequenceError("a message of kind %q outside an entry", message.GetKind())
		}
		if err = entry.ParseBegin(message, &s.header); err != nil {
			return err
		}
		if err = s.checkOrder(); err != nil {
			return err
		}
		if err = s.readEntry(); err != nil {
			return err
		}
	}
}

func newSequenceError(format string, arguments ...any) error {
	return fmt.Errorf("the relay sent "+format, arguments...)
}

// checkOrder rejects an entry that the subscriber already has. The first new entry shows that no
// owed or untracked transaction before it will arrive.
func (s *session) checkOrder() error {
	header := &s.header
	if header.Kind == entry.Heartbeat && (s.state.Generation == 0 || header.EndLSN <= s.state.Position.LSN) {
		return nil
	}
	switch {
	case s.state.Generation == 0 && header.Kind != entry.Copy:
		return newSequenceError("entry %s before the initial copy", header.LSN)
	case header.Kind == entry.Prepare && slices.Contains(s.state.OwedPrepares, header.LSN):
		return nil
	case header.EndLSN < s.state.Position.LSN, header.EndLSN == s.state.Position.LSN && header.Kind != entry.Copy:
		return newSequenceError("entry %s, which precedes the position %s", header.LSN, s.state.Position.LSN)
	}
	if len(s.state.OwedPrepares) > 0 {
		s.state.OwedPrepares, s.needsCompleteRecord = nil, true
	}
	if len(s.untracked) == 0 {
		return nil
	}
	endLSN := header.LSN
	if header.Timeline != s.state.Position.Timeline {
		// A failover has erased the rest of the old timeline, and its LSNs now belong to other transactions.
		endLSN = ^pg.LSN(0)
	}
	return s.runWithTimeout(func(ctx context.Context) error { return s.rollBackUntracked(ctx, endLSN) })
}

// readEntry stages the rows of an ordinary entry and plans them at its end. It passes any other
// entry to applyDirectly.
func (s *session) readEntry() error {
	clear(s.staged)
	s.staged, s.stagedSize = s.staged[:0], 0
	header := &s.header
	if header.Kind == entry.Prepare && header.LSN != s.skipLSN && slices.Contains(s.committedByHand, header.LSN) {
		return newStopError(header, "", errCommittedByHand)
	}
	if header.Kind != entry.Heartbeat && (header.Kind == entry.Copy || s.isExact() || header.LSN == s.skipLSN) {
		return s.applyDirectly(nil)
	}
	for {
		message, err := s.readMessage()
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
			table := s.loaded[row.Table]
			if table == nil {
				if table, err = s.activateRecordedTable(row.Table); err != nil {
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

func (s *session) getEndPosition() pg.Position {
	return pg.Position{SystemID: s.info.SystemID, Timeline: s.header.Timeline, LSN: s.header.EndLSN}
}
