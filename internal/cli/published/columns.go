package published

import (
	"context"
	"fmt"
	"regexp"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// Column is a column as one server defines it.
type Column struct {
	Name             string
	BaseType         string // its type or its domain's base type, as SQL for the session's search_path
	IsBuiltIn        bool   // BaseType exists in every database
	EqualityOperator string // as SQL
}

// ReadColumns returns the columns of a table, or the fields of a composite type's relation, in order.
func ReadColumns(ctx context.Context, conn *pgx.Conn, relation pg.OID) ([]Column, error) {
	const query = `
		WITH RECURSIVE types AS (SELECT attnum, attname, atttypid, atttypmod FROM pg_attribute WHERE attrelid = $1 AND attnum > 0
			UNION ALL SELECT attnum, attname, typbasetype, typtypmod FROM types JOIN pg_type ON oid = atttypid WHERE typtype = 'd')
		SELECT attname, format_type(atttypid, atttypmod), atttypid < 10000, coalesce((
			SELECT format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname) FROM pg_opclass JOIN pg_am m ON m.oid = opcmethod AND amname = 'btree'
			JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype, amopstrategy) = (opcfamily, opcintype, opcintype, 3) JOIN pg_operator o ON o.oid = amopopr
			WHERE opcdefault AND opcintype = atttypid), '=')
		FROM types JOIN pg_type t ON t.oid = atttypid WHERE typtype <> 'd' ORDER BY attnum`
	rows, _ := conn.Query(ctx, query, uint32(relation)) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowToStructByPos[Column])
}

// ReadPublishedColumns returns one server's definition of each column of table.
func ReadPublishedColumns(ctx context.Context, conn *pgx.Conn, relation pg.OID, table *schema.Table) ([]Column, error) {
	all, err := ReadColumns(ctx, conn, relation)
	if err != nil {
		return nil, err
	}
	published := make([]Column, len(table.Columns))
	for index, expected := range table.Columns {
		match := slices.IndexFunc(all, func(column Column) bool { return column.Name == expected.Name })
		if match < 0 {
			return nil, fmt.Errorf("column %s does not exist", pg.QuoteIdentifier(expected.Name))
		}
		published[index] = all[match]
	}
	return published, nil
}

// ReadKeys returns the column names of the replica identity index and the primary key of a publisher's
// table, in this order. It omits a key with an unpublished column.
func (p *Publisher) ReadKeys(ctx context.Context, table *schema.Table) ([][]string, error) {
	const query = `
		SELECT ARRAY(SELECT a.attname::text FROM unnest(i.indkey[0:i.indnkeyatts - 1]) WITH ORDINALITY AS k (attnum, rank)
				JOIN pg_attribute a ON a.attrelid = i.indrelid AND a.attnum = k.attnum ORDER BY k.rank)
		FROM pg_index i WHERE i.indrelid = $1 AND (i.indisprimary OR i.indisreplident) AND NOT i.indisexclusion
		ORDER BY i.indisreplident DESC`
	rows, _ := p.Conn.Query(ctx, query, uint32(table.OID)) // CollectRows returns the error
	keys, err := pgx.CollectRows(rows, pgx.RowTo[[]string])
	return slices.DeleteFunc(keys, func(key []string) bool {
		return slices.ContainsFunc(key, func(name string) bool {
			return table.FindColumn(name) < 0
		})
	}), err
}

// truncatingTypePattern matches the types to which an explicit cast truncates, where an assignment fails.
var truncatingTypePattern = regexp.MustCompile(`^(character|bit)(?: varying)?\(\d+\)`)

// RemoveLengthLimit returns the type to which a value is cast before it is assigned to a column of sqlType.
func RemoveLengthLimit(sqlType string) string {
	return truncatingTypePattern.ReplaceAllString(sqlType, "$1 varying")
}
