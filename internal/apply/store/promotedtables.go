package store

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/format/schema"
)

// ListPromotedTables returns the tables of all promoted subscriptions.
func (s *Store) ListPromotedTables(ctx context.Context) ([]schema.TableName, error) {
	rows, _ := s.Conn.Query(ctx, `SELECT nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid IN (
		SELECT unnest(table_oid || ARRAY(SELECT pg_partition_ancestors(table_oid) UNION SELECT relid FROM pg_partition_tree(table_oid)))
		FROM pgfanout.replicated_tables JOIN pgfanout.promotions USING (subscription_id))`) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowToStructByPos[schema.TableName])
}
