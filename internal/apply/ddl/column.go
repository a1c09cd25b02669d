package ddl

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// HasTypeOf reports whether the column has the type and the modifier of the publisher's.
func (c *Column) HasTypeOf(source schema.Column) bool {
	return c.TypeNamespace == source.Type.Namespace && c.TypeName == source.Type.Name && c.TypeModifier == source.TypeModifier
}

func isNotNull(version *schema.SliceTable, number int16) bool {
	return version.Definition != nil && slices.Contains(version.Definition.NotNullColumns, number)
}

// RetireColumns removes the keys and NOT NULL constraints that the publisher's rows no longer satisfy, and with
// FollowsAll the dropped columns. It follows RenameTables.
func (g *Generator) RetireColumns(change *schema.TableChange) {
	table := g.Catalog.Tables[change.After.Table.Name]
	if table == nil || change.Before == nil {
		return
	}
	g.dropIndexes(change, table)
	numbers := table.Records[change.After.Table.OID]
	for _, before := range change.Before.Table.Columns {
		column := table.FindColumn(before.Name)
		if number, isRecorded := numbers[before.Number]; isRecorded {
			column = findElement(table.Columns, func(column Column) bool { return column.Number == number })
		}
		isPublished := change.After.Table.FindColumnByNumber(before.Number) >= 0
		isRelaxed := change.After.Definition != nil && isNotNull(change.Before, before.Number) && !isNotNull(change.After, before.Number)
		switch {
		case column == nil:
		case g.FollowsAll && slices.Contains(change.DroppedColumns, before.Number):
			g.addStatement("ALTER TABLE %s DROP COLUMN %s", column.Owner, pg.QuoteIdentifier(column.Name)).HierarchyRoot = column.Owner
		case isPublished && isRelaxed, !isPublished && !column.HasDefault:
			g.dropNotNull(column)
		}
	}
}

// RelaxColumns makes the columns with the given numbers nullable, and returns those that were not.
func (g *Generator) RelaxColumns(change *schema.TableChange, numbers []int16) (relaxedColumns []int16) {
	table := g.Catalog.Tables[change.After.Table.Name]
	for _, after := range change.After.Table.Columns {
		if table == nil || !slices.Contains(numbers, after.Number) {
			continue
		}
		if column := table.FindColumn(after.Name); column != nil && column.IsNotNull {
			g.dropNotNull(column)
			relaxedColumns = append(relaxedColumns, after.Number)
		}
	}
	return relaxedColumns
}

func (g *Generator) dropNotNull(column *Column) {
	if column.IsNotNull {
		g.addStatement("ALTER TABLE %s ALTER COLUMN %s DROP NOT NULL", column.Owner, pg.QuoteIdentifier(column.Name))
	}
}

// shouldConvert reports whether a column has followed the publisher's type so far, and that type has changed.
func shouldConvert(change *schema.TableChange, table *Table, column *Column, after schema.Column) bool {
	if column.HasTypeOf(after) {
		return false
	}
	if change.Before != nil {
		if index := change.Before.Table.FindColumnByNumber(after.Number); index >= 0 {
			return column.HasTypeOf(change.Before.Table.Columns[index])
		}
	}
	return !column.isWiderThan(after) && (isLeftover(change, table, column) || slices.Contains(table.CreatedColumns, column.Number))
}

// isWiderThan reports whether the column holds every number of the publisher's type.
func (c *Column) isWiderThan(source schema.Column) bool {
	rank := slices.Index(exactNumberTypes, source.Type.Name)
	return rank >= 0 && c.TypeModifier < 0 && slices.Index(exactNumberTypes, c.TypeName) >= rank
}

func (t *Table) isInPrimaryKey(column string) bool {
	return slices.ContainsFunc(t.Indexes, func(index Index) bool { return index.IsPrimary && slices.Contains(index.Columns, column) })
}

// isKeyColumn reports whether a column is in the publisher's key or in a unique index of the subscriber.
func (t *Table) isKeyColumn(change *schema.TableChange, after schema.Column) bool {
	return after.IsKey && change.After.Table.Identity == schema.IdentityKey ||
		slices.ContainsFunc(t.Indexes, func(index Index) bool { return index.IsUnique && slices.Contains(index.Columns, after.Name) })
}

// CanReuseColumn is false if the column of the name of a new one is left over from one of another type.
func (t *Table) CanReuseColumn(change *schema.TableChange, added schema.Column) bool {
	column := t.FindColumn(added.Name)
	return column.HasTypeOf(added) || !isLeftover(change, t, column)
}

// HasLocalValues reports whether replaced rows must keep the values of unpublished columns. Those of a column that
// the publisher has dropped are kept only by a key.
func (t *Table) HasLocalValues(change *schema.TableChange) bool {
	return slices.ContainsFunc(t.Columns, func(column Column) bool {
		isKept := change.After.Table.Identity == schema.IdentityKey || !t.IsColumnReplicated(&column) ||
			slices.ContainsFunc(t.Indexes, func(index Index) bool { return index.IsPrimary })
		return change.After.Table.FindColumn(column.Name) < 0 && !column.IsGenerated && isKept
	})
}

// AlterColumns adds the missing columns and converts those whose type has changed. isEmpty tells that the table
// has no rows. It follows RenameColumns, and returns the numbers of the columns that it has made nullable.
func (g *Generator) AlterColumns(change *schema.TableChange, isEmpty bool) (relaxedColumns []int16) {
	table := g.Catalog.Tables[change.After.Table.Name]
	g.CreateTypes(change)
	conversions := map[string][]string{} // by owner; one statement rewrites the table once
	for _, after := range change.After.Table.Columns {
		switch column := table.FindColumn(after.Name); {
		case column == nil && (change.IsColumnNew(after.Number) || change.Rows == schema.RowsCopied):
			g.AddColumn(change, after, nil)
		case column == nil || !shouldConvert(change, table, column, after):
		case change.IsColumnNew(after.Number) && !isEmpty && !table.isInPrimaryKey(after.Name):
			g.AddColumn(change, after, nil)
		default:
			using := chooseConversion(change, table, after, isEmpty)
			if using == usingNull && column.IsNotNull && !isEmpty {
				g.dropNotNull(column)
				relaxedColumns = append(relaxedColumns, after.Number)
			}
			clause := fmt.Sprintf("ALTER COLUMN %s TYPE %s%s", pg.QuoteIdentifier(after.Name), FormatType(after.Type, after.TypeModifier), using)
			conversions[column.Owner] = append(conversions[column.Owner], clause)
		}
	}
	for _, owner := range slices.Sorted(maps.Keys(conversions)) {
		g.addStatement("ALTER TABLE %s %s", owner, strings.Join(conversions[owner], ", ")).HierarchyRoot = owner
	}
	if change.Before == nil {
		g.retireLeftovers(change, table)
	}
	return relaxedColumns
}

const usingNull = " USING NULL"

// exactNumberTypes holds types of which each can represent all values of the preceding ones.
var exactNumberTypes = []string{"int2", "int4", "int8", "numeric"}

// chooseConversion returns the USING clause for a column. The publisher's expression is never used. Where its
// results follow, the present values matter only in a key, by which rows keep their unpublished columns.
func chooseConversion(change *schema.TableChange, table *Table, after schema.Column, isEmpty bool) string {
	column := table.FindColumn(after.Name)
	isReplaced := change.Rows == schema.RowsCopied && change.IsFullyPublished || change.HasRemoval(schema.RemovalRewritten)
	// ALTER TABLE also converts the other tables of an inheritance tree, whose rows may not be replaced.
	canDiscard := len(table.Ancestors) == 0 && (table.PartitionStrategy != 0 || !table.HasChildren)
	oldRank := slices.Index(exactNumberTypes, column.TypeName)
	newRank := slices.Index(exactNumberTypes, after.Type.Name)
	switch {
	case !isReplaced && !isEmpty, oldRank >= 0 && newRank > oldRank && after.TypeModifier < 0:
		return ""
	case canDiscard && (isEmpty || !table.isKeyColumn(change, after)):
		return usingNull
	case oldRank >= 0 && newRank >= 0:
		return ""
	}
	return " USING " + pg.QuoteIdentifier(after.Name) + "::text::" + FormatType(after.Type, after.TypeModifier)
}

// AddColumn adds a column. value is that of the existing rows in text form, or nil for NULL; a default assigns it
// without a scan.
func (g *Generator) AddColumn(change *schema.TableChange, column schema.Column, value *string) {
	table := g.Catalog.Tables[change.After.Table.Name]
	g.CreateTypes(change)
	if leftover := table.FindColumn(column.Name); leftover != nil {
		g.dropNotNull(leftover)
		g.vacateColumnName(leftover)
	}
	owner := table.Name.Quote()
	if table.IsPartition {
		owner = table.Ancestors[len(table.Ancestors)-1]
	}
	statement := g.addStatement("ALTER TABLE %s ADD COLUMN %s", owner, formatColumn(column))
	switch {
	case value != nil:
		statement.SQL += " DEFAULT " + pg.QuoteLiteral(*value)
	case column.Type.OID >= pg.FirstNormalOID:
		statement.SQL += " DEFAULT NULL" // the subscriber's domain may have a default
	default:
		return
	}
	if value != nil && isNotNull(change.After, column.Number) && !table.IsPartition {
		statement.SQL += " NOT NULL"
	}
	g.addStatement("ALTER TABLE %s ALTER COLUMN %s DROP DEFAULT", owner, pg.QuoteIdentifier(column.Name))
}
