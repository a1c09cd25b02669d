package decode

import (
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// transaction is an open or prepared top-level transaction.
type transaction struct {
	xid       pg.XID
	listIndex int // in transactionTable.list
	xidCount  int // of the XIDs that map to it, including its own

	// changes holds the transaction's messages. A writer message precedes each run of messages that
	// belongs to a different (sub)transaction than the run before it.
	changes           buffer
	writerXID         pg.XID // of the last run
	hasWriterMessages bool
	tables            tableSet // the descriptors that messages refer to

	toastData   buffer // the data of toastValues
	toastValues []toastValue
	speculative buffer // the message of an unconfirmed speculative insert

	prepareLSN pg.LSN // 0 until the transaction is prepared
	gid        []byte
	// isIncomplete is true if the transaction was prepared during a gap, so it has no Prepare entry.
	isIncomplete bool
}

func (t *transaction) listBuffers() [3]*buffer {
	return [...]*buffer{&t.changes, &t.toastData, &t.speculative}
}

// tableSet is a set of descriptors in the order of insertion.
type tableSet struct {
	list []*schema.Table
	ids  map[schema.TableID]struct{} // nil while a linear search of list is faster
}

func (s *tableSet) add(table *schema.Table) {
	const maxLinearCount = 16
	if s.ids != nil {
		if _, exists := s.ids[table.ID]; !exists {
			s.ids[table.ID] = struct{}{}
			s.list = append(s.list, table)
		}
		return
	}
	for _, member := range s.list {
		if member.ID == table.ID {
			return
		}
	}
	s.list = append(s.list, table)
	if len(s.list) > maxLinearCount {
		s.ids = map[schema.TableID]struct{}{}
		for _, member := range s.list {
			s.ids[member.ID] = struct{}{}
		}
	}
}

func (s *tableSet) reset() {
	if s.ids != nil {
		*s = tableSet{}
	}
	s.list = s.list[:0]
}
