package store

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// ListUnrecordedRoots returns the replicated tables that have a leaf in pgfanout.unrecorded_partitions, or one that awaits CompareUnprovenPartitions.
func (id ID) ListUnrecordedRoots(ctx context.Context, conn *pgx.Conn) (map[schema.TableName]pg.OID, error) {
	rows, _ := conn.Query(ctx, `SELECT c.oid, nspname::text, relname::text
		FROM pgfanout.replicated_tables JOIN pg_catalog.pg_class c ON c.oid = table_oid JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
		WHERE subscription_id = $1 AND c.oid IN (SELECT pg_catalog.pg_partition_ancestors(table_oid)
			FROM (TABLE pgfanout.unrecorded_partitions UNION ALL SELECT table_oid FROM pgfanout.unproven_partitions WHERE needs_comparison) leaves)`, id) // ForEachRow returns the error
	roots := map[schema.TableName]pg.OID{}
	var oid pg.OID
	var name schema.TableName
	_, err := pgx.ForEachRow(rows, []any{&oid, &name.Namespace, &name.Name}, func() error {
		roots[name] = oid
		return nil
	})
	if err != nil {
		return nil, err
	}
	return roots, nil
}

// ExcludeUnrecordedPartition makes an unrecorded leaf undecided if it may have a row that satisfies condition.
func (id ID) ExcludeUnrecordedPartition(ctx context.Context, conn *pgx.Conn, root, leaf pg.OID, condition string) error {
	_, err := conn.Exec(ctx, "SELECT pgfanout.exclude_unrecorded_partition($1::oid, $2::oid, $3)", root, leaf, condition)
	return err
}

// ClassifyUnrecordedPartitions decides about some of the unrecorded leaves by the XIDs of their rows.
func (id ID) ClassifyUnrecordedPartitions(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, "SELECT pg_catalog.set_config('synchronous_commit', 'off', true), pgfanout.classify_unrecorded_partitions($1)", id)
	return err
}

// RegisterRestoredPartitions makes a removal save the rows of the accepted leaves, if the subscriber was restored since the last call.
func RegisterRestoredPartitions(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, "SELECT pgfanout.register_restored_partitions()")
	return err
}

// CompareUnprovenPartitions settles the leaves of root that an upgrade has registered. Those among publishedLeaves need no saving.
func CompareUnprovenPartitions(ctx context.Context, conn *pgx.Conn, root pg.OID, publishedLeaves []pg.OID) error {
	_, err := conn.Exec(ctx, `WITH compared AS (DELETE FROM pgfanout.unproven_partitions
			WHERE needs_comparison AND table_oid IN (SELECT member FROM pgfanout.list_descendants($1::oid)) RETURNING table_oid)
		INSERT INTO pgfanout.unproven_partitions SELECT table_oid, false FROM compared WHERE (table_oid::oid = ANY ($2::oid[])) IS NOT TRUE`, root, publishedLeaves)
	return err
}
