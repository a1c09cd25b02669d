package topology

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
)

// ErrDifferent reports that a subscriber's rows differ from its slice.
var ErrDifferent = errors.New("the subscriber differs from its slice")

// sliceQuery lists the published tables with their columns and combined row filter. It omits a
// partition whose ancestor is listed.
const sliceQuery = `
WITH published AS (
    SELECT format('%I.%I', schemaname, tablename) AS name, attnames, rowfilter
    FROM pg_publication_tables WHERE pubname = ANY ($1) AND schemaname <> 'pgfanout')
SELECT name,
       min((SELECT coalesce(string_agg(format(CASE atttypid -- the output of xml omits a leading newline
                WHEN 'xml'::regtype THEN $$CASE WHEN %1$I::text ~ E'^\n' THEN %1$I::text ELSE ROW(%1$I)::text END$$
                WHEN 'xml[]'::regtype THEN $$CASE WHEN %1$I::text[]::text ~ E'[{,]"\n' THEN %1$I::text[]::text ELSE %1$I::text END$$
                ELSE '%I' END, attname), ', ' ORDER BY attnum), '')
            FROM pg_attribute WHERE attrelid = name::regclass AND attname = ANY (attnames)
            -- PostgreSQL 15 also lists generated columns, which it never publishes.
            AND (current_setting('server_version_num')::int >= 160000 OR attgenerated = ''))),
       string_agg(coalesce('(' || rowfilter || ')', 'true'), ' OR '),
       EXISTS (SELECT FROM pg_inherits JOIN pg_class ON oid = inhparent WHERE oid = name::regclass AND relkind = 'r')
FROM published
WHERE NOT EXISTS (
    SELECT FROM pg_partition_ancestors(name::regclass) ancestor, published other
    WHERE other.name <> published.name AND ancestor.relid = other.name::regclass)
GROUP BY name ORDER BY name`

// outputSettings makes the text of equal values equal on both servers.
const outputSettings = `SET DateStyle = ISO; SET IntervalStyle = postgres; SET TimeZone = UTC;
SET extra_float_digits = 3; SET bytea_output = hex; SET client_encoding = UTF8; SET jit = off; SET array_nulls = on`

type publishedTable struct {
	Name, Columns, Filter string
	HasInheritors         bool
}

// CompareSlices compares the given subscribers, or all if there are none, with their slices.
func (t *Topology) CompareSlices(ctx context.Context, subscribers ...*Subscriber) error {
	var group errgroup.Group
	for _, subscriber := range t.selectSubscribers(subscribers) {
		group.Go(func() error {
			if err := CompareSlice(ctx, t.Publisher.GetDSN(), subscriber.GetDSN(), subscriber.Publications); err != nil {
				return fmt.Errorf("subscriber %s: %w", subscriber.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// CompareSlice compares the text of a subscriber's rows with the rows and columns that PostgreSQL
// itself selects for the publications. Neither database may change meanwhile. A difference is an
// ErrDifferent that shows some of the rows.
func CompareSlice(ctx context.Context, publisherDSN, subscriberDSN string, publications []string) error {
	var conns [2]*pgx.Conn
	for index, dsn := range []string{publisherDSN, subscriberDSN} {
		conn, err := pgx.Connect(ctx, dsn)
		if err != nil {
			return err
		}
		defer conn.Close(ctx)
		if _, err := conn.Exec(ctx, outputSettings); err != nil {
			return err
		}
		conns[index] = conn
	}
	rows, _ := conns[0].Query(ctx, sliceQuery, publications) // CollectRows returns the error
	tables, err := pgx.CollectRows(rows, pgx.RowToStructByPos[publishedTable])
	if err != nil {
		return err
	}
	if len(tables) == 0 {
		return fmt.Errorf("the publications %q have no table", publications)
	}
	for _, table := range tables {
		source := table.Name
		if table.HasInheritors {
			source = "ONLY " + source
		}
		query := fmt.Sprintf("SELECT ROW(%s)::text AS row_text FROM %s", table.Columns, source)
		if err := compareQueries(ctx, conns, [2]string{query + " WHERE " + table.Filter, query}); err != nil {
			return fmt.Errorf("table %s: %w", table.Name, err)
		}
	}
	return nil
}

// compareQueries compares two multisets of rows: by checksum, and row by row if those differ.
func compareQueries(ctx context.Context, conns [2]*pgx.Conn, queries [2]string) error {
	var checksums [2]string
	var group errgroup.Group
	for index, conn := range conns {
		group.Go(func() error {
			return conn.QueryRow(ctx, `SELECT concat(count(*), ' ', sum(hashtextextended(row_text COLLATE "C", 0))) FROM (`+
				queries[index]+") selected").Scan(&checksums[index])
		})
	}
	if err := group.Wait(); err != nil || checksums[0] == checksums[1] {
		return err
	}
	surplus := map[string]int{} // occurrences on the subscriber minus those on the publisher
	for index, increment := range []int{-1, 1} {
		var row string
		rows, _ := conns[index].Query(ctx, queries[index]) // ForEachRow returns the error
		if _, err := pgx.ForEachRow(rows, []any{&row}, func() error { surplus[row] += increment; return nil }); err != nil {
			return err
		}
	}
	var differences []string
	for row, count := range surplus {
		if count < 0 {
			differences = append(differences, fmt.Sprintf("%.300s: %d missing", row, -count))
		} else if count > 0 {
			differences = append(differences, fmt.Sprintf("%.300s: %d unexpected", row, count))
		}
	}
	if len(differences) == 0 {
		return nil // the checksums depend on the server encoding
	}
	slices.Sort(differences)
	return fmt.Errorf("%w in %d rows:\n%s", ErrDifferent, len(differences), strings.Join(differences[:min(10, len(differences))], "\n"))
}
