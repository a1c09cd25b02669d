package store

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/schema"
)

// The values of SourceExpression.Number that identify the kind of a record. functions/column_names.sql translates them after a restore, and uses -8. See also ColumnMarker.
const (
	droppedSourceNumber       = -3
	triggerConfirmationNumber = -4
	unlistedSourceNumber      = -5
	nameMatchNumber           = -7
)

// GetSourceDropSQL returns the statement that records that a column of one table no longer receives values. The
// other tables of its hierarchy share the column, and still may.
func GetSourceDropSQL(column ColumnID) string {
	return GetExpressionConfirmationSQL(column.Table, SourceExpression{Number: droppedSourceNumber, OID: pg.OID(column.Number)})
}

// ListColumnReceivers returns the tables at or below rootSQL that have received a retired column, and lack its record of
// GetSourceDropSQL. It returns none if no table has that record, because release 0.3 wrote none.
func (s *Store) ListColumnReceivers(ctx context.Context, rootSQL, column string) ([]schema.TableName, error) {
	return s.listColumnReceivers(ctx, rootSQL, column, true)
}

// ListTablesWithoutSourceDrop is ListColumnReceivers that also returns the tables in which release 0.3 may have retired the column.
func (s *Store) ListTablesWithoutSourceDrop(ctx context.Context, rootSQL, column string) ([]schema.TableName, error) {
	return s.listColumnReceivers(ctx, rootSQL, column, false)
}

func (s *Store) listColumnReceivers(ctx context.Context, rootSQL, column string, needsAnyRecord bool) ([]schema.TableName, error) {
	rows, _ := s.Conn.Query(ctx, sqlconn.FormatTreeClause("$2::text::regclass::oid")+`,
		columns AS MATERIALIZED (SELECT attrelid, attnum, (attrelid, attnum::int4::oid) IN (
				SELECT table_oid, source_oid FROM pgfanout.former_columns WHERE table_oid = ANY (ARRAY(TABLE tree)) AND source_attnum = $4) AS is_dropped
			FROM pg_attribute WHERE attrelid = ANY (ARRAY(TABLE tree)) AND attname = $3)
		SELECT (SELECT nspname FROM pg_namespace WHERE oid = relnamespace), relname FROM pg_class WHERE oid = ANY (ARRAY(
			SELECT attrelid FROM columns c WHERE NOT is_dropped AND (SELECT bool_or(is_dropped) OR NOT $5 FROM columns)
				AND EXISTS (SELECT FROM pgfanout.replicated_columns r WHERE subscription_id = $1 AND table_oid = attrelid AND r.attnum = c.attnum)))`,
		s.ID, rootSQL, column, droppedSourceNumber, needsAnyRecord) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowToStructByPos[schema.TableName])
}

// IsConfirmationSQL reports whether repair SQL is one of the statements with which an operator confirms something about a column.
func IsConfirmationSQL(sql string) bool {
	return strings.HasPrefix(sql, "INSERT INTO pgfanout.former_columns (")
}

// GetTriggerConfirmationSQL returns the statement with which an operator lets the rewrite with the given ID fire a table's triggers.
func GetTriggerConfirmationSQL(table, rewriteID pg.OID) string {
	return GetExpressionConfirmationSQL(table, SourceExpression{Number: triggerConfirmationNumber, OID: rewriteID})
}

// HasTriggerConfirmation reports whether the statement of GetTriggerConfirmationSQL has run.
func (s *Store) HasTriggerConfirmation(ctx context.Context, table, rewriteID pg.OID) (bool, error) {
	histories, err := s.ReadColumnHistories(ctx, []pg.OID{table})
	return slices.Contains(histories[ColumnID{Table: table}].ConfirmedExpressions, SourceExpression{Number: triggerConfirmationNumber, OID: rewriteID}), err
}

// HasUnlistedColumn reports whether a statement of GetUnlistedColumnSQL has covered the column number. It takes the history of the column number 0.
func (h ColumnHistory) HasUnlistedColumn(number int16) bool {
	return slices.Contains(h.ConfirmedExpressions, SourceExpression{Number: unlistedSourceNumber, OID: pg.OID(number)})
}

// GetUnlistedColumnSQL returns the statement that records that a column has left the column list with the publisher's type.
func GetUnlistedColumnSQL(column ColumnID) string {
	return GetExpressionConfirmationSQL(column.Table, SourceExpression{Number: unlistedSourceNumber, OID: pg.OID(column.Number)})
}
