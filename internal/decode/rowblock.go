package decode

import (
	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/catalog"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// RowFileStore receives the row files of entries. changelog.Log implements it.
type RowFileStore interface {
	LinkRowFile(file entry.RowFile, path string, size int64) error
	ReleaseUnpublishedRows(endLSN pg.LSN)
}

// limits holds the sizes that decide how an entry is encoded. All relays must use the same ones.
type limits struct {
	// largeTransactionSize is the size of a transaction's messages from which its rows go to a row file.
	largeTransactionSize int64
	// A block is complete at blockSize. A shorter run of rows becomes one only from minBlockSize.
	blockSize, minBlockSize int64
	// maxUnpublishedSize limits the rows of unpublished tables that one transaction retains.
	maxUnpublishedSize int64
	// maxInlineUnpublishedSize limits those that a Prepare entry has outside a row file.
	maxInlineUnpublishedSize int64
	// maxXIDPageCount limits the pages that subtransactions add to the transactionTable.
	maxXIDPageCount int
}

var defaultLimits = limits{
	largeTransactionSize: 8 << 20, blockSize: 256 << 10, minBlockSize: 4 << 10, maxUnpublishedSize: 16 << 20, maxInlineUnpublishedSize: 2 << 10,
	maxXIDPageCount: 32 << 10,
}

// maxBlockRowSize is the size of the largest row of a published table that enters a block.
const maxBlockRowSize = 1 << 20

// rowFileWriter adds messages to transactions, and moves the rows of large ones to row files.
type rowFileWriter struct {
	transactions *transactionStore
	mirror       *catalog.Mirror
	cursor       *wal.Cursor // read only
	limits       *limits
	directory    *directory
	rowFileStore RowFileStore

	blocks        blockWriter
	previews      previewList
	endedRowFiles []*spillFile // see retireRowFiles
	blockScratch  []byte
}

// bufferMessage adds a message of the (sub)transaction xid to t.
func (w *rowFileWriter) bufferMessage(t *transaction, xid pg.XID, message []byte) error {
	return w.bufferChange(t, xid, nil, message)
}

// bufferChange is bufferMessage for a message with a Position, which may be empty.
func (w *rowFileWriter) bufferChange(t *transaction, xid pg.XID, position, message []byte) error {
	if t.changes.getSize() >= w.limits.largeTransactionSize && !t.isLarge && w.rowFileStore != nil {
		if err := w.convertToLarge(t); err != nil {
			return err
		}
	}
	if t.isLarge {
		return w.bufferInLargeTransaction(t, xid, position, message)
	}
	if err := w.transactions.switchWriter(t, xid); err != nil {
		return err
	}
	return w.transactions.writeChange(&t.changes, position, message)
}

// bufferRun has the effect of bufferChange for each message of a run; see maxRunSize. position belongs to the first.
func (w *rowFileWriter) bufferRun(t *transaction, xid pg.XID, position, run []byte) error {
	for ; ; position = nil {
		size := entry.PeekMessageSize(run)
		if err := w.bufferChange(t, xid, position, run[:size]); err != nil || size == len(run) {
			return err
		}
		// The other rows follow that row into its buffer, unless they reach a limit.
		switch run = run[size:]; {
		case !t.isLarge && t.changes.getSize()+int64(len(run)) <= w.limits.largeTransactionSize:
			return w.transactions.writeBuffer(&t.changes, run)
		case t.isLarge && t.block.getSize() > 0 && t.block.getSize()+int64(len(run)) <= w.limits.blockSize:
			return w.transactions.writeBuffer(&t.block, run)
		}
	}
}

// convertToLarge buffers the messages of t again, as those of a large transaction.
func (w *rowFileWriter) convertToLarge(t *transaction) error {
	messages := t.changes
	defer w.transactions.buffers.reset(&messages)
	t.changes = buffer{}
	t.writerXID = t.xid
	t.isLarge = true
	t.isPreviewGrowing = true
	writerXID := t.xid
	return w.transactions.visitMessages(&messages, true, func(xid pg.XID) { writerXID = xid }, func(position, run entry.Message) error {
		if w.transactions.find(writerXID) != t {
			t.isPreviewGrowing = false // the subtransaction has rolled back, or was evicted
		}
		return w.bufferRun(t, writerXID, position, run)
	})
}

// bufferInLargeTransaction is bufferChange for a large transaction. It collects consecutive rows of one
// writer in t.block. Large rows stay in t.changes, because readers need a memory reservation for each.
func (w *rowFileWriter) bufferInLargeTransaction(t *transaction, xid pg.XID, position, message entry.Message) error {
	table := t.findRowTable(message)
	isUnpublished := message.GetKind() == messageDeferredRow || table != nil && !w.mirror.IsPublishedFor(table.OID, t.xid)
	isBlockRow := table != nil && !isUnpublished && len(message) <= maxBlockRowSize
	if !isBlockRow || xid != t.writerXID || t.block.getSize() >= w.limits.blockSize {
		if err := w.finishBlock(t); err != nil {
			return err
		}
	}
	if err := w.transactions.switchWriter(t, xid); err != nil {
		return err
	}
	if isBlockRow {
		return w.transactions.writeChange(&t.block, position, message)
	}
	t.isPreviewGrowing = t.isPreviewGrowing && isUnpublished
	return w.transactions.writeChange(&t.changes, position, message)
}

// findRowTable returns the descriptor of a row message, or nil for any other message.
func (t *transaction) findRowTable(message entry.Message) *schema.Table {
	if !message.GetKind().IsRow() {
		return nil
	}
	return t.tables.find(entry.GetRowTable(message))
}

// finishBlock moves the rows of t.block to t.changes, as a RowBlock message unless they are few.
func (w *rowFileWriter) finishBlock(t *transaction) (err error) {
	if t.block.getSize() == 0 {
		return nil
	}
	if w.blockScratch, err = w.transactions.appendBufferRange(w.blockScratch[:0], &t.block, 0, t.block.getSize()); err != nil {
		return err
	}
	w.transactions.buffers.reset(&t.block)
	if int64(len(w.blockScratch)) < w.limits.minBlockSize {
		t.isPreviewGrowing = false
		return w.transactions.writeBuffer(&t.changes, w.blockScratch)
	}
	if len(t.rowFiles) == 0 || t.rowFiles[len(t.rowFiles)-1].isSealed {
		if _, err := w.addRowFile(t); err != nil {
			return err
		}
	}
	block, err := w.writeBlock(t, t.rowFiles[len(t.rowFiles)-1], entry.RowFile{Number: len(t.rowFiles)})
	if err != nil {
		return err
	}
	w.extendPreview(t, block)
	return w.transactions.writeBuffer(&t.changes, entry.AppendRowBlock(nil, block))
}

func (w *rowFileWriter) addRowFile(t *transaction) (*spillFile, error) {
	file, err := w.transactions.buffers.createFile()
	if err == nil {
		t.rowFiles = append(t.rowFiles, file)
	}
	return file, err
}

// writeBlock moves the rows in w.blockScratch to a file.
func (w *rowFileWriter) writeBlock(t *transaction, file *spillFile, id entry.RowFile) (entry.RowBlock, error) {
	block := entry.RowBlock{File: id, Index: file.blockCount}
	var tables tableSet
	err := entry.ForEachMessage(w.blockScratch, func(message entry.Message) error {
		if table := t.findRowTable(message); table != nil {
			tables.add(table)
		} else if message.GetKind() != entry.MessagePosition {
			return ErrCorrupt
		}
		return nil
	})
	if err != nil {
		return block, err
	}
	for _, table := range tables.list {
		block.Tables = append(block.Tables, entry.BlockTable{ID: table.ID, OID: table.OID})
	}
	w.blockScratch, err = w.blocks.startBlock(file, w.blockScratch)
	return block, err
}

// releaseRowBlock outputs a buffered RowBlock message as part of the entry that ends at endLSN.
func (w *rowFileWriter) releaseRowBlock(t *transaction, message entry.Message, endLSN pg.LSN, output *output) error {
	block, err := entry.ParseRowBlock(message)
	if err == nil && block.File.Number == entry.UnpublishedFileNumber {
		return output.writeMessages(message)
	}
	if err != nil || block.File.Number < 1 || block.File.Number > len(t.rowFiles) {
		return ErrCorrupt
	}
	block.File.EndLSN = endLSN
	if err := w.linkRowFile(t.rowFiles[block.File.Number-1], block.File); err != nil {
		return err
	}
	return output.writeMessages(entry.AppendRowBlock(nil, block))
}

// linkRowFile passes a complete file to the store, once.
func (w *rowFileWriter) linkRowFile(file *spillFile, id entry.RowFile) error {
	if file.isLinked {
		return nil
	}
	file.isLinked = true
	if err := w.blocks.waitForBlocks(0); err != nil {
		return err
	}
	file.preview.update(func() { file.preview.file = id })
	return w.rowFileStore.LinkRowFile(id, file.path, file.size)
}

// detachRowFiles follows the release or the abort of t.
func (w *rowFileWriter) detachRowFiles(t *transaction) {
	t.isLarge = false
	if t.rowFiles != nil {
		w.endPreview(t, false)
		w.endedRowFiles = append(w.endedRowFiles, t.rowFiles...)
		t.rowFiles = nil
	}
}

// retireRowFiles gives up the row files of the transactions that have been released or aborted.
func (w *rowFileWriter) retireRowFiles() error {
	if len(w.endedRowFiles) == 0 {
		return nil
	}
	err := w.blocks.waitForBlocks(0)
	for ; len(w.endedRowFiles) > 0 && err == nil; w.endedRowFiles = w.endedRowFiles[1:] {
		err = w.directory.retireFile(w.endedRowFiles[0])
	}
	return err
}
