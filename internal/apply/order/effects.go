package order

import (
	"context"
	"errors"
	"fmt"

	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// Store is the subscription's state on the subscriber. Each change is atomic, and durable when its method returns.
type Store interface {
	// LoadState returns the stored state, and the verdicts that its last record announces.
	LoadState(context.Context) (*State, []Verdict, error)
	// ReplaceState replaces all records by one with the next sequence number, and deletes the markers below the
	// position other than those of State.ListUnresolved.
	ReplaceState(context.Context, *State) error
	InsertRecord(ctx context.Context, sequence int64, record *Record) error

	ListOwnTransactions(context.Context) (map[pg.LSN]OwnTransaction, error)
	// ListCommitted returns the prepare LSNs that have a marker.
	ListCommitted(context.Context) ([]pg.LSN, error)
	// ListBlockingDDL returns the transactions for which another process's DDL waits, and those that are prepared twice.
	ListBlockingDDL(context.Context) ([]pg.LSN, error)
	// ListUnproven returns the own and adopted transactions that are prepared, but may lack their rows; see CrashState.
	ListUnproven(context.Context) ([]pg.LSN, error)
	// HasUnlockedParent reports whether a transaction has attached a partition without excluding the parent's readers.
	HasUnlockedParent(ctx context.Context, prepareLSN pg.LSN) (bool, error)
	EndPrepared(ctx context.Context, gid string, isCommit bool) error
	// RollBackPrepared is atomic only for each transaction.
	RollBackPrepared(ctx context.Context, isSelected func(pg.LSN) bool) (gids []string, err error)

	ListAdopted(context.Context) (map[pg.LSN]Adopted, error)
	// EndAdopted fails with failure.CodeConflict if the transaction has had the other outcome.
	EndAdopted(ctx context.Context, adopted Adopted, isCommit bool) error
	DeleteAdopted(ctx context.Context, prepareLSN pg.LSN) error
}

// Stream is the relay's messages, without the table descriptors.
type Stream interface {
	ReadMessage() (entry.Message, error)
	// UnreadMessages makes messages the next ones that ReadMessage returns.
	UnreadMessages(messages []byte)
	// PeekMessages returns the messages of the current buffer that have never been read.
	PeekMessages() []byte
	// PeekLaterBuffers returns the received buffers that follow those messages. It does not wait.
	PeekLaterBuffers() [][]byte
}

// Batcher plans the rows of entries, and passes them to a schedule.Scheduler.
type Batcher interface {
	// BufferChanges reads the current entry from the Stream. It stops before a message that no batch can contain.
	BufferChanges(*entry.Header) (isComplete bool, err error)
	// NeedsOwnBatch reports that the buffered changes must not join those of the open batch.
	NeedsOwnBatch() bool
	// PlanCommit adds the buffered changes to the open batch.
	PlanCommit() error
	// PlanPrepare plans the buffered changes as a transaction that has a dependency, and none above maxIndex.
	PlanPrepare(header *entry.Header, maxIndex schedule.CommitIndex) (schedule.Changes, Keys, error)
	// PlanVerdict makes the later changes of keys depend on index. If keys is empty, all later changes do.
	PlanVerdict(keys Keys, index schedule.CommitIndex)
	IsFull() bool

	SubmitPrepare(lsn pg.LSN, dependency schedule.CommitIndex, changes schedule.Changes)
	// SubmitBatch closes the open batch, and returns when the scheduler has room for another.
	SubmitBatch(*Batch) error
	// AddCommittedBatch replaces the open batch, which is empty, by one that has committed outside the scheduler.
	AddCommittedBatch(*Batch)
	// WaitUntilDrained returns when everything that was submitted is complete.
	WaitUntilDrained() error
}

// Keys is a Batcher's description of the rows that a prepared transaction has written, or empty if they are unknown. The records
// store it, so that the verdict of a transaction from an earlier session delays only the changes of those rows.
type Keys string

// EntryWriter applies one entry while no batch runs. Its errors include *LockConflict.
type EntryWriter interface {
	// WriteChanges handles the buffered changes, and the rest of the entry from the Stream.
	WriteChanges(Entry) error
	// CommitChanges commits the changes with the batch's record.
	CommitChanges(*Batch) error
	PrepareChanges() error
}

// Entry tells an EntryWriter how to apply an entry.
type Entry struct {
	Header *entry.Header
	// HasTransaction is false if the entry's changes are not to be written.
	HasTransaction bool
	IsSkipped      bool // on an operator's request
	IsRowByRow     bool
	// IsInDoubt reports a PREPARE whose verdict may be far ahead, so it should not block readers.
	IsInDoubt bool
}

var (
	// ErrExternallyCommitted is the conflict at a PREPARE whose rows the subscriber already has.
	ErrExternallyCommitted = errors.New("the transaction was committed manually on the subscriber")
)

// EntryError is the failure of an entry outside its Batcher and EntryWriter.
type EntryError struct {
	Header entry.Header
	Cause  error
}

func (e *EntryError) Error() string { return e.Cause.Error() }

func (e *EntryError) Unwrap() error { return e.Cause }

// LockConflict reports that an entry has waited for the subscription's own prepared transactions.
type LockConflict struct {
	BlockingLSNs []pg.LSN
	HasDDL       bool  // the entry does more than change rows
	IsAvoidable  bool  // the blocking transactions do not take the lock if they are prepared again
	Cause        error // stops the subscription
}

func (e *LockConflict) Error() string { return e.Cause.Error() }

// NewSequenceError reports that the stream violates the protocol.
func NewSequenceError(format string, arguments ...any) error {
	return fmt.Errorf("the relay sent "+format, arguments...)
}
