package store

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

// LowFillfactor is the least fillfactor that PostgreSQL accepts.
const LowFillfactor = 10

const fillfactorSQL = "(SELECT option_value::numeric::int FROM pg_catalog.pg_options_to_table(c.reloptions) WHERE option_name = 'fillfactor')"

// UpdateCounts is the subscriber's cumulative statistics of one table.
type UpdateCounts struct {
	OID                                      pg.OID
	RowCount, DeadRowCount                   int64
	InsertCount, UpdateCount, HOTUpdateCount int64
	// LoweredFillfactor is the argument of LowerFillfactor, or 0 if that has been reverted.
	Fillfactor, LoweredFillfactor int
}

// ListUpdateCounts returns the statistics of the replicated tables and partitions that the role may alter, and
// that have had an update.
func (id ID) ListUpdateCounts(ctx context.Context, conn *pgx.Conn) ([]UpdateCounts, error) {
	rows, _ := conn.Query(ctx, `WITH RECURSIVE tree(oid) AS (SELECT oid FROM `+ReplicatedTablesSQL+`
			UNION SELECT inhrelid FROM tree JOIN pg_catalog.pg_inherits ON inhparent = oid)
		SELECT oid, greatest(reltuples::int8, pg_catalog.pg_stat_get_live_tuples(oid)), pg_catalog.pg_stat_get_dead_tuples(oid), pg_catalog.pg_stat_get_tuples_inserted(oid),
			pg_catalog.pg_stat_get_tuples_updated(oid), pg_catalog.pg_stat_get_tuples_hot_updated(oid), coalesce(`+fillfactorSQL+`, 100), coalesce(lowered_fillfactor, 0)
		FROM tree JOIN pg_catalog.pg_class c USING (oid) LEFT JOIN pgfanout.lowered_fillfactors l ON table_oid = oid
		WHERE pg_catalog.pg_stat_get_tuples_updated(oid) > 0 AND relkind = 'r' AND pg_catalog.pg_has_role(relowner, 'USAGE')
			AND coalesce(l.subscription_id = $1, true)`, id) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowToStructByPos[UpdateCounts])
}

// LowerFillfactor sets a table's fillfactor, records the original one, and returns the statement.
func (id ID) LowerFillfactor(ctx context.Context, conn *pgx.Conn, table pg.OID, fillfactor int) (statements []string, err error) {
	return runGeneratedDDL(ctx, conn, `INSERT INTO pgfanout.lowered_fillfactors (table_oid, subscription_id, original_fillfactor, lowered_fillfactor)
		SELECT oid, $1, `+fillfactorSQL+`, $3::int FROM pg_catalog.pg_class c
		WHERE oid = $2 ON CONFLICT DO NOTHING RETURNING format('ALTER TABLE %s SET (fillfactor = %s)', table_oid, lowered_fillfactor)`, id, table, fillfactor)
}

// RestoreFillfactors reverts LowerFillfactor for one table, or for all if table is 0, and returns the statements. It
// keeps a value that someone else has set in the meantime.
func (id ID) RestoreFillfactors(ctx context.Context, conn *pgx.Conn, table pg.OID) (statements []string, err error) {
	return runGeneratedDDL(ctx, conn, `WITH restored AS (DELETE FROM pgfanout.lowered_fillfactors WHERE subscription_id = $1 AND $2::oid IN (0, table_oid)
			AND NOT EXISTS (SELECT FROM pg_catalog.pg_class WHERE oid = table_oid AND NOT pg_catalog.pg_has_role(relowner, 'USAGE')) RETURNING *)
		SELECT format('ALTER TABLE %s %s', table_oid, coalesce('SET (fillfactor = ' || original_fillfactor || ')', 'RESET (fillfactor)'))
		FROM restored JOIN pg_catalog.pg_class c ON oid = table_oid WHERE `+fillfactorSQL+` = lowered_fillfactor`, id, table)
}

// runGeneratedDDL runs a query and the statements that it returns in one transaction, without ordinary event triggers.
func runGeneratedDDL(ctx context.Context, conn *pgx.Conn, sql string, arguments ...any) (statements []string, err error) {
	err = pgx.BeginFunc(ctx, conn, func(pgx.Tx) (err error) {
		rows, _ := conn.Query(ctx, sql, arguments...) // CollectRows returns the error
		statements, err = pgx.CollectRows(rows, pgx.RowTo[string])
		for _, statement := range statements {
			if _, err = conn.Exec(ctx, "SET LOCAL session_replication_role = replica; "+statement); err != nil {
				return fmt.Errorf("%s: %w", statement, err)
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return statements, nil
}
