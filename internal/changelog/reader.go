package changelog

import (
	"context"
	"fmt"
	"io"

	"pgfanout/internal/base/largerow"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// MaxScanDistance is the WAL distance up to which reading on is cheaper than a new Reader.
const MaxScanDistance = 4 << 20

// Reader returns the entries above a position, in order. It is not safe for concurrent use.
//
// A heartbeat at the position itself may be returned. A heartbeat may be returned twice, and one
// that another heartbeat follows may be omitted.
type Reader struct {
	source messageSource
	state  *schema.State
	// tables holds the Table messages in force at the start, until they are returned or discarded.
	tables   []tableMessage
	unread   []byte
	isClosed bool
	rows     *RowReader // nil after KeepRowBlocks
}

// NewReader returns a reader of the entries with an EndLSN above after. It waits until the log's
// end reaches after, and returns ErrBelowFloor if after is below the floor.
func (l *Log) NewReader(ctx context.Context, after pg.LSN) (*Reader, error) {
	if err := l.WaitForLSN(ctx, after); err != nil {
		return nil, err
	}
	r := &Reader{source: messageSource{cursor: cursor{log: l}}, rows: l.NewRowReader()}
	l.readerCount.Add(1)
	tracker, err := r.source.seekBlock(after)
	if err == nil {
		err = r.skipEntries(after, &tracker)
	}
	if err != nil {
		r.Close()
		return nil, fmt.Errorf("read the change log from LSN %s: %w", after, err)
	}
	r.state = tracker.state
	r.tables = tracker.tables
	return r, nil
}

// skipEntries consumes the messages before the first entry to return. The entries up to after are
// complete, so it never waits.
func (r *Reader) skipEntries(after pg.LSN, tracker *definitionTracker) error {
	for len(r.unread) == 0 {
		messages, _, err := r.source.readMessages()
		if err != nil || len(messages) == 0 {
			return err
		}
		r.unread, err = skipMessages(messages, after, tracker.observeMessage)
		if err != nil {
			return err
		}
	}
	return nil
}

// skipMessages calls visit for each message before the first entry above after or heartbeat at
// after, and returns the messages from there.
func skipMessages(messages []byte, after pg.LSN, visit func(entry.Message) error) ([]byte, error) {
	var header entry.Header
	for len(messages) > 0 {
		message, rest, err := entry.CutMessage(messages)
		if err != nil {
			return nil, err
		}
		if message.GetKind() == entry.MessageBegin {
			if err := entry.ParseBegin(message, &header); err != nil {
				return nil, err
			}
			if header.EndLSN > after || (header.EndLSN == after && header.Kind == entry.Heartbeat) {
				break
			}
		}
		if err := visit(message); err != nil {
			return nil, err
		}
		messages = rest
	}
	return messages, nil
}

// GetState returns the schema at the position given to NewReader.
func (r *Reader) GetState() *schema.State { return r.state }

// HasEarlierTables reports whether Next has yet to return Table messages from before the start.
func (r *Reader) HasEarlierTables() bool { return len(r.tables) > 0 }

// DiscardEarlierTables makes Next omit those messages.
func (r *Reader) DiscardEarlierTables() { r.tables = nil }

// Next returns one or more whole messages, and waits for them if the reader is at the log's end. On
// a read-only log it returns io.EOF there. The result must not be modified, and is valid until the
// next call. The first entry that has a body also gets the Table messages from before the start.
func (r *Reader) Next(ctx context.Context) ([]byte, error) {
	r.ReleaseResult()
	for ctx.Err() == nil {
		messages, appended, err := r.readMessages()
		switch {
		case err != nil || len(messages) > 0:
			return messages, err
		case r.source.log.options.IsReadOnly:
			return nil, io.EOF
		}
		if err := waitForSignal(ctx, appended); err != nil {
			return nil, err
		}
	}
	return nil, ctx.Err()
}

// ReleaseResult ends the validity of the last result of Next, so that other readers can reuse the memory of a wide row.
func (r *Reader) ReleaseResult() {
	if len(r.unread) == 0 {
		largerow.ReleaseBuffer(r.source.wideBuffer)
		r.source.wideBuffer = nil
	}
}

func (r *Reader) readMessages() (messages []byte, appended <-chan struct{}, err error) {
	messages = r.unread
	r.unread = nil
	if len(messages) == 0 {
		messages, appended, err = r.source.readMessages()
	}
	if err == nil && len(r.tables) > 0 {
		messages, err = r.insertTables(messages)
	}
	// Messages that insertTables has left unread follow a result without rows.
	if err == nil && r.source.flags&flagRowBlocks != 0 && r.rows != nil && len(r.unread) == 0 {
		messages, err = r.expandRowBlock(messages)
	}
	return messages, appended, err
}

// insertTables arranges for r.tables to precede the first message that is neither Begin nor End,
// unless that is a Schema message. It returns what the caller receives now.
func (r *Reader) insertTables(messages []byte) ([]byte, error) {
	for rest := messages; len(rest) > 0; {
		message, next, err := entry.CutMessage(rest)
		if err != nil {
			return nil, err
		}
		switch kind := message.GetKind(); {
		case kind == entry.MessageBegin || kind == entry.MessageEnd:
			rest = next
		case kind == entry.MessageSchema:
			r.tables = nil
			return messages, nil
		case len(rest) < len(messages):
			r.unread = rest
			return messages[:len(messages)-len(rest)], nil
		default:
			for messages = nil; len(r.tables) > 0 && len(messages) < limitedResultSize; r.tables = r.tables[1:] {
				messages = append(messages, r.tables[0].Value()...)
			}
			if len(r.tables) == 0 {
				r.tables = nil
			}
			r.unread = rest
			return messages, nil
		}
	}
	return messages, nil
}

// Close releases the reader's file and memory.
func (r *Reader) Close() {
	if !r.isClosed {
		r.isClosed = true
		r.source.log.readerCount.Add(-1)
	}
	r.source.release()
	r.source.block = nil
	r.unread = nil
	r.tables = nil
}
