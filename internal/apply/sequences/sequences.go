// Package sequences advances the sequences that supply a subscriber's replicated columns.
//
// A sequence is matched by its column, so its name may differ from the publisher's. It only moves in
// the direction of its increment: it may also supply local rows, and a skipped value harms nobody.
package sequences

import (
	"cmp"
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/protocol"
)

// Column is a column of a replicated table with one of its sequences.
type Column struct {
	Namespace, Table, Name string
	Sequence               string // as SQL
	IsAscending            bool
	IsInteger              bool
	MinValue, MaxValue     int64
}

func (c *Column) quoteTable() string { return pg.QuoteIdentifier(c.Namespace, c.Table) }

// ListColumns returns the columns of a subscription's tables that have a sequence.
func ListColumns(ctx context.Context, conn *pgx.Conn, id store.ID) ([]Column, error) {
	rows, _ := conn.Query(ctx, `
		SELECT n.nspname, c.relname, a.attname, s.seqrelid::regclass::text, s.seqincrement > 0,
			ARRAY[y.oid, y.typbasetype]::regtype[] && '{int2,int4,int8,numeric}', s.seqmin, s.seqmax
		FROM pgfanout.replicated_tables r JOIN pg_class c ON c.oid = r.table_oid JOIN pg_namespace n ON n.oid = c.relnamespace
		JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0 JOIN pg_type y ON y.oid = a.atttypid
		`+sqlconn.SequenceJoinSQL+` WHERE r.subscription_id = $1`, id) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowToStructByPos[Column])
}

// FollowPublisher advances each column's sequence to the publisher's value. A failure for one sequence
// does not keep the others from advancing; the first is returned.
func FollowPublisher(ctx context.Context, conn *pgx.Conn, columns []Column, values []protocol.SequenceValue) error {
	columnsByName := map[[2]string][]Column{}
	for _, column := range columns {
		name := [2]string{column.quoteTable(), column.Name}
		columnsByName[name] = append(columnsByName[name], column)
	}
	var firstErr error
	for _, value := range values {
		for _, column := range columnsByName[[2]string{value.Table, value.Column}] {
			firstErr = cmp.Or(firstErr, column.followValue(ctx, conn, value))
		}
	}
	return firstErr
}

func (c *Column) followValue(ctx context.Context, conn *pgx.Conn, value protocol.SequenceValue) error {
	if !value.IsReadable {
		return fmt.Errorf("the publisher's role lacks SELECT on the sequence of column %q of table %s", value.Column, value.Table)
	}
	return c.advanceSequence(ctx, conn, value.Value)
}

// PassStoredValues advances each sequence past the values that its column holds. That covers the rows that
// arrived after the last value from the publisher.
func PassStoredValues(ctx context.Context, conn *pgx.Conn, columns []Column) error {
	for _, column := range columns {
		if !column.IsInteger {
			continue
		}
		aggregate := "min"
		if column.IsAscending {
			aggregate = "max"
		}
		query := fmt.Sprintf("SELECT %s(%s)::int8 FROM %s WHERE %[2]s BETWEEN $1::int8 AND $2::int8", aggregate, pg.QuoteIdentifier(column.Name), column.quoteTable())
		var value *int64
		if err := conn.QueryRow(ctx, query, column.MinValue, column.MaxValue).Scan(&value); err != nil {
			return err
		}
		if err := column.advanceSequence(ctx, conn, value); err != nil {
			return err
		}
	}
	return nil
}

// advanceSequence makes the sequence's next value follow value. It ignores nil, and a value outside the
// sequence's range, which it cannot generate.
func (c *Column) advanceSequence(ctx context.Context, conn *pgx.Conn, value *int64) error {
	if value == nil || *value < c.MinValue || *value > c.MaxValue {
		return nil
	}
	_, err := conn.Exec(ctx, `SELECT setval(tableoid, $1::int8) FROM `+c.Sequence+`
		WHERE CASE WHEN last_value = $1 THEN NOT is_called ELSE (last_value < $1) = $2 END`, pgx.QueryExecModeExec, *value, c.IsAscending)
	if sqlconn.HasErrorCode(err, sqlconn.CodeInsufficientPrivilege) {
		return fmt.Errorf("%w; run GRANT SELECT, UPDATE ON SEQUENCE %s TO the subscriber's role", err, c.Sequence)
	}
	return err
}
