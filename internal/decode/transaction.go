package decode

import (
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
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
	lacksOrigins      bool     // a version before 4 has buffered or logged messages

	// firstLSN is that of the record which created the transaction, or 0 if the transaction has no annotations.
	firstLSN           pg.LSN
	hasLogicalMessages bool

	block       buffer       // of a large transaction: the rows that follow changes, for its next RowBlock message
	rowFiles    []*spillFile // entry.RowFile.Number is the index plus 1
	unpublished unpublishedRows
	isLarge     bool
	// isPreviewGrowing is true while the first row file has all published rows of changes.
	isPreviewGrowing bool

	evictedXIDs buffer // of subtransactions, each as a u32
	xidRuns     []xidRun

	toastData   buffer // the data of toastValues
	toastValues []toastValue
	speculative buffer // the message of an unconfirmed speculative insert, after any Position

	prepareLSN pg.LSN // 0 until the transaction is prepared
	gid        []byte
	// changedTables is complete and immutable from the PREPARE on. Before that, it lacks the members of tables.
	changedTables entry.ChangedTables
	// isIncomplete is true if the transaction has no unresolved Prepare entry, because of a gap or decodeRunningTransactions.
	isIncomplete bool
	isLost       bool // by rollBackLostPrepare, so changedTables is complete
}

func (t *transaction) hasPrepareEntry() bool { return t.prepareLSN != 0 && !t.isIncomplete }

func (t *transaction) addChangedTable(oid pg.OID) { t.changedTables = insertOID(t.changedTables, oid) }

// insertOID adds oid to a sorted set.
func insertOID(oids []pg.OID, oid pg.OID) []pg.OID {
	if index, isFound := slices.BinarySearch(oids, oid); !isFound {
		return slices.Insert(oids, index, oid)
	}
	return oids
}

func (t *transaction) listBuffers() [5]*buffer {
	return [...]*buffer{&t.changes, &t.toastData, &t.speculative, &t.block, &t.evictedXIDs}
}

// tableSet is a set of descriptors in the order of insertion.
type tableSet struct {
	list []*schema.Table
	ids  map[schema.TableID]*schema.Table // nil while a linear search of list is faster
}

// find returns the member with the given ID, or nil.
func (s *tableSet) find(id schema.TableID) *schema.Table {
	if s.ids != nil {
		return s.ids[id]
	}
	for _, member := range s.list {
		if member.ID == id {
			return member
		}
	}
	return nil
}

func (s *tableSet) add(table *schema.Table) {
	const maxLinearCount = 16
	if s.find(table.ID) != nil {
		return
	}
	s.list = append(s.list, table)
	if s.ids != nil {
		s.ids[table.ID] = table
	} else if len(s.list) > maxLinearCount {
		s.ids = map[schema.TableID]*schema.Table{}
		for _, member := range s.list {
			s.ids[member.ID] = member
		}
	}
}

func (s *tableSet) reset() {
	if s.ids != nil {
		*s = tableSet{}
	}
	s.list = s.list[:0]
}
