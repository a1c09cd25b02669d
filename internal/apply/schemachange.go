package apply

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// schemaState is what an entryWriter remembers of the entry's SchemaChange messages.
type schemaState struct {
	subscription *config.Subscription
	// changedTables is indexed by the publisher's OID. Only the entry's transaction sees their definitions.
	changedTables map[pg.OID]*changedTable
	messageTables map[schema.TableName]bool // those of the current message
	// tablesByName has the last of changedTables that has had each name.
	tablesByName map[schema.TableName]*changedTable
}

// changedTable is a table whose constraints and indexes follow the entry's rows, as they may have on the publisher.
type changedTable struct {
	// change has the first Before, or none if the entry has created the table, and the last After.
	change schema.TableChange
	// isEditable is false for a table that the subscriber lacks or that is not the subscription's.
	isEditable bool
	// addedColumns lists the numbers of the columns that the entry has added since its last row.
	addedColumns []int16
	// relaxedColumns lists the numbers of the columns that are nullable until the end of the entry.
	relaxedColumns []int16
	refill         *refill // nil unless inserts are being staged
}

// setBaseline selects the constraints to add: all for a table that the entry creates, the keys for one that an
// earlier table has left, and none for one that the subscriber's owner has provided.
func (c *changedTable) setBaseline(existing *ddl.Table, change *schema.TableChange) {
	switch {
	case existing == nil:
		c.change.Before = nil
	case change.Before != nil || c.isEditable:
	case existing.IsReplicated && existing.Records[change.GetTableOID()] == nil:
		c.change.Before = &schema.SliceTable{Table: change.After.Table, Definition: &schema.Definition{}}
	default:
		c.change.Before = change.After
	}
}

// queryTransaction calls run after all earlier changes of the entry. Meanwhile the control connection is that
// of the entry's transaction.
func (w *entryWriter) queryTransaction(run func() error) error {
	if err := w.sendPart(); err != nil {
		return err
	}
	queued := w.queued
	if err := w.sendAndAwait(func() {}); err != nil {
		return err
	}
	w.isPartSent = false
	w.sent = queued
	w.activity.awaitCount.Add(1)
	defer w.activity.awaitCount.Add(-1)
	return w.writer.Conn.Borrow(w.sessionContext, func(conn *pgx.Conn) error {
		original := w.controlConnection
		defer func() { w.controlConnection = original }()
		w.controlConnection = new(*original)
		w.store = new(*original.store)
		w.store.Conn = conn
		return run()
	})
}

func (w *entryWriter) applySchemaChange(message entry.Message) error {
	parsed, err := entry.ParseSchemaChange(message)
	if err != nil {
		return err
	}
	changes := make([]*schema.TableChange, len(parsed))
	w.schema.messageTables = map[schema.TableName]bool{}
	for index, change := range parsed {
		changes[index] = &parsed[index]
		w.schema.messageTables[cmp.Or(change.After, change.Before).Table.Name] = true
	}
	if w.writer == nil || len(changes) == 1 && changes[0].AddedValue != nil {
		w.discardModels(changes...)
	}
	switch {
	case w.header.Kind == entry.CommitPrepared:
		return w.requirePreparedChanges(changes)
	case w.writer == nil:
		return nil
	case w.header.Kind == entry.Prepare:
		err = w.recordPreparedChanges(changes)
	}
	for _, change := range changes {
		if err == nil {
			err = w.finishRefill(w.schema.changedTables[change.GetTableOID()])
		}
	}
	if err != nil {
		return err
	}
	if len(changes) == 1 && changes[0].AddedValue != nil {
		return w.applyAddedColumn(changes[0])
	}
	if len(changes) != 1 || !changes[0].HasRemoval(schema.RemovalTruncated) {
		// The message starts a transaction. In a Copy entry, the deferred checks of earlier ones use the old names.
		w.partPlanner.FinishTransaction(w.part)
	}
	err = w.queryTransaction(func() error { return newSchemaEditor(w, changes...).applyChanges() })
	if !sqlconn.HasErrorCode(err, sqlconn.CodeLockNotAvailable) {
		return err
	}
	// Renaming a schema on the publisher does not wait for a prepared transaction, but moving its tables does.
	for _, change := range changes {
		if change.Before != nil && change.After != nil && change.Rows == schema.RowsKept && change.Before.Table.Name.Namespace != change.After.Table.Name.Namespace {
			return w.requestCopy(change, "its schema was renamed while a prepared transaction had locked it")
		}
		if change.HasRemoval(schema.RemovalDetached) {
			return w.requestCopy(change, "a partition was detached while a prepared transaction had locked it on the subscriber")
		}
	}
	return err
}

// discardModels forgets the tables of changes, and those whose names they take.
func (w *entryWriter) discardModels(changes ...*schema.TableChange) {
	isChanged := map[pg.OID]bool{}
	isTaken := map[schema.TableName]bool{}
	for _, change := range changes {
		isChanged[change.GetTableOID()] = true
		isTaken[cmp.Or(change.After, change.Before).Table.Name] = true
	}
	w.tables.discardModels(func(source *schema.Table) bool { return isChanged[source.OID] || isTaken[source.Name] })
}

// trackChange returns the changedTable of a change that has an After.
func (s *schemaState) trackChange(change *schema.TableChange) *changedTable {
	if s.changedTables == nil {
		s.changedTables = map[pg.OID]*changedTable{}
		s.tablesByName = map[schema.TableName]*changedTable{}
	}
	changed := s.changedTables[change.GetTableOID()]
	if changed == nil {
		changed = &changedTable{change: *change}
		s.changedTables[change.GetTableOID()] = changed
	}
	changed.change.After = change.After
	return changed
}

// assignName makes changed the source of the constraints for the subscriber's table of change's new name. In a Copy
// entry, that table can have been created for a publisher's table that was dropped since; it then needs all constraints.
func (s *schemaState) assignName(changed *changedTable, change *schema.TableChange) {
	name := change.After.Table.Name
	if previous := s.tablesByName[name]; previous != nil && previous.change.Before == nil && change.Before == nil {
		changed.change.Before = nil
	}
	s.tablesByName[name] = changed
}

// isNameReused reports whether a later table of the entry has taken the last name of changed.
func (s *schemaState) isNameReused(changed *changedTable) bool {
	last := s.tablesByName[changed.change.After.Table.Name]
	return last != nil && last != changed
}

// finishSchemaChanges follows the entry's last row.
func (w *entryWriter) finishSchemaChanges() error {
	for _, oid := range slices.Sorted(maps.Keys(w.schema.changedTables)) {
		changed := w.schema.changedTables[oid]
		err := w.finishRefill(changed)
		if err == nil && changed.isEditable && !w.schema.isNameReused(changed) {
			err = w.queryTransaction(func() error { return newSchemaEditor(w, &changed.change).addConstraints(changed) })
		}
		if err != nil {
			return err
		}
		w.discardModels(&changed.change)
	}
	return nil
}

// requestCopy holds the stream before the current entry until a table is copied.
func (w *entryWriter) requestCopy(change *schema.TableChange, reason string) error {
	name := change.After.Table.Name
	if !change.IsFullyPublished {
		return failure.NewUnsafeCopy(reason).WithTable(name)
	}
	return w.recordPendingCopy(entry.CopyRequired{Table: name, Reason: reason, Mode: entry.CopyModeHold})
}

// recordPreparedChanges precedes the PREPARE, and removes the records of the transactions that have ended.
func (w *entryWriter) recordPreparedChanges(changes []*schema.TableChange) error {
	batch := &pgx.Batch{}
	if w.schema.changedTables == nil {
		batch.Queue("DELETE FROM pgfanout.prepared_changes WHERE subscription_id = $1 AND gid NOT IN (SELECT gid FROM pg_prepared_xacts)", w.store.ID)
	}
	for _, change := range changes {
		batch.Queue("INSERT INTO pgfanout.prepared_changes VALUES ($1, $2, $3, $4, $5)",
			w.store.ID, int64(w.header.LSN), w.header.GID, change.GetTableOID(), change.Rows)
	}
	return w.runWithTimeout(func(ctx context.Context) error { return w.store.Conn.SendBatch(ctx, batch).Close() })
}

// requirePreparedChanges checks the changes of a verdict. The prepared transaction lacks one if it was
// skipped, if version 1 logged it, or if the slice was different at that time.
func (w *entryWriter) requirePreparedChanges(changes []*schema.TableChange) error {
	const query = `SELECT EXISTS (SELECT FROM pgfanout.prepared_changes
		WHERE subscription_id = $1 AND prepare_lsn = $2 AND gid = $3 AND publisher_oid = $4 AND row_source = $5)`
	for _, change := range changes {
		if !change.AffectsRows() {
			continue
		}
		var isPrepared bool
		err := w.runWithTimeout(func(ctx context.Context) error {
			return w.store.Conn.QueryRow(ctx, query, w.store.ID, int64(w.header.PrepareLSN), w.header.GID, change.GetTableOID(), change.Rows).Scan(&isPrepared)
		})
		if err != nil {
			return err
		}
		if !isPrepared {
			return w.recordPendingCopy(entry.CopyRequired{
				Table: change.After.Table.Name, Reason: "a transaction was prepared without its schema change", Mode: entry.CopyModeHold,
			})
		}
	}
	return nil
}
