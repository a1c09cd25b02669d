package schedule

import "pgfanout/internal/base/pg"

// WorkerID identifies a connection to the subscriber. It is less than Limits.MaxWorkerCount.
type WorkerID int

// Actions is the work that the caller must perform.
type Actions struct {
	// Runs must be sent in order, each without waiting for the result of an earlier one.
	Runs []Run
	// Connects holds the workers to connect. The caller reports each result with SetWorkerState.
	Connects []WorkerID
	// Completed holds the payloads of the batches that have become visible with their verdicts, in commit order.
	Completed []any
}

// Run is a sequence of transactions for one worker. After a step fails, the subscriber skips the rest of the
// run, but it may execute the worker's next run. The caller reports success with CompleteRun.
type Run struct {
	Worker       WorkerID
	Transactions []Transaction
}

// Transaction is the steps of one batch or PREPARE. A batch's verdicts can be a second one, which has no Begin.
type Transaction struct {
	Payload any
	Steps   []Step
}

// StepKind is the type of a Step.
type StepKind uint8

const (
	// Begin starts the transaction, and inserts a batch's record or a PREPARE's marker.
	Begin StepKind = iota
	// Write executes the operations whose dependency is at most Index and that no earlier Write has executed.
	Write
	// AwaitCommit waits until the batch of Index has committed.
	AwaitCommit
	// AwaitVerdict waits until no transaction of Verdicts is prepared, and fails if one has the wrong outcome.
	AwaitVerdict
	// AwaitPrepare waits until PrepareLSN is prepared.
	AwaitPrepare
	// RequirePrepared fails unless all transactions of Verdicts are prepared.
	RequirePrepared
	// Commit commits a batch without a flush.
	Commit
	// PrepareTransaction prepares the transaction, which flushes the subscriber's WAL.
	PrepareTransaction
	// EndPrepared executes Verdicts in order. Each flushes the subscriber's WAL.
	EndPrepared
	// LockGroup makes AwaitGroup wait until UnlockGroup. PrepareLSN identifies the group. They affect only speed.
	LockGroup
	AwaitGroup
	UnlockGroup
)

// Step is one instruction for the subscriber.
type Step struct {
	Kind StepKind
	// IsPolling makes a wait poll for a short time before it sleeps.
	IsPolling  bool
	Verdicts   []Verdict
	PrepareLSN pg.LSN
	Index      CommitIndex
}
