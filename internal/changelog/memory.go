package changelog

import (
	"pgfanout/internal/base/largerow"
	"pgfanout/internal/format/entry"
)

// The consumer of a reader holds a few times the result of Next while it waits for a subscriber. Above
// maxUnlimitedReaderCount readers, results are therefore smaller, and more rows count as large.
const (
	maxUnlimitedReaderCount = 32
	limitedResultSize       = 32 << 10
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

// CutResult splits whole messages into the part that a consumer should process now, and the rest.
func (l *Log) CutResult(messages []byte) (result, rest []byte) {
	if len(messages) <= limitedResultSize || !l.hasManyReaders() {
		return messages, nil
	}
	size := 0
	for {
		message, _, err := entry.CutMessage(messages[size:])
		if err != nil {
			return messages, nil // the consumer reports a malformed message
		}
		if size > 0 && size+len(message) > limitedResultSize {
			return messages[:size], messages[size:]
		}
		size += len(message)
	}
}
