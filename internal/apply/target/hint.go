package target

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/maphash"

	"pgfanout/internal/apply/hint"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
)

// While pruning is blocked, a statement takes a TID from the hint.Tracker for each row, and reports where it has found the row. An
// executor returns no rows, and MERGE has no RETURNING before PostgreSQL 17. So the statement appends its TIDs to a custom setting,
// in hexadecimal, which a later statement returns. Code of a table's owner can change that setting, but only costs time with it.

const (
	foundTIDsSetting = "'pgfanout.found_tids'"
	takeFoundTIDsSQL = "SELECT pg_catalog.left(pg_catalog.current_setting(" + foundTIDsSetting + ", true), $1::pg_catalog.int8::pg_catalog.int4), " +
		"pg_catalog.set_config(" + foundTIDsSetting + ", '', false)"
	// maxReportingSize keeps the rows of a statement that reports its TIDs within the default work_mem.
	maxReportingSize = 2 << 20
	// The setting is read within a transaction once it has the TIDs of maxUnreportedRowCount rows or maxUnreportedStatementCount statements.
	maxUnreportedRowCount       = 2000
	maxUnreportedStatementCount = 64
)

var keyHashSeed = maphash.MakeSeed()

// tidReport describes the contents of the setting, after the queued statements.
type tidReport struct {
	keys       []hint.KeyHash
	statements []reportingStatement
}

type reportingStatement struct {
	relation pg.OID
	rowCount int
}

// hashKeys sets w.keyHashes.
func (w *Writer) hashKeys(t *Table, operations []Operation) {
	w.keyHashes = w.keyHashes[:0]
	for index := range operations {
		keyHash := uint64(t.OID)
		if operations[index].GetIdentity().Split(w.values) == nil { // otherwise the statement's parameters report the error
			for _, column := range t.Key {
				keyHash = keyHash*31 + maphash.Bytes(keyHashSeed, w.values[column])
			}
		}
		w.keyHashes = append(w.keyHashes, hint.KeyHash(keyHash))
	}
}

// shouldUseHints counts the changes of operations, and returns shape.usesHints.
func (w *Writer) shouldUseHints(t *Table, s *shape, operations []Operation) bool {
	if !s.isBackward || !s.partition.isLeaf || s.isRowByRow || s.kinds&(Update|Delete) == 0 || !w.IsPruningBlocked.Load() || w.PlanSize.Load() >= largePlanSize {
		return false
	}
	w.hashKeys(t, operations)
	return w.Hints.RecordChanges(w.keyHashes) || w.Hints.NeedsBits.Load() && !operations[0].IsPrepared
}

// addHintInput follows the other inputs of a statement with shape.usesHints, and sets shape.reportsTIDs.
func (w *Writer) addHintInput(t *Table, s *shape, operations []Operation) {
	w.hashKeys(t, operations)
	w.hintedTIDs = w.Hints.AppendTIDs(w.hintedTIDs[:0], w.keyHashes)
	w.addInput(datum.TIDOID)
	input := &w.inputs[len(w.inputs)-1]
	for _, tid := range w.hintedTIDs {
		if tid == (hint.TID{}) {
			input.elements = binary.BigEndian.AppendUint32(input.elements, nullLength)
		} else {
			input.elements = append(binary.BigEndian.AppendUint32(input.elements, uint32(len(tid))), tid[:]...)
		}
	}
	if s.reportsTIDs = s.kinds.IsChange() && w.getInputSize() <= maxReportingSize; !s.reportsTIDs {
		return
	}
	if len(w.report.keys) >= maxUnreportedRowCount || len(w.report.statements) >= maxUnreportedStatementCount {
		w.QueueTIDReport()
	}
	w.report.keys = append(w.report.keys, w.keyHashes...)
	w.report.statements = append(w.report.statements, reportingStatement{relation: s.partition.oid, rowCount: len(operations)})
}

// QueueTIDReport queues the statement that passes the TIDs of the queued ones to w.Hints, if they have any. It can follow their commit.
func (w *Writer) QueueTIDReport() {
	report := w.report
	if len(report.keys) == 0 {
		return
	}
	w.report = tidReport{}
	size := len(report.keys) * len(hint.TID{})
	w.Conn.QueueWithResult(takeFoundTIDsSQL, func(value []byte) {
		tids, err := hex.AppendDecode(nil, value)
		if err != nil || len(tids) != size { // as after a rollback
			return
		}
		for _, statement := range report.statements {
			w.Hints.RecordTIDs(statement.relation, report.keys[:statement.rowCount], tids)
			report.keys = report.keys[statement.rowCount:]
			tids = tids[statement.rowCount*len(hint.TID{}):]
		}
	}, int64(hex.EncodedLen(size+1)))
}

// buildHintedLookup returns an expression for the ctid that indexScan finds. A hint may be stale, or belong to another row
// or table; it counts only if it leads to a visible row with the key.
func (b *builder) buildHintedLookup(indexScan string) string {
	relation := pg.QuoteLiteral(b.shape.partition.name)
	return fmt.Sprintf("coalesce(CASE WHEN %s < %s THEN (SELECT t.ctid FROM %s t WHERE t.ctid = (SELECT pg_catalog.currtid2(%s, %[1]s)) AND (%[5]s) IS TRUE) END, %[6]s)",
		b.hintedTID, hint.FormatEndTID(relation), b.name, relation, b.getKeyCondition(), indexScan)
}

// buildReportingSource returns the row source u with a further column, the tid that lookup finds. It reports those in the order of the rows.
func (b *builder) buildReportingSource(lookup string) string {
	const tids = `pg_catalog.encode(pg_catalog.string_agg(pg_catalog.tidsend(coalesce(tid, '(0,0)')), ''), 'hex')`
	return "(WITH found AS MATERIALIZED (SELECT u.*, " + lookup + " AS tid FROM " + b.getSource() + ") SELECT * FROM found WHERE " +
		"(SELECT pg_catalog.set_config(" + foundTIDsSetting + ", pg_catalog.concat(pg_catalog.current_setting(" + foundTIDsSetting + ", true), " + tids + "), false) FROM found) IS NOT NULL) u"
}
