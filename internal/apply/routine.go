package apply

import (
	"slices"

	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/datum"
)

const (
	// minRoutineStatementCount is the number of rows and commits from which a target.Routine is faster than separate statements.
	minRoutineStatementCount = 6
	// maxRoutineBatchSize bounds the parameters of one call.
	maxRoutineBatchSize = 1 << 20
)

// countRoutineTransactions returns how many of the leading transactions should be tried in a target.Routine: batches of
// one isolated transaction, of which only the first waits for anything.
func countRoutineTransactions(transactions []schedule.Transaction) (count int) {
	statementCount := 0
	for _, scheduled := range transactions {
		batch, isBatch := scheduled.Payload.(*batchTransaction)
		if !isBatch || !hasOnlyRoutineSteps(scheduled.Steps, count == 0) || !batch.rows.IsIsolated() || batch.size > maxRoutineBatchSize {
			break
		}
		count++
		statementCount += 1 + batch.rows.GetOperationCount()
	}
	if statementCount < minRoutineStatementCount {
		return 0
	}
	return count
}

func hasOnlyRoutineSteps(steps []schedule.Step, mayWait bool) bool {
	return hasStep(steps, schedule.Commit) && !slices.ContainsFunc(steps, func(step schedule.Step) bool {
		isWait := step.Kind == schedule.AwaitCommit || step.Kind == schedule.AwaitVerdict
		return step.Kind != schedule.Begin && step.Kind != schedule.Write && step.Kind != schedule.Commit && (!isWait || !mayWait)
	})
}

// queueRoutine queues as many of the leading transactions as one call can run, and returns their number. The failure
// of a call counts as that of its first transaction, so the one that has failed is the first of the next session.
func (e *stepEncoder) queueRoutine(transactions []schedule.Transaction) (count int) {
	for _, scheduled := range transactions[:countRoutineTransactions(transactions)] {
		if !e.addToRoutine(scheduled.Payload.(*batchTransaction)) {
			e.routine.CancelTransaction()
			break
		}
		count++
	}
	if count > 0 {
		e.writer.Conn.Begin()
		for _, step := range transactions[0].Steps {
			e.addWait(step)
		}
		e.waits.QueueCalls()
		e.routine.QueueCall()
	}
	return count
}

func (e *stepEncoder) addToRoutine(batch *batchTransaction) bool {
	values := e.id.ListRecordParameters(batch.Sequence, &batch.Record)
	var parameters [len(values)]target.Parameter
	for index, data := range values {
		parameters[index] = target.Parameter{Type: datum.Int8OID, TypeName: "int8", Data: data}
	}
	parameters[len(values)-1] = target.Parameter{Type: datum.ByteaOID, TypeName: "bytea", Data: values[len(values)-1]}
	e.routine.StartTransaction(store.InsertRecordSQL, parameters[:]...)
	return !slices.ContainsFunc(batch.rows.GetStatements([]schedule.CommitIndex{maxCommitIndex}), func(statement plan.Statement) bool {
		return !statement.AddToRoutine(&e.routine)
	})
}
