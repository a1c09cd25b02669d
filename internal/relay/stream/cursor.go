package stream

import (
	"context"
	"errors"
	"fmt"
	"math"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/entry"
)

// NoLimit makes a cursor follow the end of the log.
const NoLimit pg.LSN = math.MaxUint64

// ReadError reports that this relay cannot supply the log after LSN, because it is below the floor
// or corrupt.
type ReadError struct {
	LSN   pg.LSN
	Cause error
}

func (e *ReadError) Error() string {
	return fmt.Sprintf("read the change log at %s: %v", e.LSN, e.Cause)
}

func (e *ReadError) Unwrap() error { return e.Cause }

// GapError reports that the publisher's WAL lacks changes at LSN.
type GapError struct {
	LSN pg.LSN
}

func (e *GapError) Error() string {
	return fmt.Sprintf("the publisher's WAL does not describe the changes at %s, because wal_level was not logical, "+
		"or a prepared transaction committed after a crash had hidden it", e.LSN)
}

// cursor reads the log up to an exact position and refuses to pass a Gap entry.
type cursor struct {
	Reader logReader
	log    logSource
	unread []byte // the rest of the reader's buffer
	// position is the EndLSN of the last entry that has begun, which is complete unless isInEntry.
	position  pg.LSN
	isInEntry bool
	largeRow  largeRowScope
}

func OpenCursor(ctx context.Context, log logSource, after pg.LSN) (*cursor, error) {
	opened := &cursor{log: log}
	if err := opened.openReader(ctx, after); err != nil {
		return nil, err
	}
	return opened, nil
}

// openReader replaces Reader, but does not close it.
func (c *cursor) openReader(ctx context.Context, after pg.LSN) error {
	reader, err := c.log.NewReader(ctx, after)
	if err != nil {
		return wrapReadError(after, err)
	}
	if c.log.keepsRowBlocks {
		reader.KeepRowBlocks()
	}
	reader.SetLargeBlockHook(c.largeRow.wrapHook(ctx, c.log.beginLargeRow))
	c.Reader, c.position = logReader{Reader: reader, switches: c.log.switches.skipTo(after)}, after
	return nil
}

func wrapReadError(lsn pg.LSN, err error) error {
	if errors.Is(err, changelog.ErrBelowFloor) || errors.Is(err, changelog.ErrCorrupt) {
		return &ReadError{LSN: lsn, Cause: err}
	}
	return err
}

func (c *cursor) Close() {
	c.Reader.Close()
	_ = c.releaseBuffer() // a failure closes the connection
}

// read returns the next messages, which are valid until the next call. It returns nil when all
// entries up to limit have been returned.
func (c *cursor) read(ctx context.Context, limit pg.LSN) ([]byte, error) {
	if c.precedesSwitch() {
		return c.readBeforeSwitch(ctx, limit)
	}
	return c.readStored(ctx, limit)
}

// readStored is read without the subscription's switches.
func (c *cursor) readStored(ctx context.Context, limit pg.LSN) ([]byte, error) {
	if !c.isInEntry && c.position >= limit {
		return nil, nil
	}
	if len(c.unread) == 0 {
		err := c.releaseBuffer()
		if err != nil {
			return nil, err
		}
		c.unread, err = c.Reader.Next(ctx)
		if err != nil {
			return nil, wrapReadError(c.position, err)
		}
	}
	size, err := c.scanMessages(limit)
	if size == 0 {
		return nil, err
	}
	messages := c.unread[:size]
	c.unread = c.unread[size:]
	return messages, nil // the next call returns err
}

// scanMessages advances over unread, and returns the size of the prefix that precedes the first
// error or the first entry above limit.
func (c *cursor) scanMessages(limit pg.LSN) (size int, err error) {
	var header entry.Header
	for size < len(c.unread) {
		message, _, err := entry.CutMessage(c.unread[size:])
		if err != nil {
			return size, err
		}
		switch message.GetKind() {
		case entry.MessageBegin:
			if err := entry.ParseBegin(message, &header); err != nil || header.EndLSN > limit {
				return size, err
			}
			if header.Kind == entry.Gap {
				return size, &GapError{LSN: header.LSN}
			}
			c.position = header.EndLSN
			c.isInEntry = true
		case entry.MessageEnd:
			c.isInEntry = false
		default:
		}
		size += len(message)
	}
	return size, nil
}

// ReadUntil passes all entries up to limit to next.
func (c *cursor) ReadUntil(ctx context.Context, limit pg.LSN, next MessageHandler) error {
	for {
		messages, err := c.read(ctx, limit)
		if messages == nil {
			return err
		}
		if err := next(messages); err != nil {
			return err
		}
	}
}

// ReadRange passes the entries with after < EndLSN <= limit to next.
func ReadRange(ctx context.Context, log logSource, after, limit pg.LSN, next MessageHandler) error {
	source, err := OpenCursor(ctx, log, after)
	if err != nil {
		return err
	}
	defer source.Close()
	return source.ReadUntil(ctx, limit, next)
}

// ReadPrepares passes the Prepare entries at the ascending lsns to next.
func ReadPrepares(ctx context.Context, log logSource, lsns []pg.LSN, next MessageHandler) error {
	for len(lsns) > 0 {
		count := 1
		for count < len(lsns) && lsns[count]-lsns[count-1] <= changelog.MaxScanDistance {
			count++
		}
		if err := readNearbyPrepares(ctx, log, lsns[:count], next); err != nil {
			return err
		}
		lsns = lsns[count:]
	}
	return nil
}

func readNearbyPrepares(ctx context.Context, log logSource, lsns []pg.LSN, next MessageHandler) error {
	source, err := OpenCursor(ctx, log, lsns[0])
	if err != nil {
		return err
	}
	defer source.Close()
	var endLSN pg.LSN // of the last Prepare entry, once that has begun
	selectPrepares := NewSelector(func(header *entry.Header) bool {
		if header.Kind != entry.Prepare || header.LSN != lsns[0] {
			return false
		}
		if len(lsns) == 1 {
			endLSN = header.EndLSN
		} else {
			lsns = lsns[1:]
		}
		return true
	}, next)
	for endLSN == 0 || (source.isInEntry && source.position == endLSN) {
		if endLSN == 0 && source.position > lsns[0] {
			return fmt.Errorf("the change log has no Prepare entry at %s", lsns[0])
		}
		messages, err := source.read(ctx, NoLimit)
		if err == nil {
			err = selectPrepares(messages)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
