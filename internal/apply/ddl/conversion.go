package ddl

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/schema"
)

// The applier never has the publisher's USING expression. It converts stored values only by the changes of
// getLosslessUsing. Any other change waits until the table is empty, and the publisher's rows follow.

const stateUniqueViolation = "23505"

func hasChangedType(change *schema.TableChange, after schema.Column) bool {
	before := findEarlierColumn(change, after)
	return before != nil && (before.Type.OID != after.Type.OID || before.TypeModifier != after.TypeModifier)
}

// Conversion is a column that has followed the publisher's type so far, and lacks the new one.
type Conversion struct {
	Column *Column
	After  schema.Column
}

// ListConversions returns the conversions that the table of a change needs. It follows AddColumns.
func (c *Catalog) ListConversions(change *schema.TableChange) (conversions []Conversion) {
	table := c.Tables[change.After.Table.Name]
	for _, after := range change.After.Table.Columns {
		column := table.FindColumn(after.Name)
		if column == nil || column.HasTypeOf(after) {
			continue
		}
		before := findEarlierColumn(change, after)
		if before != nil && (c.hadTypeOf(column, *before) || c.hasBaseTypeOf(column, *before)) && hasChangedType(change, after) ||
			before == nil && !column.isWiderThan(after) && !c.hasBaseTypeOf(column, after) && (hasUnpublishedValues(change, table, column) || column.IsCreated) {
			conversions = append(conversions, Conversion{column, after})
		}
	}
	return conversions
}

// NeedsKeyConversion reports whether the table that has the name of successor would need another type for a column of its partition key
// in order to receive successor's rows. PostgreSQL cannot alter such a column.
func (c *Catalog) NeedsKeyConversion(successor *schema.SliceTable) bool {
	table := c.Tables[successor.Table.Name]
	return table != nil && slices.ContainsFunc(c.ListConversions(&schema.TableChange{After: successor}), func(conversion Conversion) bool {
		return slices.Contains(table.PartitionColumns, conversion.Column.Name)
	})
}

// exactNumberTypes holds types of which each can represent all values of the preceding ones.
var exactNumberTypes = []string{"int2", "int4", "int8", "numeric"}

// integerTypes holds the types that an identity column can have.
var integerTypes = exactNumberTypes[:3]

// isWiderThan reports whether the column holds every number of the publisher's type.
func (c *Column) isWiderThan(source schema.Column) bool {
	rank := slices.Index(exactNumberTypes, source.Type.Name)
	return rank >= 0 && c.TypeModifier < 0 && slices.Index(exactNumberTypes, c.TypeName) >= rank
}

// scalarType is a type without its domains and arrays.
type scalarType struct {
	oid        pg.OID
	name       string // "" unless the type is built in or citext
	modifier   int32
	arrayCount int
}

func getScalarType(t *schema.Type, modifier int32) (scalar scalarType) {
	for ; t.Kind == schema.KindDomain || t.Kind == schema.KindArray; t = t.Element {
		if t.Kind == schema.KindArray {
			scalar.arrayCount++
		} else {
			modifier = t.BaseModifier
		}
	}
	if t.OID < pg.FirstNormalOID || t.Kind == schema.KindBase && t.Name == "citext" {
		scalar.name = t.Name
	}
	scalar.oid, scalar.modifier = t.OID, modifier
	return scalar
}

// getLosslessUsing returns the USING clause, which may be empty, of a conversion that preserves every value.
func (c Conversion) getLosslessUsing(change *schema.TableChange) (using string, isLossless bool) {
	from := getScalarType(&schema.Type{OID: c.Column.TypeOID, Name: c.Column.TypeName}, c.Column.TypeModifier)
	if before := findEarlierColumn(change, c.After); before != nil {
		from = getScalarType(before.Type, before.TypeModifier)
	}
	to := getScalarType(c.After.Type, c.After.TypeModifier)
	areBoth := func(names ...string) bool {
		return slices.Contains(names, from.name) && slices.Contains(names, to.name)
	}
	isLimitKept := to.modifier < 0 || from.modifier >= 0 && from.modifier <= to.modifier
	const maxSecondPrecision = 6
	isPrecisionKept := isLimitKept || to.modifier == maxSecondPrecision
	switch {
	case from.arrayCount != to.arrayCount:
		return "", false
	case from.oid == to.oid && (to.modifier < 0 || to.modifier == from.modifier):
		return "", true
	case areBoth("text", "varchar"), areBoth("varbit"):
		return "", isLimitKept
	case areBoth("time"), areBoth("timetz"), areBoth("timestamp"), areBoth("timestamptz"):
		return "", isPrecisionKept
	case areBoth("timestamp", "timestamptz"):
		return " USING " + c.Column.quoteName() + " AT TIME ZONE 'UTC'", isPrecisionKept && to.arrayCount == 0
	case areBoth("interval"):
		return "", getIntervalResolution(from.modifier) <= getIntervalResolution(to.modifier)
	case areBoth("numeric"): // the lower half of the modifier is the scale
		return "", isLimitKept && uint16(from.modifier) == uint16(to.modifier)
	case areBoth(exactNumberTypes...):
		return "", to.modifier < 0 && slices.Index(exactNumberTypes, from.name) < slices.Index(exactNumberTypes, to.name)
	}
	return "", to.modifier < 0 && areBoth("text", "varchar", "citext") || from.name == "cidr" && to.name == "inet"
}

// getIntervalResolution returns a number that is larger for a modifier that retains smaller units.
func getIntervalResolution(modifier int32) int {
	const maxSecondPrecision = 6
	if modifier>>16&schema.IntervalSecond != 0 {
		return min(int(uint16(modifier)), maxSecondPrecision)
	}
	return -1 - slices.IndexFunc([]int32{schema.IntervalMinute, schema.IntervalHour, schema.IntervalDay, schema.IntervalMonth, schema.IntervalYear}, func(field int32) bool { return modifier>>16&field != 0 })
}

// FormatType returns the new type as SQL.
func (c Conversion) FormatType() string { return FormatType(c.After.Type, c.After.TypeModifier) }

// formatClause keeps the column's collation, which ALTER COLUMN TYPE would reset.
func (c Conversion) formatClause() string {
	clause := "ALTER COLUMN " + c.Column.quoteName() + " TYPE " + c.FormatType()
	if c.Column.Collation != "" && slices.Contains([]string{"text", "varchar", "bpchar", "name", "citext"}, getScalarType(c.After.Type, -1).name) {
		clause += " COLLATE " + c.Column.Collation
	}
	return clause
}

// ConvertLosslessly performs the conversions that preserve every value.
func (g *Generator) ConvertLosslessly(change *schema.TableChange) {
	clauses := map[string][]string{} // by owner; one statement rewrites the table once
	subjects := map[string]Subject{}
	newColumns := map[string][]schema.Column{}
	for _, conversion := range g.Catalog.ListConversions(change) {
		if using, isLossless := conversion.getLosslessUsing(change); isLossless && !g.Catalog.isUnverifiableKey(change, conversion.After) {
			column := conversion.Column
			g.createTypes(change.After, conversion.After)
			if !slices.Contains(integerTypes, conversion.After.Type.Name) {
				g.dropIdentity(column)
			}
			clauses[column.Owner] = append(clauses[column.Owner], conversion.formatClause()+using)
			newColumns[column.Owner] = append(newColumns[column.Owner], conversion.After)
			subjects[column.Owner] = Subject{Relation: column.OwnerOID, Columns: append(subjects[column.Owner].Columns, column.OwnerNumber)}
		}
	}
	for _, owner := range slices.Sorted(maps.Keys(clauses)) {
		statement := g.addStatement("ALTER TABLE %s %s", owner, strings.Join(clauses[owner], ", "))
		statement.HierarchyRoot, statement.Subject, statement.IsConversion = owner, subjects[owner], true
		statement.ScannedTable, statement.NeedsNewRows = subjects[owner].Relation, change.Rewrite.FileNode != 0
		statement.ConvertedColumns = subjects[owner].Columns
		for _, column := range newColumns[owner] {
			statement.addNewType(subjects[owner].Relation, column)
		}
		// A domain or a unique index can reject the values that are about to be replaced. The columns are then converted as for any other type.
		if change.Rewrite.FileNode != 0 || change.Rows == schema.RowsCopied {
			statement.IgnoredStates = []string{sqlconn.CodeNotNullViolation, sqlconn.CodeCheckViolation, stateUniqueViolation}
		}
	}
}

// isUnverifiableKey reports whether a copy would match unpublished values by a key that the publisher has computed anew.
func (c *Catalog) isUnverifiableKey(change *schema.TableChange, after schema.Column) bool {
	table, before := c.Tables[change.After.Table.Name], findEarlierColumn(change, after)
	return change.Rows == schema.RowsCopied && before != nil && getScalarType(before.Type, -1).oid != getScalarType(after.Type, -1).oid &&
		table.IsKeyColumn(change, after) && table.HasLocalValues(change)
}

// ConvertEmptyColumn converts a column whose owner has no rows. It drops a default that the new type does not accept.
// The statement fails rather than change a value, so an operator can also run it while the table has its rows.
func (g *Generator) ConvertEmptyColumn(change *schema.TableChange, conversion Conversion) {
	column := conversion.Column
	g.createTypes(change.After, conversion.After)
	const body = `BEGIN IF EXISTS (SELECT FROM %[1]s WHERE %[2]s::text::%[3]s::text COLLATE "C" <> %[2]s::text) THEN RAISE 'the conversion would change values'; END IF; ` +
		`BEGIN ALTER TABLE %[1]s %[4]s; EXCEPTION WHEN datatype_mismatch OR invalid_parameter_value THEN ` +
		`ALTER TABLE %[1]s ALTER COLUMN %[2]s DROP IDENTITY IF EXISTS; ALTER TABLE %[1]s ALTER COLUMN %[2]s DROP DEFAULT, %[4]s; END; END`
	clause := conversion.formatClause() + " USING " + column.quoteName() + "::text::" + conversion.FormatType()
	statement := g.addStatement("%s", formatBlock("#variable_conflict use_column "+fmt.Sprintf(body, column.Owner, column.quoteName(), conversion.FormatType(), clause)))
	statement.HierarchyRoot, statement.Subject, statement.IsConversion = column.Owner, column.getSubject(), true
	statement.ScannedTable, statement.ConvertedColumns = column.OwnerOID, []int16{column.OwnerNumber}
	statement.addNewType(column.OwnerOID, conversion.After)
}
