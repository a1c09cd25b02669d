package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// SetStop records the transaction at which the subscription is stopped, which Skip then accepts.
// The cause is stored quoted and in ASCII, because the subscriber's encoding may lack its characters.
func (s *Store) SetStop(ctx context.Context, lsn pg.LSN, cause string) error {
	_, err := s.Conn.Exec(ctx, `UPDATE pgfanout.subscriptions SET stop_lsn = $2::text::pg_lsn, stop_error = $3
		WHERE id = $1 AND (stop_lsn, stop_error) IS DISTINCT FROM ($2::text::pg_lsn, $3)`, s.ID, lsn.String(), strconv.QuoteToASCII(cause))
	return err
}

// ReadStop returns the LSN of the last SetStop, or 0. The position may since have passed it.
func (s *Store) ReadStop(ctx context.Context) (pg.LSN, error) {
	return s.queryLSN(ctx, "SELECT coalesce(stop_lsn, '0/0')::text FROM pgfanout.subscriptions WHERE id = $1")
}

// queryLSN runs a query that takes the subscription's ID and returns the text of an LSN.
func (s *Store) queryLSN(ctx context.Context, sql string) (pg.LSN, error) {
	var text string
	if err := s.Conn.QueryRow(ctx, sql, s.ID).Scan(&text); err != nil {
		return 0, err
	}
	return pg.ParseLSN(text)
}

// Skip records that the applier must skip the transaction at lsn, at which it is stopped.
func (s *Store) Skip(ctx context.Context, lsn pg.LSN) error {
	state, _, err := s.ReadState(ctx)
	if err != nil {
		return err
	}
	stop, err := s.ReadStop(ctx)
	switch {
	case err != nil:
		return err
	case stop == 0 || stop < state.Position.LSN && !slices.Contains(state.ListUnprepared(), stop):
		return errors.New("the subscription is not stopped at a transaction, so there is nothing to skip")
	case stop != lsn:
		return fmt.Errorf("the subscription is stopped at LSN %s, not %s; only that transaction can be skipped", stop, lsn)
	}
	_, err = s.Conn.Exec(ctx, `INSERT INTO pgfanout.skips (subscription_id, lsn, error)
		SELECT id, $2::text::pg_lsn, stop_error FROM pgfanout.subscriptions WHERE id = $1 ON CONFLICT DO NOTHING`, s.ID, lsn.String())
	return err
}

// ReadSkip returns the LSN of the transaction to skip, or 0.
func (s *Store) ReadSkip(ctx context.Context) (pg.LSN, error) {
	return s.queryLSN(ctx, `SELECT coalesce(max(lsn), '0/0')::text FROM pgfanout.skips
		JOIN pgfanout.subscriptions ON id = subscription_id AND lsn = stop_lsn WHERE id = $1`)
}

// AddTables records the tables that exist as replicated, so that a copy may replace their rows.
func (s *Store) AddTables(ctx context.Context, names ...schema.TableName) error {
	quotedNames := make([]string, len(names))
	for index, name := range names {
		quotedNames[index] = name.Quote()
	}
	_, err := s.Conn.Exec(ctx, `INSERT INTO pgfanout.replicated_tables SELECT $1, table_oid
		FROM unnest($2::text[]) name, pg_catalog.to_regclass(name) table_oid WHERE table_oid IS NOT NULL ON CONFLICT DO NOTHING`, s.ID, quotedNames)
	return err
}

// RetainRows protects a table from automatic copies, and its rows that satisfy condition from later removals.
func (s *Store) RetainRows(ctx context.Context, table schema.TableName, condition string) error {
	_, err := s.Conn.Exec(ctx, `WITH protected AS (INSERT INTO pgfanout.partially_published_tables VALUES ($1, $2::text::regclass) ON CONFLICT DO NOTHING)
		INSERT INTO pgfanout.retained_rows VALUES ($1, $2::text::regclass, $3)`, s.ID, table.Quote(), condition)
	return err
}
