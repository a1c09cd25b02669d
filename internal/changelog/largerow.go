package changelog

import (
	"slices"

	"pgfanout/internal/format/entry"
)

// storeLargeMessage writes a message as a block of its own, without copying it. Readers get it from the
// file, so that a slow one does not keep it in memory.
func (a *appender) storeLargeMessage(message entry.Message) error {
	if len(a.messages) > 0 {
		a.sealBlock()
	}
	block := a.block
	a.log.mutex.Lock()
	block.isLarge = true
	block.buffer = nil
	a.log.mutex.Unlock()
	a.messages = slices.Clip(message)
	a.sealBlock()
	<-block.encoded

	a.log.mutex.Lock()
	defer a.log.mutex.Unlock()
	for a.log.err == nil && a.log.tail.getBlock(block.sequence) != nil {
		a.log.blocksChanged.Wait()
	}
	block.messages = nil
	return a.log.err
}

// SetLargeBlockHook makes Next call hook before it reads the block of a large row, with the size to reserve,
// and return its error.
func (r *Reader) SetLargeBlockHook(hook func(size int) error) { r.source.onLargeBlock = hook }
