package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

// Staging is the record of a staging table, which receives the rows of one copied table.
type Staging struct {
	Name        string
	Descriptor  entry.Message // the Table message of the copied table
	Fingerprint int64         // of the subscriber's table when the staging table was created
	ScanIDs     []protocol.ScanID
	// SnapshotID identifies the oldest snapshot from which a staged row may be.
	SnapshotID protocol.SnapshotID
	RowCount   int64                 // of the loaded ranges
	Ranges     []protocol.BlockRange // not yet loaded
}

// GetTableName returns the name of the staging table.
func (s *Staging) GetTableName() schema.TableName {
	return schema.TableName{Namespace: "pgfanout", Name: s.Name}
}

// GetKeyTableName returns the name of the table that holds the changed keys during a refresh.
func (s *Staging) GetKeyTableName() schema.TableName {
	return schema.TableName{Namespace: "pgfanout", Name: s.Name + "_keys"}
}

// GetPendingTableName returns the name of the table that holds the pending keys; see target.KeyedMerge.
func (s *Staging) GetPendingTableName() schema.TableName {
	return schema.TableName{Namespace: "pgfanout", Name: s.Name + "_pending"}
}

// GetStoredKeyTableName returns the name of the table that holds the keys which an early insertion omits.
func (s *Staging) GetStoredKeyTableName() schema.TableName {
	return schema.TableName{Namespace: "pgfanout", Name: s.Name + "_stored"}
}

// ListStaging returns the subscription's staging tables. SnapshotID is 0 for one that a crash has emptied, or that a
// publication has come to contain.
func (id ID) ListStaging(ctx context.Context, conn *pgx.Conn) ([]*Staging, error) {
	rows, _ := conn.Query(ctx, `SELECT name, descriptor, fingerprint, scan_ids,
			CASE WHEN name IN (TABLE pgfanout.unlogged_copy_tables) OR NOT (SELECT pgfanout.is_staging_published())
				AND (SELECT relpersistence = 'p' FROM pg_class WHERE oid = to_regclass('pgfanout.' || name)) THEN snapshot_id ELSE 0 END,
			ranges.* FROM pgfanout.copy_tables t,
		LATERAL (SELECT coalesce(sum(row_count), 0)::int8, coalesce(jsonb_agg(
			jsonb_build_object('scan_id', scan_id::text, 'first_block', first_block, 'end_block', end_block)
			ORDER BY scan_id, first_block) FILTER (WHERE row_count IS NULL), '[]') FROM pgfanout.copy_ranges WHERE name = t.name) ranges
		WHERE subscription_id = $1`, id)
	return pgx.CollectRows(rows, pgx.RowToAddrOfStructByPos[Staging])
}

// ListSnapshots returns the snapshots from which the subscription's staging tables can have rows. The latest is the last.
func (id ID) ListSnapshots(ctx context.Context, conn *pgx.Conn) ([]protocol.CopySnapshot, error) {
	rows, _ := conn.Query(ctx, `SELECT snapshot FROM pgfanout.copy_snapshots WHERE subscription_id = $1`, id)
	snapshots, err := pgx.CollectRows(rows, pgx.RowTo[protocol.CopySnapshot])
	slices.SortFunc(snapshots, func(left, right protocol.CopySnapshot) int { return cmp.Compare(left.End.LSN, right.End.LSN) })
	return snapshots, err
}

const deleteUnusedSnapshotsSQL = "DELETE FROM pgfanout.copy_snapshots WHERE subscription_id = $1 AND id NOT IN (SELECT snapshot_id FROM pgfanout.copy_tables)"

// InsertSnapshot records a snapshot, and deletes those to which no staging table refers.
func (id ID) InsertSnapshot(ctx context.Context, conn *pgx.Conn, snapshot *protocol.CopySnapshot) error {
	_, err := conn.Exec(ctx, "WITH unused AS ("+deleteUnusedSnapshotsSQL+") INSERT INTO pgfanout.copy_snapshots VALUES ($1, $2, $3)", id, snapshot.ID, snapshot)
	return err
}

// GetInsertSQL returns the statement that records the staging table in the transaction that creates it.
func (s *Staging) GetInsertSQL(id ID) string {
	var ranges []string
	for _, blocks := range s.Ranges {
		ranges = append(ranges, fmt.Sprintf("{%d,%d,%d}", blocks.ScanID, blocks.FirstBlock, blocks.EndBlock))
	}
	return fmt.Sprintf(`WITH ranges AS (INSERT INTO pgfanout.copy_ranges SELECT %s, listed[i][1], listed[i][2], listed[i][3]
			FROM CAST('{%s}' AS int8[]) listed, generate_subscripts(listed, 1) i),
		marker AS (INSERT INTO pgfanout.unlogged_copy_tables SELECT relname FROM pg_class WHERE oid = to_regclass('pgfanout.' || %[1]s) AND relpersistence = 'u')
		INSERT INTO pgfanout.copy_tables VALUES (%[3]d, %[1]s, decode('%[4]x', 'hex'), '%d', '{%s}', %d)`,
		pg.QuoteLiteral(s.Name), strings.Join(ranges, ","), id, []byte(s.Descriptor), s.Fingerprint, joinScanIDs(s.ScanIDs), s.SnapshotID)
}

func joinScanIDs(ids []protocol.ScanID) string {
	texts := make([]string, len(ids))
	for index, id := range ids {
		texts[index] = fmt.Sprint(id)
	}
	return strings.Join(texts, ",")
}

// RemoveOtherScans removes the Ranges of the scans that keptIDs lacks, and returns the statement that stores that.
func (s *Staging) RemoveOtherScans(keptIDs []protocol.ScanID) string {
	s.Ranges = slices.DeleteFunc(s.Ranges, func(blocks protocol.BlockRange) bool { return !slices.Contains(keptIDs, blocks.ScanID) })
	return fmt.Sprintf("DELETE FROM pgfanout.copy_ranges WHERE name = %s AND scan_id <> ALL ('{%s}')", pg.QuoteLiteral(s.Name), joinScanIDs(keptIDs))
}

// GetRangeLoadedSQL returns the statement that commits with the rows of a range, or of its first blocks.
func (s *Staging) GetRangeLoadedSQL(blocks protocol.BlockRange, rowCount int64) string {
	return fmt.Sprintf(`WITH loaded AS (UPDATE pgfanout.copy_ranges SET row_count = %d, end_block = %d WHERE %s)
		INSERT INTO pgfanout.copy_ranges SELECT name, scan_id, %[2]d, end_block FROM pgfanout.copy_ranges WHERE %s AND end_block > %[2]d`,
		rowCount, blocks.EndBlock, fmt.Sprintf("(name, scan_id, first_block) = (%s, '%d', %d)", pg.QuoteLiteral(s.Name), blocks.ScanID, blocks.FirstBlock))
}

// SetDescriptor returns the statement that stores the new Descriptor.
func (s *Staging) SetDescriptor(descriptor entry.Message) string {
	s.Descriptor = descriptor
	return fmt.Sprintf("UPDATE pgfanout.copy_tables SET descriptor = decode('%x', 'hex') WHERE name = %s", []byte(descriptor), pg.QuoteLiteral(s.Name))
}

// GetRefreshedSQL returns the statement that commits with the refresh to a later snapshot.
func (s *Staging) GetRefreshedSQL(snapshotID protocol.SnapshotID, scanIDs []protocol.ScanID) string {
	return fmt.Sprintf("UPDATE pgfanout.copy_tables SET snapshot_id = %d, scan_ids = '{%s}' WHERE name = %s", snapshotID, joinScanIDs(scanIDs), pg.QuoteLiteral(s.Name))
}

// QueueFinishCopy queues the statements that commit with a Copy entry. They record the copy, detach its staging
// tables from their snapshots so that no later copy keeps them, and end the skip of a PREPARE that is sent again.
func (id ID) QueueFinishCopy(conn *pipeline.Conn, lsn pg.LSN) {
	conn.Queue(`WITH installed AS (UPDATE pgfanout.copy_tables SET snapshot_id = 0 WHERE subscription_id = $1::int8 RETURNING name)
		INSERT INTO pgfanout.copies SELECT $1, '0/0'::pg_lsn + $2::int8, count(*) FROM installed`, int64(id), int64(lsn))
	conn.Queue("UPDATE pgfanout.subscriptions SET stop_lsn = NULL, stop_error = NULL WHERE id = $1::int8 AND stop_lsn IS NOT NULL", int64(id))
}

// MaxDropCount is the number of staging tables that one transaction drops. Each commit scans all shared buffers.
const MaxDropCount = 100

// DropStaging removes staging tables, unless a swap has renamed them, and their records.
func DropStaging(ctx context.Context, conn *pgx.Conn, all ...*Staging) error {
	return dropStaging(ctx, conn, all, "")
}

// dropStaging runs finalSQL at the end of its last transaction.
func dropStaging(ctx context.Context, conn *pgx.Conn, all []*Staging, finalSQL string) error {
	remainingCount := len(all)
	for chunk := range slices.Chunk(all, MaxDropCount) {
		var tables, names []string
		var suffix string
		if remainingCount -= len(chunk); remainingCount == 0 {
			suffix = finalSQL
		}
		for _, staging := range chunk {
			tables = append(tables, staging.GetTableName().Quote(), staging.GetKeyTableName().Quote(), staging.GetPendingTableName().Quote(), staging.GetStoredKeyTableName().Quote())
			names = append(names, pg.QuoteLiteral(staging.Name))
		}
		_, err := conn.Exec(ctx, fmt.Sprintf(`SET LOCAL synchronous_commit = off; DROP TABLE IF EXISTS %s;
			DELETE FROM pgfanout.copy_ranges WHERE name IN (%s); DELETE FROM pgfanout.copy_tables WHERE name IN (%[2]s);
			DELETE FROM pgfanout.unlogged_copy_tables WHERE name IN (%[2]s); %s`,
			strings.Join(tables, ", "), strings.Join(names, ", "), suffix))
		if err != nil {
			return err
		}
	}
	return nil
}

// AnalyzeSwappedTables collects the statistics that the tables of a committed copy lack, in descending order of their row counts.
func (id ID) AnalyzeSwappedTables(ctx context.Context, conn *pgx.Conn) error {
	all, err := id.ListStaging(ctx, conn)
	if err != nil {
		return err
	}
	slices.SortFunc(all, func(left, right *Staging) int { return cmp.Compare(right.RowCount, left.RowCount) })
	for _, staging := range all {
		source, err := entry.ParseTable(staging.Descriptor)
		if err == nil && staging.RowCount > 0 {
			_, err = conn.Exec(ctx, `SELECT pgfanout.analyze_table(swapped) FROM pg_catalog.to_regclass($1) swapped
				WHERE pg_catalog.to_regclass($2) IS NULL AND swapped IS NOT NULL AND pg_catalog.pg_stat_get_last_analyze_time(swapped) IS NULL`,
				source.Name.Quote(), staging.GetTableName().Quote())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// DropAllStaging removes whatever the subscription's copies have staged.
func (id ID) DropAllStaging(ctx context.Context, conn *pgx.Conn) error {
	return id.dropAllStaging(ctx, conn, "")
}

// DropAllStagingAndLeave is DropAllStaging for a connection that has joined a session. It leaves that session just before its last commit,
// which deletes the files. A backend cannot be terminated meanwhile, and so would delay the next fence by seconds for each gigabyte.
func (id ID) DropAllStagingAndLeave(ctx context.Context, conn *pgx.Conn) error {
	return id.dropAllStaging(ctx, conn, fmt.Sprintf("SELECT pg_catalog.pg_advisory_unlock_shared(%d)", id.getLockKey(lockFence, 0)))
}

func (id ID) dropAllStaging(ctx context.Context, conn *pgx.Conn, finalSQL string) error {
	all, err := id.ListStaging(ctx, conn)
	if err != nil {
		return err
	}
	return dropStaging(ctx, conn, all, strings.ReplaceAll(deleteUnusedSnapshotsSQL, "$1", fmt.Sprint(id))+";"+finalSQL)
}

// HasStaging reports whether the subscription has a staging table.
func (s *Store) HasStaging(ctx context.Context) (hasStaging bool, err error) {
	err = s.Conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pgfanout.copy_tables WHERE subscription_id = $1)", s.ID).Scan(&hasStaging)
	return hasStaging, err
}
