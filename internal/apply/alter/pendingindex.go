package alter

import (
	"slices"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/format/schema"
)

// finishPendingStatements takes from the indexBuilder the statements that the changes would invalidate, or whose effect they need.
func (e *ddlRunner) finishPendingStatements() error {
	if e.mode != config.SchemaChangesAll {
		return nil
	}
	statements, err := e.Store.ID.ListPendingStatements(e.SessionContext, e.Store.Conn)
	for index := 0; err == nil && index < len(statements); index++ {
		err = e.finishPendingStatement(statements[index])
	}
	return err
}

func (e *ddlRunner) finishPendingStatement(pending store.PendingStatement) error {
	if err := e.readCatalog(); err != nil {
		return err
	}
	if e.catalog.IsDropDue(pending, e.changes) {
		e.catalog = nil
		if isPending, err := store.TakePendingStatement(e.SessionContext, e.Store.Conn, pending); !isPending {
			return err
		}
		index, _, err := store.FindPendingIndex(e.SessionContext, e.Store.Conn, pending)
		if index == 0 {
			return err
		}
		return e.removeIndex(index)
	}
	for _, change := range e.changes {
		if origin := ddl.FindOutdatedBuild(pending, change); origin != nil {
			return e.cancelBuild(pending, change, *origin)
		}
	}
	return nil
}

// cancelBuild leaves it to the end of the entry to build the successor of origin. It takes no lock that would block a writer.
func (e *ddlRunner) cancelBuild(pending store.PendingStatement, change *schema.TableChange, origin schema.Index) error {
	e.catalog = nil
	if isPending, err := store.TakePendingStatement(e.SessionContext, e.Store.Conn, pending); !isPending {
		return err
	}
	index, isValid, err := store.FindPendingIndex(e.SessionContext, e.Store.Conn, pending)
	if isValid || err != nil {
		return err
	}
	ddl.MarkUnbuilt(change.Before, origin)
	if changed := e.schema.changedTables[change.GetTableOID()]; changed != nil {
		ddl.MarkUnbuilt(changed.change.Before, origin)
	}
	if index == 0 {
		return nil
	}
	return e.removeIndex(index)
}

// removeIndex frees the name of an index, and queues its drop. If the changes drop or move a table of its schema,
// it drops the index at once, because the queued name might not stay valid.
func (e *ddlRunner) removeIndex(index pg.OID) error {
	name, err := e.readTableName(index)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(e.changes, func(change *schema.TableChange) bool {
		return change.Before != nil && change.Before.Table.Name.Namespace == name.Namespace && (change.After == nil || change.After.Table.Name.Namespace != name.Namespace)
	}) {
		return e.runSQL("DROP INDEX "+name.Quote(), sqlconn.CodeInsufficientPrivilege)
	}
	canceledName := ddl.FormatCanceledName(index)
	if err = e.runSQL("ALTER INDEX "+name.Quote()+" RENAME TO "+pg.QuoteIdentifier(canceledName), sqlconn.CodeInsufficientPrivilege); err != nil {
		return err
	}
	name.Name = canceledName
	return e.Store.AddPendingStatement(e.SessionContext, name.Quote(), ddl.GetConcurrentDropSQL(name.Quote()))
}
