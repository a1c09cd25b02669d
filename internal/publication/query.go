package publication

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
)

// ErrFilterChanged reports that the publisher's row filter differs from that of the schema.State.
// Resolve the slice again from a newer state.
var ErrFilterChanged = errors.New("row filter changed on the publisher")

// BuildQuery returns a SELECT of the target's published columns and rows. It is valid on conn, a
// connection to the publisher, because constants are printed according to the session's settings.
func (t *Target) BuildQuery(ctx context.Context, conn *pgx.Conn) (string, error) {
	source, err := t.BuildSource(ctx, conn)
	if err != nil {
		return "", err
	}
	selectSQL, err := t.buildSelect(ctx, conn)
	return selectSQL + source, err
}

// BuildSourceQueries is BuildQuery for each source by itself. A query names the columns by their
// positions, so it stays valid when one is renamed, but not when one is dropped.
func (t *Target) BuildSourceQueries(ctx context.Context, conn *pgx.Conn) ([]string, error) {
	condition, err := t.readCondition(ctx, conn)
	if err != nil {
		return nil, err
	}
	selectSQL, err := t.buildSelect(ctx, conn)
	if err != nil {
		return nil, err
	}
	queries := make([]string, len(t.Sources))
	for index, source := range t.Sources {
		aliases := make([]string, len(source.Table.Columns))
		for position, column := range source.Table.Columns {
			aliases[position] = pg.QuoteIdentifier(column.Name)
		}
		relation := source.Table.Name.Quote()
		if len(aliases) > 0 {
			relation += " source (" + strings.Join(aliases, ", ") + ")"
		}
		queries[index] = fmt.Sprintf("%sONLY %s WHERE (%s)", selectSQL, relation, condition)
	}
	return queries, nil
}

// buildSelect returns a query up to its table.
func (t *Target) buildSelect(ctx context.Context, conn *pgx.Conn) (_ string, err error) {
	columns := make([]string, len(t.Table.Columns))
	for index, column := range t.Table.Columns {
		if columns[index], err = t.BuildColumnValue(ctx, conn, column); err != nil {
			return "", err
		}
	}
	return "SELECT " + strings.Join(columns, ", ") + " FROM ", nil
}

// BuildColumnValue returns the item of BuildQuery's select list for a column. One of an unsupported type, which may lack a send
// function, yields true for any value other than NULL.
func (t *Target) BuildColumnValue(ctx context.Context, conn *pgx.Conn, column schema.Column) (string, error) {
	if datum.CheckSupported(column.Type) != nil {
		return "CASE WHEN num_nulls(" + pg.QuoteIdentifier(column.Name) + ") = 0 THEN true END", nil
	}
	value, err := buildSendableExpression(ctx, conn, t.Table.Name, column)
	if check := buildValueCheck(column); check != "" {
		// An implicit ELSE is a constant of the column's type, for which a view can need USAGE.
		value = "CASE WHEN " + check + " THEN " + value + " ELSE " + value + " END"
	}
	return value, err
}

// BuildSource returns the part of BuildQuery after FROM: the table and a WHERE clause, to which
// the caller may append AND and a condition.
func (t *Target) BuildSource(ctx context.Context, conn *pgx.Conn) (string, error) {
	// Unlogged and foreign partitions are not sources, because their changes are not in WAL.
	return t.BuildLeafSource(ctx, conn, t.GetSourceOIDs())
}

// BuildLeafSource is BuildSource for the given leaves of a partitioned target.
func (t *Target) BuildLeafSource(ctx context.Context, conn *pgx.Conn, leaves []pg.OID) (string, error) {
	if err := t.Check(); err != nil {
		return "", err
	}
	condition, err := t.readCondition(ctx, conn)
	if err != nil {
		return "", fmt.Errorf("read row filter of table %s: %w", t.Table.Name, err)
	}
	if !t.IsPartitioned {
		return fmt.Sprintf("ONLY %s WHERE (%s)", t.Table.Name.Quote(), condition), nil
	}
	oids := make([]string, len(leaves))
	for index, oid := range leaves {
		oids[index] = fmt.Sprint(oid)
	}
	return fmt.Sprintf("%s WHERE tableoid = ANY ('{%s}'::pg_catalog.oid[]) AND (%s)",
		t.Table.Name.Quote(), strings.Join(oids, ","), condition), nil
}

// BuildUnionSource is BuildSource with only xmin and the published columns. It needs privileges on the sources, but unlike a
// query of the root it opens no foreign partition.
func (t *Target) BuildUnionSource(ctx context.Context, conn *pgx.Conn) (string, error) {
	condition, err := t.readCondition(ctx, conn)
	columns := []string{"xmin"}
	for _, column := range t.Table.Columns {
		columns = append(columns, pg.QuoteIdentifier(column.Name))
	}
	selectSQL := "SELECT " + strings.Join(columns, ", ") + " FROM ONLY "
	queries := []string{selectSQL + t.Table.Name.Quote() + " WHERE false"} // there may be no source
	for _, source := range t.Sources {
		queries = append(queries, selectSQL+source.Table.Name.Quote()+" WHERE ("+condition+")")
	}
	return "(" + strings.Join(queries, " UNION ALL ") + ") sources WHERE true", err
}

func (t *Target) readCondition(ctx context.Context, conn *pgx.Conn) (string, error) {
	const query = `
		SELECT r.prqual::text, pg_catalog.pg_get_expr(r.prqual, r.prrelid)
		FROM pg_catalog.pg_publication_rel r JOIN pg_catalog.pg_publication p ON p.oid = r.prpubid
		WHERE p.pubname = $1 AND r.prrelid = $2 AND r.prqual IS NOT NULL`
	if t.CopyFilters == nil {
		return "true", nil
	}
	conditions := make([]string, len(t.CopyFilters))
	for index, filter := range t.CopyFilters {
		var tree string
		err := conn.QueryRow(ctx, query, filter.Publication, uint32(t.Table.OID)).Scan(&tree, &conditions[index])
		if err != nil && !errors.Is(err, pgx.ErrNoRows) {
			return "", err
		}
		if removeLocations(tree) != removeLocations(filter.Tree) {
			return "", fmt.Errorf("publication %s: %w", pg.QuoteIdentifier(filter.Publication), ErrFilterChanged)
		}
	}
	return "(" + strings.Join(conditions, ") OR (") + ")", nil
}
