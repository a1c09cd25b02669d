package target

import (
	"fmt"
	"maps"
	"strings"
	"sync/atomic"

	"pgfanout/internal/base/pg"
)

// recordTablesSQL is one statement for all tables of a transaction that are their own leaves.
const recordTablesSQL = "SELECT pgfanout.record_written_leaves(NULL, $1::pg_catalog.text::pg_catalog.oid[])"

// Leaf is a replicated table or one of its leaf partitions.
type Leaf struct{ TableOID, OID pg.OID }

// WrittenLeaves has the leaves of which the subscriber has recorded that they can have replicated rows. A transaction that
// inserts into any other records that before it ends, so the lack of a record proves that a leaf has nothing to lose.
// The zero value is empty. It is safe for concurrent use.
type WrittenLeaves struct{ current atomic.Pointer[leafSet] }

type leafSet struct{ isWritten map[Leaf]bool }

// SetLeaves replaces the leaves. The caller must not modify isWritten.
func (l *WrittenLeaves) SetLeaves(isWritten map[Leaf]bool) {
	if current := l.current.Load(); current == nil || !maps.Equal(current.isWritten, isWritten) {
		l.current.Store(&leafSet{isWritten: isWritten})
	}
}

// leafRecord caches a result of getRecordSQL.
type leafRecord struct {
	written *leafSet
	sql     string
}

// getRecordSQL returns the statement that follows the inserts into a table, or "" if all of its leaves are written.
func (l *WrittenLeaves) getRecordSQL(t *Table) string {
	written := l.current.Load()
	if cached := t.leafRecord.Load(); cached != nil && cached.written == written {
		return cached.sql
	}
	var oids []string
	for _, member := range t.definition.relation.MemberOIDs {
		if (written == nil || !written.isWritten[Leaf{TableOID: t.OID, OID: member}]) && (member != t.OID || !t.IsPartitioned()) {
			oids = append(oids, fmt.Sprint(member))
		}
	}
	record := &leafRecord{written: written}
	switch {
	case oids == nil || t.Source.Name.Namespace == "pgfanout":
	case len(oids) == 1 && oids[0] == fmt.Sprint(t.OID):
		record.sql = recordTablesSQL
	default:
		record.sql = fmt.Sprintf("SELECT pgfanout.record_written_leaves(%d::pg_catalog.oid, '{%s}')", t.OID, strings.Join(oids, ","))
	}
	t.leafRecord.Store(record)
	return record.sql
}

// addLeafRecord precedes a statement. An UPDATE can move a row to another partition.
func (w *Writer) addLeafRecord(t *Table, kinds OperationKind) {
	if w.WrittenLeaves == nil || kinds&Insert == 0 && (kinds&Update == 0 || !t.IsPartitioned()) {
		return
	}
	if sql := w.WrittenLeaves.getRecordSQL(t); sql != "" {
		if w.leafRecords == nil {
			w.leafRecords = map[*Table]string{}
		}
		w.leafRecords[t] = sql
	}
}

// queueLeafRecords follows the statements of a transaction.
func (w *Writer) queueLeafRecords() {
	var tableOIDs []string
	for table, sql := range w.leafRecords {
		if sql == recordTablesSQL {
			tableOIDs = append(tableOIDs, fmt.Sprint(table.OID))
		} else {
			w.Conn.Queue(sql)
		}
	}
	clear(w.leafRecords)
	if tableOIDs != nil {
		w.Conn.StartStatement(recordTablesSQL, 1)
		w.Conn.AppendText([]byte("{" + strings.Join(tableOIDs, ",") + "}"))
		w.Conn.FinishStatement()
	}
}
