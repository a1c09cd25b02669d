package direct

import (
	"errors"
	"fmt"
	"slices"

	"pgfanout/internal/apply/batch"
	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

const (
	// maxCommitIndex is a commit index after all others.
	maxCommitIndex = ^schedule.CommitIndex(0)
	// maxPartSize is the size of the parts in which a directly applied entry is sent.
	maxPartSize = 2 << 20
)

// partWriter writes one transaction of any size. It sends it in parts, and plans one part while the server
// executes the previous one.
type partWriter struct {
	header          *entry.Header
	sessionActivity *connection.Activity
	writer          *target.Writer // nil until beginWrites
	isRowByRow      bool
	speculation     *speculation    // may be nil
	comparer        *columnComparer // may be nil
	comparedPart    *comparedPart   // precedes the current part; may be nil
	lastTable       *target.Table
	writtenOIDs     map[pg.OID]bool

	leadingInserts plan.Statement // of the current part; they precede the operations of part
	partPlanner    plan.Planner
	part           *plan.Batch
	partSequence   int64
	partSize       int
	hasFullPart    bool
	isPartSent     bool
	// queued and sent describe the statements of the last two parts, by their index in the sequence.
	queued, sent map[int]plan.Statement
}

func newPartWriter(header *entry.Header, sessionActivity *connection.Activity) *partWriter {
	return &partWriter{header: header, sessionActivity: sessionActivity, queued: map[int]plan.Statement{}, writtenOIDs: map[pg.OID]bool{}}
}

// beginWrites starts a transaction on writer, unless it continues that of the speculation.
func (w *partWriter) beginWrites(writer *target.Writer) {
	if w.speculation != nil {
		writer, w.comparer = w.speculation.writer, w.speculation.comparer
	} else {
		writer.Conn.Begin()
	}
	w.continueWrites(writer)
}

// continueWrites takes a writer that has an open transaction.
func (w *partWriter) continueWrites(writer *target.Writer) {
	w.writer = writer
	if w.header.Kind == entry.Copy {
		writer.OmitGuards()
	}
	w.openPart()
}

// addOperation adds a change to the part. INSERTs into one table at its start need no planning.
func (w *partWriter) addOperation(table *target.Table, operation target.Operation) error {
	if w.speculation.isPending() {
		w.recordUnplannedRow(table)
		return w.speculation.rows.matchOperation(getModelID(table), &operation)
	}
	if w.speculation != nil && runsSubscriberCode(table, &operation) {
		return errSpeculationUnusable
	}
	if table != w.lastTable {
		w.lastTable = table
		w.writtenOIDs[table.OID] = true
	}
	if w.isRowByRow && table.QueryKinds&operation.Kind != 0 {
		w.writer.OmitGuards() // a trigger's own DDL may be the cause of the replay
	}
	inserts := &w.leadingInserts
	if operation.Kind != target.Insert || w.isRowByRow || table.IsSequential || w.part.GetOperationCount() > 0 ||
		len(inserts.Operations) > 0 && inserts.Table != table {
		return w.partPlanner.Add(w.part, table, operation)
	}
	w.recordUnplannedRow(table)
	inserts.Table = table
	inserts.Operations = append(inserts.Operations, operation)
	return nil
}

// recordUnplannedRow keeps a prepared transaction from locking more rows than on the publisher; see target.Operation.MayMatchOwnRow.
func (w *partWriter) recordUnplannedRow(table *target.Table) {
	if w.header.Kind == entry.Prepare {
		w.partPlanner.AddWrittenTable(table)
	}
}

// countChange follows addOperation, and sends the part if it is full.
func (w *partWriter) countChange(message entry.Message) error {
	if w.partSize += batch.GetChangeSize(message); w.partSize < maxPartSize {
		return nil
	}
	if !w.hasFullPart {
		w.hasFullPart = true
		queueHeapRetention(w.writer.Conn)
	}
	return w.sendPart()
}

// queueHeapRetention makes the backend allocate and free a block of eight parts. After that, the malloc of glibc keeps twice that size instead of
// returning the copies of each part to the kernel, which costs a quarter of the backend's time; see the dynamic threshold in mallopt(3).
func queueHeapRetention(conn *pipeline.Conn) {
	conn.Queue("SELECT pg_catalog.repeat(pg_catalog.repeat('x', 1024), $1::pg_catalog.int8::pg_catalog.int4) IS NULL", 8*maxPartSize/1024)
}

func (w *partWriter) getPartRowCount() int {
	return len(w.leadingInserts.Operations) + w.part.GetOperationCount()
}

func (w *partWriter) openPart() {
	w.partPlanner.UniqueOrder = plan.UniqueOrderByStream // one connection gains nothing from assumptions
	w.partPlanner.IsPrepared = w.header.Kind == entry.Prepare
	w.partPlanner.Forget(maxCommitIndex)
	w.partSequence++
	clear(w.leadingInserts.Operations)
	w.leadingInserts.Operations = w.leadingInserts.Operations[:0]
	capacity := 0
	if w.part != nil {
		capacity = w.part.GetOperationCount()
	}
	w.part = plan.NewBatch(w.partSequence, w.isRowByRow, capacity)
	w.partSize = 0
}

// queuePart queues the planned rows. Unless isLast, those that are being compared are left to the next call.
func (w *partWriter) queuePart(isLast bool) error {
	w.partPlanner.SplitTransaction(w.part)
	statements := w.part.GetStatements([]schedule.CommitIndex{maxCommitIndex})
	if len(w.leadingInserts.Operations) > 0 {
		statements = slices.Insert(statements, 0, w.leadingInserts)
	}
	defer w.openPart()
	w.sessionActivity.AwaitCount.Add(1)
	defer w.sessionActivity.AwaitCount.Add(-1)
	previous, current := w.comparedPart, w.comparer.startComparison(statements)
	if w.comparedPart = nil; previous != nil {
		if err := w.queueStatements(previous); err != nil {
			return err
		}
	}
	if !current.isSent || isLast {
		return w.queueStatements(current)
	}
	w.comparedPart, w.leadingInserts.Operations = current, nil
	return nil
}

func (w *partWriter) queueStatements(part *comparedPart) error {
	omittedColumns := w.comparer.finishComparison(part)
	for position, statement := range part.statements {
		firstIndex := w.writer.Conn.GetStatementCount()
		if err := w.queueStatement(&statement, omittedColumns[position]); err != nil {
			return err
		}
		for index := firstIndex; index < w.writer.Conn.GetStatementCount(); index++ {
			w.queued[index] = statement
		}
	}
	return nil
}

func (w *partWriter) queueStatement(statement *plan.Statement, omittedColumns target.ColumnSet) error {
	if omittedColumns == "" {
		return statement.Queue(w.writer)
	}
	return w.writer.WriteWithout(statement.Table, statement.Operations, omittedColumns)
}

func (w *partWriter) sendPart() error {
	if w.writer == nil || w.getPartRowCount() == 0 {
		return nil
	}
	if err := w.queuePart(false); err != nil {
		return err
	}
	w.writer.Conn.QueueMark()
	return w.sendAndAwait(w.writer.Conn.Send)
}

// sendAndAwait calls send, then waits for the result of what the previous call sent.
func (w *partWriter) sendAndAwait(send func()) error {
	w.sessionActivity.AwaitCount.Add(1)
	defer w.sessionActivity.AwaitCount.Add(-1)
	send()
	if w.isPartSent {
		if err := w.writer.Conn.Await(); err != nil {
			return err
		}
	}
	w.sessionActivity.ResponseCount.Add(1)
	w.isPartSent = true
	w.sent = w.queued
	w.queued = map[int]plan.Statement{}
	return nil
}

// finishWrites sends the end of the transaction, which queueEnd queues, and waits for it.
func (w *partWriter) finishWrites(queueEnd func(*pipeline.Conn)) error {
	if w.speculation != nil {
		defer w.speculation.disconnect(nil)
	}
	if w.speculation.isPending() {
		return errWrongSpeculation
	}
	w.partPlanner.FinishTransaction(w.part)
	if err := w.queuePart(true); err != nil {
		return err
	}
	w.writer.FinishTransaction()
	conn := w.writer.Conn
	queueEnd(conn)
	if err := w.sendAndAwait(conn.SendSync); err != nil {
		return err
	}
	return w.sendAndAwait(func() {})
}

// prepareWrites ends the transaction of a Prepare entry.
func (w *partWriter) prepareWrites(id store.ID, lastSliceRemovalLSN pg.LSN) error {
	return w.finishWrites(func(conn *pipeline.Conn) {
		(&batch.PrepareTransaction{Header: *w.header, LastSliceRemovalLSN: lastSliceRemovalLSN}).QueueStart(conn, id, 0)
		conn.QueueUnnamed()
	})
}

// queueTableSQL queues a statement whose error names the table.
func (w *partWriter) queueTableSQL(table *target.Table, sql string) {
	w.queued[w.writer.Conn.GetStatementCount()] = plan.Statement{Table: table}
	w.writer.Conn.ParseUnnamed(sql)
	w.writer.Conn.QueueUnnamed()
}

var operationNames = map[target.OperationKind]string{
	target.Insert: "INSERT", target.Update: "UPDATE", target.Delete: "DELETE", target.VerifyUnique: "uniqueness check",
}

// findStatement returns the statement that caused err.
func (w *partWriter) findStatement(err error) (statement plan.Statement, isKnown bool) {
	statementError, isServerError := errors.AsType[*pipeline.StatementError](err)
	if !isServerError {
		return statement, false
	}
	if statement, isKnown = w.sent[statementError.Index]; !isKnown {
		statement, isKnown = w.queued[statementError.Index]
	}
	return statement, isKnown
}

// describeStatement names the change that caused err, if it is known.
func (w *partWriter) describeStatement(err error) string {
	statement, isKnown := w.findStatement(err)
	switch {
	case !isKnown:
		return ""
	case statement.IsRowByRow && operationNames[statement.Operations[0].Kind] != "":
		operation := &statement.Operations[0]
		return fmt.Sprintf("%s on table %s, key %s: ", operationNames[operation.Kind], statement.Table.Source.Name, statement.Table.DescribeKey(operation))
	default:
		return fmt.Sprintf("table %s: ", statement.Table.Source.Name)
	}
}

func (w *entryWriter) addRemedy(err error) error {
	if statement, isKnown := w.findStatement(err); isKnown {
		err = w.addKeyRemedy(statement.Table, w.addIndexRemedy(statement.Table, addDomainRemedy(statement.Table, statement.Table.AddRemedy(err))))
		return w.addRangeRemedy(statement, err)
	}
	return err
}
