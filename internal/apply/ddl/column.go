package ddl

import (
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// HasTypeOf reports whether the column has the type and the modifier of the publisher's.
func (c *Column) HasTypeOf(source schema.Column) bool {
	return c.TypeNamespace == source.Type.Namespace && c.TypeName == source.Type.Name && c.TypeModifier == source.TypeModifier
}

func (c *Column) quoteName() string { return pg.QuoteIdentifier(c.Name) }

func isNotNull(version *schema.SliceTable, number int16) bool {
	return version.Definition != nil && slices.Contains(version.Definition.NotNullColumns, number)
}

// findEarlierColumn returns the version of a column in Before, or nil.
func findEarlierColumn(change *schema.TableChange, after schema.Column) *schema.Column {
	if change.IsColumnNew(after.Number) {
		return nil
	}
	return &change.Before.Table.Columns[change.Before.Table.FindColumnByNumber(after.Number)]
}

// findCounterpart returns the column that has received the values of the publisher's, or nil. name counts only without a record.
func (t *Table) findCounterpart(publisherTable pg.OID, number int16, name string) *Column {
	if recorded, isRecorded := t.Records[publisherTable][number]; isRecorded {
		return findElement(t.Columns, func(column Column) bool { return column.Number == recorded })
	}
	return t.FindColumn(name)
}

// hasUnpublishedValues reports whether a column has the values of one that is no longer published.
func hasUnpublishedValues(change *schema.TableChange, table *Table, column *Column) bool {
	numbers := table.Records[change.After.Table.OID]
	return table.IsColumnReplicated(column) &&
		!slices.ContainsFunc(change.After.Table.Columns, func(after schema.Column) bool { return numbers[after.Number] == column.Number })
}

// LacksColumn reports whether a new column must be added, because its name is free or belongs to a retired column.
func (t *Table) LacksColumn(change *schema.TableChange, added schema.Column) bool {
	column := t.FindColumn(added.Name)
	return column == nil || hasUnpublishedValues(change, t, column) && (change.Before != nil || column.IsDropped)
}

// AddColumns adds the missing columns and the new fields of their types. It follows RenameColumns.
func (g *Generator) AddColumns(change *schema.TableChange) {
	table := g.Catalog.Tables[change.After.Table.Name]
	g.alterFields(change)
	if change.Before == nil {
		g.retireLeftovers(change, table)
	}
	for _, after := range change.After.Table.Columns {
		if change.IsColumnNew(after.Number) && table.LacksColumn(change, after) || change.Rows == schema.RowsCopied && table.FindColumn(after.Name) == nil {
			g.AddColumn(change, after, nil)
		}
	}
}

// AddColumn adds a column. value is that of the existing rows in text form, or nil for NULL; a default assigns it
// without a scan.
func (g *Generator) AddColumn(change *schema.TableChange, column schema.Column, value *string) {
	table := g.Catalog.Tables[change.After.Table.Name]
	g.createTypes(change.After, column)
	if leftover := table.FindColumn(column.Name); leftover != nil {
		g.releaseColumnName(table, leftover)
	}
	g.requireNoStaleReaders(table, column)
	owner, ownerOID := table.Name.Quote(), table.OID
	if table.IsPartition {
		owner, ownerOID = table.Ancestors[len(table.Ancestors)-1], table.AncestorOIDs[len(table.AncestorOIDs)-1]
	}
	var defaultClause, constraintClause string
	switch {
	case value != nil:
		defaultClause = " DEFAULT " + pg.QuoteLiteral(*value)
	case column.Type.OID >= pg.FirstNormalOID:
		defaultClause = " DEFAULT NULL" // the subscriber's domain may have a default
	}
	if value != nil && isNotNull(change.After, column.Number) && !table.IsPartition && (!table.HasChildren || table.PartitionStrategy != 0) { // a child may not publish it
		constraintClause = " NOT NULL"
	}
	buildStatement := func(column schema.Column) Statement {
		statement := newColumnStatement(owner, ownerOID, column)
		statement.ScriptSQL = statement.SQL + defaultClause // earlier rows of the transaction lack the column
		statement.SQL += defaultClause + constraintClause
		return statement
	}
	statement := buildStatement(column)
	if base := removeDomains(column); base.Type != column.Type {
		statement.WithoutDomains = new(buildStatement(base))
	}
	if table.HasChildren && table.PartitionStrategy == 0 {
		statement.InheritedColumn = &ColumnAddition{ParentOID: table.OID, Column: column}
	}
	g.Statements = append(g.Statements, statement)
	if defaultClause != "" {
		g.addStatement("ALTER TABLE %s ALTER COLUMN %s DROP DEFAULT", owner, pg.QuoteIdentifier(column.Name))
	}
}

func (g *Generator) addColumnStatement(tableSQL string, table pg.OID, column schema.Column) {
	g.Statements = append(g.Statements, newColumnStatement(tableSQL, table, column))
}

func newColumnStatement(tableSQL string, table pg.OID, column schema.Column) Statement {
	statement := Statement{SQL: "ALTER TABLE " + tableSQL + " ADD COLUMN " + formatColumn(column)}
	statement.addNewType(table, column)
	statement.AddsCode = statement.NewTypes != nil
	return statement
}

// RelaxColumns makes the columns with the given numbers nullable, and returns those that were not.
func (g *Generator) RelaxColumns(change *schema.TableChange, numbers []int16) (relaxedColumns []int16) {
	table := g.Catalog.Tables[change.After.Table.Name]
	for _, after := range change.After.Table.Columns {
		if table == nil || !slices.Contains(numbers, after.Number) {
			continue
		}
		if column := table.FindColumn(after.Name); column != nil && column.IsNotNull {
			g.dropNotNull(table, column)
			relaxedColumns = append(relaxedColumns, after.Number)
		}
	}
	return relaxedColumns
}

func (g *Generator) alterColumn(column *Column, action string) *Statement {
	return g.addStatement("ALTER TABLE %s ALTER COLUMN %s %s", column.Owner, column.quoteName(), action)
}

func (g *Generator) dropNotNull(table *Table, column *Column) {
	if column.IsNotNull {
		g.alterColumn(column, "DROP NOT NULL")
		// From PostgreSQL 18 a partition at any level can also have a constraint of its own.
		levels := []string{table.Name.Quote()}
		if table.IsPartition {
			levels = append(levels, table.Ancestors[:len(table.Ancestors)-1]...)
		}
		for _, level := range slices.Backward(levels) {
			if column.OwnerOID != table.OID {
				g.addStatement("ALTER TABLE %s ALTER COLUMN %s DROP NOT NULL", level, column.quoteName())
			}
		}
		column.IsNotNull = false
	}
}

// RenameColumns gives the columns of a table their new names. It follows RenameTables and RetireColumns.
func (g *Generator) RenameColumns(change *schema.TableChange) {
	table := g.Catalog.Tables[change.After.Table.Name]
	if table == nil || change.Before == nil {
		return
	}
	var moves []move[string]
	for _, after := range change.After.Table.Columns {
		before := findEarlierColumn(change, after)
		if before == nil || before.Name == after.Name {
			continue
		}
		copyReason := CopyReason{Change: change, Text: fmt.Sprintf("a column was renamed to %q, which may lack its values on the subscriber", after.Name)}
		column := table.findCounterpart(change.GetTableOID(), before.Number, before.Name)
		_, isRecorded := table.Records[change.GetTableOID()][before.Number]
		switch occupant := table.FindColumn(after.Name); {
		case column == nil, !isRecorded && occupant != nil && !occupant.IsDropped:
			g.addCopyReason(copyReason)
			continue
		case column == occupant:
			continue
		case occupant == nil:
		case !table.IsColumnReplicated(occupant):
			copyReason.LocalColumn = after.Name
		case hasUnpublishedValues(change, table, occupant):
			g.releaseColumnName(table, occupant)
		}
		g.recordFormerName(column, false)
		moves = append(moves, move[string]{
			from: column.Name, to: after.Name, temporary: getTemporaryName(column.Number),
			rename:         func(from, to string) { g.renameColumn(column, from, to) },
			reportOccupied: func() { g.addCopyReason(copyReason) },
		})
	}
	performMoves(moves, func(name string) bool { return table.FindColumn(name) != nil })
	if len(moves)+len(change.DroppedColumns) > 0 {
		g.requireNoStaleReaders(table, change.After.Table.Columns...)
	}
}

func (g *Generator) renameColumn(column *Column, from, to string) *Statement {
	rename := &ColumnRename{OwnerOID: column.OwnerOID, From: from, To: to}
	statement := g.addStatement("%s", rename.FormatSQL(column.Owner))
	statement.HierarchyRoot, statement.RenamedColumn = column.Owner, rename
	return statement
}

// ListNamesOfPureRename returns the former and new names of the columns that change renames. It returns nil if change
// also adds, removes or converts a column.
func ListNamesOfPureRename(change *schema.TableChange) (names []string) {
	if change.Before == nil || change.After == nil || len(change.Before.Table.Columns) != len(change.After.Table.Columns) {
		return nil
	}
	for _, after := range change.After.Table.Columns {
		earlier := findEarlierColumn(change, after)
		if earlier == nil || hasChangedType(change, after) {
			return nil
		}
		if earlier.Name != after.Name {
			names = append(names, earlier.Name, after.Name)
		}
	}
	return names
}

// LacksColumnChange reports whether change drops, renames or converts a column, and sibling keeps its column of that name in another form.
func LacksColumnChange(sibling, change *schema.TableChange) bool {
	if sibling.Before == nil || sibling.After == nil || change.Before == nil || change.After == nil {
		return false
	}
	return slices.ContainsFunc(sibling.After.Table.Columns, func(kept schema.Column) bool {
		earlier := findEarlierColumn(sibling, kept)
		if earlier == nil || change.Before.Table.FindColumn(earlier.Name) < 0 {
			return false
		}
		number := change.Before.Table.Columns[change.Before.Table.FindColumn(earlier.Name)].Number
		after := findElement(change.After.Table.Columns, func(after schema.Column) bool { return after.Number == number })
		if after == nil {
			return slices.Contains(change.DroppedColumns, number)
		}
		return after.Name != earlier.Name && after.Name != kept.Name ||
			hasChangedType(change, *after) && (after.Type.OID != kept.Type.OID || after.TypeModifier != kept.TypeModifier)
	})
}
