package changelog

import (
	"fmt"

	"pgfanout/internal/base/largerow"
	"pgfanout/internal/base/pg"
)

// messageSource returns the log's messages in order, from the tail if it has them and otherwise from
// the files.
type messageSource struct {
	cursor               // the position if block is nil; offset <= tail.offset
	block     *tailBlock // may have been evicted
	readSize  int        // of the messages that were returned from block, or from offset on
	heartbeat *byte      // identifies the last Log.heartbeat that was returned
	flags     blockFlags // include those of the messages that were last returned

	onLargeBlock largeRowHook
	wideBuffer   []byte // from largerow.AcquireBuffer, for the last result
}

// seekBlock moves to the last block from which all entries above after can be read, and returns the
// definitions there.
func (s *messageSource) seekBlock(after pg.LSN) (definitionTracker, error) {
	l := s.log
	l.mutex.Lock()
	segments := l.segments
	tailOffset := l.tail.offset
	block := l.tail.findLSN(after)
	s.moveToBlock(block)
	l.mutex.Unlock()
	index := segments.findLSN(after)
	switch {
	case index < 0:
		return definitionTracker{}, fmt.Errorf("%w, %s", ErrBelowFloor, segments[0].lsn)
	case block != nil:
		return newDefinitionTracker(block.definitions), nil
	}
	l.seekSlots <- struct{}{}
	defer func() { <-l.seekSlots }()
	start := l.seeks.findPoint(segments[index], after)
	s.offset = start.offset
	last, _, err := s.skipFromPoint(start, after, tailOffset)
	if err == nil && last.offset != start.offset {
		l.seeks.addPoint(last)
	}
	return newDefinitionTracker(last.definitions), err
}

// moveToBlock sets the position to the start of block, which may be nil. It requires Log.mutex. The
// buffer of a block on which a reader is closed is left to the garbage collector.
func (s *messageSource) moveToBlock(block *tailBlock) {
	if s.block != nil {
		s.block.readerCount--
	}
	if block != nil {
		block.readerCount++
	}
	s.block = block
	s.readSize = 0
}

// readMessages returns the next messages. At the log's end it returns a channel instead, which the
// next append closes.
func (s *messageSource) readMessages() ([]byte, <-chan struct{}, error) {
	for {
		messages, appended, err := s.readTail()
		if s.block != nil || err != nil {
			if s.file != nil {
				s.release()
			}
			if len(messages) > 0 && s.log.HasManyReaders() {
				messages, err = s.limitTailResult(messages)
			}
			return messages, appended, err
		}
		if err := s.readHeader(); err != nil {
			return nil, nil, err
		}
		switch size := int(s.header.size); {
		case s.header.flags&flagSegmentStart != 0:
		case s.readSize >= size:
			s.readSize -= size
		default:
			messages, err = s.readBlock(size)
			if s.readSize += len(messages); s.readSize == size {
				s.readSize = 0
				s.skipBlock()
			}
			return messages, nil, err
		}
		s.skipBlock()
	}
}

// limitTailResult returns a copy of the first messages of a result of readTail, and leaves the others unread.
func (s *messageSource) limitTailResult(messages []byte) ([]byte, error) {
	prefix := getLimitedPrefix(messages)
	s.readSize -= len(messages) - len(prefix)
	if s.log.isLargeResult(prefix) {
		err := s.onLargeBlock.reserveMemory(s.log.getReservedSize(len(prefix)))
		largerow.PrepareAllocation(len(prefix)) // of the caller's output
		return prefix, err
	}
	s.messages = copyResult(s.messages, prefix)
	return s.messages, nil
}

// readBlock returns the next messages of the block whose header was read.
func (s *messageSource) readBlock(size int) (_ []byte, err error) {
	s.flags = s.header.flags
	isLarge := size >= s.log.getMinLargeSize()
	if s.readSize > 0 || !isLarge && s.log.HasManyReaders() {
		messages, _, err := s.log.readPart(&s.messages, blockKey{position: s.offset}, s.readSize, s.decodeBlock, s.onLargeBlock)
		return messages, err
	}
	if isLarge {
		if err := s.onLargeBlock.reserveMemory(s.log.getReservedSize(size)); err != nil {
			return nil, err
		}
		if s.wideBuffer = largerow.AcquireBuffer(size); s.wideBuffer != nil {
			return s.decodeBlock(s.wideBuffer)
		}
	}
	return s.cursor.readMessages()
}

// readTail is readMessages for the tail. It leaves s.block nil if the position is below the tail.
func (s *messageSource) readTail() ([]byte, <-chan struct{}, error) {
	l := s.log
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return nil, nil, ErrClosed
	}
	for {
		switch {
		case s.block == nil && s.offset < l.tail.offset:
			return nil, nil, nil
		case s.block == nil:
			s.moveToBlock(l.tail.blocks[0])
		case l.tail.getBlock(s.block.sequence) == nil:
			s.leaveEvictedBlock()
		case s.block.isLarge:
			return nil, l.getAppendSignal(), nil
		case s.readSize < len(s.block.messages):
			messages := s.block.messages[s.readSize:]
			s.readSize = len(s.block.messages)
			s.flags = s.block.flags
			return messages, nil, nil
		case s.block != l.tail.getOpenBlock():
			s.moveToBlock(l.tail.getBlock(s.block.sequence + 1))
		case l.heartbeat != nil && &l.heartbeat[0] != s.heartbeat:
			s.heartbeat = &l.heartbeat[0]
			return l.heartbeat, nil, nil
		default:
			return nil, l.getAppendSignal(), nil
		}
	}
}

// leaveEvictedBlock moves to the same position in the files. It requires Log.mutex.
func (s *messageSource) leaveEvictedBlock() {
	evicted, readSize := s.block, s.readSize
	s.moveToBlock(nil)
	if readSize == evicted.evictedSize {
		s.offset = evicted.endOffset
	} else {
		s.offset = evicted.startOffset
		s.readSize = readSize
	}
}
