package alter

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

func RecordColumns(ctx context.Context, subscriberStore *store.Store, client *protocol.Client, subscriptionName string, state *order.State,
	tables []store.UnrecordedTable, markers ...store.ColumnMarker,
) (isOmitted map[pg.OID]bool, _ error) {
	changes, err := ReadBaseline(ctx, client, subscriptionName, state, true)
	if err != nil {
		return nil, err
	}
	sources := map[schema.TableName]*schema.Table{}
	for _, change := range changes {
		sources[change.After.Table.Name] = change.After.Table
	}
	isOmitted = map[pg.OID]bool{}
	var statements []string
	for _, table := range tables {
		source := sources[table.TableName]
		if numbers := matchColumnNames(table, source); len(numbers) > 0 && !IsAwaitingCopy(state, table.TableName) {
			statements = append(statements, subscriberStore.ID.GetColumnNumbersSQL(table.OID, source.OID, numbers), store.GetNameMatchSQL(table.OID, slices.Max(table.ColumnNumbers)))
			for _, marker := range markers {
				statements = append(statements, store.GetMarkerSQL(table.OID, marker))
			}
		} else {
			isOmitted[table.OID] = true
		}
	}
	const tablesPerTransaction = 500
	for chunk := range slices.Chunk(statements, tablesPerTransaction) {
		// A prepared transaction can have written the same records.
		_, err = subscriberStore.Conn.Exec(ctx, "SET LOCAL lock_timeout = '250ms'; "+strings.Join(chunk, "; "))
		if err != nil && !sqlconn.HasErrorCode(err, sqlconn.CodeLockNotAvailable) {
			return nil, err
		}
	}
	return isOmitted, nil
}

// matchColumnNames returns nil unless table can be the counterpart of source, which may be nil, and has all of its columns.
func matchColumnNames(table store.UnrecordedTable, source *schema.Table) store.ColumnNumbers {
	if source == nil || table.PublisherOID != 0 && table.PublisherOID != source.OID {
		return nil
	}
	numbers := store.ColumnNumbers{}
	for _, column := range source.Columns {
		index := slices.Index(table.ColumnNames, column.Name)
		if index < 0 {
			return nil
		}
		numbers[column.Number] = table.ColumnNumbers[index]
	}
	return numbers
}

// recordUnrecordedColumns precedes all DDL of a message. It records the tables that recordBaselineColumns has omitted.
// The records commit at once, so that they also describe the result of repair SQL.
func (e columnEditor) recordUnrecordedColumns() error {
	for _, change := range e.changes {
		if change.Before == nil || change.After == nil {
			continue
		}
		if err := e.recordTableColumns(change); err != nil {
			return err
		}
	}
	return nil
}

func (e columnEditor) recordTableColumns(change *schema.TableChange) error {
	if err := e.readCatalog(); err != nil {
		return err
	}
	name := change.Before.Table.Name
	table := e.catalog.Tables[name]
	if err := requireNoShiftedColumn(table, change.Before.Table); err != nil {
		return err
	}
	if numbers := table.ListUnrecordedColumns(change, e.mode != config.SchemaChangesNone); len(numbers) > 0 {
		if err := typeEditor(e).commitSQL(e.Store.ID.GetColumnNumbersSQL(table.OID, change.GetTableOID(), numbers)); err != nil {
			return err
		}
		tables, err := e.readTables(name) // that statement can add a marker
		return cmp.Or(err, e.requireNoRepeatedRename(change, tables[name]))
	}
	if err := e.requireNoRepeatedRename(change, table); err != nil || !table.Follows(change.GetTableOID()) {
		return err
	}
	return e.requireUnambiguousRenames(change, table)
}

// requireUnambiguousRenames requests a copy if an operator may have renamed the columns before RecordColumns matched their names.
func (e columnEditor) requireUnambiguousRenames(change *schema.TableChange, table *ddl.Table) error {
	if change.Rows != schema.RowsKept {
		return nil
	}
	if isAmbiguous, err := e.hasAmbiguousRenames(change, table); !isAmbiguous {
		return err
	}
	return e.requestCopy(change, "columns were renamed, and the adopted or restored subscriber has had both their former and their new names")
}

// hasAmbiguousRenames reports whether table had both the former and the new names of change when RecordColumns matched its columns.
func (e columnEditor) hasAmbiguousRenames(change *schema.TableChange, table *ddl.Table) (bool, error) {
	lastNumber := table.FindLastAmbiguousColumn(change)
	if lastNumber == 0 {
		return false, nil
	}
	return e.Store.IsMatchedByName(e.SessionContext, store.ColumnID{Table: table.OID, Number: lastNumber})
}
