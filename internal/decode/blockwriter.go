package decode

import (
	"cmp"
	"slices"

	"pgfanout/internal/base/compression"
	"pgfanout/internal/format/rowfile"
)

// maxQueuedBlockCount limits the blocks that are being compressed or written.
const maxQueuedBlockCount = 2 * compression.Concurrency

// blockWriter compresses and writes each block of a row file on a goroutine of its own. A block counts as a part of
// its file once waitForBlocks has passed it.
type blockWriter struct {
	queue, free []*queuedBlock
}

type queuedBlock struct {
	file               *spillFile
	messages, encoding []byte
	result             chan error
}

// startBlock queues the next block of a file. It keeps messages, and returns an empty buffer in exchange.
func (w *blockWriter) startBlock(file *spillFile, messages []byte) ([]byte, error) {
	block := popOrAllocate(&w.free)
	spare := block.messages[:0]
	*block = queuedBlock{file: file, messages: messages, encoding: block.encoding[:0], result: make(chan error, 1)}
	w.queue = append(w.queue, block)
	if file.nextOffset == nil {
		file.nextOffset = make(chan int64, 1)
		file.nextOffset <- file.size
	}
	index, startOffset, endOffset := file.blockCount, file.nextOffset, make(chan int64, 1)
	file.blockCount, file.nextOffset = index+1, endOffset
	go func() {
		block.encoding = rowfile.AppendBlock(block.encoding, messages, index)
		offset := <-startOffset
		endOffset <- offset + int64(len(block.encoding))
		block.result <- file.writeAt(block.encoding, offset)
	}()
	return spare, w.waitForBlocks(maxQueuedBlockCount)
}

// waitForBlocks waits for the oldest blocks until at most remainingCount are queued, also after an error.
func (w *blockWriter) waitForBlocks(remainingCount int) (err error) {
	for len(w.queue) > remainingCount {
		block := w.queue[0]
		err = cmp.Or(err, <-block.result)
		w.queue = slices.Delete(w.queue, 0, 1)
		w.free = append(w.free, block)
		if err == nil {
			block.file.size += int64(len(block.encoding))
			block.file.liveSize += int64(len(block.encoding))
			block.file.preview.update(func() { block.file.preview.writtenCount++ })
		}
	}
	return err
}
