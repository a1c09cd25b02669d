package changelog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/rowfile"
)

// payloadPool holds the buffers for compressed blocks, which a reader needs only until it has decompressed one.
var payloadPool = sync.Pool{New: func() any { return new([]byte) }}

// RowReader reads the rows that RowBlock messages stand for. It holds no file between calls, and is not
// safe for concurrent use.
type RowReader struct {
	// OnLargeRow is like the hook of Reader.SetLargeBlockHook.
	OnLargeRow func(size int) error

	log      *Log
	file     entry.RowFile
	position rowfile.Position // in file
	readSize int              // of the messages that were returned from the current block
	messages []byte
}

// NewRowReader returns a RowReader of the log.
func (l *Log) NewRowReader() *RowReader { return &RowReader{log: l} }

// ReadRows returns the next messages of a block, which are valid until the next call. Unless isLast, the next
// call must name the same block.
func (r *RowReader) ReadRows(block entry.RowBlock) (messages []byte, isLast bool, err error) {
	decode := func(buffer []byte) ([]byte, error) { return r.decodeBlock(buffer, block) }
	if r.readSize == 0 && !r.log.HasManyReaders() {
		r.messages, err = decode(r.messages)
		messages = r.messages
	} else {
		var size int
		messages, size, err = r.log.readPart(&r.messages, blockKey{block.File, int64(block.Index)}, r.readSize, decode, r.OnLargeRow)
		if r.readSize += len(messages); r.readSize >= size {
			r.readSize = 0
		}
	}
	switch {
	case errors.Is(err, fs.ErrNotExist) && block.File.Number == entry.UnpublishedFileNumber:
		return appendReleasedFailures(nil, block), true, nil
	case err != nil:
		return nil, true, r.log.classifyRowFileError(block.File, r.position.Offset, err)
	}
	return messages, r.readSize == 0, nil
}

// ReleaseBuffer frees the result of ReadRows.
func (r *RowReader) ReleaseBuffer() { r.messages = nil }

func (r *RowReader) decodeBlock(buffer []byte, block entry.RowBlock) ([]byte, error) {
	if r.file != block.File {
		r.file = block.File
		r.position = rowfile.Position{}
	}
	file, err := r.log.filesystem.Open(r.log.getRowFilePath(block.File))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	payload := payloadPool.Get().(*[]byte)
	defer payloadPool.Put(payload)
	if *payload, err = r.position.ReadBlock(*payload, file, block.Index); err != nil {
		return nil, err
	}
	return rowfile.DecodeBlock(buffer, *payload)
}

// appendReleasedFailures stops the subscriptions that need released rows. That takes a failover that erases
// the verdict, and then the publication of the table before the next verdict.
func appendReleasedFailures(dst []byte, block entry.RowBlock) []byte {
	cause := failure.New(failure.CodeUndecodableChange, "the change log no longer has the rows of unpublished tables that were prepared before %s", block.File.EndLSN)
	for _, table := range block.Tables {
		dst = entry.AppendFailure(dst, entry.Failure{Table: table.OID, Error: cause})
	}
	return dst
}

// copyRowFile checks the blocks in the first size bytes of a row file and writes them unchanged.
func (l *Log) copyRowFile(writer io.Writer, id entry.RowFile, size int64) error {
	file, err := l.filesystem.Open(l.getRowFilePath(id))
	if err != nil {
		return l.classifyRowFileError(id, 0, err)
	}
	defer file.Close()
	var block []byte
	var position rowfile.Position
	for index := 0; position.Offset+int64(len(block)) < size; index++ {
		if block, err = position.ReadBlock(block, file, index); err != nil {
			return l.classifyRowFileError(id, position.Offset, err)
		}
		if _, err := writer.Write(block); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) classifyRowFileError(file entry.RowFile, offset int64, cause error) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := l.segments.findLSN(file.EndLSN - 1)
	isMissing := errors.Is(cause, fs.ErrNotExist)
	switch {
	case l.isClosed:
		return ErrClosed
	case index < 0, isMissing && l.options.IsReadOnly:
		return fmt.Errorf("%w: the relay deleted file %s", ErrBelowFloor, getRowFileName(file))
	case !isMissing && !errors.Is(cause, codec.ErrMalformed):
		return fmt.Errorf("read the change log: %w", cause)
	}
	corruption := &CorruptionError{Path: l.getRowFilePath(file), Offset: offset, Detail: cause.Error()}
	l.damagedSegment.Store(new(l.segments[index]))
	if index+1 < len(l.segments) {
		corruption.NextLSN = l.segments[index+1].lsn
	} else {
		l.isSegmentFinished.Store(true)
	}
	return corruption
}

// KeepRowBlocks makes Next return RowBlock messages instead of their rows.
func (r *Reader) KeepRowBlocks() { r.rows = nil }

// expandRowBlock returns the messages before the first RowBlock message, or else the rows of that one,
// and leaves the rest in r.unread.
func (r *Reader) expandRowBlock(messages []byte) ([]byte, error) {
	for rest := messages; len(rest) > 0; {
		message, next, err := entry.CutMessage(rest)
		switch {
		case err != nil:
			return nil, err
		case message.GetKind() != entry.MessageRowBlock:
			rest = next
		case len(rest) < len(messages):
			r.unread = rest
			return messages[:len(messages)-len(rest)], nil
		default:
			block, err := entry.ParseRowBlock(message)
			if err != nil {
				return nil, err
			}
			rows, isLast, err := r.rows.ReadRows(block)
			if r.unread = rest; isLast {
				r.unread = next
			}
			return rows, err
		}
	}
	r.rows.ReleaseBuffer()
	return messages, nil
}
