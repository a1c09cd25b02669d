package changelog

import (
	"errors"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
)

// maxSegmentBlockCount bounds the headers that a seek reads when frequent syncs make blocks small.
const maxSegmentBlockCount = 4096

// segmentWriter is the state of the goroutine that writes sealed blocks. It never syncs.
type segmentWriter struct {
	log     *Log
	file    vfs.File
	segment segment
	offset  int64 // of the next block
	// entriesOffset is the offset of the segment's second block. SegmentSize counts from there, so a
	// large schema does not make each block a segment.
	entriesOffset int64
	blockCount    int
	// The remaining fields describe the log at offset.
	definitionCount definitionCount
	lastLSN         pg.LSN
	definitions     definitions
}

func encodeParts(messages []byte, parts []blockPart, encoded chan<- struct{}) {
	start := 0
	for index := range parts {
		part := &parts[index]
		part.encoding = encodeBlock(messages[start:part.end], part.flags, part.lastLSN)
		start = part.end
	}
	close(encoded)
}

// writeBlocks runs until the log fails or closes.
func (w *segmentWriter) writeBlocks() {
	l := w.log
	defer close(l.writerStopped)
	var err error
	for block := l.waitForSealedBlock(); block != nil; block = l.waitForSealedBlock() {
		<-block.encoded
		if err = w.writeBlock(block); err != nil {
			break
		}
		l.mutex.Lock()
		l.writtenOffset = w.offset
		l.tail.markWritten(l.options.TailSize)
		l.blocksChanged.Broadcast()
		l.mutex.Unlock()
	}
	if err = errors.Join(err, w.file.Close()); err != nil {
		_ = l.recordFailure(err) // Append and Sync return it
	}
}

// waitForSealedBlock returns the first unwritten block once it is sealed, or nil after a failure.
func (l *Log) waitForSealedBlock() *tailBlock {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.err == nil {
		if block := l.tail.getBlock(l.tail.unwrittenSequence); block != l.tail.getOpenBlock() {
			return block
		}
		l.blocksChanged.Wait()
	}
	return nil
}

func (w *segmentWriter) writeBlock(block *tailBlock) error {
	block.startOffset = w.offset
	for _, part := range block.parts {
		if w.checkSegmentSize(); w.log.isSegmentFinished.Swap(false) {
			if err := w.startSegment(); err != nil {
				return err
			}
		}
		w.definitionCount = setDefinitionCount(part.encoding, w.definitionCount)
		setBlockOffset(part.encoding, w.offset)
		if err := w.writeEncoding(part.encoding); err != nil {
			return err
		}
		recycleEncoding(part.encoding)
		w.lastLSN = part.lastLSN
		w.definitions = part.definitions
		if part.endsEntry {
			block.entryEndOffset = w.offset
		}
	}
	w.checkSegmentSize()
	block.endOffset = w.offset
	block.parts = nil
	return nil
}

func (w *segmentWriter) checkSegmentSize() {
	if w.getEntriesSize() >= w.log.options.SegmentSize || w.blockCount >= maxSegmentBlockCount {
		w.log.isSegmentFinished.Store(true)
	}
}

// getEntriesSize includes the row files of the entries that begin in the segment, since they are deleted with it.
func (w *segmentWriter) getEntriesSize() int64 {
	w.log.mutex.Lock()
	defer w.log.mutex.Unlock()
	return w.offset - w.entriesOffset + w.log.rowFiles.getRange(w.segment.lsn, w.lastLSN).getPublishedSize()
}

func (w *segmentWriter) writeEncoding(encoding []byte) error {
	_, err := w.file.WriteAt(encoding, w.offset-w.segment.offset)
	w.offset += int64(len(encoding))
	w.blockCount++
	return err
}

func (w *segmentWriter) startSegment() error {
	l := w.log
	next := segment{offset: w.offset, lsn: w.lastLSN}
	file, err := l.filesystem.Create(l.getSegmentPath(next))
	if err != nil {
		return err
	}
	err = w.file.Close()
	w.file = file
	w.segment = next
	w.blockCount = 0
	w.definitionCount = flagSegmentStart.getNextDefinitionCount()
	if err = errors.Join(err, w.writeEncoding(w.definitions.encodeSegmentStart(next))); err != nil {
		return err
	}
	w.entriesOffset = w.offset
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.segments = append(l.segments, next)
	return nil
}
