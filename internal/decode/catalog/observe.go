package catalog

import (
	"errors"
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/wal"
)

// Observe applies a record to the mirror. Call it in WAL order for every record that has blocks or
// belongs to wal.ManagerRelationMap, before resolving the record's relation. After an error the
// mirror is unusable.
func (m *Mirror) Observe(record *wal.Record, topLevelXID pg.XID) error {
	if record.ResourceManager == wal.ManagerRelationMap {
		return m.applyRelationMap(record)
	}
	for index := range record.Blocks {
		if m.mayFollowBlock(&record.Blocks[index]) {
			return m.observeBlocks(record, topLevelXID)
		}
	}
	return nil
}

func (m *Mirror) mayFollowBlock(block *wal.Block) bool {
	return m.pages.filter.mayContain(block.File.FileNode) && block.File.Database == m.databaseOID && block.Fork == wal.MainFork
}

func (m *Mirror) observeBlocks(record *wal.Record, topLevelXID pg.XID) error {
	var file *catalogFile
	for index := range record.Blocks {
		block := &record.Blocks[index]
		if !m.mayFollowBlock(block) {
			continue
		}
		if file = m.findCatalogFile(block, topLevelXID); file != nil {
			if len(block.Image) > 0 {
				m.pages.countImage()
			}
			if err := file.updatePage(block, record.EndLSN); err != nil {
				return fmt.Errorf("mirror %s at LSN %s: %w", definitions[file.catalog].name, record.LSN, err)
			}
		} else if open := m.transactions[topLevelXID]; open != nil {
			open.observeTransientBlock(record.XID, block.File.FileNode, isLogicalInsert(record))
		}
	}
	if file == nil {
		return nil
	}
	err := (heapChange{m, file, record, topLevelXID}).applyRecord()
	if (file.catalog == pgConstraint || file.catalog == pgAttrdef) && errors.Is(err, ErrMissingTuple) {
		// A checkpoint before version 3 has no pages of these catalogs. The mirror keeps the row as it was, and so
		// do subscribers. The record may have reused a line pointer, so the cached tuples are no longer reliable.
		for _, block := range record.Blocks {
			delete(file.pages, block.Number)
		}
		return nil
	}
	// A version 1 checkpoint has no pages of pg_partitioned_table. No update changes a stored column, and the
	// row of a dropped table is never read.
	if err != nil && (file.catalog != pgPartitionedTable || !errors.Is(err, ErrMissingTuple)) {
		return fmt.Errorf("mirror %s at LSN %s: %w", definitions[file.catalog].name, record.LSN, err)
	}
	return nil
}

// heapChange is a record that refers to a catalog file, whose page images are already applied.
type heapChange struct {
	mirror      *Mirror
	file        *catalogFile
	record      *wal.Record
	topLevelXID pg.XID
}

// applyRecord ignores pruning, freezing and locking: they change no tuple data, and a line pointer
// that pruning frees is overwritten when it is reused.
func (c heapChange) applyRecord() error {
	if c.record.ResourceManager == wal.ManagerHeap2 && c.record.GetOpcode() == wal.OpcodeMultiInsert {
		return c.applyMultiInsert()
	}
	if c.record.ResourceManager != wal.ManagerHeap {
		return nil
	}
	switch c.record.GetOpcode() {
	case wal.OpcodeInsert:
		var insert wal.Insert
		if err := insert.Parse(c.record); err != nil {
			return err
		}
		return c.writeTuple(nil, insert.Block, insert.LinePointer, insert.New)
	case wal.OpcodeDelete:
		return c.applyDelete()
	case wal.OpcodeUpdate, wal.OpcodeHotUpdate:
		return c.applyUpdate()
	case wal.OpcodeInplace:
		return c.applyInplace()
	default:
		return nil
	}
}

func (c heapChange) applyMultiInsert() error {
	var insert wal.MultiInsert
	if err := insert.Parse(c.record); err != nil {
		return err
	}
	for index, linePointer := range insert.LinePointers {
		var tuple []byte
		if index < len(insert.Tuples) {
			tuple = insert.Tuples[index]
		}
		if err := c.writeTuple(nil, insert.Block, linePointer, tuple); err != nil {
			return err
		}
	}
	return nil
}

func (c heapChange) applyDelete() error {
	var deletion wal.Delete
	if err := deletion.Parse(c.record); err != nil || !c.file.catalog.isCommitted() {
		return err
	}
	oldTuple, err := c.file.getTuple(deletion.Block, deletion.LinePointer)
	if err != nil {
		return err
	}
	return c.writeOverlay(oldTuple, nil)
}

func (c heapChange) applyUpdate() error {
	var update wal.Update
	if err := update.Parse(c.record); err != nil {
		return err
	}
	oldTuple, err := c.file.getTuple(update.OldBlock, update.OldLinePointer)
	if err != nil {
		return err
	}
	if isSummary(oldTuple) && len(update.NewBlock.Image) == 0 && update.PrefixLength+update.SuffixLength > 0 {
		return c.applyInferredUpdate(&update, oldTuple)
	}
	newTuple, err := expandUpdate(&update, oldTuple)
	if err != nil {
		return err
	}
	return c.writeTuple(oldTuple, update.NewBlock, update.NewLinePointer, newTuple)
}

// applyInferredUpdate applies an update that omits bytes of a tuple of which only the summary is cached.
func (c heapChange) applyInferredUpdate(update *wal.Update, old summary) error {
	id := c.file.catalog
	before, err := c.mirror.parseOldTuple(id, old, c.topLevelXID)
	if err != nil {
		return err
	}
	_, middle, err := splitTuple(update.New)
	if err != nil {
		return err
	}
	after := c.mirror.layouts[id].inferUpdate(id, update, before, old.getDataLength())
	if after == nil {
		return fmt.Errorf("update of tuple (%d,%d): %w", update.OldBlock.Number, update.OldLinePointer, ErrMissingTuple)
	}
	if c.record.LSN >= c.mirror.overlayStartLSN {
		c.writeFields(before, after)
		c.markConversion(old, nil, after)
	}
	_, err = c.file.storeTuple(update.NewBlock, update.NewLinePointer, newSummary(after.getKey(id), update.PrefixLength+len(middle)+update.SuffixLength))
	return err
}

// applyInplace changes only the page cache: such a record writes no column that a row stores, but a
// later update can share its bytes.
func (c heapChange) applyInplace() error {
	block, linePointer, err := wal.ParseLinePointer(c.record)
	if err != nil {
		return err
	}
	oldTuple, err := c.file.getTuple(block, linePointer)
	if err != nil || isSummary(oldTuple) {
		return err
	}
	header, _, err := splitTuple(oldTuple)
	if err != nil {
		return err
	}
	_, err = c.file.storeTuple(block, linePointer, slices.Concat(header, block.Data))
	return err
}

func (c heapChange) writeTuple(oldTuple []byte, block *wal.Block, linePointer uint16, loggedTuple []byte) error {
	newTuple, err := c.file.storeTuple(block, linePointer, loggedTuple)
	if err != nil {
		return err
	}
	return c.writeOverlay(oldTuple, newTuple)
}

// writeOverlay records a change in its transaction's overlay. Either tuple may be nil.
func (c heapChange) writeOverlay(oldTuple, newTuple []byte) (err error) {
	m := c.mirror
	id := c.file.catalog
	if c.record.LSN < m.overlayStartLSN {
		return nil
	}
	var before, after *fields
	if oldTuple != nil {
		if before, err = m.parseOldTuple(id, oldTuple, c.topLevelXID); err != nil {
			return err
		}
	}
	if newTuple != nil {
		if after, err = m.layouts[id].parseTuple(id, newTuple, c.getTransaction().readExternal); err != nil {
			return err
		}
	}
	c.writeFields(before, after)
	c.markConversion(oldTuple, newTuple, after)
	return nil
}

// getTransaction returns the record's transaction, which it creates for the first catalog change.
func (c heapChange) getTransaction() *transaction {
	open := c.mirror.transactions[c.topLevelXID]
	if open == nil {
		open = newTransaction(c.mirror.committed.committed)
		c.mirror.transactions[c.topLevelXID] = open
	}
	return open
}

func (c heapChange) writeFields(before, after *fields) {
	m := c.mirror
	id := c.file.catalog
	open := c.getTransaction()
	open.applyChange(c.record.XID, id, before, after)
	if id == pgAttribute && before != nil && after != nil {
		m.markClearedMissingValue(open, c.record.XID, before, after)
	}
	if id == pgClass && before == nil && after.getOID(classRewrite) != 0 {
		m.followFile(getTransientFileNode(after), after.getOID(classRewrite))
	}
}
