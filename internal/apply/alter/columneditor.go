package alter

import (
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// columnEditor renames, converts and records the columns of a table.
type columnEditor struct{ *ddlRunner }

// nameColumns retires the columns that have left the slice, gives the others their new names, and adds the new ones.
// It precedes the removal of rows, whose bounds use those names.
func (e columnEditor) nameColumns(change *schema.TableChange, changed *changedTable) error {
	if err := e.requireNoReplacedColumn(change); err != nil {
		return err
	}
	table, err := e.readTable(change)
	if err == nil {
		err = e.updateRetention(change, table)
	}
	if err != nil {
		return err
	}
	err = e.runOptional(func(g *ddl.Generator) {
		g.Catalog.StoreID = e.Store.ID
		changed.needsIdentity = g.SuspendIdentity(change) || changed.needsIdentity
		changed.members = append(changed.members, g.SuspendMemberIdentities(change, schema.RowsKept)...)
		g.RetireColumns(change)
		changed.retiredColumns = append(changed.retiredColumns, g.RetiredColumns...)
		e.schema.formerGeneratedColumns = append(e.schema.formerGeneratedColumns, g.FormerGeneratedColumns...)
	})
	if err == nil {
		err = e.requireNoFormerColumnReaders(change, changed.change.Before)
	}
	if err == nil {
		err = e.runOptional(func(g *ddl.Generator) { g.ReleaseInheritedColumns(change) })
	}
	if err == nil {
		err = e.runRequired(func(g *ddl.Generator) { g.RenameColumns(change) })
	}
	if err == nil {
		err = e.requireNoOverwrittenValues(change)
	}
	if err == nil {
		err = e.recordExpressions(change)
	}
	if err == nil {
		err = e.suspendRecreated(change, table)
	}
	if err != nil {
		return err
	}
	if err = e.runOptional(func(g *ddl.Generator) { g.AddColumns(change) }); err != nil || !changed.needsIdentity {
		return err
	}
	return e.runOptional(func(g *ddl.Generator) { g.RestoreIdentityKey(change) })
}

// requireNoReplacedColumn refuses the result of ddl.Table.FindReplacedColumn.
func (e columnEditor) requireNoReplacedColumn(change *schema.TableChange) error {
	table, err := e.readTable(change)
	if err != nil {
		return err
	}
	column, source := table.FindReplacedColumn(change)
	location := ""
	for index := 0; column == nil && index < len(change.Members); index++ {
		member := &change.Members[index]
		if err = e.requireInheritedExpressions(table, member.After, change.After); err != nil && member.Rows == schema.RowsCreated {
			return err
		}
		column, source = table.FindReplacedColumn(member)
		location = " in partition " + member.After.Table.Name.String()
	}
	if column == nil {
		return nil
	}
	remedy, sql := "if that differs, and then confirm it", e.getExpressionConfirmationSQL(column, source)
	if !column.IsGenerated {
		remedy, sql = "on the subscriber, or rename the old column", fmt.Sprintf("ALTER TABLE %s RENAME COLUMN %s TO %s",
			column.Owner, pg.QuoteIdentifier(column.Name), pg.QuoteIdentifier(ddl.FormatSuffixedName(column.Name, "dropped", column.Number)))
	}
	return failure.New(failure.CodeSubscriberSchema, "the publisher has changed its expression%s or replaced it by a generated column, which is not published; "+
		"replace it by one with the same expression %s", location, remedy).
		WithTable(table.Name).WithColumn(column.Name).WithRepairSQL(sql)
}

// requireInheritedExpressions refuses a new partition that would get another expression from table, the counterpart of ancestor.
func (e columnEditor) requireInheritedExpressions(table *ddl.Table, partition, ancestor *schema.SliceTable) error {
	column, source := table.FindOverriddenColumn(partition, ancestor)
	if column == nil {
		return nil
	}
	return failure.New(failure.CodeSubscriberSchema, "it is not published, and has an expression of its own in the publisher's new partition %s; "+
		"create that partition with the same expression, and then confirm it", partition.Table.Name).
		WithTable(table.Name).WithColumn(column.Name).WithRepairSQL(e.getExpressionConfirmationSQL(column, source))
}

// getExpressionConfirmationSQL confirms the expression of source, and its copies in the other partitions that the message changes.
func (e columnEditor) getExpressionConfirmationSQL(column *ddl.Column, source schema.GeneratedColumn) string {
	var statements []string
	for _, change := range e.messageChanges {
		for _, member := range change.ListWithMembers() {
			if member.After == nil || member.After.Definition == nil {
				continue
			}
			for _, other := range member.After.Definition.GeneratedColumns {
				if other.Name == source.Name && other.ExpressionDigest == source.ExpressionDigest {
					statements = append(statements, store.GetExpressionConfirmationSQL(column.OwnerOID, store.SourceExpression{Number: other.Number, OID: other.ExpressionOID}))
				}
			}
		}
	}
	return strings.Join(statements, "; ")
}

// requireNoOverwrittenValues checks the existing columns that a rewrite or a copy is about to fill for the first time.
func (e columnEditor) requireNoOverwrittenValues(change *schema.TableChange) error {
	table, err := e.readTable(change)
	for _, after := range change.After.Table.Columns {
		if err == nil && change.Before != nil && change.IsColumnNew(after.Number) && table.FindColumn(after.Name) != nil {
			_, err = e.checkExistingColumn(change, table, after, true, nil)
		}
	}
	return err
}

// readColumnHistories completes the columns of catalog.
func (e *ddlRunner) readColumnHistories(catalog *ddl.Catalog) error {
	var oids []pg.OID
	for _, table := range catalog.Tables {
		oids = append(append(oids, table.OID), table.AncestorOIDs...)
	}
	histories, err := e.Store.ReadColumnHistories(e.SessionContext, oids)
	for _, table := range catalog.Tables {
		table.HasUnverifiedRecords = histories[store.ColumnID{Table: table.OID}].HasMarker(store.MarkerUnverified)
		table.HasAdoptedRecords = histories[store.ColumnID{Table: table.OID}].HasMarker(store.MarkerAdopted)
		table.ReorderedOIDs = slices.DeleteFunc(append([]pg.OID{table.OID}, table.AncestorOIDs...), func(oid pg.OID) bool {
			return !histories[store.ColumnID{Table: oid}].HasMarker(store.MarkerReordered)
		})
		for index := range table.Columns {
			column := &table.Columns[index]
			column.ColumnHistory = histories[column.GetOwnerColumnID()]
			column.ConfirmedExpressions = histories[store.ColumnID{Table: column.OwnerOID}].ConfirmedExpressions
			column.WasUnlisted = histories[store.ColumnID{Table: table.OID}].HasUnlistedColumn(column.Number)
			column.IsCreatedInOwner = column.IsCreated
			column.IsCreated = histories[store.ColumnID{Table: table.OID, Number: column.Number}].IsCreated
		}
	}
	return err
}

// recordNewColumns records the columns that the change has added, and the table that it has created.
// previous is the subscriber's table before the change, or nil.
func (e columnEditor) recordNewColumns(change *schema.TableChange, previous *ddl.Table) error {
	table, err := e.readTable(change)
	if err == nil && table.GetLastColumnNumber() > previous.GetLastColumnNumber() {
		// The new columns of a partition are the last ones of its root.
		last := table.Columns[len(table.Columns)-1]
		err = e.Store.AddCreatedColumns(e.SessionContext, last.OwnerOID, last.OwnerNumber-(last.Number-previous.GetLastColumnNumber()), last.OwnerNumber)
	}
	if err == nil && table != nil {
		if enums := e.catalog.ListSourceEnums(change); len(enums) > 0 {
			err = e.Store.RecordSourceEnums(e.SessionContext, table.OID, enums)
		}
	}
	if err == nil && table != nil {
		err = e.Store.AddColumnNames(e.SessionContext, table.OID)
	}
	if err != nil || change.Rows == schema.RowsCopied && change.Before == nil {
		return err
	}
	// Such a column counts as created even if an operator has run the statement, so that it hands over no type.
	// A table that was prepared, or has taken the columns of its parent, has needed no statement.
	var newColumns []*ddl.Column
	if change.Before != nil || previous == nil || previous.IsReplicated {
		newColumns = e.catalog.ListColumnsWithNewTypes(change)
	}
	for _, column := range newColumns {
		if err = e.Store.AddCreatedColumns(e.SessionContext, column.OwnerOID, column.OwnerNumber-1, column.OwnerNumber); err != nil {
			return err
		}
	}
	numbers := store.ColumnNumbers{}
	for _, after := range change.After.Table.Columns {
		if column := table.FindColumn(after.Name); column != nil && (change.IsColumnNew(after.Number) || change.Rows == schema.RowsCopied) {
			if previous.LacksUnrecordedColumn(change, after.Number, column) {
				continue
			}
			numbers[after.Number] = column.Number
			if err = e.recordReplacedColumn(change, table, after); err != nil {
				return err
			}
		}
	}
	if change.Before == nil {
		err = e.Store.AddTables(e.SessionContext, table.Name)
	}
	if err != nil || len(numbers) == 0 {
		return err
	}
	return e.executeSQL(e.Store.ID.GetColumnNumbersSQL(table.OID, change.GetTableOID(), numbers))
}

// recordReplacedColumn records the retirement of the former counterpart of after, which repair SQL only renames. Once
// its successor is recorded, it would otherwise count as subscriber-only.
func (e columnEditor) recordReplacedColumn(change *schema.TableChange, table *ddl.Table, after schema.Column) error {
	number := table.Records[change.GetTableOID()][after.Number]
	column := table.FindColumn(ddl.FormatSuffixedName(after.Name, "dropped", number))
	if column == nil || column.Number != number || column.IsDropped {
		return nil
	}
	return e.executeSQL(store.GetFormerColumnSQL(column.OwnerOID, column.OwnerNumber, after.Name, true))
}

// requireNoLocalValues refuses a column that has a value other than NULL and the given ones, which are in text form.
func (e *ddlRunner) requireNoLocalValues(table *ddl.Table, column string, expectedValues []string) error {
	name := pg.QuoteIdentifier(column)
	var literals []string
	for _, value := range expectedValues {
		literals = append(literals, pg.QuoteLiteral(value))
	}
	hasValues, err := e.hasMatchingRows(table, fmt.Sprintf(`%s IS DISTINCT FROM NULL AND concat(%[1]s) COLLATE "C" <> ALL (ARRAY[%s]::text[])`, name, strings.Join(literals, ", ")))
	if !hasValues {
		return err
	}
	local := table.FindColumn(column)
	newName := "local_" + column
	if table.FindColumn(newName) != nil {
		newName = ddl.FormatSuffixedName(column, "local", local.Number)
	}
	return failure.New(failure.CodeSubscriberSchema, "the publisher now has a column of this name, and the subscriber's has values of its own; "+
		"rename that, or set it to NULL if they may be lost").
		WithTable(table.Name).WithColumn(column).
		WithRepairSQL(fmt.Sprintf("ALTER TABLE %s RENAME COLUMN %s TO %s", local.Owner, name, pg.QuoteIdentifier(newName)))
}
