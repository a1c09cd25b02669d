package store

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// IncompleteTable is a replicated table that can have lost rows through DDL or a restore on the subscriber; see functions/table_files.sql.
type IncompleteTable struct {
	OID   pg.OID
	Name  schema.TableName // in UTF-8
	Cause string
	// IsUnproven reports that the table may be complete. Otherwise it has evidently lost rows.
	IsUnproven bool
}

// FileHorizon is the xmin of a snapshot before a check. Its zero value is unknown.
type FileHorizon struct {
	xmin int64
	// serverStartTime keeps another server from using xmin.
	serverStartTime time.Time
}

// FileCheck is the result of a comparison of the files with their records.
type FileCheck struct {
	Tables  []IncompleteTable // each once, in the order of their OIDs
	Horizon FileHorizon
}

// CheckTableFiles compares the files of the replicated tables with those of the last call. It returns a
// table until a transaction calls pgfanout.accept_table for it, or until ForgetTableFiles.
func (id ID) CheckTableFiles(ctx context.Context, conn *pgx.Conn) ([]IncompleteTable, error) {
	check, err := id.CheckFilesSince(ctx, conn, FileHorizon{}, true)
	return check.Tables, err
}

// CheckFilesSince is CheckTableFiles with the horizon of an earlier call. Without mustStore, it writes nothing on an idle subscriber.
func (id ID) CheckFilesSince(ctx context.Context, conn *pgx.Conn, last FileHorizon, mustStore bool) (check FileCheck, err error) {
	batch := &pgx.Batch{}
	batch.Queue("SELECT pg_catalog.pg_snapshot_xmin(pg_catalog.pg_current_snapshot())::text::int8, pg_catalog.pg_postmaster_start_time()").
		QueryRow(func(row pgx.Row) error { return row.Scan(&check.Horizon.xmin, &check.Horizon.serverStartTime) })
	batch.Queue(`SELECT DISTINCT ON (lost_oid) * FROM pgfanout.check_leaf_files($1, CASE WHEN pg_catalog.pg_postmaster_start_time() = $3 THEN $2::int8 END, $4)
		ORDER BY lost_oid, needs_copy, cause`, id, last.xmin, last.serverStartTime, mustStore).Query(func(rows pgx.Rows) (err error) {
		check.Tables, err = pgx.CollectRows(rows, func(row pgx.CollectableRow) (table IncompleteTable, err error) {
			var namespace, name []byte
			err = row.Scan(&table.OID, &namespace, &name, &table.Cause, &table.IsUnproven)
			table.Name = schema.TableName{Namespace: string(namespace), Name: string(name)}
			return table, err
		})
		return err
	})
	err = conn.SendBatch(ctx, batch).Close()
	return check, err
}

// ResetWrittenLeaves records which written leaves are empty again. It requires the fence.
func (s *Store) ResetWrittenLeaves(ctx context.Context) error {
	_, err := s.Conn.Exec(ctx, "SELECT pg_catalog.set_config('synchronous_commit', 'off', true), pgfanout.reset_written_leaves($1)", s.ID)
	return err
}

// VisitWrittenLeaves visits the leaves that are recorded as possibly having replicated rows.
func (id ID) VisitWrittenLeaves(ctx context.Context, conn *pgx.Conn, visit func(table, leaf pg.OID)) error {
	var tables, leaves []pg.OID
	err := conn.QueryRow(ctx, "SELECT array_agg(recorded_oid), array_agg(leaf_oid) FROM pgfanout.leaf_files WHERE subscription_id = $1 AND is_written", id).Scan(&tables, &leaves)
	for index := range min(len(tables), len(leaves)) {
		visit(tables[index], leaves[index])
	}
	return err
}

// ForgetTableFiles discards what CheckTableFiles has recorded of a table.
func (id ID) ForgetTableFiles(ctx context.Context, conn *pgx.Conn, table pg.OID) error {
	_, err := conn.Exec(ctx, "DELETE FROM pgfanout.leaf_files WHERE subscription_id = $1 AND recorded_oid = $2", id, table)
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

// AcceptTable declares that a replicated table, or one that has replaced it, is complete with its present files. The rows that the transaction has
// inserted into its partitions count as the subscription's.
func (id ID) AcceptTable(ctx context.Context, conn *pgx.Conn, table schema.TableName) error {
	_, err := conn.Exec(ctx, `SELECT pgfanout.accept_files(c.oid), pgfanout.record_all_written_partitions()
		FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE c.oid = $2::text::regclass
			AND (EXISTS (SELECT FROM pgfanout.replicated_tables WHERE subscription_id = $1 AND table_oid = c.oid)
				OR EXISTS (SELECT FROM pgfanout.leaf_files WHERE (subscription_id, namespace_name, table_name) = ($1, nspname, relname)))`, id, table.Quote())
	return err
}

// GetAcceptanceSQL returns the statement that declares a table complete with the files that it then has.
func GetAcceptanceSQL(table schema.TableName) string {
	return "SELECT pgfanout.accept_files(" + pg.QuoteLiteral(table.Quote()) + "::pg_catalog.regclass)"
}

// RecordRelease records that the publisher has dropped or renamed a table, which may therefore lose its name.
func (s *Store) RecordRelease(ctx context.Context, table pg.OID) error {
	_, err := s.Conn.Exec(ctx, "INSERT INTO pgfanout.file_changes (kind, table_oid, recorded_oid) VALUES ('released', $1::oid, $1::oid)", table)
	return err
}

// RecordRemoval follows a removal of rows from a table, after which an earlier loss of those rows no longer matters.
func (s *Store) RecordRemoval(ctx context.Context, table pg.OID, removal schema.Removal) (err error) {
	if removal.Bound != nil && len(removal.Bound.Terms) == 0 {
		_, err = s.Conn.Exec(ctx, "SELECT pgfanout.accept_files($1::oid)", table)
	} else {
		_, err = s.Conn.Exec(ctx, "SELECT pgfanout.record_removal($1, $2, $3)", table, removal.Partition.Namespace, removal.Partition.Name)
	}
	return err
}

// RecordFileChanges calls run, whose statements may replace, add or remove the files of table and its descendants, but lose no row.
// It records the result in the open transaction.
func (s *Store) RecordFileChanges(ctx context.Context, table pg.OID, run func() error) error {
	var roots, leaves, fileNodes []pg.OID
	err := s.Conn.QueryRow(ctx, "SELECT array_agg(root), array_agg(leaf), array_agg(file_node) FROM pgfanout.list_descendant_files($1, $2)", s.ID, table).
		Scan(&roots, &leaves, &fileNodes)
	if err == nil {
		err = run()
	}
	if err == nil {
		_, err = s.Conn.Exec(ctx, "SELECT pgfanout.record_file_changes($1, $2, $3, $4, $5)", s.ID, table, roots, leaves, fileNodes)
	}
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
		FROM pgfanout.leaf_files JOIN pg_class ON oid = leaf_oid WHERE subscription_id = $1 AND is_unlogged ORDER BY oid`, id) // CollectRows returns the error
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (UnloggedTable, error) {
		var namespace, name, leafName []byte
		err := row.Scan(&namespace, &name, &leafName)
		return UnloggedTable{Name: schema.TableName{Namespace: string(namespace), Name: string(name)}, LeafName: string(leafName)}, err
	})
}
