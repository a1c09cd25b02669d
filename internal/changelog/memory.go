package changelog

import (
	"hash/maphash"
	"sync"
	"sync/atomic"

	"pgfanout/internal/base/largerow"
	"pgfanout/internal/format/entry"
)

// The consumer of a reader holds a few times the result of Next while it waits for a subscriber. Above
// maxUnlimitedReaderCount readers, a result is therefore a copy of a small part of a block, blocks stay in
// the tail or in a blockCache, and more rows count as large.
const (
	maxUnlimitedReaderCount = 32
	limitedResultSize       = 16 << 10
	cachedBlockCount        = 64
	// totalRowSize is divided among the readers. Each needs a memory reservation for a row above its share.
	totalRowSize = 16 << 20
	// maxSeekCount limits the readers that parse the definitions of a segment at once.
	maxSeekCount = 4
	// maxSmallBlockSize is the size from which one of many readers needs a memory reservation for a block.
	maxSmallBlockSize = defaultBlockSize + defaultBlockSize/4
)

// readerMemory divides memory among the open readers of a log.
type readerMemory struct {
	readerCount atomic.Int64
	blockCache  blockCache
}

// HasManyReaders reports whether the results of readers are limited.
func (m *readerMemory) HasManyReaders() bool { return m.readerCount.Load() > maxUnlimitedReaderCount }

// GetReaderShare divides a memory budget among the open readers.
func (m *readerMemory) GetReaderShare(budget int) int {
	return budget / int(max(1, m.readerCount.Load()))
}

// getMinLargeSize returns the size from which a block is read under a memory reservation.
func (m *readerMemory) getMinLargeSize() int {
	if m.HasManyReaders() {
		return maxSmallBlockSize
	}
	return largerow.MinSize
}

// getReservedSize returns the size as which a large row counts. Many readers leave less memory for such rows.
func (m *readerMemory) getReservedSize(size int) int {
	if m.HasManyReaders() {
		return 4 * size
	}
	return size
}

// isLargeResult reports whether a limited result, which is then one row, needs a memory reservation.
func (m *readerMemory) isLargeResult(messages []byte) bool {
	return len(messages) > limitedResultSize && len(messages) > m.GetReaderShare(totalRowSize)
}

// largeRowHook is called before a large row is read. It may be nil.
type largeRowHook func(size int) error

func (hook largeRowHook) reserveMemory(size int) error {
	if hook == nil {
		return nil
	}
	return hook(max(size, largerow.MinSize))
}

// readPart is blockCache.readPart with a reservation for a large row. It stores a result that can be reused in buffer.
func (m *readerMemory) readPart(buffer *[]byte, key blockKey, start int, decode func([]byte) ([]byte, error), hook largeRowHook) ([]byte, int, error) {
	messages, size, err := m.blockCache.readPart(*buffer, key, start, decode)
	if !m.isLargeResult(messages) {
		*buffer = messages
		return messages, size, err
	}
	// The reader holds no copy of the row while it waits.
	if err := hook.reserveMemory(len(messages)); err != nil {
		return nil, 0, err
	}
	return m.blockCache.readPart(nil, key, start, decode)
}

// getLimitedPrefix returns the messages that fit in limitedResultSize, or the first one.
func getLimitedPrefix(messages []byte) []byte {
	for size := 0; len(messages) > limitedResultSize; {
		message, _, err := entry.CutMessage(messages[size:])
		if err != nil {
			break // the consumer reports a malformed message
		}
		if size > 0 && size+len(message) > limitedResultSize {
			return messages[:size]
		}
		size += len(message)
	}
	return messages
}

// copyResult returns a copy of messages, in buffer unless that is oversized.
func copyResult(buffer, messages []byte) []byte {
	if cap(buffer) > 2*limitedResultSize {
		buffer = nil
	}
	return append(buffer[:0], messages...)
}

// blockKey identifies a block by its offset in the log, or by its row file and index.
type blockKey struct {
	file     entry.RowFile
	position int64
}

// blockCache holds decompressed blocks, each at the index that its key's hash selects.
type blockCache [cachedBlockCount]struct {
	mutex    sync.Mutex
	key      blockKey
	messages []byte // empty if unused
}

var blockKeySeed = maphash.MakeSeed()

// readPart returns, in buffer, a limited result from byte start of a block, and the size of that block.
// decode returns the block's messages, in the given buffer if that is large enough.
func (c *blockCache) readPart(buffer []byte, key blockKey, start int, decode func([]byte) ([]byte, error)) (_ []byte, size int, err error) {
	cached := &c[maphash.Comparable(blockKeySeed, key)%cachedBlockCount]
	cached.mutex.Lock()
	defer cached.mutex.Unlock()
	if cached.key != key || len(cached.messages) == 0 {
		cached.key = key
		if cached.messages, err = decode(cached.messages); err != nil {
			cached.messages = nil
			return nil, 0, err
		}
	}
	return copyResult(buffer, getLimitedPrefix(cached.messages[start:])), len(cached.messages), nil
}
