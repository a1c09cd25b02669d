package target

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// formatStagingCreation returns the statement that creates a table which neither other roles nor publications
// can read. definition is the text after the name in CREATE TABLE.
func formatStagingCreation(name, definition string) string {
	return "SELECT pgfanout.create_staging_table(" + pg.QuoteLiteral(name) + ", " + pg.QuoteLiteral(definition) + ")"
}

// ListLookupColumns returns the names of the columns by which an index of a staging table finds the row of a
// change to source. destination is the subscriber's table, or nil.
func ListLookupColumns(source *schema.Table, destination *Table) (names []string) {
	for index, column := range source.Columns {
		isSelected := source.Identity == schema.IdentityKey && column.IsKey
		if source.Identity != schema.IdentityKey && destination != nil {
			isSelected = slices.Contains(destination.Key, index) || destination.Key == nil && destination.Columns[index].isIndexed
		}
		if isSelected {
			names = append(names, pg.QuoteIdentifier(column.Name))
		}
	}
	return names
}

// GetStagingSQL returns the statement that creates an empty table with the published columns.
func (t CopyGenerator) GetStagingSQL(name string) string {
	return formatStagingCreation(name, "AS SELECT "+t.formatAllColumns("%[1]s")+" FROM "+t.name+" WITH NO DATA")
}

// GetUnmappedStagingSQL is GetStagingSQL for a table whose columns or types the subscriber may lack so far.
// It stages timestamptz as text in UTC, because GetConversionSQL would print it in the session's TimeZone.
func GetUnmappedStagingSQL(source *schema.Table, name string) string {
	columns := make([]string, len(source.Columns))
	for index, column := range source.Columns {
		columns[index] = FormatUnmappedColumn(column)
	}
	return formatStagingCreation(name, "("+strings.Join(columns, ", ")+")")
}

// FormatUnmappedColumn returns the name and type that a column has in GetUnmappedStagingSQL.
func FormatUnmappedColumn(column schema.Column) string {
	typeName := "text"
	baseType := column.Type.GetBaseType()
	if baseType.OID < pg.FirstNormalOID && datum.CheckSupported(baseType) == nil && !isStagedAsText(baseType) {
		typeName = baseType.Name
	}
	return pg.QuoteIdentifier(column.Name) + " " + pg.QuoteIdentifier("pg_catalog", typeName)
}

// isStagedAsText reports whether a built-in type, or that of its elements, would change the relay's text.
func isStagedAsText(builtIn *schema.Type) bool {
	return slices.Contains([]pg.OID{datum.TimestamptzOID, datum.XMLOID, datum.NameOID}, builtIn.OID) || builtIn.Element != nil && isStagedAsText(builtIn.Element)
}

// GetConversionSQL returns the rows of a table from GetUnmappedStagingSQL with the subscriber's types.
func (t CopyGenerator) GetConversionSQL(name string) string {
	values := make([]string, len(t.Columns))
	for index := range t.Columns {
		column := &t.Columns[index]
		value := column.name
		// Like the stream, it converts through the output function: a cast to text would strip a char(n).
		if t.Source.Columns[index].Type.GetBaseType().OID != column.columnType.OID {
			value = fmt.Sprintf("CASE WHEN %s IS NOT NULL THEN pg_catalog.concat(%[1]s) END", value)
		}
		values[index] = column.columnType.retiredFields.formatPadding(value) + "::" + column.baseType + " AS " + column.name
	}
	return "(SELECT " + strings.Join(values, ", ") + " FROM " + name + ")"
}

// GetConversionCheckSQL returns a statement that fails if GetConversionSQL would truncate a value of type name, or "".
// Only a text that has grown by the conversion of its encoding can be affected. It then prints differently.
func (t CopyGenerator) GetConversionCheckSQL(name string) string {
	var conditions, columnNames []string
	for index := range t.Columns {
		column := &t.Columns[index]
		if slices.ContainsFunc(column.columnType.checkedTypes, func(checked *typeNode) bool { return checked.OID == datum.NameOID }) {
			columnNames = append(columnNames, column.name)
			conditions = append(conditions, fmt.Sprintf("CASE WHEN pg_catalog.octet_length(%[1]s) > greatest(%[2]d, pg_catalog.char_length(%[1]s)) "+
				"THEN pg_catalog.concat(%[1]s::%[3]s) <> %[1]s END", column.columnType.retiredFields.formatPadding(column.name+"::pg_catalog.text"), maxNameSize, column.baseType))
		}
	}
	if conditions == nil {
		return ""
	}
	cause := failure.New(failure.CodeUnsupportedType, "a value of type name in column %s exceeds %d bytes in the subscriber's encoding; %s",
		strings.Join(columnNames, " or "), maxNameSize, nameRemedy).WithTable(t.Source.Name)
	return t.ConfineBulkStatement(func(rows ...string) string { return "SELECT " + t.GetRaiseSQL(cause) + " FROM " + rows[0] + " s" },
		"(SELECT true AS is_truncated FROM "+name+" WHERE "+strings.Join(conditions, " OR ")+")")
}

// GetKeyTableSQL returns the statement that creates a table for values of the given columns.
func (t CopyGenerator) GetKeyTableSQL(name string, keyColumns []int) string {
	return formatStagingCreation(name, "AS SELECT "+t.formatColumns(keyColumns, "%[1]s", ", ")+" FROM "+t.name+" WITH NO DATA")
}

// GetKeyDeletionSQL returns the statement that deletes the rows whose keys are in a table from GetKeyTableSQL.
// It also compares bytes, because the subscriber's operator can equate keys that the publisher's does not.
func (t CopyGenerator) GetKeyDeletionSQL(name string, keyColumns []int) string {
	return fmt.Sprintf("DELETE FROM %s t USING %s s WHERE %s AND record_image_eq(ROW(%s), ROW(%s))", t.name, name,
		t.formatColumns(keyColumns, "t.%[1]s::%[4]s %[3]s s.%[1]s::%[4]s", " AND "), t.formatColumns(keyColumns, "t.%[1]s", ", "), t.formatColumns(keyColumns, "s.%[1]s", ", "))
}

// FindSwapObstacle returns "" if the table is empty, and can be dropped for another with the same definition, and otherwise the reason.
// The default of an unpublished column prevents that if it may depend on the transaction that inserts the row.
func (t *Table) FindSwapObstacle(ctx context.Context, conn *pgx.Conn) (reason string, err error) {
	if t.IsHypertable() { // queries would omit the rows that its own heap then has
		return "it is a hypertable", nil
	}
	publishedNumbers := make([]int16, len(t.Columns))
	for index := range t.Columns {
		publishedNumbers[index] = t.Columns[index].Number
	}
	err = conn.QueryRow(ctx, `SELECT coalesce(pgfanout.find_swap_obstacle($1, true), CASE WHEN `+t.ConfineCondition("EXISTS (SELECT FROM "+t.name+")")+` THEN 'it is not empty' END,
		(SELECT format('the default of its unpublished column %I can depend on the transaction', attname)
			FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum WHERE adrelid = $1 AND adnum <> ALL ($2)
			AND attgenerated = '' AND adbin NOT LIKE '{CONST%' AND pg_get_expr(adbin, adrelid) NOT LIKE 'nextval(%' LIMIT 1), '')`, t.OID, publishedNumbers).Scan(&reason)
	return reason, err
}
