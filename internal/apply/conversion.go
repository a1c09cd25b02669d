package apply

import (
	"cmp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

const manualConversionRemedy = "run the publisher's ALTER TABLE on the subscriber, in the same time zone if it depends on the publisher's TimeZone"

// convertLosslessly converts the columns whose values the new type preserves, and notes whether others remain.
// It follows the removal of rows.
func (e *schemaEditor) convertLosslessly(change *schema.TableChange, changed *changedTable) error {
	err := e.runOptional(func(g *ddl.Generator) { g.ConvertLosslessly(change) })
	if err == nil {
		err = e.readCatalog()
	}
	changed.needsConversion = err == nil && e.mode != config.SchemaChangesNone && len(e.catalog.ListConversions(change)) > 0
	return err
}

// finishConversions follows the other changes of a message. Until then a foreign key finds the rows that it
// references, and only then are all partitions of a rewritten hierarchy empty.
func (e *schemaEditor) finishConversions(changes []*schema.TableChange) (err error) {
	for _, change := range changes {
		if changed := e.schema.changedTables[change.GetTableOID()]; err == nil && changed != nil && changed.refill != nil {
			err = e.selectChanges(change).startRefill(change, changed)
		}
	}
	for _, change := range changes {
		if changed := e.schema.changedTables[change.GetTableOID()]; err == nil && changed != nil && change.Rows == schema.RowsCopied &&
			(changed.needsConversion || e.header.Kind == entry.Copy && hasDroppedKey(change)) {
			err = e.selectChanges(change).emptyBeforeCopy(change)
		}
	}
	for _, change := range changes {
		if changed := e.schema.changedTables[change.GetTableOID()]; err == nil && changed != nil && changed.needsConversion {
			err = e.selectChanges(change).convertRemainingColumns(change)
		}
	}
	return err
}

// hasDroppedKey reports whether a copy cannot match the existing rows by the key that they had.
func hasDroppedKey(change *schema.TableChange) bool {
	return change.Before != nil && slices.ContainsFunc(change.Before.Table.ListKeyNumbers(), func(number int16) bool { return slices.Contains(change.DroppedColumns, number) })
}

// emptyBeforeCopy deletes the rows of a table if its copy restores everything that they hold.
func (e *schemaEditor) emptyBeforeCopy(change *schema.TableChange) error {
	table, err := e.readTable(change)
	if err != nil || !change.IsFullyPublished || table.HasLocalValues(change) {
		return err
	}
	return e.executeSQL("DELETE FROM " + table.GetSQLName())
}

func (e *schemaEditor) convertRemainingColumns(change *schema.TableChange) error {
	table, err := e.readTable(change)
	if err != nil || e.mode == config.SchemaChangesNone {
		return err
	}
	for _, conversion := range e.catalog.ListConversions(change) {
		if err = e.convertColumn(change, table, conversion); err != nil {
			return e.addTableToRefusal(err)
		}
	}
	return nil
}

// ownerRepairSQL selects the statements that give the current role the table $1 and its descendants.
const ownerRepairSQL = `
WITH RECURSIVE tree (member) AS (SELECT $1::oid UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = member)
SELECT coalesce(string_agg(format('ALTER TABLE %s.%I OWNER TO %I', relnamespace::regnamespace, relname, current_user), '; '), '')
FROM pg_class WHERE oid = ANY (ARRAY(TABLE tree)) AND NOT pg_has_role(relowner, 'USAGE')`

// convertColumn performs a conversion that could change values.
func (e *schemaEditor) convertColumn(change *schema.TableChange, table *ddl.Table, conversion ddl.Conversion) error {
	column := conversion.Column
	var ownerRepair string
	var hasRows bool
	err := e.store.Conn.QueryRow(e.sessionContext, "SELECT ("+ownerRepairSQL+"), EXISTS (SELECT FROM "+column.Owner+")", pgx.QueryExecModeDescribeExec, column.OwnerOID).
		Scan(&ownerRepair, &hasRows)
	switch {
	case err != nil:
		return err
	case ownerRepair != "":
		return failure.New(failure.CodeSubscriberSchema, "its type changed to %s, and the applier's role must be owner of the table to replace the values; "+
			"hand the table over, or "+manualConversionRemedy, conversion.FormatType()).WithColumn(column.Name).WithRepairSQL(ownerRepair)
	case !hasRows:
		return e.runRequired(func(g *ddl.Generator) { g.ConvertEmptyColumn(change, conversion) })
	case change.Rows == schema.RowsCopied && len(table.Ancestors) == 0 && (table.PartitionStrategy != 0 || !table.HasChildren) && !table.IsKeyColumn(change, conversion.After):
		return e.replaceColumn(change, table, conversion.After)
	}
	if err = e.requireWholeHierarchy(column.Owner); err != nil {
		return err
	}
	return failure.New(failure.CodeSubscriberSchema, "its type changed to %s, and %s has rows whose new values are unknown; "+
		manualConversionRemedy, conversion.FormatType(), column.Owner).WithColumn(column.Name)
}

// replaceColumn retires a column and adds another for a copy to fill, in a table whose rows must stay.
func (e *schemaEditor) replaceColumn(change *schema.TableChange, previous *ddl.Table, after schema.Column) error {
	if err := e.runRequired(func(g *ddl.Generator) { g.AddColumn(change, after, nil) }); err != nil {
		return err
	}
	table, err := e.readTable(change)
	if err == nil {
		err = e.store.AddCreatedColumns(e.sessionContext, table.OID, previous.GetLastColumnNumber(), table.GetLastColumnNumber())
	}
	if err != nil {
		return err
	}
	return e.executeSQL(e.store.ID.GetColumnNumbersSQL(table.OID, change.GetTableOID(), store.ColumnNumbers{after.Number: table.GetLastColumnNumber()}))
}

// explainRefusal is describeRefusal for the failure of one statement. If objects of the subscriber's own prevent that,
// it rolls back the entry, and returns a failure whose repair SQL creates them anew.
func (e *schemaEditor) explainRefusal(err error, refused ddl.Statement, statements []ddl.Statement) error {
	if !isRefusal(err) || refused.Subject.Relation == 0 || sqlconn.HasErrorCode(err, sqlconn.CodeInsufficientPrivilege) {
		return describeRefusal(err, statements)
	}
	if err := e.executeSQL("ROLLBACK"); err != nil {
		return err
	}
	dependents, readErr := ddl.ReadDependents(e.sessionContext, e.store.Conn, refused.Subject, sqlconn.GetErrorCode(err))
	if len(dependents) == 0 {
		return cmp.Or(readErr, describeRefusal(err, statements))
	}
	descriptions := make([]string, len(dependents))
	for index, dependent := range dependents {
		descriptions[index] = dependent.Description
	}
	return failure.New(failure.CodeSubscriberSchema, "the subscriber refused a schema change: %s; drop and create again: %s", describeCause(err), strings.Join(descriptions, ", ")).
		WithRepairSQL(ddl.FormatRebuildScript(dependents, slices.Concat(e.typeStatements, statements)))
}
