package changelog

import (
	"slices"

	"pgfanout/internal/format/entry"
)

// storeLargeMessage writes a message as a block of its own, without copying it. Readers get it from the
// file, so that a slow one does not keep it in memory.
func (l *Log) storeLargeMessage(message entry.Message) error {
	a := &l.appender
	if len(a.messages) > 0 {
		l.sealBlock()
	}
	block := a.block
	l.mutex.Lock()
	block.isLarge = true
	block.buffer = nil
	l.mutex.Unlock()
	a.messages = slices.Clip(message)
	l.sealBlock()
	<-block.encoded

	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.err == nil && l.tail.getBlock(block.sequence) != nil {
		l.blocksChanged.Wait()
	}
	block.messages = nil
	return l.err
}

// SetLargeBlockHook makes Next call hook before it reads the block of a large row, with the size to reserve,
// and return its error.
func (r *Reader) SetLargeBlockHook(hook func(size int) error) { r.source.onLargeBlock = hook }
