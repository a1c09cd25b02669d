package changelog

import (
	"hash/maphash"
	"sync"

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
	// maxSeekCount limits the readers that parse the definitions of a segment at once.
	maxSeekCount = 4
)

func (l *Log) hasManyReaders() bool { return l.readerCount.Load() > maxUnlimitedReaderCount }

// GetReaderShare divides a memory budget among the open readers.
func (l *Log) GetReaderShare(budget int) int { return budget / int(max(1, l.readerCount.Load())) }

// getMinLargeSize returns the size from which a block is read under a memory reservation.
func (l *Log) getMinLargeSize() int {
	if l.hasManyReaders() {
		return defaultBlockSize + defaultBlockSize/4
	}
	return largerow.MinSize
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
