package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/schema"
)

// ColumnID identifies a column of the subscriber.
type ColumnID struct {
	Table  pg.OID
	Number int16
}

// SourceExpression identifies an expression of the publisher, which the applier does not have.
type SourceExpression struct {
	Number int16  // of a generated column, 0 for the USING clauses of a rewrite, or negative in a RewriteRequest
	OID    pg.OID // of the pg_attrdef row, or the file node of the rewrite
}

// RewriteRequest is the pair of records which tell that an operator was asked to repeat a rewrite, and which files the table had then.
type RewriteRequest struct{ rewrite, files SourceExpression }

// ReadRewriteRequest returns the request for rewrite with the present files of table and its descendants. It locks none of them.
func (s *Store) ReadRewriteRequest(ctx context.Context, table pg.OID, rewrite SourceExpression) (RewriteRequest, error) {
	var digest pg.OID
	err := s.Conn.QueryRow(ctx, sqlconn.FormatTreeClause("$1::oid")+`
		SELECT hash_array(array_agg(relfilenode ORDER BY oid) || $2::oid)::oid FROM pg_class WHERE oid = ANY (ARRAY(TABLE tree))`, table, rewrite.OID).Scan(&digest)
	return RewriteRequest{SourceExpression{-1, rewrite.OID}, SourceExpression{-2, digest}}, err
}

// GetRecordSQL returns the statements that record the request for table.
func (r RewriteRequest) GetRecordSQL(table pg.OID) string {
	return GetExpressionConfirmationSQL(table, r.rewrite) + "; " + GetExpressionConfirmationSQL(table, r.files)
}

// IsFulfilled reports whether recorded has a request for the same rewrite, after which the table has been rewritten.
func (r RewriteRequest) IsFulfilled(recorded []SourceExpression) bool {
	return slices.Contains(recorded, r.rewrite) && !slices.Contains(recorded, r.files)
}

// ColumnHistory is what appliers have done to a column.
type ColumnHistory struct {
	IsCreated            bool
	IsDropped            bool               // on the publisher; the subscriber keeps its values
	IsDiscardable        bool               // an operator has accepted the loss of its values
	FormerNames          []string           // those under which a view may have read it
	ConfirmedExpressions []SourceExpression // those of GetExpressionConfirmationSQL
}

// ReadColumnHistories returns the histories of those columns of tables that have one.
func (s *Store) ReadColumnHistories(ctx context.Context, tables []pg.OID) (map[ColumnID]ColumnHistory, error) {
	rows, _ := s.Conn.Query(ctx, `SELECT table_oid, attnum, true, false, false, NULL, 0::int2, 0::oid FROM pgfanout.created_columns WHERE table_oid = ANY ($1)
		UNION ALL SELECT table_oid, attnum, false, is_dropped, is_discardable, name, coalesce(source_attnum, 0::int2), coalesce(source_oid, 0::oid)
		FROM pgfanout.former_columns WHERE table_oid = ANY ($1)`, tables) // ForEachRow returns the error
	histories := map[ColumnID]ColumnHistory{}
	var id ColumnID
	var isCreated, isDropped, isDiscardable bool
	var name *string
	var source SourceExpression
	_, err := pgx.ForEachRow(rows, []any{&id.Table, &id.Number, &isCreated, &isDropped, &isDiscardable, &name, &source.Number, &source.OID}, func() error {
		history := histories[id]
		history.IsCreated = history.IsCreated || isCreated
		history.IsDropped = history.IsDropped || isDropped
		history.IsDiscardable = history.IsDiscardable || isDiscardable
		if name != nil {
			history.FormerNames = append(history.FormerNames, *name)
		}
		if id.Number == 0 {
			history.ConfirmedExpressions = append(history.ConfirmedExpressions, source)
		}
		histories[id] = history
		return nil
	})
	return histories, err
}

// AddCreatedColumns records that an applier has created the columns of table after previousNumber, up to lastNumber.
func (s *Store) AddCreatedColumns(ctx context.Context, table pg.OID, previousNumber, lastNumber int16) error {
	_, err := s.Conn.Exec(ctx, "INSERT INTO pgfanout.created_columns SELECT $1, generate_series($2::int + 1, $3::int) ON CONFLICT DO NOTHING",
		table, previousNumber, lastNumber)
	return err
}

// GetFormerColumnSQL returns the statement that records the name of a column which the publisher renames or drops.
func GetFormerColumnSQL(table pg.OID, number int16, name string, isDropped bool) string {
	return fmt.Sprintf("INSERT INTO pgfanout.former_columns VALUES (%d, %d, %s, %t)", table, number, pg.QuoteLiteral(name), isDropped)
}

// GetColumnDiscardSQL returns the statement with which an operator accepts that a retired column loses its values.
func GetColumnDiscardSQL(table pg.OID, number int16) string {
	return fmt.Sprintf("INSERT INTO pgfanout.former_columns (table_oid, attnum, is_discardable) VALUES (%d, %d, true)", table, number)
}

// GetColumnReleaseSQL returns the statement that forgets the former names of a retired column. It fails while an object reads the column.
func GetColumnReleaseSQL(table pg.OID, number int16) string {
	return fmt.Sprintf("SELECT pgfanout.release_column_names(%d, %d)", table, number)
}

// ListColumnReaders returns the name of a retired column, and describes the objects that read it without an operator's
// confirmation. A trigger that does not fire for replicated rows is not among them.
func (s *Store) ListColumnReaders(ctx context.Context, column ColumnID) (name string, readers []string, err error) {
	err = s.Conn.QueryRow(ctx, `SELECT attname::text, ARRAY(SELECT coalesce((SELECT pg_describe_object('pg_class'::regclass, ev_class, 0)
			FROM pg_rewrite r WHERE (r.tableoid, r.oid) = (class, id) AND rulename = '_RETURN'), pg_describe_object(class, id, number))
		FROM pgfanout.list_column_readers(attrelid, attnum)
		WHERE NOT EXISTS (SELECT FROM pg_trigger t WHERE (t.tableoid, t.oid) = (class, id) AND tgenabled IN ('O', 'D'))
			AND NOT EXISTS (SELECT FROM pgfanout.former_columns WHERE table_oid = $1 AND attnum = $2 AND is_readable) ORDER BY 1)
		FROM pg_attribute WHERE attrelid = $1 AND attnum = $2`, column.Table, column.Number).Scan(&name, &readers)
	if errors.Is(err, pgx.ErrNoRows) { // the transaction has also dropped the table
		err = nil
	}
	return name, readers, err
}

// GetReaderConfirmationSQL returns the statement with which an operator accepts that objects go on reading a retired column.
func GetReaderConfirmationSQL(column ColumnID) string {
	return fmt.Sprintf("INSERT INTO pgfanout.former_columns (table_oid, attnum, is_readable) VALUES (%d, %d, true)", column.Table, column.Number)
}

// GetExpressionConfirmationSQL returns the statement with which an operator confirms that table has the effect of source.
// The record has the column number 0, since repair SQL can create a column anew.
func GetExpressionConfirmationSQL(table pg.OID, source SourceExpression) string {
	return fmt.Sprintf("INSERT INTO pgfanout.former_columns (table_oid, attnum, source_attnum, source_oid) VALUES (%d, 0, %d, %d)", table, source.Number, source.OID)
}

// GetTableRewriteTableNames returns the names of the tables that hold the previous and the new rows of a table during its rewrite.
func GetTableRewriteTableNames(table pg.OID) (previous, staged schema.TableName) {
	return schema.TableName{Namespace: "pgfanout", Name: fmt.Sprintf("previous_%d", table)}, schema.TableName{Namespace: "pgfanout", Name: fmt.Sprintf("rewritten_%d", table)}
}
