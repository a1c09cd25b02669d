package apply

import (
	"errors"
	"fmt"
	"slices"

	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
)

// addOperation adds a change to the part. INSERTs into one table at its start need no planning.
func (w *entryWriter) addOperation(table *target.Table, operation target.Operation) error {
	inserts := &w.leadingInserts
	if operation.Kind != target.Insert || w.isRowByRow || table.IsSequential || w.part.GetOperationCount() > 0 ||
		len(inserts.Operations) > 0 && inserts.Table != table {
		return w.partPlanner.Add(w.part, table, operation)
	}
	inserts.Table = table
	inserts.Operations = append(inserts.Operations, operation)
	return nil
}

func (w *entryWriter) getPartRowCount() int {
	return len(w.leadingInserts.Operations) + w.part.GetOperationCount()
}

func (w *entryWriter) openPart() {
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

// queuePart queues the planned rows.
func (w *entryWriter) queuePart() error {
	w.partPlanner.SplitTransaction(w.part)
	statements := w.part.GetStatements([]schedule.CommitIndex{maxCommitIndex})
	if len(w.leadingInserts.Operations) > 0 {
		statements = slices.Insert(statements, 0, w.leadingInserts)
	}
	for _, statement := range statements {
		firstIndex := w.writer.Conn.GetStatementCount()
		if err := statement.Queue(w.writer); err != nil {
			return err
		}
		for index := firstIndex; index < w.writer.Conn.GetStatementCount(); index++ {
			w.queued[index] = statement
		}
	}
	w.openPart()
	return nil
}

func (w *entryWriter) sendPart() error {
	if w.getPartRowCount() == 0 {
		return nil
	}
	if err := w.queuePart(); err != nil {
		return err
	}
	w.writer.Conn.QueueMark()
	return w.sendAndAwait(w.writer.Conn.Send)
}

// sendAndAwait calls send, then waits for the result of what the previous call sent.
func (w *entryWriter) sendAndAwait(send func()) error {
	w.activity.awaitCount.Add(1)
	defer w.activity.awaitCount.Add(-1)
	send()
	if w.isPartSent {
		if err := w.writer.Conn.Await(); err != nil {
			return err
		}
	}
	w.activity.responseCount.Add(1)
	w.isPartSent = true
	w.sent = w.queued
	w.queued = map[int]plan.Statement{}
	return nil
}

// finishWrites sends the end of the transaction, which queueEnd queues, and waits for it.
func (w *entryWriter) finishWrites(queueEnd func(*pipeline.Conn)) error {
	w.partPlanner.FinishTransaction(w.part)
	if err := w.queuePart(); err != nil {
		return err
	}
	conn := w.writer.Conn
	queueEnd(conn)
	if err := w.sendAndAwait(conn.SendSync); err != nil {
		return err
	}
	return w.sendAndAwait(func() {})
}

var operationNames = map[target.OperationKind]string{
	target.Insert: "INSERT", target.Update: "UPDATE", target.Delete: "DELETE", target.VerifyUnique: "uniqueness check",
}

// findStatement returns the statement that caused err.
func (w *entryWriter) findStatement(err error) (statement plan.Statement, isKnown bool) {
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
func (w *entryWriter) describeStatement(err error) string {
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
