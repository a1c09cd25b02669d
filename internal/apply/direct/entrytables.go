package direct

import (
	"context"

	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/tablecache"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

func (w *entryWriter) GetTable(id schema.TableID) (*target.Table, error) {
	changed := w.editor.FindChangedTable(id)
	if err := w.editor.FinishTableRewrite(changed); err != nil {
		return nil, err
	}
	descriptor := w.tables.Descriptors[w.copy.redirectTable(id)]
	if descriptor == nil {
		return nil, sessionerror.NewUnexpectedMessage("a change of table %x without its descriptor", id)
	}
	if descriptor.IsActive {
		return descriptor.Model, nil
	}
	err := w.sendPart()
	switch {
	case err != nil:
	case changed != nil:
		err = w.RunQueries(func() error {
			if err := w.editor.ActivateChangedTable(descriptor, changed); err != nil {
				return err
			}
			return w.activateTable(descriptor, true)
		})
	case w.hasEarlyLocks || w.editor.IsInChangedTree(descriptor.Source), // another connection could wait for the entry's lock
		w.IsDeparted[descriptor.Source.OID] && w.editor.HasChangedTables(): // or lack its change of a shared type
		err = w.RunQueries(func() error { return w.activateTable(descriptor, true) })
	case w.hasRunTriggers():
		err = w.activateUnderLocks(descriptor, "")
	case w.editor.HasSchemaChange() && w.writer != nil && descriptor.Source.ID == id && (descriptor.Model == nil || !descriptor.IsRecorded && w.header.Kind != entry.Copy):
		err = w.activateUnderLocks(descriptor, descriptor.Source.Name.Name) // DDL on a foreign key also locks its other table
	default:
		err = w.activateTable(descriptor, false)
	}
	return descriptor.Model, err
}

// hasRunTriggers reports whether the entry has written a table whose triggers or defaults can run any statement.
func (w *entryWriter) hasRunTriggers() bool {
	for oid := range w.writtenOIDs {
		if table := w.tables.Tables[oid]; table != nil && table.Descriptors[0].Model.QueryKinds != 0 {
			return true
		}
	}
	return false
}

// activateUnderLocks uses the entry's transaction if that has an exclusive lock, for which another connection could wait.
// Unless tableName is "", only the partition trees of the tables with that unqualified name count.
func (w *entryWriter) activateUnderLocks(descriptor *tablecache.Descriptor, tableName string) error {
	var hasLock bool
	err := w.RunQueries(func() error {
		const query = `SELECT EXISTS (SELECT FROM pg_catalog.pg_lock_status() WHERE pid = pg_catalog.pg_backend_pid() AND locktype = 'relation' AND mode = 'AccessExclusiveLock'
			AND ($1::text = '' OR coalesce(pg_catalog.pg_partition_root(relation)::oid, relation) = ANY (ARRAY(
				SELECT coalesce(pg_catalog.pg_partition_root(oid)::oid, oid) FROM pg_catalog.pg_class WHERE relname = $1::text::name))))`
		if err := w.Store.Conn.QueryRow(w.SessionContext, query, tableName).Scan(&hasLock); !hasLock {
			return err
		}
		w.tables.ProvisionalSources = append(w.tables.ProvisionalSources, descriptor.Source)
		return w.activateTable(descriptor, true)
	})
	if err != nil || hasLock {
		return err
	}
	return w.activateTable(descriptor, false)
}

func (w *entryWriter) activateTable(descriptor *tablecache.Descriptor, isUncommitted bool) error {
	if descriptor.Model == nil {
		model, err := w.loadModel(descriptor.Source, isUncommitted)
		if err != nil {
			return err
		}
		w.tables.AddModel(model, isUncommitted)
	}
	w.tables.ActivateDescriptor(descriptor)
	// A copy records its tables in its own transaction, once it has seen that it may write them.
	if descriptor.IsRecorded || w.header.Kind == entry.Copy {
		return nil
	}
	descriptor.IsRecorded = true
	return w.recordTable(descriptor.Model)
}

func (w *entryWriter) loadModel(source *schema.Table, isUncommitted bool) (model *target.Table, err error) {
	// Another connection would wait for the entry's exclusive lock.
	if locked := w.locked[source.Name]; locked != nil && !isUncommitted {
		return locked.MapDescriptor(source)
	}
	err = w.RunWithTimeout(func(ctx context.Context) error {
		if source, err = w.editor.ResolveRetiredName(ctx, source); err == nil {
			model, err = target.Load(ctx, w.Store.Conn, source)
		}
		return err
	})
	return model, err
}

// recordTable refuses a table that is not the subscription's, and records its columns.
func (w *entryWriter) recordTable(table *target.Table) error {
	if err := w.RequireOriginalTable(table); err != nil {
		return err
	}
	if err := w.editor.RequireNoOverlap(table.Source.Name); err != nil {
		return err
	}
	if err := w.RequireReplaceable(table); err != nil {
		return err
	}
	if err := w.RunWithTimeout(func(ctx context.Context) error { return w.Store.AddTables(ctx, table.Source.Name) }); err != nil {
		return err
	}
	return w.checkColumnNumbers(table)
}
