// Package sequences advances the sequences that supply a subscriber's replicated columns.
//
// A sequence is matched by its column, so its name may differ from the publisher's. It only moves by
// multiples of its increment: it may also supply local rows, with keys that interleave with the publisher's, and a
// skipped value harms nobody.
package sequences

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

// maxNextvalCount is far more values than other sessions generate between two steps of one statement.
const maxNextvalCount = 1000

// Sequence is a sequence of the subscriber.
type Sequence struct {
	SQLName                       string
	Increment, MinValue, MaxValue int64
	IsCyclic                      bool
}

const sequenceColumnsSQL = "s.seqrelid::regclass::text, s.seqincrement, s.seqmin, s.seqmax, s.seqcycle"

// Column is a column of a replicated table with one of its sequences.
type Column struct {
	Namespace, Table, Name string
	IsInteger              bool
	Sequence
}

func (c *Column) quoteTable() string { return pg.QuoteIdentifier(c.Namespace, c.Table) }

// ListColumns returns the columns of a subscription's tables that have a sequence.
func ListColumns(ctx context.Context, conn *pgx.Conn, id store.ID) ([]Column, error) {
	rows, _ := conn.Query(ctx, `
		SELECT (SELECT nspname FROM pg_namespace WHERE oid = c.relnamespace), c.relname, a.attname,
			(SELECT ARRAY[oid, typbasetype]::regtype[] && '{int2,int4,int8,numeric}' FROM pg_type WHERE oid = a.atttypid), `+sequenceColumnsSQL+`
		FROM `+store.ReplicatedTablesSQL+` CROSS JOIN LATERAL (SELECT relnamespace, relname FROM pg_class WHERE oid = t.oid OFFSET 0) c
		`+sqlconn.SequenceJoinSQL, id) // CollectRows returns the error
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
		return fmt.Errorf("the publisher's role lacks SELECT on the sequence of column %q of table %s, or a transaction locks that sequence", value.Column, value.Table)
	}
	return c.advanceSequence(ctx, conn, value.Value)
}

// FollowStandalone advances sequences, given by OID, to the publisher's values. nil is a value that could not be read.
func FollowStandalone(ctx context.Context, conn *pgx.Conn, values map[pg.OID]*int64, columns []Column) (firstErr error) {
	for oid, value := range values {
		rows, _ := conn.Query(ctx, "SELECT "+sequenceColumnsSQL+" FROM pg_sequence s WHERE seqrelid = $1", oid) // CollectOneRow returns the error
		sequence, err := pgx.CollectOneRow(rows, pgx.RowToStructByPos[Sequence])
		if err == nil && value == nil {
			err = fmt.Errorf("the publisher's role lacks SELECT on sequence %s", sequence.SQLName)
		} else if err == nil {
			err = cmp.Or(sequence.advanceSequence(ctx, conn, value), sequence.followWrap(ctx, conn, *value, columns))
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return firstErr
}

// followWrap moves a cyclic sequence around its end to value. In the first half of its range, a lead over the publisher
// is the subscriber's own use. So it is if a column's next stored key is nearer to value than to the sequence's own.
func (s *Sequence) followWrap(ctx context.Context, conn *pgx.Conn, value int64, columns []Column) error {
	if !s.IsCyclic || value < s.MinValue || value > s.MaxValue {
		return nil
	}
	direction := cmp.Compare(s.Increment, 0)
	var lastValue int64
	if err := conn.QueryRow(ctx, "SELECT last_value FROM "+s.SQLName, pgx.QueryExecModeExec).Scan(&lastValue); err != nil {
		return err
	}
	if cmp.Compare(lastValue, value) != direction || cmp.Compare(lastValue, s.MinValue/2+s.MaxValue/2) == -direction {
		return nil
	}
	for _, column := range columns {
		if column.SQLName != s.SQLName || !column.IsInteger {
			continue
		}
		if isNearer, err := column.isKeyNearer(ctx, conn, value, lastValue); err != nil || isNearer {
			return err
		}
	}
	_, err := conn.Exec(ctx, "SELECT setval($1::regclass, $2::int8)", pgx.QueryExecModeExec, s.SQLName, value)
	return err
}

// isKeyNearer reports whether a cyclic sequence would reach a stored key sooner after value than after otherValue.
func (c *Column) isKeyNearer(ctx context.Context, conn *pgx.Conn, value, otherValue int64) (isNearer bool, err error) {
	owner, err := target.LoadOwner(ctx, conn, schema.TableName{Namespace: c.Namespace, Name: c.Table})
	if owner == nil || err != nil {
		return false, err
	}
	column := pg.QuoteIdentifier(c.Name)
	formatDistance := func(start int64) string {
		return fmt.Sprintf("min(mod((%s::numeric - (%d)) * (%d) - 1 + %[4]s, %[4]s))", column, start, cmp.Compare(c.Increment, 0),
			fmt.Sprintf("((%d)::numeric - (%d) + 1)", c.MaxValue, c.MinValue))
	}
	err = conn.QueryRow(ctx, "SELECT "+owner.ConfineCondition(fmt.Sprintf("(SELECT coalesce(%s < %s, false) FROM %s WHERE %s BETWEEN %d AND %d)",
		formatDistance(value), formatDistance(otherValue), c.quoteTable(), column, c.MinValue, c.MaxValue)), pgx.QueryExecModeExec).Scan(&isNearer)
	return isNearer, err
}

// PassStoredValues advances each sequence past the values that its column holds. That covers the rows that
// arrived after the last value from the publisher. It fails if they exceed the sequence's type.
func PassStoredValues(ctx context.Context, conn *pgx.Conn, columns []Column) (firstErr error) {
	owners := map[schema.TableName]*target.Table{}
	for _, column := range columns {
		if !column.IsInteger {
			continue
		}
		var err error
		name := schema.TableName{Namespace: column.Namespace, Name: column.Table}
		if owners[name] == nil {
			owners[name], err = target.LoadOwner(ctx, conn, name)
		}
		if err == nil && owners[name] != nil {
			err = column.passStoredValues(ctx, conn, owners[name])
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return firstErr
}

func (c *Column) passStoredValues(ctx context.Context, conn *pgx.Conn, owner *target.Table) error {
	aggregate, beyondEnd, end := "min", "<", c.MinValue
	if c.Increment > 0 {
		aggregate, beyondEnd, end = "max", ">", c.MaxValue
	}
	// Any other end of the range is an operator's choice, which keeps local keys apart from the publisher's.
	isTypeLimit := slices.Contains([]int64{math.MinInt16, math.MaxInt16, math.MinInt32, math.MaxInt32}, end)
	column := pg.QuoteIdentifier(c.Name)
	query := "SELECT " + owner.ConfineCount(fmt.Sprintf("SELECT %s(%s)::int8 FROM %s WHERE %[2]s BETWEEN %[4]d AND %d", aggregate, column, c.quoteTable(), c.MinValue, c.MaxValue)) +
		", " + owner.ConfineCondition(fmt.Sprintf("%t AND EXISTS (SELECT FROM %s WHERE %s %s %d)", isTypeLimit, c.quoteTable(), column, beyondEnd, end))
	var value *int64
	var isExceeded bool
	if err := conn.QueryRow(ctx, query, pgx.QueryExecModeExec).Scan(&value, &isExceeded); err != nil {
		return err
	}
	if err := c.advanceSequence(ctx, conn, value); err != nil || !isExceeded {
		return err
	}
	return fmt.Errorf("column %q of table %s has values beyond the range of its sequence; run ALTER SEQUENCE %s AS bigint", c.Name, c.quoteTable(), c.SQLName)
}

// advanceSequence moves the sequence to the first of its own values that reaches value. It ignores nil, and a value
// outside the sequence's range, which it cannot generate.
func (s *Sequence) advanceSequence(ctx context.Context, conn *pgx.Conn, value *int64) error {
	if value == nil || *value < s.MinValue || *value > s.MaxValue {
		return nil
	}
	// The first statement locks the sequence by its name. A function that waits for a dropped OID raises an internal error.
	// The second takes the lock of setval, so that the others read the result of any ALTER SEQUENCE.
	// That lock admits nextval, and setval would undo the calls that pass value meanwhile, so a near value is reached by nextval.
	_, err := conn.Exec(ctx, fmt.Sprintf(`SELECT FROM %[8]s; SELECT pg_sequence_last_value(%[1]s); DISCARD SEQUENCES;
		SELECT FROM generate_series(0, (SELECT step_count::int8 %[2]s AND step_count <= %[3]d AND last_value + step_count * step BETWEEN %[4]d AND %[5]d))
		WHERE (nextval(%[1]s) - (%[6]d)::numeric) * sign(%[7]d) >= 0 LIMIT 1;
		SELECT setval(s.tableoid, least(greatest(last_value + step_count * step, %[4]d), %[5]d)::int8) %[2]s`,
		pg.QuoteLiteral(s.SQLName), s.formatDistanceSQL(*value), maxNextvalCount, s.MinValue, s.MaxValue, *value, s.Increment, s.SQLName))
	if sqlconn.HasErrorCode(err, sqlconn.CodeInsufficientPrivilege) {
		return fmt.Errorf("%w; run GRANT SELECT, UPDATE ON SEQUENCE %s TO the subscriber's role", err, s.SQLName)
	}
	return err
}

// formatDistanceSQL returns the FROM and WHERE clauses of a query that has a row while the sequence is before value.
func (s *Sequence) formatDistanceSQL(value int64) string {
	return fmt.Sprintf(`FROM %s s, CAST(%d AS numeric) step, CAST(((%d)::numeric - last_value) * sign(step) AS numeric) distance, div(distance + abs(step) - 1, abs(step)) step_count
		WHERE (distance > 0 OR distance = 0 AND NOT is_called)`, s.SQLName, s.Increment, value)
}
