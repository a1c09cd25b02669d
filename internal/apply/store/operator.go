package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/order"
	"pgfanout/internal/base/migration"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/schema"
)

// SetStop records the transaction at which the subscription is stopped, which Skip then accepts.
// The cause is stored quoted and in ASCII, because the subscriber's encoding may lack its characters.
func (s *Store) SetStop(ctx context.Context, stopped order.EntryID, cause string) error {
	_, err := s.Conn.Exec(ctx, `WITH stop_time AS (INSERT INTO pgfanout.stop_times SELECT $1, $4
			WHERE NOT EXISTS (SELECT FROM pgfanout.stop_times WHERE subscription_id = $1 AND entry_time = $4)
			ON CONFLICT (subscription_id) DO UPDATE SET entry_time = $4)
		UPDATE pgfanout.subscriptions SET stop_lsn = $2::text::pg_lsn, stop_error = $3
		WHERE id = $1 AND (stop_lsn, stop_error) IS DISTINCT FROM ($2::text::pg_lsn, $3)`, s.ID, stopped.LSN.String(), strconv.QuoteToASCII(cause), int64(stopped.Time))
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
	committedLSNs, err := s.ListCommitted(ctx)
	if err != nil {
		return err
	}
	stop, err := s.ReadStop(ctx)
	_, isTracked := state.Prepared[stop]
	isManualCommit := state.IsPaused() && isTracked && slices.Contains(committedLSNs, stop)
	switch {
	case err != nil:
		return err
	case stop == 0 || stop < state.Position.LSN && !slices.Contains(state.ListUnprepared(), stop) && !isManualCommit:
		return errors.New("the subscription is not stopped at a transaction, so there is nothing to skip")
	case stop != lsn:
		return fmt.Errorf("the subscription is stopped at LSN %s, not %s; only that transaction can be skipped", stop, lsn)
	}
	// A repeated request writes too, because the first one's wait for a synchronous standby may have been canceled.
	return execDurably(ctx, s.Conn, `INSERT INTO pgfanout.skips (subscription_id, lsn, error, entry_time)
		SELECT id, stop_lsn, stop_error, coalesce(entry_time, 0) FROM pgfanout.subscriptions LEFT JOIN pgfanout.stop_times ON subscription_id = id
		WHERE id = $1 AND stop_lsn = $2::text::pg_lsn
		ON CONFLICT (subscription_id, lsn, entry_time) DO UPDATE SET requested_at = excluded.requested_at, requested_by = excluded.requested_by`, s.ID, lsn.String())
}

// ReadSkip returns the LSN of the transaction to skip, or 0.
func (s *Store) ReadSkip(ctx context.Context) (pg.LSN, error) {
	skipped, err := s.ReadSkippedEntry(ctx)
	return skipped.LSN, err
}

// ReadSkippedEntry returns the entry of the last SetStop if Skip has accepted it, or else zero.
func (s *Store) ReadSkippedEntry(ctx context.Context) (order.EntryID, error) {
	var lsn, entryTime int64
	err := s.Conn.QueryRow(ctx, `SELECT coalesce(max(lsn - '0/0'), 0)::int8, coalesce(max(k.entry_time), 0) FROM pgfanout.skips k
		JOIN pgfanout.subscriptions ON id = subscription_id AND lsn = stop_lsn LEFT JOIN pgfanout.stop_times t USING (subscription_id)
		WHERE id = $1 AND k.entry_time = coalesce(t.entry_time, 0)`, s.ID).Scan(&lsn, &entryTime)
	return order.EntryID{LSN: pg.LSN(lsn), Time: pg.Timestamp(entryTime)}, err
}

// ListSkips returns the LSNs of all transactions that Skip has recorded, in ascending order.
func (s *Store) ListSkips(ctx context.Context) (lsns []string, err error) {
	err = s.Conn.QueryRow(ctx, "SELECT ARRAY(SELECT lsn FROM pgfanout.skips WHERE subscription_id = $1 ORDER BY lsn)::text[]", s.ID).Scan(&lsns)
	return lsns, err
}

// AddTables records the tables that exist as replicated, so that a copy may replace their rows.
func (s *Store) AddTables(ctx context.Context, names ...schema.TableName) error {
	quotedNames := make([]string, len(names))
	for index, name := range names {
		quotedNames[index] = name.Quote()
	}
	_, err := s.Conn.Exec(ctx, `WITH added AS (INSERT INTO pgfanout.replicated_tables SELECT $1, table_oid
			FROM unnest($2::text[]) name, pg_catalog.to_regclass(name) table_oid WHERE table_oid IS NOT NULL ON CONFLICT DO NOTHING RETURNING table_oid)
		SELECT pgfanout.add_unrecorded_partitions(table_oid) FROM added`, s.ID, quotedNames)
	return err
}

// RetainRows protects a table from automatic copies, and its rows that satisfy condition from later removals.
func (s *Store) RetainRows(ctx context.Context, table schema.TableName, condition string) error {
	_, err := s.Conn.Exec(ctx, `WITH protected AS (INSERT INTO pgfanout.partially_published_tables VALUES ($1, $2::text::regclass) ON CONFLICT DO NOTHING)
		INSERT INTO pgfanout.retained_rows VALUES ($1, $2::text::regclass, $3)`, s.ID, table.Quote(), condition)
	return err
}

// unverifiedCondition is the condition of pgfanout.retained_rows that ProtectUnverifiedRows records.
const unverifiedCondition = "true /* unverified */"

// ProtectUnverifiedRows protects all rows of a table from automatic copies and later removals. Unlike with RetainRows,
// an extra row remains a difference, and a missing one a loss.
func (s *Store) ProtectUnverifiedRows(ctx context.Context, table schema.TableName) error {
	_, err := s.Conn.Exec(ctx, "INSERT INTO pgfanout.retained_rows VALUES ($1, $2::text::regclass, $3)", s.ID, table.Quote(), unverifiedCondition)
	return err
}

// Writer is a subscription that writes a table of the subscriber.
type Writer struct {
	Name                          string
	IsBuiltIn, IsEnabled, HasSlot bool
}

// ListOtherWriters returns the other subscriptions, built-in ones included, that write a table, one of its
// partitions or one of its ancestors.
func (id ID) ListOtherWriters(ctx context.Context, conn *pgx.Conn, table pg.OID) ([]Writer, error) {
	rows, _ := conn.Query(ctx, `WITH RECURSIVE members (oid) AS (
			SELECT $2::oid UNION ALL SELECT inhrelid FROM members JOIN pg_partitioned_table ON partrelid = oid JOIN pg_inherits ON inhparent = oid)
		SELECT subname::text, true, subenabled, subslotname IS NOT NULL FROM pg_subscription s JOIN pg_subscription_rel ON srsubid = s.oid
		WHERE srrelid = ANY (ARRAY(TABLE members UNION SELECT pg_partition_ancestors($2)::oid))
		UNION SELECT name, false, true, true FROM pgfanout.find_other_writer($1, $2) name WHERE name IS NOT NULL`, id, table) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowToStructByPos[Writer])
}

// GetOtherWriterRemovalSQL returns the statement with which an operator declares that no other pgfanout subscription
// writes a table, its partitions or its ancestors.
func (id ID) GetOtherWriterRemovalSQL(table schema.TableName) string {
	return fmt.Sprintf("DELETE FROM pgfanout.replicated_tables USING CAST(%s AS regclass) shared WHERE subscription_id <> %d AND (table_oid = shared "+
		"OR table_oid IN (SELECT pg_partition_ancestors(shared)) OR shared IN (SELECT pg_partition_ancestors(table_oid)))", pg.QuoteLiteral(table.Quote()), id)
}

// ReadKeptCondition returns an SQL condition for the rows that a table may have although the publisher lacks them: those
// of removed partitions, or all if it has missed deletes or has another writer. source is the table as a FROM item.
// conn must not be in a transaction.
func (id ID) ReadKeptCondition(ctx context.Context, conn *pgx.Conn, table pg.OID, source string) (condition string, err error) {
	if writers, err := id.ListOtherWriters(ctx, conn, table); err != nil || slices.ContainsFunc(writers, func(writer Writer) bool { return writer.IsEnabled || writer.HasSlot }) {
		return "true", err
	}
	// RetainRows gets the condition "false" for rows that no condition describes.
	err = conn.QueryRow(ctx, `SELECT coalesce(string_agg(CASE condition WHEN 'false' THEN 'true' ELSE '(' || condition || ')' END, ' OR '),
			EXISTS (SELECT FROM pgfanout.partially_published_tables WHERE subscription_id = $1 AND table_oid = $2::oid)::text)
		FROM pgfanout.retained_rows WHERE subscription_id = $1 AND table_oid = $2::oid AND condition <> $3`, id, table, unverifiedCondition).Scan(&condition)
	if err != nil || condition == "false" {
		return condition, err
	}
	// A condition is invalid after one of its columns or labels was renamed. A plan could call the functions of the table's owner.
	if _, err = conn.PgConn().Prepare(ctx, "", "SELECT FROM "+source+" WHERE "+condition, nil); sqlconn.GetErrorCode(err) != "" {
		return "true", nil
	}
	return condition, err
}

// BuildOwnerRepair returns the statements that give the store's objects to the connection's role, or "" if it can use them.
func BuildOwnerRepair(ctx context.Context, conn *pgx.Conn) (script string, err error) {
	tables, err := subscriberSchema.ListTables()
	if err != nil {
		return "", err
	}
	err = conn.QueryRow(ctx, `WITH own AS (SELECT oid FROM pg_class WHERE relnamespace = to_regnamespace('pgfanout') AND 'pgfanout.' || relname = ANY ($1))
		SELECT coalesce(string_agg(alter_sql || quote_ident(current_user) || ';', E'\n'), '') FROM (`+migration.ObjectsSQL+`) objects
		WHERE NOT pg_has_role(owner, 'USAGE') AND (oid IN (TABLE own) OR alter_sql LIKE 'ALTER ROUTINE%')
			AND EXISTS (SELECT FROM own WHERE NOT has_table_privilege(oid, 'INSERT'))`, tables).Scan(&script)
	return script, err
}
