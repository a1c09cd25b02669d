package apply

import (
	"errors"
	"fmt"
	"slices"

	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
)

// addOperation adds a change to the part. INSERTs into one table at its start need no planning.
func (d *directWriter) addOperation(table *target.Table, operation target.Operation) error {
	inserts := &d.leadingInserts
	if operation.Kind != target.Insert || d.isExactMode || table.IsSequential || d.part.GetOperationCount() > 0 ||
		len(inserts.Operations) > 0 && inserts.Table != table {
		return d.partPlanner.Add(d.part, table, operation)
	}
	inserts.Table, inserts.Operations = table, append(inserts.Operations, operation)
	return nil
}

func (d *directWriter) getPartRowCount() int {
	return len(d.leadingInserts.Operations) + d.part.GetOperationCount()
}

func (d *directWriter) openPart() {
	d.partPlanner.Forget(allPassed)
	d.partSequence++
	clear(d.leadingInserts.Operations)
	d.leadingInserts.Operations = d.leadingInserts.Operations[:0]
	capacity := 0
	if d.part != nil {
		capacity = d.part.GetOperationCount()
	}
	d.part, d.partSize = plan.NewBatch(d.partSequence, d.isExactMode, capacity), 0
}

// queuePart queues the planned rows.
func (d *directWriter) queuePart() error {
	if d.header.Kind == entry.Copy {
		d.progress.copiedRowCount.Add(int64(d.getPartRowCount()))
	}
	statements := d.part.GetStatements(allPassed)
	if len(d.leadingInserts.Operations) > 0 {
		statements = slices.Insert(statements, 0, d.leadingInserts)
	}
	for _, statement := range statements {
		d.queued[d.writer.Conn.GetStatementCount()] = statement
		if err := d.writer.Write(statement.Table, statement.Operations, statement.IsExact); err != nil {
			return err
		}
	}
	d.openPart()
	return nil
}

func (d *directWriter) sendPart() error {
	if d.getPartRowCount() == 0 {
		return nil
	}
	if err := d.queuePart(); err != nil {
		return err
	}
	d.writer.Conn.QueueMark()
	return d.sendAndAwait(d.writer.Conn.Send)
}

// sendAndAwait calls send, then waits for the result of what the previous call sent.
func (d *directWriter) sendAndAwait(send func()) error {
	d.awaitCount.Add(1)
	defer d.awaitCount.Add(-1)
	send()
	if d.isPartSent {
		if err := d.writer.Conn.Await(); err != nil {
			return err
		}
	}
	d.answerCount.Add(1)
	d.isPartSent, d.sent, d.queued = true, d.queued, map[int]plan.Statement{}
	return nil
}

// finishWrites sends the end of the transaction, which queueEnd queues, and waits for it.
func (d *directWriter) finishWrites(queueEnd func(*pipeline.Conn)) error {
	d.partPlanner.FinishTransaction(d.part)
	if err := d.queuePart(); err != nil {
		return err
	}
	conn := d.writer.Conn
	queueEnd(conn)
	if err := d.sendAndAwait(conn.SendSync); err != nil {
		return err
	}
	return d.sendAndAwait(func() {})
}

var operationNames = map[target.OperationKind]string{
	target.Insert: "INSERT", target.Update: "UPDATE", target.Delete: "DELETE", target.VerifyUnique: "uniqueness check",
}

// findStatement returns the statement that caused err.
func (d *directWriter) findStatement(err error) (statement plan.Statement, isKnown bool) {
	statementError, isServerError := errors.AsType[*pipeline.StatementError](err)
	if !isServerError {
		return statement, false
	}
	if statement, isKnown = d.sent[statementError.Index]; !isKnown {
		statement, isKnown = d.queued[statementError.Index]
	}
	return statement, isKnown
}

// describeStatement names the change that caused err, if it is known.
func (d *directWriter) describeStatement(err error) string {
	statement, isKnown := d.findStatement(err)
	switch {
	case !isKnown:
		return ""
	case statement.IsExact:
		operation := &statement.Operations[0]
		return fmt.Sprintf("%s on table %s, key %s: ", operationNames[operation.Kind], statement.Table.Source.Name, statement.Table.DescribeKey(operation))
	default:
		return fmt.Sprintf("table %s: ", statement.Table.Source.Name)
	}
}
