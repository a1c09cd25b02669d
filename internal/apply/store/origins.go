package store

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/protocol"
)

// RecordOrigins replaces the origins of a subscription, and writes nothing if they are unchanged. A
// subscription that applies nothing records none, so that it stops no other.
func (id ID) RecordOrigins(ctx context.Context, conn *pgx.Conn, tables []protocol.TableOrigins) error {
	_, err := conn.Exec(ctx, `
		WITH current AS (
			SELECT table_oid, origins FROM json_to_recordset($2) AS t ("table" text, origins text[]), to_regclass("table") table_oid
			WHERE table_oid IS NOT NULL
		), deleted AS (DELETE FROM pgfanout.table_origins WHERE subscription_id = $1 AND table_oid NOT IN (SELECT table_oid FROM current))
		INSERT INTO pgfanout.table_origins
		SELECT $1, table_oid, table_oid || ARRAY(SELECT pg_partition_ancestors(table_oid)), origins FROM current
		EXCEPT TABLE pgfanout.table_origins
		ON CONFLICT (table_oid, subscription_id) DO UPDATE SET ancestor_oids = excluded.ancestor_oids, origins = excluded.origins`, id, tables)
	return err
}
