package apply

import (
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
	statements, err := e.store.ID.ListPendingStatements(e.sessionContext, e.store.Conn)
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
		if isPending, err := store.TakePendingStatement(e.sessionContext, e.store.Conn, pending); !isPending {
			return err
		}
		return e.runSQL("DROP INDEX IF EXISTS "+pending.IndexName, sqlconn.CodeInsufficientPrivilege)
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
	if isPending, err := store.TakePendingStatement(e.sessionContext, e.store.Conn, pending); !isPending {
		return err
	}
	index, isValid, err := store.FindPendingIndex(e.sessionContext, e.store.Conn, pending)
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
	if change.After == nil || change.IsRenamed() { // that locks the table anyway, and may move the index
		return e.runSQL("DROP INDEX " + pending.IndexName)
	}
	name := ddl.FormatSuffixedName("pgfanout", "canceled", index)
	if err = e.runSQL("ALTER INDEX " + pending.IndexName + " RENAME TO " + pg.QuoteIdentifier(name)); err != nil {
		return err
	}
	name = pg.QuoteIdentifier(change.Before.Table.Name.Namespace, name)
	return e.store.AddPendingStatement(e.sessionContext, name, ddl.GetConcurrentDropSQL(name))
}
