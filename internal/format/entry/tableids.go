package entry

import "pgfanout/internal/format/schema"

// AppendTableIDs appends the descriptors that a well-formed message refers to.
func AppendTableIDs(ids []schema.TableID, message Message) []schema.TableID {
	switch message.GetKind() {
	case MessageInsert, MessageUpdate, MessageDelete:
		row, _ := ParseRow(message)
		ids = append(ids, row.Table)
	case MessageAddedColumnValue:
		fill, _ := ParseAddedColumnValue(message)
		ids = append(ids, fill.Table)
	case MessageRowBlock:
		block, _ := ParseRowBlock(message)
		for _, table := range block.Tables {
			ids = append(ids, table.ID)
		}
	case MessageTruncate:
		truncate, _ := ParseTruncate(message)
		ids = append(ids, truncate.Tables...)
	default:
	}
	return ids
}
