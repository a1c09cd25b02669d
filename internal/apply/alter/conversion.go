package alter

import (
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

const manualConversionRemedy = "run the publisher's ALTER TABLE on the subscriber, after the earlier statements of its transaction on the table, " +
	"and in the same time zone if it depends on the publisher's TimeZone"

// convertLosslessly converts the columns whose values the new type preserves, and notes whether others remain.
// It follows the removal of rows.
func (e columnEditor) convertLosslessly(change *schema.TableChange, changed *changedTable) error {
	err := e.runOptional(func(g *ddl.Generator) { g.ConvertLosslessly(change) })
	if err == nil {
		err = e.readCatalog()
	}
	changed.needsConversion = err == nil && e.mode != config.SchemaChangesNone && len(e.catalog.ListConversions(change)) > 0
	return err
}

// finishConversions follows the other changes of a message. Until then a foreign key finds the rows that it
// references, and only then are all partitions of a rewritten hierarchy empty.
func (e columnEditor) finishConversions(changes []*schema.TableChange) (err error) {
	for _, change := range changes {
		if changed := e.schema.changedTables[change.GetTableOID()]; err == nil && changed != nil && changed.tableRewrite != nil {
			err = columnEditor{e.selectChanges(change)}.startTableRewrite(change, changed)
		}
	}
	for _, change := range changes {
		if changed := e.schema.changedTables[change.GetTableOID()]; err == nil && changed != nil && change.Rows == schema.RowsCopied &&
			(changed.needsConversion || e.header.Kind == entry.Copy && hasDroppedKey(change)) {
			err = columnEditor{e.selectChanges(change)}.emptyBeforeCopy(change)
		}
	}
	for _, change := range changes {
		if changed := e.schema.changedTables[change.GetTableOID()]; err == nil && changed != nil && changed.needsConversion {
			err = columnEditor{e.selectChanges(change)}.convertRemainingColumns(change)
		}
	}
	return err
}

// dropReplacedConstraints follows finishConversions.
func (e columnEditor) dropReplacedConstraints(constraints []ddl.ConvertedConstraint) error {
	e.catalog = nil
	for _, constraint := range constraints {
		if err := e.readCatalog(); err != nil {
			return err
		}
		isReplaced, err := e.catalog.IsReplaced(e.SessionContext, e.Store.Conn, constraint)
		if isReplaced && err == nil {
			err = e.runOptional(func(g *ddl.Generator) { g.DropReplacedConstraint(constraint) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// hasDroppedKey reports whether a copy cannot match the existing rows by the key that they had.
func hasDroppedKey(change *schema.TableChange) bool {
	return change.Before != nil && slices.ContainsFunc(change.Before.Table.ListKeyNumbers(), func(number int16) bool { return slices.Contains(change.DroppedColumns, number) })
}

// emptyBeforeCopy deletes the rows of a table without local values. It saves them all, because the copy cannot tell which of them it restores.
func (e columnEditor) emptyBeforeCopy(change *schema.TableChange) error {
	table, err := e.readTable(change)
	if err != nil || !change.IsFullyPublished || table.HasLocalValues(change) {
		return err
	}
	triggers, err := e.readTriggers(change, table)
	if err != nil {
		return err
	}
	if triggers.StartSQL != "" {
		if hasRows, err := e.hasMatchingRows(table, "true"); !hasRows {
			return err
		}
		return newTriggerError(change, table, "it awaits a copy, and has a new type or key")
	}
	if err = e.saveSelectedRows(table, "true", target.SaveDeleted); err != nil {
		return err
	}
	return e.executeWrite(table, "DELETE FROM "+table.GetSQLName()+" WHERE true")
}

func (e columnEditor) convertRemainingColumns(change *schema.TableChange) error {
	table, err := e.readTable(change)
	if err != nil || e.mode == config.SchemaChangesNone {
		return err
	}
	for _, conversion := range e.catalog.ListConversions(change) {
		if err = e.convertColumn(change, table, conversion); err != nil {
			return e.addTableToRefusal(err)
		}
	}
	if change.Rows != schema.RowsCopied {
		return nil
	}
	return e.recordNewColumns(change, table)
}

// isEmptiedByTransaction reports whether a table had no row when the publisher rewrote it. The changes that have removed
// the subscriber's rows then follow the message, with values of the former type.
func isEmptiedByTransaction(change *schema.TableChange) bool {
	return change.Rows == schema.RowsKept && change.IsFullyPublished && change.Rewrite.FileNode != 0 && !change.HasRemoval(schema.RemovalRewritten)
}

// ownerRepairSQL selects the statements that give the current role the table $1 and its descendants.
var ownerRepairSQL = sqlconn.FormatTreeClause("$1::oid") + `
SELECT coalesce(string_agg(format('ALTER TABLE %s.%I OWNER TO %I', relnamespace::regnamespace, relname, current_user), '; '), '')
FROM pg_class WHERE oid = ANY (ARRAY(TABLE tree)) AND NOT pg_has_role(relowner, 'USAGE')`

// convertColumn performs a conversion that could change values.
func (e columnEditor) convertColumn(change *schema.TableChange, table *ddl.Table, conversion ddl.Conversion) error {
	column := conversion.Column
	var ownerRepair string
	hasRows, err := e.hasRowsIn(column.OwnerOID, column.Owner)
	if err == nil {
		err = e.Store.Conn.QueryRow(e.SessionContext, ownerRepairSQL, column.OwnerOID).Scan(&ownerRepair)
	}
	// The other tables of an inheritance tree need not be copied together with this one.
	isInheritanceMember := !table.IsPartition && table.PartitionStrategy == 0 && (table.HasChildren || len(table.Ancestors) > 0)
	switch {
	case err != nil:
		return err
	case ownerRepair != "":
		e.schema.isRepairHarmless = true
		return failure.New(failure.CodeSubscriberSchema, "its type changed to %s, and the applier's role must be owner of the table to replace the values; "+
			"hand the table over, or "+manualConversionRemedy, conversion.FormatType()).WithColumn(column.Name).WithRepairSQL(ownerRepair)
	case !hasRows:
		return e.runRequired(func(g *ddl.Generator) { g.ConvertEmptyColumn(change, conversion) })
	case change.Rows == schema.RowsCopied && !isInheritanceMember && !table.IsKeyColumn(change, conversion.After):
		// The rows must stay, so the column is retired, and the copy fills a new one.
		return e.runRequired(func(g *ddl.Generator) { g.AddColumn(change, conversion.After, nil) })
	case change.Rows == schema.RowsCopied && change.IsFullyPublished && table.HasLocalValues(change):
		return newLostValuesError(change, table, "its type changed to "+conversion.FormatType()).WithColumn(column.Name)
	case isEmptiedByTransaction(change) && column.OwnerOID == table.OID && !isInheritanceMember:
		return e.requestCopy(change, "one transaction has removed its rows and changed the type of a column")
	}
	if err = e.requireWholeHierarchy(column.Owner, ""); err != nil {
		return err
	}
	return failure.New(failure.CodeSubscriberSchema, "its type changed to %s, and %s has rows whose new values are unknown; "+
		manualConversionRemedy, conversion.FormatType(), column.Owner).WithColumn(column.Name)
}

// unreplacedTablesSQL selects the tables at or below $1 that store rows, apart from the tables $2 and their partitions.
const unreplacedTablesSQL = `
WITH RECURSIVE replaced AS MATERIALIZED (SELECT to_regclass(name)::oid FROM unnest($2::text[]) name WHERE to_regclass(name) IS NOT NULL),
tree (member) AS (SELECT $1::oid UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = member
	WHERE member NOT IN (TABLE replaced) OR (SELECT relkind = 'r' FROM pg_class WHERE oid = member))
SELECT oid, format('%s.%I', relnamespace::regnamespace, relname) FROM pg_class WHERE oid = ANY (ARRAY(TABLE tree EXCEPT TABLE replaced)) AND relkind = 'r'`

// requireReplacedRows refuses to convert a column of root if that reaches rows for which the message has no new values,
// such as those of a kept partition.
func (e *ddlRunner) requireReplacedRows(root pg.OID) error {
	var names []string
	for _, change := range e.messageChanges {
		if change.After != nil && change.Parent == nil {
			names = append(names, change.After.Table.Name.Quote())
		}
	}
	rows, _ := e.Store.Conn.Query(e.SessionContext, unreplacedTablesSQL, root, names) // CollectRows returns the error
	tables, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct {
		OID  pg.OID
		Name string
	}])
	if err != nil {
		return err
	}
	for _, table := range tables {
		if hasRows, err := e.hasRowsIn(table.OID, "ONLY "+table.Name); err != nil {
			return err
		} else if hasRows {
			return failure.New(failure.CodeSubscriberSchema, "the type of a column changed, and the subscriber shares that with %s, which has rows whose new values are unknown; "+
				"detach that table, or "+manualConversionRemedy, table.Name)
		}
	}
	return nil
}
