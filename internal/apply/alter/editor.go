package alter

import (
	"log/slog"

	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/copier"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/status"
	"pgfanout/internal/apply/tablecache"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

// Transaction is the subscriber's transaction in which an entry is applied.
type Transaction interface {
	// RunQueries calls run after all earlier changes of the entry. Meanwhile GetConnection returns the connection of the transaction.
	RunQueries(run func() error) error
	// GetConnection returns the session's control connection, except within RunQueries. An Editor must therefore never store the result.
	GetConnection() *connection.Control
	// GetWriter returns nil if the entry has no transaction on the subscriber.
	GetWriter() *target.Writer
	// GetTable returns the subscriber's table for a descriptor.
	GetTable(schema.TableID) (*target.Table, error)
	// RequireCopy records that the entry requires a copy. It returns sessionerror.ErrStreamPaused if the stream must pause before the entry.
	RequireCopy(entry.CopyRequired) error
	// FinishSourceTransaction ends one of the publisher's transactions, of which a Copy entry has several.
	FinishSourceTransaction()
}

// Options has the inputs of an Editor.
type Options struct {
	Header       *entry.Header
	Tables       *tablecache.Cache
	Sequencer    *order.Sequencer
	Logger       *slog.Logger
	Relay        *status.RelayClient
	Info         *protocol.StreamInfo
	Subscription *config.Subscription
	Attempts     *AttemptState
	Copy         CopyInput
}

// AttemptState is what a failed attempt to apply an entry passes to later attempts. It outlasts sessions.
type AttemptState struct {
	sharedCreation sharedCreation
	SeparateLeaves []entry.RemainingLeaf // see protocol.StreamRequest
}

// CopyInput describes the copy that a Copy entry installs.
type CopyInput struct {
	Settings order.Settings
	Staged   *copier.Result
	// HasEntryFailed reports that an earlier attempt has failed.
	HasEntryFailed bool
	// MayLackPartition reports that an earlier attempt has failed with the SQLSTATE of a row without a partition.
	MayLackPartition bool
	// The other fields are those of entry.CopyStart.
	SliceRemovals     []entry.SliceRemoval
	IntersectedTables []pg.OID
	omittedLeaves     []entry.RemainingLeaf
}

// Editor follows the schema changes of one entry.
type Editor struct {
	Options
	tx     Transaction
	schema schemaState
}

// NewEditor returns an Editor that runs its statements in tx.
func NewEditor(tx Transaction, options Options) *Editor {
	return &Editor{Options: options, tx: tx, schema: schemaState{
		subscription: options.Subscription, sharedCreation: &options.Attempts.sharedCreation, separateLeaves: &options.Attempts.SeparateLeaves,
	}}
}

// StartCopy takes the first message of a Copy entry.
func (e *Editor) StartCopy(start *entry.CopyStart) {
	e.Copy.SliceRemovals, e.Copy.IntersectedTables, e.Copy.omittedLeaves = start.SliceRemovals, start.IntersectedTables, start.OmittedLeaves
}

// PrepareCopyChanges precedes the changes of a Copy entry.
func (e *Editor) PrepareCopyChanges() error {
	if err := e.runBinder((*tableBinder).prepareResync); err != nil {
		return err
	}
	return e.runBinder((*tableBinder).findEnteringTables)
}

// FinishCopy follows the rows of a Copy entry.
func (e *Editor) FinishCopy() error {
	if err := e.finishParents(); err != nil {
		return err
	}
	return e.runBinder((*tableBinder).addMissingLinks)
}

// MarkRepairHarmless records that the repair SQL of the entry's failure changes the meaning of no row.
func (e *Editor) MarkRepairHarmless() { e.schema.isRepairHarmless = true }

// HasSchemaChange reports whether the entry has had a SchemaChange message.
func (e *Editor) HasSchemaChange() bool { return e.schema.messageTables != nil }

// HasChangedTables reports whether the entry has changed the schema of any table.
func (e *Editor) HasChangedTables() bool { return len(e.schema.changedTables) > 0 }

// IsInChangedTree reports whether the entry has changed the partition tree of source.
func (e *Editor) IsInChangedTree(source *schema.Table) bool {
	return e.schema.isInChangedTree(source)
}

// MayHaveChangedRecords reports whether only the entry's transaction may see the store's current records of a descriptor's table.
func (e *Editor) MayHaveChangedRecords(id schema.TableID) bool {
	return e.FindChangedTable(id) != nil || e.schema.hasRetiredTable
}
