package alter

import (
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// maxDefaultSize is the longest text that ADD COLUMN assigns as a default. The stored value can be several times
// larger, and must fit in a row of pg_attribute, which has no TOAST table.
const maxDefaultSize = 500

// applyAddedColumn gives all rows the value of a column that the publisher has added.
func (e *Editor) applyAddedColumn(change *schema.TableChange) error {
	var source *schema.Table
	err := e.tx.RunQueries(func() (err error) {
		source, err = schemaEditor{newDDLRunner(e, change)}.addColumn(change)
		return err
	})
	if source == nil || err != nil {
		return err
	}
	e.Tables.PutSource(source)
	table, err := e.tx.GetTable(source.ID)
	if err != nil {
		return err
	}
	return e.tx.GetWriter().WriteAddedColumnValue(table, source.FindColumn(change.AddedValue.Column), change.AddedValue.Value)
}

// addColumn returns a descriptor if the subscriber already has the column and rows may lack its value.
func (e schemaEditor) addColumn(change *schema.TableChange) (*schema.Table, error) {
	after := change.After.Table
	changed := e.schema.trackChange(change)
	table, err := tableClaimer(e).findOwnTable(change)
	if table == nil || err != nil {
		return after, err
	}
	changed.isEditable = true
	if err = typeEditor(e).commitLabels(); err != nil {
		return nil, err
	}
	if err = typeEditor(e).renameTypes(); err != nil {
		return nil, err
	}
	added := after.Columns[after.FindColumn(change.AddedValue.Column)]
	var text *string
	if value := entry.Value(change.AddedValue.Value); !value.IsNull() {
		formatted, err := datum.AppendText(nil, added.Type, value.GetData())
		if err != nil {
			return nil, err
		}
		text = new(string(formatted))
	}
	hasValue := true
	isMissing := func(column schema.Column) bool {
		return table.FindColumn(column.Name) == nil || e.mode != config.SchemaChangesNone && table.LacksColumn(change, column)
	}
	if isMissing(added) {
		if err = target.CheckAddedValue(e.Store.Conn, after.Name, added, change.AddedValue.Value); err != nil {
			return nil, err
		}
		defaultText := text
		if err = e.readCatalog(); err != nil {
			return nil, err
		}
		lacksField := text != nil && e.catalog.LacksField(added) // the type would reject the default, so CheckColumnType reports the remedy
		if text != nil && len(*text) > maxDefaultSize || lacksField {
			defaultText = nil
			hasValue = false
		}
		err = e.runRequired(func(g *ddl.Generator) { g.AddColumn(change, added, defaultText) })
		if err == nil && lacksField {
			err = target.CheckColumnType(e.SessionContext, e.Store.Conn, after, after.FindColumn(added.Name))
		}
		if err == nil && !hasValue && table.MayBePublished { // the UPDATE may need a replica identity
			hasValue = true
			err = e.executeWrite(table, "UPDATE "+table.GetSQLName()+" SET "+pg.QuoteIdentifier(added.Name)+" = "+pg.QuoteLiteral(*text)+" WHERE true")
		}
		changed.addedColumns = append(changed.addedColumns, added.Number)
	} else {
		var existing columnDefault
		existing, err = columnEditor(e).checkExistingColumn(change, table, added, text != nil, text)
		hasValue = existing.IsNew && !e.schema.hasWrittenTable(after.OID) &&
			(text == nil && len(existing.MissingValues) == 0 || text != nil && slices.Equal(existing.MissingValues, []string{*text}))
		if err == nil && !hasValue && text != nil && table.FindColumn(added.Name).HasTypeOf(added) {
			// An UPDATE would fire statement triggers even if it changed no row.
			name := pg.QuoteIdentifier(added.Name)
			hasValue, err = e.hasMatchingRows(table, "num_nulls("+name+") = 1 OR concat("+name+`) COLLATE "C" <> `+pg.QuoteLiteral(*text))
			hasValue = !hasValue
		}
	}
	// The default has passed through a type that may share only its name with the publisher's.
	if err == nil && hasValue && text != nil && added.Type.OID >= pg.FirstNormalOID {
		err = target.CheckColumnType(e.SessionContext, e.Store.Conn, after, after.FindColumn(added.Name))
	}
	if err == nil {
		err = columnEditor(e).recordNewColumns(change, table)
	}
	if err == nil {
		err = typeEditor(e).recordLabels()
	}
	if err != nil || hasValue {
		return nil, err
	}
	// The descriptor also has the columns that later messages add.
	columns := slices.DeleteFunc(slices.Clone(after.Columns), func(column schema.Column) bool {
		return column.Number > added.Number && isMissing(column)
	})
	return (&schema.Table{OID: after.OID, Name: after.Name, Identity: schema.IdentityNone, Columns: columns}).Seal(), nil
}

// columnDefault describes how a column of the subscriber got the values that no statement gave it.
type columnDefault struct {
	// MissingValues has the value of the rows that preceded the column, in text form, for each leaf with one.
	MissingValues []string
	Expression    string // the present default
	IsConstant    bool
	// IsNew reports that the current transaction has added the column, for another table of the same hierarchy.
	IsNew bool
	// IsMerged reports that such a column has merged with one that the table had.
	IsMerged bool
}

// columnDefaultSQL accepts a constant inside casts to a domain or a type modifier, which are immutable.
var columnDefaultSQL = `
WITH leaves AS (SELECT attmissingval FROM pg_attribute WHERE attname = $2
	AND attrelid = ANY (coalesce((SELECT array_agg(relid) FROM pg_partition_tree($1::oid) WHERE isleaf), ARRAY[$1::regclass])))
SELECT ARRAY(SELECT array_to_string(attmissingval, '') FROM leaves WHERE attmissingval IS NOT NULL),
	coalesce('(' || ` + sqlconn.FormatUnicodeEscapes("pg_get_expr(adbin, adrelid)") + ` || ')::' || format_type(atttypid, atttypmod), 'NULL'),
	attidentity = '' AND (SELECT typdefaultbin IS NULL FROM pg_type WHERE oid = atttypid) AND NOT EXISTS (
		SELECT FROM regexp_matches(adbin::text, '\{([A-Z]+) :[a-z]+ ([0-9]*)', 'g') node
		WHERE CASE node[1] WHEN 'FUNCEXPR' THEN (SELECT provolatile <> 'i' OR oid >= 16384 FROM pg_proc WHERE oid = node[2]::oid)
			ELSE node[1] NOT IN ('CONST', 'RELABELTYPE', 'COERCETODOMAIN') END),
	is_added AND NOT attislocal, is_added AND attislocal
FROM pg_attribute a LEFT JOIN pg_attrdef d ON adrelid = attrelid AND adnum = attnum, LATERAL (SELECT a.xmin = pg_current_xact_id()::xid AND attinhcount > 0
	AND a.xmin = (SELECT xmin FROM pg_attribute WHERE attrelid = $3 AND attname = $2)) hierarchy (is_added)
WHERE attrelid = $1 AND attname = $2`

// checkExistingColumn refuses a column that has values of the subscriber's own, which are all that its default cannot have
// given it. hasValues is false if the publisher's rows have NULL, so that its column has no default like the subscriber's.
// value is the text that all of the publisher's rows have, or nil.
func (e columnEditor) checkExistingColumn(change *schema.TableChange, table *ddl.Table, added schema.Column, hasValues bool, value *string) (existing columnDefault, err error) {
	column := table.FindColumn(added.Name)
	if table.IsColumnReplicated(column) || column.IsGenerated {
		return existing, nil
	}
	if isReplicated, err := e.isReplicatedThroughRoot(table, column); err != nil || isReplicated {
		return existing, err
	}
	if slices.Contains(e.schema.formerGeneratedColumns, column.GetOwnerColumnID()) {
		return existing, nil
	}
	// Repair SQL has replaced a published column of this name, so the values are those of the entry's earlier rows.
	if first := e.schema.changedTables[change.GetTableOID()]; e.header.Kind == entry.Copy && first != nil && first.change.Before != nil &&
		first.change.Before.Table.FindColumn(added.Name) >= 0 {
		return existing, nil
	}
	rows, _ := e.Store.Conn.Query(e.SessionContext, columnDefaultSQL, table.OID, column.Name, column.OwnerOID)
	existing, err = pgx.CollectOneRow(rows, pgx.RowToStructByPos[columnDefault])
	if err != nil || existing.IsNew {
		return existing, err
	}
	if existing.IsMerged { // repair SQL precedes the ancestor's column
		defer func(owner string) { column.Owner = owner }(column.Owner)
		column.Owner = table.Name.Quote()
	}
	values := existing.MissingValues
	switch isTime := slices.Contains([]string{"date", "timestamp", "timestamptz"}, column.TypeName); {
	case existing.IsConstant:
		var defaultValue string
		if err = e.Store.Conn.QueryRow(e.SessionContext, "SELECT concat("+existing.Expression+")", pgx.QueryExecModeExec).Scan(&defaultValue); err != nil {
			return existing, err
		}
		values = slices.Concat(values, []string{defaultValue})
	case hasValues && e.mode == config.SchemaChangesNone:
		return existing, nil // the operator had to add the column, with a default whose results nothing can recognize
	case hasValues && isTime && len(values) > 0:
		// A default like now() has produced the times since the column was added.
		condition := pg.QuoteIdentifier(column.Name) + " NOT BETWEEN " + pg.QuoteLiteral(values[0]) + "::" + column.TypeName + " AND clock_timestamp()"
		if hasOtherTimes, err := e.hasMatchingRows(table, condition); !hasOtherTimes {
			return existing, err
		}
	}
	if value != nil {
		values = slices.Concat(values, []string{*value})
	}
	return existing, e.requireNoLocalValues(table, column.Name, values)
}

// isReplicatedThroughRoot reports whether the subscription has written a column of a partition as that of the partition's root.
func (e columnEditor) isReplicatedThroughRoot(table *ddl.Table, column *ddl.Column) (bool, error) {
	if !table.IsPartition {
		return false, nil
	}
	root, err := e.Store.ReadTableRecord(e.SessionContext, column.OwnerOID)
	return (&ddl.Table{Records: root.Columns}).IsColumnReplicated(&ddl.Column{Number: column.OwnerNumber}), err
}
