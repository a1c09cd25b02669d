package changelog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/compression"
	"pgfanout/internal/base/largerow"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/format/entry"
)

// cursor reads the blocks of the log from its files. The caller keeps offset below the written
// offset when it reads.
type cursor struct {
	log    *Log
	offset int64 // of the current block

	segment segment
	file    vfs.File // of segment, or nil
	header  blockHeader

	headerBytes [blockHeaderSize]byte
	payload     []byte
	messages    []byte
}

// maxRetainedBufferSize is the size above which a cursor releases its buffers after one block.
const maxRetainedBufferSize = 4 << 20

// release closes the file and frees the buffers. The cursor remains usable.
func (c *cursor) release() {
	c.closeFile()
	c.payload = nil
	c.messages = nil
}

func (c *cursor) closeFile() {
	if c.file != nil {
		_ = c.file.Close() // the file is read-only
		c.file = nil
	}
}

// readHeader reads the header of the current block.
func (c *cursor) readHeader() error {
	segments, err := c.log.getSegmentsFrom(c.offset)
	if err != nil {
		return err
	}
	if current := segments[0]; c.file == nil || current != c.segment {
		c.closeFile()
		c.segment = current
		c.file, err = c.log.filesystem.Open(c.log.getSegmentPath(current))
		if err != nil {
			return c.classifyReadError(err)
		}
	}
	if _, err := c.file.ReadAt(c.headerBytes[:], c.offset-c.segment.offset); err != nil {
		return c.classifyReadError(err)
	}
	c.header, err = parseBlockHeader(c.headerBytes[:], c.offset)
	if err != nil {
		return c.newCorruptionError(err)
	}
	return nil
}

// skipBlock moves to the next block after readHeader.
func (c *cursor) skipBlock() { c.offset += blockHeaderSize + int64(c.header.storedSize) }

// readPayload reads and checks the payload after readHeader.
func (c *cursor) readPayload() error {
	if max(cap(c.payload), cap(c.messages)) > maxRetainedBufferSize {
		c.payload = nil
		c.messages = nil
	}
	c.payload = largerow.GrowBuffer(c.payload[:0], int(c.header.storedSize))[:c.header.storedSize]
	if _, err := c.file.ReadAt(c.payload, c.offset-c.segment.offset+blockHeaderSize); err != nil {
		return c.classifyReadError(err)
	}
	if err := compareChecksums("payload", c.header.payloadChecksum, codec.ComputeChecksum(c.payload)); err != nil {
		return c.newCorruptionError(err)
	}
	return nil
}

// decodeBlock returns the block's messages after readHeader, in buffer if that is large enough.
func (c *cursor) decodeBlock(buffer []byte) ([]byte, error) {
	pooled := payloadPool.Get().(*[]byte)
	c.payload = *pooled
	defer func() {
		if cap(c.payload) <= maxRetainedBufferSize {
			*pooled = c.payload
		}
		c.payload = nil
		payloadPool.Put(pooled)
	}()
	if err := c.readPayload(); err != nil {
		return nil, err
	}
	messages, err := compression.Decompress(buffer, c.payload, int(c.header.size))
	if err != nil {
		return nil, c.newCorruptionError(err)
	}
	entry.UnpackHeaders(messages)
	return messages, nil
}

// readMessages returns the block's messages after readHeader. They are valid until the next call.
func (c *cursor) readMessages() ([]byte, error) {
	messages, err := c.decodeBlock(c.messages)
	if err != nil {
		return nil, err
	}
	if len(messages) < c.log.getMinLargeSize() {
		c.messages = messages
		return messages, nil
	}
	largerow.PrepareAllocation(len(messages)) // of the caller's output
	return messages, nil
}

// skipToLSN moves from the start of a segment to the first block in which an entry above after
// begins, or to endOffset. It returns the definitions there and the number of blocks that it passed.
func (c *cursor) skipToLSN(after pg.LSN, endOffset int64) (tracker definitionTracker, blockCount int, err error) {
	last, blockCount, err := c.skipFromPoint(seekPoint{offset: c.offset}, after, endOffset)
	return newDefinitionTracker(last.definitions), blockCount, err
}

// skipFromPoint is skipToLSN for a cursor at last. It returns the point after the last block with definitions or after damage.
func (c *cursor) skipFromPoint(last seekPoint, after pg.LSN, endOffset int64) (_ seekPoint, blockCount int, err error) {
	tracker := newDefinitionTracker(last.definitions)
	for ; c.offset < endOffset; blockCount++ {
		headerErr := c.readHeader()
		if headerErr != nil && (!errors.Is(headerErr, ErrCorrupt) || !c.skipDamage(last.definitionCount, after, endOffset)) {
			return last, 0, headerErr
		}
		if last.state == nil && (c.header.flags&flagSegmentStart == 0 || c.header.lastLSN != c.segment.lsn) {
			return last, 0, c.newCorruptionError(errors.New("the first block does not match the file name"))
		}
		if c.header.lastLSN > after {
			break
		}
		if c.header.flags&flagDefinitions != 0 {
			messages, err := c.readMessages()
			if err != nil {
				return last, 0, err
			}
			if err := entry.ForEachMessage(messages, tracker.observeMessage); err != nil {
				return last, 0, c.newCorruptionError(err)
			}
		}
		c.skipBlock()
		if c.header.flags&flagDefinitions != 0 || headerErr != nil {
			last = seekPoint{offset: c.offset, lsn: c.header.lastLSN, definitions: tracker.definitions, definitionCount: c.header.flags.getNextDefinitionCount()}
		}
	}
	return last, blockCount, nil
}

func (c *cursor) classifyReadError(err error) error {
	switch {
	case errors.Is(err, io.EOF):
		return c.newCorruptionError(errors.New("the file is truncated or the next segment is missing"))
	case errors.Is(err, fs.ErrNotExist) && c.log.options.IsReadOnly:
		return fmt.Errorf("%w: the relay deleted segment %s", ErrBelowFloor, c.segment.getName())
	case errors.Is(err, fs.ErrNotExist):
		return c.newCorruptionError(errors.New("the file is missing"))
	}
	return fmt.Errorf("read the change log: %w", err)
}

// newCorruptionError reports a defect of the current block, unless its file changed legitimately:
// DeleteBefore removed it, or the log was closed and the next Open truncated it.
func (c *cursor) newCorruptionError(cause error) error {
	segments, err := c.log.getSegmentsFrom(c.offset)
	if err != nil {
		return err
	}
	corruption := &CorruptionError{Path: c.log.getSegmentPath(c.segment), Offset: c.offset - c.segment.offset, Detail: cause.Error()}
	c.log.damagedSegment.Store(new(segments[0]))
	if len(segments) > 1 {
		corruption.NextLSN = segments[1].lsn
	} else {
		c.log.isSegmentFinished.Store(true)
	}
	return corruption
}
