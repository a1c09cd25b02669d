package decode

import (
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/format/entry"
)

// rowChange is one row of a heap record.
type rowChange struct {
	kind     entry.MessageKind
	file     wal.RelFileLocator
	old, new wal.Tuple
	// isSpeculative marks a speculative insert, or the DELETE that cancels one.
	isSpeculative bool
	// isInBatch is true if the TOAST values that are buffered may belong to later rows.
	isInBatch bool
	index     int // among the rows of its record
	// isRun marks a change without tuples that stands for all rows of its record; see aheadRow.
	isRun bool
}

// rowParser holds the storage that parseRows reuses.
type rowParser struct {
	multiInsert wal.MultiInsert
	changes     []rowChange
}

// parseRows returns the rows that a record logs for decoding. They are valid until the next call.
func (p *rowParser) parseRows(record *wal.Record) ([]rowChange, error) {
	p.changes = p.changes[:0]
	switch opcode := record.GetOpcode(); {
	case record.ResourceManager == wal.ManagerHeap2 && opcode == wal.OpcodeMultiInsert:
		insert := &p.multiInsert
		if err := insert.Parse(record); err != nil || !insert.IsLogical {
			return nil, err
		}
		for index, tuple := range insert.Tuples {
			p.addChange(entry.MessageInsert, insert.Block, nil, tuple).isInBatch = !insert.IsLast || index < len(insert.Tuples)-1
		}
	case record.ResourceManager != wal.ManagerHeap:
	case opcode == wal.OpcodeInsert:
		var insert wal.Insert
		if err := insert.Parse(record); err != nil || !insert.IsLogical {
			return nil, err
		}
		p.addChange(entry.MessageInsert, insert.Block, nil, insert.New).isSpeculative = insert.IsSpeculative
	case opcode == wal.OpcodeUpdate || opcode == wal.OpcodeHotUpdate:
		var update wal.Update
		if err := update.Parse(record); err != nil || !update.IsLogical {
			return nil, err
		}
		p.addChange(entry.MessageUpdate, update.NewBlock, update.Old, update.New)
	case opcode == wal.OpcodeDelete:
		var deletion wal.Delete
		if err := deletion.Parse(record); err != nil || !deletion.IsLogical {
			return nil, err
		}
		p.addChange(entry.MessageDelete, deletion.Block, deletion.Old, nil).isSpeculative = deletion.IsSpeculative
	}
	return p.changes, nil
}

// releaseRecords drops the references to records, which can be large.
func (p *rowParser) releaseRecords() { clear(p.changes[:cap(p.changes)]) }

func (p *rowParser) addChange(kind entry.MessageKind, block *wal.Block, oldTuple, newTuple wal.Tuple) *rowChange {
	p.changes = append(p.changes, rowChange{kind: kind, file: block.File, old: oldTuple, new: newTuple, index: len(p.changes)})
	return &p.changes[len(p.changes)-1]
}
