package changelog

import (
	"sort"

	"pgfanout/internal/base/pg"
)

// tailBlock is a run of messages in memory. Readers share its bytes without copying, so they are reused
// only if the block is evicted while no reader is on it.
type tailBlock struct {
	sequence int64
	// startLSN and definitions describe the log before the first message: no entry with an EndLSN
	// above startLSN has begun.
	startLSN    pg.LSN
	definitions definitions

	messages []byte     // guarded by Log.mutex until the block is sealed
	flags    blockFlags // of messages, and guarded like them
	// buffer is the allocation that holds messages, or nil if another block has a part of it.
	buffer      []byte
	readerCount int  // guarded by Log.mutex
	isLarge     bool // guarded by Log.mutex; messages belongs to the caller of Append, and readers use the file

	evictedSize int // guarded by Log.mutex; the length that messages had

	// The writer sets these before it counts the block as written.
	startOffset    int64
	entryEndOffset int64 // the log offset after the last End message
	endOffset      int64

	parts   []blockPart   // set when the block is sealed; released when it is written
	encoded chan struct{} // closed when every part has its encoding
}

// blockPart is what becomes one block of a segment. A tailBlock has at most two: the messages up
// to its last End message, and the remainder.
type blockPart struct {
	end         int // index into tailBlock.messages
	flags       blockFlags
	endsEntry   bool
	lastLSN     pg.LSN
	definitions definitions // after the part
	encoding    []byte
}

// tailBlockOverhead makes the limits on the size of the tail also limit its block count.
const tailBlockOverhead = 512

func (b *tailBlock) getSize() int64 { return int64(len(b.messages)) + tailBlockOverhead }

// releaseMessages keeps the readers that wait on an evicted block from retaining its memory.
func (b *tailBlock) releaseMessages() {
	b.evictedSize = len(b.messages)
	b.messages = nil
	b.buffer = nil
}

// tail is the end of the log in memory. Its last block is open, and all others are sealed.
type tail struct {
	blocks []*tailBlock
	offset int64 // the log offset of blocks[0]
	// unwrittenSequence is that of the first block that is not in a file.
	unwrittenSequence          int64
	writtenSize, unwrittenSize int64    // of the sealed blocks
	freeBuffers                [][]byte // of evicted blocks; at most maxUnwrittenBlockCount
}

func (t *tail) getOpenBlock() *tailBlock { return t.blocks[len(t.blocks)-1] }

// getBlock returns an existing block, or nil if it was evicted.
func (t *tail) getBlock(sequence int64) *tailBlock {
	if index := sequence - t.blocks[0].sequence; index >= 0 {
		return t.blocks[index]
	}
	return nil
}

// findLSN returns the last block from which all entries above lsn can be read, or nil.
func (t *tail) findLSN(lsn pg.LSN) *tailBlock {
	if count := sort.Search(len(t.blocks), func(index int) bool { return t.blocks[index].startLSN > lsn }); count > 0 {
		return t.blocks[count-1]
	}
	return nil
}

// markWritten records that the first unwritten block is in a file, and evicts the oldest written
// blocks until the others fit in maxSize. A large block is evicted at once.
func (t *tail) markWritten(maxSize int64) {
	written := t.getBlock(t.unwrittenSequence)
	if written.isLarge {
		maxSize = 0
	}
	size := written.getSize()
	t.unwrittenSequence++
	t.unwrittenSize -= size
	t.writtenSize += size
	for t.writtenSize > maxSize {
		t.writtenSize -= t.blocks[0].getSize()
		t.offset = t.blocks[0].endOffset
		if evicted := t.blocks[0]; evicted.buffer != nil && evicted.readerCount == 0 && len(t.freeBuffers) < maxUnwrittenBlockCount {
			t.freeBuffers = append(t.freeBuffers, evicted.buffer)
		}
		t.blocks[0].releaseMessages()
		t.blocks[0] = nil
		t.blocks = t.blocks[1:]
	}
}

// takeFreeBuffer returns the empty buffer of an evicted block, or nil if there is none.
func (t *tail) takeFreeBuffer() (buffer []byte) {
	if last := len(t.freeBuffers) - 1; last >= 0 {
		buffer = t.freeBuffers[last]
		t.freeBuffers[last] = nil
		t.freeBuffers = t.freeBuffers[:last]
	}
	return buffer
}
