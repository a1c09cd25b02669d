package apply

import (
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// maxDefaultSize is the longest text that ADD COLUMN assigns as a default. The stored value can be several times
// larger, and must fit in a row of pg_attribute, which has no TOAST table.
const maxDefaultSize = 500

// applyAddedColumn gives all rows the value of a column that the publisher has added.
func (w *entryWriter) applyAddedColumn(change *schema.TableChange) error {
	var source *schema.Table
	err := w.queryTransaction(func() (err error) {
		source, err = newSchemaEditor(w, change).addColumn(change)
		return err
	})
	if source == nil || err != nil {
		return err
	}
	w.tables.putSource(source)
	table, err := w.getTable(source.ID)
	if err != nil {
		return err
	}
	return w.writer.WriteFill(table, source.FindColumn(change.AddedValue.Column), change.AddedValue.Value)
}

// addColumn returns a descriptor if the subscriber already has the column and rows may lack its value.
func (e *schemaEditor) addColumn(change *schema.TableChange) (*schema.Table, error) {
	after := change.After.Table
	changed := e.schema.trackChange(change)
	table, err := e.findOwnTable(change)
	if table == nil || err != nil {
		return after, err
	}
	changed.isEditable = true
	if err = e.commitLabels(); err != nil {
		return nil, err
	}
	if err = e.renameTypes(change); err != nil {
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
	if column := table.FindColumn(added.Name); column == nil || e.mode != config.SchemaChangesNone && !table.CanReuseColumn(change, added) {
		if text != nil && len(*text) > maxDefaultSize {
			text = nil
			hasValue = false
		}
		err = e.runRequired(func(g *ddl.Generator) { g.AddColumn(change, added, text) })
		changed.addedColumns = append(changed.addedColumns, added.Number)
	} else {
		hasValue, err = e.checkExistingColumn(table, column, added, text)
	}
	// The default has passed through a type that may share only its name with the publisher's.
	if err == nil && hasValue && text != nil && added.Type.OID >= pg.FirstNormalOID {
		err = target.CheckColumnType(e.sessionContext, e.store.Conn, after, after.FindColumn(added.Name))
	}
	if err == nil {
		err = e.recordNewColumns(change, table)
	}
	if err != nil || hasValue {
		return nil, err
	}
	// The descriptor also has the columns that later messages add.
	columns := slices.DeleteFunc(slices.Clone(after.Columns), func(column schema.Column) bool {
		return column.Number > added.Number && (table.FindColumn(column.Name) == nil || !table.CanReuseColumn(change, column))
	})
	return (&schema.Table{OID: after.OID, Name: after.Name, Identity: schema.IdentityNone, Columns: columns}).Seal(), nil
}

// columnDefault describes how a column of the subscriber got the values that no statement gave it.
type columnDefault struct {
	// MissingValues has the value of the rows that preceded the column, in text form, for each leaf with one.
	MissingValues []string
	LeafCount     int
	Expression    string // the present default
	IsConstant    bool
	// IsOriginal reports that the transaction that set the default was the last to alter the column.
	IsOriginal bool
}

// columnDefaultSQL accepts a constant inside casts to a domain or a type modifier, which are immutable.
const columnDefaultSQL = `
WITH leaves AS (SELECT attmissingval FROM pg_attribute WHERE attname = $2
	AND attrelid = ANY (coalesce((SELECT array_agg(relid) FROM pg_partition_tree($1::oid) WHERE isleaf), ARRAY[$1::regclass])))
SELECT ARRAY(SELECT array_to_string(attmissingval, '') FROM leaves WHERE attmissingval IS NOT NULL), (SELECT count(*) FROM leaves),
	coalesce('(' || pg_get_expr(adbin, adrelid) || ')::' || format_type(atttypid, atttypmod), 'NULL'),
	attidentity = '' AND (SELECT typdefaultbin IS NULL FROM pg_type WHERE oid = atttypid) AND NOT EXISTS (
		SELECT FROM regexp_matches(adbin::text, '\{([A-Z]+) :[a-z]+ ([0-9]*)', 'g') node
		WHERE CASE node[1] WHEN 'FUNCEXPR' THEN (SELECT provolatile <> 'i' OR oid >= 16384 FROM pg_proc WHERE oid = node[2]::oid)
			ELSE node[1] NOT IN ('CONST', 'RELABELTYPE', 'COERCETODOMAIN') END),
	(d.xmin = a.xmin) IS TRUE
FROM pg_attribute a LEFT JOIN pg_attrdef d ON adrelid = attrelid AND adnum = attnum WHERE attrelid = $1 AND attname = $2`

// checkExistingColumn refuses a column with values of the subscriber's own, and reports whether the catalog
// shows that all rows have the given value, which is nil for NULL.
func (e *schemaEditor) checkExistingColumn(table *ddl.Table, column *ddl.Column, added schema.Column, value *string) (hasValue bool, err error) {
	if table.IsColumnReplicated(column) {
		return false, nil
	}
	rows, _ := e.store.Conn.Query(e.sessionContext, columnDefaultSQL, table.OID, column.Name)
	existing, err := pgx.CollectOneRow(rows, pgx.RowToStructByPos[columnDefault])
	if err != nil || !existing.IsConstant {
		return false, err
	}
	var defaultValue string
	err = e.store.Conn.QueryRow(e.sessionContext, "SELECT concat("+existing.Expression+")", pgx.QueryExecModeExec).Scan(&defaultValue)
	if err != nil {
		return false, err
	}
	values := slices.Concat(existing.MissingValues, []string{defaultValue})
	if value != nil {
		values = slices.Compact(append(values, *value))
		if len(values) == 1 && existing.IsOriginal && len(existing.MissingValues) == existing.LeafCount && column.HasTypeOf(added) {
			return true, nil
		}
	}
	if e.mode == config.SchemaChangesNone {
		return false, nil
	}
	return false, e.requireNoLocalValues(table, column.Name, values)
}
