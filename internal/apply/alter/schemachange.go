package alter

import (
	"cmp"
	"context"
	"slices"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// schemaState is what an Editor remembers of the entry's SchemaChange messages.
type schemaState struct {
	repairState
	subscription *config.Subscription
	// changedTables is indexed by the publisher's OID. Only the entry's transaction sees their definitions.
	changedTables map[pg.OID]*changedTable
	parents       map[pg.OID]*parentTable
	inheritance   map[pg.OID][]schema.Inheritance // the links that changedTables have on the publisher
	detachedNames []schema.TableName
	messageTables map[schema.TableName]bool // those of the current message
	// referencedPartitions and droppedPartitions have the subscriber's tables that a foreign key keeps from being
	// detached and dropped before the end of the entry.
	referencedPartitions, droppedPartitions []pg.OID
	detachedMembers                         []detachedMember
	// suspendedDependents has the objects that executeConversion has dropped.
	suspendedDependents []ddl.ReplacedDependent
	// formerGeneratedColumns has those that have followed DROP EXPRESSION, and so hold no values of the subscriber's own.
	formerGeneratedColumns []store.ColumnID
	// lackedColumns has, for each table of ReconcileTables, the published columns that its change adds.
	lackedColumns map[schema.TableName][]string
	// isEntering has the unpartitioned tables that enter the slice with a Copy entry, by the publisher's OID.
	isEntering map[pg.OID]bool
	// tablesByName has the last of changedTables that has had each name.
	tablesByName    map[schema.TableName]*changedTable
	hasRetiredTable bool
	hasRenamedType  bool
	// unappliedChanges is indexed by the publisher's OID.
	unappliedChanges map[pg.OID]*unappliedChange
	// failedCreationSQL is the ddl.Statement.CreationSQL of the statement that has failed.
	failedCreationSQL string
	sharedCreation    *sharedCreation
	separateLeaves    *[]entry.RemainingLeaf
}

func (e *Editor) ApplySchemaChange(message entry.Message) error {
	parsed, err := entry.ParseSchemaChange(message)
	if err != nil {
		return err
	}
	if len(parsed) == 1 && parsed[0].IsTableRewriteNotice() {
		changed := e.schema.changedTables[parsed[0].GetTableOID()]
		if parsed[0].EndsTableRewrite {
			return e.FinishTableRewrite(changed)
		}
		changed.addRewriteNotice(&parsed[0])
		return nil
	}
	changes := make([]*schema.TableChange, len(parsed))
	e.schema.messageTables = map[schema.TableName]bool{}
	for index, change := range parsed {
		changes[index] = &parsed[index]
		e.schema.messageTables[cmp.Or(change.After, change.Before).Table.Name] = true
	}
	if e.tx.GetWriter() == nil || len(changes) == 1 && changes[0].AddedValue != nil {
		e.discardModels(changes...)
	}
	switch {
	case e.Header.Kind == entry.CommitPrepared:
		return e.requirePreparedChanges(changes)
	case e.tx.GetWriter() == nil:
		return nil
	case e.Header.Kind == entry.Prepare:
		err = e.recordPreparedChanges(changes)
	}
	for _, change := range changes {
		if err == nil {
			err = e.FinishTableRewrite(e.schema.changedTables[change.GetTableOID()])
		}
	}
	if err != nil {
		return err
	}
	if len(changes) == 1 && changes[0].AddedValue != nil {
		return e.requireCopyBeforeManualDDL(e.applyAddedColumn(changes[0]), changes)
	}
	if len(changes) != 1 || !changes[0].HasRemoval(schema.RemovalTruncated) {
		// The message starts a transaction. In a Copy entry, the deferred checks of earlier ones use the old names.
		e.tx.FinishSourceTransaction()
	}
	return e.requireCopyBeforeManualDDL(e.tx.RunQueries(func() error {
		if err := e.recordSliceRemovals(changes); err != nil {
			return err
		}
		return schemaEditor{newDDLRunner(e, changes...)}.applyChanges()
	}), changes)
}

// discardModels forgets the tables of changes, and those whose names they take.
func (e *Editor) discardModels(changes ...*schema.TableChange) {
	for _, change := range changes {
		e.Tables.DiscardSourceModels(change.GetTableOID(), cmp.Or(change.After, change.Before).Table.Name)
	}
}

// recordPreparedChanges precedes the PREPARE, and removes the records of the transactions that have ended.
func (e *Editor) recordPreparedChanges(changes []*schema.TableChange) error {
	isFirstMessage := e.schema.changedTables == nil
	return e.tx.GetConnection().RunWithTimeout(func(ctx context.Context) error {
		return e.tx.GetConnection().Store.RecordPreparedChanges(ctx, e.Header.LSN, e.Header.GID, changes, isFirstMessage)
	})
}

// mayLackPartitionRows reports whether a change of the current verdict has partitions whose rows a PREPARE without its schema
// has omitted. Built-in replication sends those rows, and an operator's skip gives them up.
func (e *Editor) mayLackPartitionRows(change *schema.TableChange) bool {
	if change.After == nil || change.Parent != nil || !slices.ContainsFunc(change.Partitions, func(partition schema.Partition) bool {
		return partition.FormerName == (schema.TableName{})
	}) {
		return false
	}
	_, isAdopted := e.Sequencer.ListAdopted()[e.Header.PrepareLSN]
	return !isAdopted && !slices.ContainsFunc(e.Sequencer.GetState().Skipped, func(skipped order.SkippedPrepare) bool { return skipped.LSN == e.Header.PrepareLSN })
}

// requirePreparedChanges checks the changes of a verdict. The prepared transaction lacks one if it was
// skipped, if version 1 logged it, or if the slice was different at that time.
func (e *Editor) requirePreparedChanges(changes []*schema.TableChange) error {
	for _, change := range changes {
		if !change.AffectsRows() && !e.mayLackPartitionRows(change) {
			continue
		}
		var isPrepared bool
		err := e.tx.GetConnection().RunWithTimeout(func(ctx context.Context) (err error) {
			if change.AffectsRows() {
				isPrepared, err = e.tx.GetConnection().Store.HasPreparedChange(ctx, e.Header.PrepareLSN, e.Header.GID, change)
			} else {
				isPrepared, err = e.tx.GetConnection().Store.HasAnyPreparedChange(ctx, e.Header.PrepareLSN)
			}
			return err
		})
		if err != nil {
			return err
		}
		if !isPrepared {
			return e.tx.RequireCopy(entry.CopyRequired{
				Table: change.After.Table.Name, Reason: "a transaction was prepared without its schema change", Mode: entry.CopyModePause,
			})
		}
	}
	return nil
}
