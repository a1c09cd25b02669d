package apply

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
	// GetConnection returns the session's control connection, except within RunQueries. An entryEditor must therefore never store the result.
	GetConnection() *connection.Control
	// GetWriter returns nil if the entry has no transaction on the subscriber.
	GetWriter() *target.Writer
	// GetTable returns the subscriber's table for a descriptor.
	GetTable(schema.TableID) (*target.Table, error)
	// RequireCopy records that the entry requires a copy. It returns sessionerror.ErrStreamHeld if the stream must pause before the entry.
	RequireCopy(entry.CopyRequired) error
	// FinishSourceTransaction ends one of the publisher's transactions, of which a Copy entry has several.
	FinishSourceTransaction()
}

// editorOptions has the inputs of an entryEditor.
type editorOptions struct {
	header       *entry.Header
	tables       *tablecache.Cache
	sequencer    *order.Sequencer
	logger       *slog.Logger
	relay        *status.RelayClient
	info         *protocol.StreamInfo
	subscription *config.Subscription
	attempts     *attemptState
	copy         copyInput
}

// attemptState is what a failed attempt to apply an entry passes to later attempts. It outlasts sessions.
type attemptState struct {
	sharedCreation sharedCreation
	separateLeaves []entry.RemainingLeaf // see protocol.StreamRequest
}

// copyInput describes the copy that a Copy entry installs.
type copyInput struct {
	settings order.Settings
	staged   *copier.Result
	// hasEntryFailed reports that an earlier attempt has failed.
	hasEntryFailed bool
	// mayLackPartition reports that an earlier attempt has failed with the SQLSTATE of a row without a partition.
	mayLackPartition bool
	// The other fields are those of entry.CopyStart.
	departures        []entry.Departure
	intersectedTables []pg.OID
	omittedLeaves     []entry.RemainingLeaf
}

// entryEditor follows the schema changes of one entry.
type entryEditor struct {
	editorOptions
	tx     Transaction
	schema schemaState
}

// newEntryEditor returns an entryEditor that runs its statements in tx.
func newEntryEditor(tx Transaction, options editorOptions) *entryEditor {
	return &entryEditor{editorOptions: options, tx: tx, schema: schemaState{
		subscription: options.subscription, sharedCreation: &options.attempts.sharedCreation, separateLeaves: &options.attempts.separateLeaves,
	}}
}

// startCopy takes the first message of a Copy entry.
func (e *entryEditor) startCopy(start *entry.CopyStart) {
	e.copy.departures, e.copy.intersectedTables, e.copy.omittedLeaves = start.Departures, start.IntersectedTables, start.OmittedLeaves
}

// prepareCopyChanges precedes the changes of a Copy entry.
func (e *entryEditor) prepareCopyChanges() error {
	if err := e.runBinder((*tableBinder).prepareResync); err != nil {
		return err
	}
	return e.runBinder((*tableBinder).findEnteringTables)
}

// finishCopy follows the rows of a Copy entry.
func (e *entryEditor) finishCopy() error {
	if err := e.finishParents(); err != nil {
		return err
	}
	return e.runBinder((*tableBinder).addMissingLinks)
}

// markRepairHarmless records that the repair SQL of the entry's failure changes the meaning of no row.
func (e *entryEditor) markRepairHarmless() { e.schema.isRepairHarmless = true }

// hasSchemaChange reports whether the entry has had a SchemaChange message.
func (e *entryEditor) hasSchemaChange() bool { return e.schema.messageTables != nil }

// hasChangedTables reports whether the entry has changed the schema of any table.
func (e *entryEditor) hasChangedTables() bool { return len(e.schema.changedTables) > 0 }

// isInChangedTree reports whether the entry has changed the partition tree of source.
func (e *entryEditor) isInChangedTree(source *schema.Table) bool {
	return e.schema.isInChangedTree(source)
}

// mayHaveChangedRecords reports whether only the entry's transaction may see the store's current records of a descriptor's table.
func (e *entryEditor) mayHaveChangedRecords(id schema.TableID) bool {
	return e.findChangedTable(id) != nil || e.schema.hasRetiredTable
}
