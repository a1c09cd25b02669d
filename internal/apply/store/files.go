package store

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// IncompleteTable is a replicated table that has lost rows through DDL on the subscriber.
type IncompleteTable struct {
	OID   pg.OID
	Name  schema.TableName // in UTF-8
	Cause string
}

// CheckTableFiles compares the files of the replicated tables with those of the last call. It returns a
// table until a transaction calls pgfanout.accept_table for it, or until ForgetTableFiles.
func (id ID) CheckTableFiles(ctx context.Context, conn *pgx.Conn) ([]IncompleteTable, error) {
	return id.CheckChangedTableFiles(ctx, conn, nil, nil, nil)
}

// CheckChangedTableFiles is CheckTableFiles with the tables that the stream can have emptied, filled or updated since the last call.
func (id ID) CheckChangedTableFiles(ctx context.Context, conn *pgx.Conn, deletedOIDs, filledOIDs, updatedOIDs []pg.OID) ([]IncompleteTable, error) {
	rows, _ := conn.Query(ctx, "SELECT DISTINCT * FROM pgfanout.check_table_files($1, $2, $3, $4) ORDER BY 1, 4", id, deletedOIDs, filledOIDs, updatedOIDs) // CollectRows returns the error
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (table IncompleteTable, err error) {
		var namespace, name []byte
		err = row.Scan(&table.OID, &namespace, &name, &table.Cause)
		table.Name = schema.TableName{Namespace: string(namespace), Name: string(name)}
		return table, err
	})
}

// MarkFilledLeaves records which leaves have rows, so that CheckTableFiles notices a restore that lacks them. It must be the last
// write of a session. The fence lock awaits the transactions that its closed connections may still commit.
func (s *Store) MarkFilledLeaves(ctx context.Context) error {
	_, err := s.Conn.Exec(ctx, fmt.Sprintf(`SET LOCAL lock_timeout = '1s'; SET LOCAL synchronous_commit = off;
		SELECT pg_catalog.pg_advisory_xact_lock(%d); SELECT pgfanout.mark_filled_leaves(%d)`, s.ID.getLockKey(lockFence, 0), s.ID))
	return err
}

// ForgetTableFiles discards what CheckTableFiles has recorded of a table.
func (id ID) ForgetTableFiles(ctx context.Context, conn *pgx.Conn, table pg.OID) error {
	_, err := conn.Exec(ctx, "DELETE FROM pgfanout.table_files WHERE subscription_id = $1 AND recorded_oid = $2", id, table)
	return err
}

// DeleteDanglingRecords deletes the records of dropped tables that CheckTableFiles no longer reports. A dump would
// contain their OIDs, which identify other tables after a restore.
func (id ID) DeleteDanglingRecords(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, "SELECT pgfanout.delete_dangling_records($1)", id)
	return err
}

// DropUnusedExecutors lets an operator drop the former owner of a table.
func DropUnusedExecutors(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, "SELECT pgfanout.drop_unused_executors()")
	return err
}

// AcceptTable makes the next CheckTableFiles take a replicated table, or one that has replaced it, as complete. The rows that the transaction has
// inserted into its partitions count as the subscription's.
func (id ID) AcceptTable(ctx context.Context, conn *pgx.Conn, table schema.TableName) error {
	_, err := conn.Exec(ctx, `SELECT pgfanout.accept_table(c.oid), pgfanout.record_all_written_partitions()
		FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE c.oid = $2::text::regclass
			AND (EXISTS (SELECT FROM pgfanout.replicated_tables WHERE subscription_id = $1 AND table_oid = c.oid)
				OR EXISTS (SELECT FROM pgfanout.table_files WHERE (subscription_id, namespace_name, table_name) = ($1, nspname, relname)))`, id, table.Quote())
	return err
}

// TableFiles is the state of a table and its descendants before a statement that may rewrite them.
type TableFiles struct {
	memberOIDs, fileNodes []pg.OID
	// completeOIDs lists the replicated tables with such a member in which CheckTableFiles has no change left to examine.
	completeOIDs []pg.OID
}

// ReadTableFiles returns the argument of AcceptEmptyRewrites.
func (s *Store) ReadTableFiles(ctx context.Context, table pg.OID) (files TableFiles, err error) {
	err = s.Conn.QueryRow(ctx, `
		WITH RECURSIVE tree (member) AS (SELECT $2::oid UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = member)
		SELECT array_agg(oid), array_agg(relfilenode), ARRAY(SELECT table_oid::oid FROM pgfanout.replicated_tables r
			WHERE subscription_id = $1 AND table_oid = ANY (ARRAY(TABLE tree UNION SELECT relid::oid FROM pg_partition_ancestors($2::oid)))
				AND (table_oid IN (TABLE pgfanout.accepted_tables) OR NOT EXISTS (
					SELECT FROM pgfanout.table_files WHERE subscription_id = $1 AND recorded_oid = r.table_oid AND (is_truncated OR is_unlogged
						OR file_node IS DISTINCT FROM (SELECT relfilenode FROM pg_class WHERE oid = leaf_oid)
						OR NOT EXISTS (SELECT FROM pg_class WHERE oid = recorded_oid AND relname = table_name
							AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = namespace_name))
						OR leaf_oid <> recorded_oid AND recorded_oid NOT IN (SELECT relid::oid FROM pg_partition_ancestors(leaf_oid))))))
		FROM pg_class WHERE oid = ANY (ARRAY(TABLE tree))`, s.ID, table).Scan(&files.memberOIDs, &files.fileNodes, &files.completeOIDs)
	return files, err
}

// AcceptEmptyRewrites is AcceptTable for the tables that have received a new, empty file since earlier. CheckTableFiles would take that
// for a TRUNCATE if a lock has kept it from reading the former file. It still examines a table that it has last seen with rows.
func (s *Store) AcceptEmptyRewrites(ctx context.Context, earlier TableFiles) error {
	_, err := s.Conn.Exec(ctx, `
		WITH emptied AS MATERIALIZED (SELECT root, leaf FROM unnest($2::oid[], $3::oid[]) earlier (leaf, file_node),
			LATERAL (SELECT leaf UNION SELECT relid::oid FROM pg_partition_ancestors(leaf)) roots (root)
			WHERE root = ANY ($4::oid[]) AND CASE WHEN pg_relation_filenode(leaf) <> file_node THEN pg_relation_size(leaf) = 0 END)
		SELECT pgfanout.accept_table(root) FROM emptied GROUP BY root HAVING root IN (SELECT table_oid::oid FROM pgfanout.accepted_tables)
			OR bool_or((SELECT has_rows FROM pgfanout.table_files WHERE (subscription_id, recorded_oid, leaf_oid) = ($1, root, leaf))) IS NOT TRUE`,
		s.ID, earlier.memberOIDs, earlier.fileNodes, earlier.completeOIDs)
	return err
}

// UnloggedTable is a replicated table that a crash would empty.
type UnloggedTable struct {
	Name     schema.TableName // in UTF-8
	LeafName string           // of the table or a partition, quoted and in UTF-8
}

// ListUnloggedTables returns those that the last CheckTableFiles has found.
func (id ID) ListUnloggedTables(ctx context.Context, conn *pgx.Conn) ([]UnloggedTable, error) {
	rows, _ := conn.Query(ctx, `SELECT convert_to(namespace_name, 'UTF8'), convert_to(table_name, 'UTF8'), convert_to(format('%s.%I', relnamespace::regnamespace, relname), 'UTF8')
		FROM pgfanout.table_files JOIN pg_class ON oid = leaf_oid WHERE subscription_id = $1 AND is_unlogged ORDER BY oid`, id) // CollectRows returns the error
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (UnloggedTable, error) {
		var namespace, name, leafName []byte
		err := row.Scan(&namespace, &name, &leafName)
		return UnloggedTable{Name: schema.TableName{Namespace: string(namespace), Name: string(name)}, LeafName: string(leafName)}, err
	})
}
