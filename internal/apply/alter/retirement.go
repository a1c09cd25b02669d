package alter

import (
	"fmt"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/copier"
	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// A table that returns to the slice stays retired until its copy, which refuses it if a row is newer than the
// retirement. The applier's own DDL can produce such rows meanwhile: it attaches partitions, and moves and rewrites rows.

// retireTable records that all present rows of a table are the publisher's, and no later one is. finishRetirements must follow.
func (e tableClaimer) retireTable(table *ddl.Table, publisherOID pg.OID) error {
	table.Ownership = store.Ownership{State: store.ObjectRetired, PublisherOID: publisherOID}
	e.schema.hasRetiredTable = true
	return e.Store.RetireTable(e.SessionContext, table.OID, publisherOID)
}

// retireDepartedTable retires the table of a change that leaves the slice. One that is still retired has not been copied since its last slice removal.
func (e tableClaimer) retireDepartedTable(table *ddl.Table, change *schema.TableChange) error {
	if table.Ownership.State == store.ObjectRetired {
		return nil
	}
	if err := e.retireTable(table, change.GetTableOID()); err != nil || !change.StillExists {
		return err
	}
	if err := e.trackUnappliedChange(table, change.GetTableOID()); err != nil {
		return err
	}
	return e.Store.AddSliceRemoval(e.SessionContext, table.OID, store.SliceRemoval{Version: change.Before})
}

func (e tableClaimer) finishRetirements() error {
	if !e.schema.hasRetiredTable {
		return nil
	}
	return e.Store.RecordRetirementWriters(e.SessionContext)
}

// checkReturningTables examines the subscription's tables that enter the slice again and await a copy, and their parents. It records
// what that needs of those that leave. The results are for followMissedColumns.
func (e tableClaimer) checkReturningTables() (missedChanges []*missedChange, err error) {
	listEarlierTargets := sync.OnceValues(func() (map[schema.TableName]bool, error) { return e.listTargets(e.SessionContext, 0) })
	for _, change := range e.changes {
		if change.After == nil {
			if err := columnEditor(e).recordLastExpressions(change); err != nil {
				return nil, err
			}
		}
		isPublishedParent := change.Parent != nil && change.Parent.IsPublished
		if change.Before != nil || change.Rows != schema.RowsCopied && !isPublishedParent || e.getSettings().Generation == 0 {
			continue
		}
		table, err := e.readTable(change)
		if err == nil && !isPublishedParent {
			err = columnEditor(e).requireNoRenameInTree(change, table)
		}
		if err == nil {
			var missed *missedChange
			if missed, err = columnEditor(e).readRelativeChange(change, table); missed != nil {
				missedChanges = append(missedChanges, missed)
			}
		}
		if err == nil && !isPublishedParent && table.Follows(change.GetTableOID()) && table.IsPartition && table.Ownership.State == store.ObjectRetired {
			err = columnEditor(e).relaxFormerRootColumns(change, table)
		}
		if err != nil {
			return nil, err
		} else if !table.Follows(change.GetTableOID()) || !table.IsReplicated && !isPublishedParent {
			continue
		}
		if !isPublishedParent {
			if err = e.checkReturningTable(change, table, listEarlierTargets); err != nil {
				return nil, err
			}
		}
		missed, err := e.readMissedChange(change, table)
		if err == nil && missed != nil && !isPublishedParent {
			err = e.dropMissedConstraints(change, missed, table)
		}
		if err != nil {
			return nil, err
		} else if missed != nil && ddl.HasMissedColumnChange(missed.TableChange) {
			missedChanges = append(missedChanges, missed)
		}
	}
	return missedChanges, nil
}

// checkReturningTable retires a table that has missed its retirement, and refuses one whose copy would overwrite a subscriber-only column.
func (e tableClaimer) checkReturningTable(change *schema.TableChange, table *ddl.Table, listEarlierTargets func() (map[schema.TableName]bool, error)) (err error) {
	hasMissed, records := table.Ownership.IsOwned() && e.hasMissedRetirement(change, table), e.Store
	// Release 0.2.0 recorded neither the publisher's OID nor a retirement.
	if !hasMissed && table.Ownership == (store.Ownership{State: store.ObjectProvided}) {
		if hasMissed, err = e.wasOutsideSlice(table, listEarlierTargets); err != nil {
			return err
		}
		records = e.outerConnection.Store // a Copy entry chooses its guards by the committed records
	}
	if hasMissed {
		table.Ownership = store.Ownership{State: store.ObjectRetired, PublisherOID: change.GetTableOID()}
		if err = records.RetireTableAtUnknownTime(e.SessionContext, table.OID, change.GetTableOID()); err != nil {
			return err
		}
	}
	return columnEditor(e).requireNoOverwrittenColumn(change)
}

// dropMissedConstraints takes the result of readMissedChange for change.
func (e tableClaimer) dropMissedConstraints(change *schema.TableChange, missed *missedChange, table *ddl.Table) (err error) {
	if missed.Before.Definition == nil || missed.After.Definition == nil {
		return nil
	}
	runner := e.selectChanges(change)
	generate := func(g *ddl.Generator) {
		g.DropMissedConstraints(missed.TableChange, missed.hasSameAncestors && table.IsPartition)
	}
	if generator, err := runner.generateStatements(generate); err != nil || generator.Statements == nil {
		return err
	}
	if hasRows, err := e.hasLaterRows(table.OID); hasRows || err != nil { // the subscriber may be using it
		return err
	}
	if err = runner.runOptional(generate); err != nil || runner.executedStatements == nil {
		return err
	}
	e.discardModels(change)
	e.catalog = nil
	return e.readCatalog()
}

// hasMissedRetirement reports whether an entering table that is not retired has been outside the slice, as under an earlier
// release or after a skip. The rows of a table in a partition tree may instead have arrived under another name, and
// a Copy entry also describes tables that have not entered.
func (e tableClaimer) hasMissedRetirement(change *schema.TableChange, table *ddl.Table) bool {
	parent, _ := e.schema.findParent(change.GetTableOID())
	wasMember := slices.ContainsFunc(e.messageChanges, func(other *schema.TableChange) bool {
		return slices.ContainsFunc(other.Removals, func(removal schema.Removal) bool { return removal.OID == change.GetTableOID() })
	})
	return e.header.Kind != entry.Copy && parent == nil && !wasMember && !change.IsPartitioned && !change.HasNewParent && !table.IsPartition
}

// wasOutsideSlice reports whether the slice before the entry had neither a table nor one of its ancestors or descendants.
func (e tableClaimer) wasOutsideSlice(table *ddl.Table, listTargets func() (map[schema.TableName]bool, error)) (bool, error) {
	isTarget, err := listTargets()
	if err != nil || isTarget[table.Name] {
		return false, err
	}
	descendants, err := e.readDescendants(table.OID)
	for name := range isTarget {
		if _, isDescendant := descendants[name]; isDescendant {
			return false, err
		}
	}
	for _, ancestorOID := range table.AncestorOIDs {
		if ancestor, err := tableDetacher(e).readTableByOID(ancestorOID); ancestor == nil || isTarget[ancestor.Name] {
			return false, err
		}
	}
	return err == nil, err
}

// listUnwrittenTables returns the retired tables that await a copy, and that the subscriber has not written.
func (e tableClaimer) listUnwrittenTables() (oids []pg.OID, err error) {
	for _, change := range e.changes {
		if change.After == nil || change.Rows != schema.RowsCopied {
			continue
		}
		table, err := e.readTable(change)
		if err != nil {
			return nil, err
		}
		if table == nil || table.Ownership.State != store.ObjectRetired {
			continue
		}
		if hasRows, err := e.hasLaterRows(table.OID); err != nil {
			return nil, err
		} else if !hasRows {
			oids = append(oids, table.OID)
		}
	}
	return oids, nil
}

// renewRetirements retires those results of listUnwrittenTables again whose rows the message has changed.
func (e tableClaimer) renewRetirements(oids []pg.OID) error {
	for _, oid := range oids {
		// hasLaterRows misses the rows of the current transaction until a later one has ended.
		var mayBeRewritten bool
		if err := e.Store.Conn.QueryRow(e.SessionContext, "SELECT EXISTS (SELECT FROM pg_class WHERE oid = $1 AND relfilenode NOT IN (0, oid) AND age(xmin) <= 0)", oid).Scan(&mayBeRewritten); err != nil {
			return err
		}
		if hasRows, err := e.hasLaterRows(oid); err != nil {
			return err
		} else if !hasRows && !mayBeRewritten {
			continue
		}
		ownerships, err := e.Store.ReadOwnerships(e.SessionContext, store.ClassRelation, oid)
		if err == nil {
			err = e.retireTable(&ddl.Table{OID: oid}, ownerships[oid].PublisherOID)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// requireNoLaterRows refuses a retired table that the subscriber has written since.
func (e tableClaimer) requireNoLaterRows(table *ddl.Table) error {
	// The applier itself can route rows to a retired partition.
	if table.Ownership.State != store.ObjectRetired || table.IsPartition {
		return nil
	}
	if hasRows, err := e.hasLaterRows(table.OID); !hasRows {
		return err
	}
	return copier.NewRetirementGuard(e.Store.ID, table.OID, table.Name).Failure
}

// hasLaterRows returns false for a table that has been dropped.
func (e tableClaimer) hasLaterRows(table pg.OID) (hasRows bool, err error) {
	sql := fmt.Sprintf("SELECT CASE WHEN EXISTS (SELECT FROM pg_class WHERE oid = %d) THEN %s ELSE false END", table, e.Store.ID.GetLaterRowsSQL(table))
	err = e.Store.Conn.QueryRow(e.SessionContext, sql, pgx.QueryExecModeExec).Scan(&hasRows)
	return hasRows, err
}

// saveRetiredRows copies the rows of a table that is about to be reused to a new retired table, unless schema_changes
// is "all". That has no grants, and no policy if the table has row security.
func (e tableNamer) saveRetiredRows(table *ddl.Table) error {
	if !table.IsReplicated {
		return nil
	}
	// The lock releases each prepared transaction that would otherwise commit rows of the former table in this one.
	if err := e.executeSQL("LOCK " + table.GetSQLName() + " IN SHARE MODE"); err != nil {
		return err
	}
	if e.mode == config.SchemaChangesAll {
		return e.ForgetSliceRemoval(table.Ownership.PublisherOID)
	}
	ownership := store.Ownership{State: store.ObjectRetired}
	if e.MayGetPreparedRows[table.Ownership.PublisherOID] {
		ownership.PublisherOID = table.Ownership.PublisherOID
	} else if hasRows, err := e.hasMatchingRows(table, "true"); !hasRows {
		return err
	}
	if sliceRemoval, err := e.Store.ID.ReadSliceRemoval(e.SessionContext, e.Store.Conn, table.OID); sliceRemoval.SavedColumns != nil || err != nil {
		return err
	}
	var name schema.TableName
	// releaseName needs the name with the table's OID.
	for number, occupant := pg.OID(1), "TABLE"; occupant != ""; number++ {
		var err error
		name = ddl.GetRetiredName(table.Name, number)
		if occupant, err = e.findNameOccupant(name); err != nil {
			return err
		}
	}
	owned, err := target.LoadOwner(e.SessionContext, e.Store.Conn, table.Name)
	if owned == nil {
		return err
	}
	creation, protection := "CREATE TABLE "+name.Quote()+" AS TABLE "+table.GetSQLName(), ""
	if table.HasRowSecurity {
		protection = "; ALTER TABLE " + name.Quote() + " ENABLE ROW LEVEL SECURITY"
	}
	err = e.runRequired(func(g *ddl.Generator) {
		g.Statements = []ddl.Statement{{
			SQL: creation + " WITH NO DATA; " + owned.ConfineTransfer(table.Name.Quote(), name, "INSERT INTO "+name.Quote()+" TABLE "+table.GetSQLName()) + protection +
				"; SELECT pgfanout.revoke_grants(" + pg.QuoteLiteral(name.Quote()) + ")",
			ScriptSQL: creation + protection + "; DELETE FROM " + table.GetSQLName(),
		}}
	})
	var savedColumns []string
	for _, column := range table.Columns {
		if table.IsColumnReplicated(&column) {
			savedColumns = append(savedColumns, column.Name)
		}
	}
	if err == nil {
		err = e.Store.AddSliceRemoval(e.SessionContext, table.OID, store.SliceRemoval{SavedColumns: savedColumns})
	}
	if err == nil && ownership.PublisherOID != 0 {
		err = e.Store.AddTables(e.SessionContext, name)
	}
	if err != nil {
		return err
	}
	return e.executeSQL(e.Store.ID.GetOwnershipSQL(store.ClassRelation, name.Quote(), ownership))
}
