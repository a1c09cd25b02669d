package publisher

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

// The epoch is the comment of pgfanout.relays. A new table or column would stop every built-in subscription to
// FOR ALL TABLES. A comment also is readable without a lock or a privilege, and before the schema exists.

var epochExpression = `coalesce(substring(` + formatCommentExpression("relays") + ` FROM '^epoch ([0-9]{1,18})$')::int8, 0)`

// formatCommentExpression returns the SQL for the comment of a table of the schema pgfanout, or for an empty string.
func formatCommentExpression(table string) string {
	return `coalesce((SELECT description FROM pg_catalog.pg_description
		WHERE classoid = 'pg_catalog.pg_class'::regclass AND objsubid = 0 AND objoid = (SELECT oid FROM pg_catalog.pg_class
			WHERE relname = '` + table + `' AND relnamespace = (SELECT oid FROM pg_catalog.pg_namespace WHERE nspname = 'pgfanout'))), '')`
}

// RaiseEpoch durably gives conn's server at least minEpoch, and returns its epoch.
func RaiseEpoch(ctx context.Context, conn *pgx.Conn, minEpoch pg.PublisherEpoch) (epoch pg.PublisherEpoch, err error) {
	if err = CreateTables(ctx, conn); err != nil {
		return 0, err
	}
	err = pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.ReadCommitted}, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, "LOCK pgfanout.relays IN SHARE UPDATE EXCLUSIVE MODE"); err != nil {
			return err
		}
		if err := tx.QueryRow(ctx, "SELECT greatest("+epochExpression+", $1)", minEpoch).Scan(&epoch); err != nil {
			return err
		}
		return executeOwnDDL(ctx, conn, fmt.Sprintf("COMMENT ON TABLE pgfanout.relays IS 'epoch %d'", epoch))
	})
	if err != nil {
		return 0, fmt.Errorf("store epoch %d on the publisher: %w", minEpoch, err)
	}
	return epoch, nil
}
