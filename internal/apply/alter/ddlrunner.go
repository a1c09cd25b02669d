package alter

import (
	"context"
	"log/slog"
	"maps"
	"slices"

	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

// ddlRunner reads the subscriber's catalog for some changes and runs their statements, within
// Transaction.RunQueries. The editors that embed it decide which statements run.
type ddlRunner struct {
	*connection.Control // that of the entry's transaction
	// outerConnection is outside the entry's transaction, so its statements commit at once.
	outerConnection   *connection.Control
	header            *entry.Header
	info              *protocol.StreamInfo
	schema            *schemaState
	logger            *slog.Logger
	mode              config.SchemaChanges
	isInDoubt         bool                  // the publisher may roll back the entry
	messageChanges    []*schema.TableChange // unaffected by selectChanges
	intersectedTables []pg.OID              // see entry.CopyStart
	sliceRemovals     []entry.SliceRemoval  // likewise

	discardModels     func(...*schema.TableChange)
	recordPendingCopy func(entry.CopyRequired) error
	getSettings       func() order.Settings
	listUnresolved    func() []pg.LSN // the Prepare entries below the position that await their verdicts
	listSliceTables   func() ([]protocol.TableOrigins, error)
	listTargets       func(context.Context, pg.LSN, ...[]byte) (map[schema.TableName]bool, error)
	listCopiedChanges func() ([]*schema.TableChange, error) // only for a Copy entry

	changes []*schema.TableChange
	catalog *ddl.Catalog // of changes; nil after a statement
	// typeStatements holds those of renameTypes, with which a script that repeats later statements must start.
	typeStatements []ddl.Statement
	// executedStatements holds those that this runner has run successfully.
	executedStatements []ddl.Statement
}

func newDDLRunner(e *Editor, changes ...*schema.TableChange) *ddlRunner {
	return &ddlRunner{
		intersectedTables: e.Copy.IntersectedTables, sliceRemovals: e.Copy.SliceRemovals,
		Control: e.tx.GetConnection(), outerConnection: e.Tables.Control,
		header: e.Header, info: e.Info, schema: &e.schema, logger: e.Logger, mode: e.schema.subscription.GetSchemaChanges(),
		discardModels: e.discardModels, recordPendingCopy: e.tx.RequireCopy, getSettings: e.Sequencer.GetSettings, listTargets: e.listTargets,
		listCopiedChanges: e.listCopiedChanges,
		listUnresolved: func() []pg.LSN {
			state := e.Sequencer.GetState()
			lsns := append(state.ListUnresolved(), state.Preempted...)
			for _, skipped := range state.Skipped {
				lsns = append(lsns, skipped.LSN)
			}
			return slices.AppendSeq(lsns, maps.Keys(e.Sequencer.ListAdopted()))
		},
		listSliceTables: func() ([]protocol.TableOrigins, error) {
			return e.Relay.GetClient().GetOrigins(e.tx.GetConnection().SessionContext, e.tx.GetConnection().SubscriptionName)
		},
		changes: changes, messageChanges: changes, isInDoubt: e.Header.Kind == entry.Prepare && !e.Sequencer.IsCommitDue(e.Header.LSN),
	}
}

// selectChanges returns a runner whose catalog has only the objects of changes.
func (e *ddlRunner) selectChanges(changes ...*schema.TableChange) *ddlRunner {
	selected := *e
	selected.changes = changes
	selected.catalog = nil
	selected.executedStatements = nil
	return &selected
}

// requestCopy holds the stream before the current entry until a table is copied.
func (e *ddlRunner) requestCopy(change *schema.TableChange, reason string) error {
	name := change.After.Table.Name
	if e.isInDoubt { // the entry would follow the copy, and need another
		return failure.New(failure.CodeSubscriberSchema, "it is copied once the transaction has committed, because %s", reason).WithTable(name)
	}
	if !change.IsFullyPublished {
		return failure.NewUnsafeCopy(reason).WithTable(name)
	}
	return e.recordPendingCopy(entry.CopyRequired{Table: name, Reason: reason, Mode: entry.CopyModePause})
}

// readPartitions returns the subscriber's tables that have the names of partitions and of their parents.
func (e *ddlRunner) readPartitions(partitions []schema.Partition) (map[schema.TableName]*ddl.Table, error) {
	selected := e.selectChanges(&schema.TableChange{Partitions: partitions})
	if err := selected.readCatalog(); err != nil {
		return nil, err
	}
	return selected.catalog.Tables, nil
}

// readTables returns those of the named tables that the subscriber has.
func (e *ddlRunner) readTables(names ...schema.TableName) (map[schema.TableName]*ddl.Table, error) {
	partitions := make([]schema.Partition, len(names))
	for index, name := range names {
		partitions[index].Name = name
	}
	return e.readPartitions(partitions)
}

// readTable returns the subscriber's table of the change's new name, or nil.
func (e *ddlRunner) readTable(change *schema.TableChange) (*ddl.Table, error) {
	if err := e.readCatalog(); err != nil {
		return nil, err
	}
	return e.catalog.Tables[change.After.Table.Name], nil
}

func (e *ddlRunner) readCatalog() error {
	if e.catalog != nil {
		return nil
	}
	catalog, err := ddl.ReadCatalog(e.SessionContext, e.Store.Conn, e.changes...)
	if err != nil {
		return err
	}
	var oids []pg.OID
	for _, table := range catalog.Tables {
		oids = append(oids, table.OID)
	}
	ownerships, err := e.Store.ReadOwnerships(e.SessionContext, store.ClassRelation, oids...)
	if err != nil {
		return err
	}
	records, err := e.Store.ReadTableRecords(e.SessionContext, oids...)
	for _, table := range catalog.Tables {
		table.IsReplicated = records[table.OID].IsReplicated
		table.Records = records[table.OID].Columns
		table.Ownership = ownerships[table.OID]
	}
	e.catalog = catalog
	if err != nil {
		return err
	}
	if err = e.readColumnHistories(catalog); err != nil {
		return err
	}
	return e.bindTypes(catalog)
}

func (e *ddlRunner) readDescendants(table pg.OID) (map[schema.TableName]ddl.Descendant, error) {
	return ddl.ReadDescendants(e.SessionContext, e.Store.Conn, table)
}

func (e *ddlRunner) keepsPartitions() bool {
	return e.schema.subscription.GetRemovedPartitions() == config.RemovedPartitionsKeep
}

func (e *ddlRunner) isCopyRequested(name schema.TableName) bool {
	return slices.ContainsFunc(e.getSettings().CopyTables, func(pending entry.PendingCopy) bool { return pending.Table == name && pending.IsRequested })
}

// isOwnershipGranted reports whether an operator has started the copy into the subscriber's table of a name.
func (e *ddlRunner) isOwnershipGranted(name schema.TableName) bool {
	return e.getSettings().Generation == 0 || e.isCopyRequested(name)
}
