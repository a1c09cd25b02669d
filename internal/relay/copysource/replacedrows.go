package copysource

import (
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// maxWrittenKeyCount bounds the memory of keyTracker.writtenKeys. The applier saves the differing rows of any further keys.
const maxWrittenKeyCount = 1 << 18

// reportReplacedRow visits an entry.KeyReplaced if the first change of a key is an UPDATE or DELETE. After an INSERT, or
// outside the earlier row filter, a stored row with that key can only be the subscriber's own.
func (t *keyTracker) reportReplacedRow(kind entry.MessageKind, descriptor *schema.Table, row entry.Row) error {
	table := t.tables[descriptor.Name]
	if !table.needsReleasedKeys || !table.storesSlice || t.isRejected || len(t.writtenKeys) >= maxWrittenKeyCount {
		return nil
	}
	if kind == entry.MessageDelete {
		row.New = row.Old
	} else if len(row.Old) == 0 {
		row.Old = row.New
	}
	columns, isComplete, err := table.formatKeys(descriptor, row)
	if len(columns) == 0 || !isComplete {
		return err
	}
	oldKey, newKey := entry.KeyChange{Table: descriptor.Name, Kind: entry.KeyReplaced}, entry.KeyChange{Table: descriptor.Name}
	if descriptor.Bound != nil {
		oldKey.Bound = *descriptor.Bound
	}
	for _, column := range columns {
		oldKey.Columns = append(oldKey.Columns, entry.KeyColumn{Name: column.Name, Old: column.Old})
		newKey.Columns = append(newKey.Columns, entry.KeyColumn{Old: column.New})
	}
	oldHash := t.hashOldKey(&oldKey)
	_, wasWritten := t.writtenKeys[oldHash]
	t.writtenKeys[oldHash], t.writtenKeys[t.hashOldKey(&newKey)] = struct{}{}, struct{}{}
	if wasWritten || kind == entry.MessageInsert {
		return nil
	}
	return t.visit(oldKey)
}
