package publisher

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/schema"
)

const codeInvalidParameter = "22023"

// ErrRewritten reports a table that was truncated or rewritten after a snapshot, in which its rows are
// then missing or in other blocks, or one whose name or column names no longer select the same objects.
var ErrRewritten = errors.New("it was truncated, rewritten, renamed or altered after the snapshot")

// copyApplicationName lets all relays count the connections of each other's copies.
const copyApplicationName = "pgfanout copy"

// copyBufferSize is the size of the input buffer of a connection from ConnectForCopy.
const copyBufferSize = 32 << 10

// ConnectForCopy opens a connection that transfers names and values in the server's encoding. Its
// lock_timeout is short because it may hold one lock while it waits for the next.
func (h *Host) ConnectForCopy(ctx context.Context, database schema.Database) (*pgx.Conn, error) {
	connConfig := h.buildConfig(sqlconn.Settings{
		"application_name": copyApplicationName, "client_encoding": database.Encoding, "lock_timeout": "500ms", "max_parallel_workers_per_gather": "0",
	})
	var diverter *largeRowDiverter
	connConfig.BuildFrontend = func(input io.Reader, output io.Writer) *pgproto3.Frontend {
		diverter = &largeRowDiverter{source: bufio.NewReaderSize(input, copyBufferSize)}
		return pgproto3.NewFrontend(diverter, output)
	}
	conn, err := h.connectWithConfig(ctx, connConfig)
	if err == nil {
		conn.PgConn().CustomData()[largeRowDiverterKey] = diverter
	}
	return conn, err
}

// ConnectionUsage counts connections of the publisher.
type ConnectionUsage struct {
	CopyCount int // from ConnectForCopy, of all relays
	FreeCount int // that the limits of the server, the database and the role still allow
}

// ReadConnectionUsage needs a connection that is outside a transaction.
func ReadConnectionUsage(ctx context.Context, conn *pgx.Conn) (usage ConnectionUsage, err error) {
	err = conn.QueryRow(ctx, `SELECT count(*) FILTER (WHERE application_name = $1), least(
			current_setting('max_connections')::int - current_setting('superuser_reserved_connections')::int
				- coalesce(current_setting('reserved_connections', true)::int, 0) - count(*),
			(SELECT nullif(datconnlimit, -1) FROM pg_database WHERE datname = current_database()) - count(*) FILTER (WHERE datname = current_database()),
			(SELECT nullif(rolconnlimit, -1) FROM pg_roles WHERE rolname = session_user) - count(*) FILTER (WHERE usename = session_user))
		FROM pg_stat_activity WHERE datid IS NOT NULL AND usesysid IS NOT NULL`, copyApplicationName).Scan(&usage.CopyCount, &usage.FreeCount)
	return usage, err
}

// ReadStartTime returns the time at which the server started.
func ReadStartTime(ctx context.Context, conn *pgx.Conn) (pg.Timestamp, error) {
	var startTime time.Time
	err := conn.QueryRow(ctx, "SELECT pg_postmaster_start_time()").Scan(&startTime)
	return pg.NewTimestamp(startTime), err
}

// ReadInsertPosition returns the timeline and the LSN at which a primary inserts WAL. The LSN may
// follow a page header instead of a record. The query locks catalogs, so a long transaction uses ReadInsertLSN.
func ReadInsertPosition(ctx context.Context, conn *pgx.Conn) (timeline pg.TimelineID, lsn pg.LSN, err error) {
	query := `SELECT ` + sqlconn.TimelineExpression + `, (pg_current_wal_insert_lsn() - '0/0')::int8, system_identifier, ` +
		formatCommentExpression(upgradeTable) + ` FROM pg_control_system()`
	var serverID int64
	var upgradeComment string
	if err := conn.QueryRow(ctx, query).Scan(&timeline, &lsn, &serverID, &upgradeComment); err != nil {
		return 0, 0, fmt.Errorf("read the WAL insert position: %w", err)
	}
	return timeline + parseUpgrade(upgradeComment, pg.SystemID(serverID)).getRenumbering().TimelineOffset, lsn, nil
}

// ReadInsertLSN returns the LSN of ReadInsertPosition, and takes no lock.
func ReadInsertLSN(ctx context.Context, conn *pgx.Conn) (lsn pg.LSN, err error) {
	if err := conn.QueryRow(ctx, "SELECT (pg_current_wal_insert_lsn() - '0/0')::int8").Scan(&lsn); err != nil {
		return 0, fmt.Errorf("read the WAL insert LSN: %w", err)
	}
	return lsn, nil
}

// ExportedSnapshot is a snapshot that other connections can import while its transaction lasts.
type ExportedSnapshot struct {
	Name string
	XIDs pg.Snapshot
}

// ExportSnapshot starts a transaction on conn and exports its snapshot. It locks no table. The server must be a primary; see package copystandby.
func ExportSnapshot(ctx context.Context, conn *pgx.Conn) (exported ExportedSnapshot, err error) {
	if _, err = conn.Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"); err != nil {
		return exported, err
	}
	var text string
	err = conn.QueryRow(ctx, "SELECT pg_export_snapshot(), pg_current_snapshot()::text").Scan(&exported.Name, &text)
	if err != nil {
		return exported, fmt.Errorf("take a snapshot: %w", err)
	}
	exported.XIDs, err = pg.ParseSnapshot(text)
	return exported, err
}

// Scan is a relation from which a copy selects rows.
type Scan struct {
	Table         *schema.Table
	IsPartitioned bool
	LeafOIDs      []pg.OID // the tables that store the selected rows
	// isIndivisible reports that the role may not read ctid and tableoid. The scan then has one block, which stands for all.
	isIndivisible bool
}

// ChooseAccess adapts the scan of an ordinary table to the privileges of conn's role. It returns a condition that
// keeps a query from selecting the rows of another table that has taken the name.
func (s *Scan) ChooseAccess(ctx context.Context, conn *pgx.Conn) (condition string, err error) {
	missing, err := ListUnreadableSystemColumns(ctx, conn, s.Table.OID)
	s.isIndivisible = slices.Contains(missing, "ctid") || slices.Contains(missing, "tableoid")
	if s.isIndivisible {
		return fmt.Sprintf("%s::pg_catalog.regclass = '%d'", pg.QuoteLiteral(s.Table.Name.Quote()), s.Table.OID), err
	}
	return fmt.Sprintf("tableoid = '%d'", s.Table.OID), err
}

// IsIndivisible reports whether the role may not select rows by their TIDs.
func (s *Scan) IsIndivisible() bool { return s.isIndivisible }

// FormatBlockCondition selects the rows of the blocks from firstBlock up to but excluding endBlock.
func (s *Scan) FormatBlockCondition(firstBlock, endBlock int64) string {
	if s.isIndivisible {
		return strconv.FormatBool(firstBlock == 0 && endBlock > 0)
	}
	return fmt.Sprintf("ctid >= '(%d,0)' AND ctid < '(%d,0)'", firstBlock, endBlock)
}

// ListUnreadableSystemColumns returns those of ctid, tableoid and xmin that the role may not read, although it may read another column of the table.
func ListUnreadableSystemColumns(ctx context.Context, conn *pgx.Conn, table pg.OID) (names []string, err error) {
	err = conn.QueryRow(ctx, `SELECT ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = $1 AND attnum < 0 AND attname IN ('ctid', 'tableoid', 'xmin')
		AND NOT has_column_privilege(attrelid, attnum, 'SELECT') AND has_any_column_privilege(attrelid, 'SELECT') ORDER BY attname)`, table).Scan(&names)
	return names, err
}

// BeginAtSnapshot starts a transaction with an exported snapshot. It is not READ ONLY, for the sake of Confinement.
func BeginAtSnapshot(ctx context.Context, conn *pgx.Conn, name string) error {
	err := conn.PgConn().Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT "+pg.QuoteLiteral(name)).Close()
	if sqlconn.HasErrorCode(err, codeInvalidParameter) {
		return errors.New("the transaction that exported the snapshot has ended")
	}
	return err
}

// ImportSnapshot calls BeginAtSnapshot, and locks the scan's tables. Unless the scan is partitioned, its
// columns may have new names.
func ImportSnapshot(ctx context.Context, conn *pgx.Conn, name string, scan Scan) error {
	if err := BeginAtSnapshot(ctx, conn, name); err != nil {
		return err
	}
	return LockUnchanged(ctx, conn, scan)
}

// LockUnchanged is ImportSnapshot for a transaction that already has its snapshot.
func LockUnchanged(ctx context.Context, conn *pgx.Conn, scan Scan) error {
	if err := lockScan(ctx, conn, scan); err != nil {
		return err
	}
	return requireUnchanged(ctx, conn, scan, !scan.IsPartitioned)
}

// lockScan takes ACCESS SHARE locks without planning a query. LOCK TABLE needs a privilege on the whole table. Without that,
// parsing a query locks the table, and pg_partition_tree its partitions.
func lockScan(ctx context.Context, conn *pgx.Conn, scan Scan) error {
	relation := scan.Table.Name.Quote()
	if !scan.IsPartitioned {
		relation = "ONLY " + relation
	}
	var mayLock bool
	if err := conn.QueryRow(ctx, "SELECT has_table_privilege($1::oid, 'SELECT') IS NOT FALSE", scan.Table.OID).Scan(&mayLock); err != nil {
		return err
	}
	if mayLock {
		return conn.PgConn().Exec(ctx, "LOCK TABLE "+relation+" IN ACCESS SHARE MODE").Close()
	}
	_, err := conn.PgConn().Prepare(ctx, "", "SELECT FROM "+relation, nil)
	if err == nil && scan.IsPartitioned {
		_, err = conn.Exec(ctx, "SELECT FROM pg_partition_tree($1::oid)", scan.Table.OID)
	}
	return err
}

// requireUnchanged returns ErrRewritten if the snapshot's catalog rows for the scan differ from the current ones,
// which to_regclass, pg_relation_filenode and pg_identify_object_as_address read.
func requireUnchanged(ctx context.Context, conn *pgx.Conn, scan Scan, allowsRenamedColumns bool) error {
	var hasChanged bool
	err := conn.QueryRow(ctx, `SELECT to_regclass($2)::oid IS DISTINCT FROM $3
		OR EXISTS (SELECT FROM pg_class WHERE oid = ANY ($1) AND relfilenode IS DISTINCT FROM pg_relation_filenode(oid))
		OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = ANY ($1) AND CASE WHEN attnum > 0 AND NOT attisdropped
			THEN (SELECT attname::text IS DISTINCT FROM object_names[3] AND ($4 AND object_names[3] NOT LIKE '........pg.dropped.%') IS NOT TRUE
				FROM pg_identify_object_as_address('pg_class'::regclass, attrelid, attnum)) END)`,
		scan.LeafOIDs, scan.Table.Name.Quote(), scan.Table.OID, allowsRenamedColumns).Scan(&hasChanged)
	if hasChanged {
		return ErrRewritten
	}
	return err
}

// RunAndUnlock calls run in a transaction or subtransaction, whose rollback releases the locks that it has taken.
func RunAndUnlock(ctx context.Context, conn *pgx.Conn, run func() error) error {
	beginSQL, rollbackSQL := "SAVEPOINT unlocked", "ROLLBACK TO unlocked; RELEASE unlocked"
	if conn.PgConn().TxStatus() == 'I' {
		beginSQL, rollbackSQL = "BEGIN", "ROLLBACK"
	}
	if _, err := conn.Exec(ctx, beginSQL); err != nil {
		return err
	}
	runErr := run()
	_, err := conn.Exec(ctx, rollbackSQL)
	return cmp.Or(runErr, err)
}

// CanReadDirectly reports whether the role may select all rows of each table by its own name. A
// privilege on a partitioned table does not extend to its partitions.
func CanReadDirectly(ctx context.Context, conn *pgx.Conn, tables []pg.OID) (canRead bool, err error) {
	err = conn.QueryRow(ctx, `SELECT NOT EXISTS (SELECT FROM pg_class WHERE oid = ANY ($1)
		AND (row_security_active(oid) OR NOT has_table_privilege(oid, 'SELECT') OR NOT has_schema_privilege(relnamespace, 'USAGE')))`, tables).Scan(&canRead)
	return canRead, err
}

// Storage describes the files of a scan.
type Storage struct {
	FileID     uint32 // changes when a table is truncated or rewritten
	BlockCount int64  // of the largest table
	Size       int64  // of all tables in bytes, with TOAST
}

// ReadStorage returns the files that the scan has in conn's snapshot, with their current sizes.
func ReadStorage(ctx context.Context, conn *pgx.Conn, scan Scan) (storage Storage, err error) {
	err = conn.QueryRow(ctx, `SELECT CASE WHEN count(*) = 1 THEN min(relfilenode)
			ELSE hashtext(coalesce(string_agg(oid || ':' || relfilenode, ',' ORDER BY oid), ''))::oid END,
		coalesce(max(pg_relation_size(oid)), 0) / current_setting('block_size')::int, coalesce(sum(pg_table_size(oid)), 0)::int8
		FROM pg_class WHERE oid = ANY ($1)`, scan.LeafOIDs).Scan(&storage.FileID, &storage.BlockCount, &storage.Size)
	if err != nil {
		return storage, err
	}
	if scan.isIndivisible { // another FileID invalidates the ranges that were staged with other privileges
		storage.FileID, storage.BlockCount = ^storage.FileID, min(storage.BlockCount, 1)
	}
	return storage, requireUnchanged(ctx, conn, scan, false)
}

// DescribeLockHolders names the sessions and prepared transactions that hold or await an exclusive lock
// on one of the tables. It returns "" if there is none. It omits GIDs, which can be outside a subscriber's slice.
func DescribeLockHolders(ctx context.Context, conn *pgx.Conn, tables []pg.OID) (holders string, err error) {
	err = conn.QueryRow(ctx, `WITH locks AS MATERIALIZED (TABLE pg_locks)
		SELECT coalesce(string_agg(DISTINCT coalesce('process ' || l.pid, 'the prepared transaction with XID ' || (
			SELECT min(transaction::text) FROM locks own JOIN pg_prepared_xacts ON transaction = own.transactionid
			WHERE own.pid IS NULL AND own.virtualtransaction = l.virtualtransaction)), ', '), '')
		FROM locks l WHERE relation = ANY ($1) AND mode = 'AccessExclusiveLock' AND locktype = 'relation'
		AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`, tables).Scan(&holders)
	return holders, err
}

var rowEstimatePattern = regexp.MustCompile(` rows=(\d{1,18}) width=\d+\)$`)

// EstimateQueryRows returns the planner's estimate for a query of table. It fails if the query is not permitted.
func EstimateQueryRows(ctx context.Context, conn *pgx.Conn, table pg.OID, query string) (int64, error) {
	confinement, err := ChooseCopyConfinement(ctx, conn, table)
	if err != nil {
		return 0, err
	}
	line, err := confinement.explainQuery(ctx, conn, query)
	match := rowEstimatePattern.FindStringSubmatch(line)
	if err != nil || match == nil {
		return 0, err
	}
	return strconv.ParseInt(match[1], 10, 64)
}

// PlanScan returns the storage of a scan and the estimate for its query. It holds locks only until it returns.
func PlanScan(ctx context.Context, conn *pgx.Conn, scan Scan, query string) (storage Storage, rowCount int64, err error) {
	err = RunAndUnlock(ctx, conn, func() (err error) {
		if storage, err = ReadStorage(ctx, conn, scan); err == nil {
			rowCount, err = EstimateQueryRows(ctx, conn, scan.Table.OID, query)
		}
		return err
	})
	return storage, rowCount, err
}

// CopyScan is CopyRows for a query of scan in an exported snapshot. It holds locks only until it returns.
func CopyScan(ctx context.Context, conn *pgx.Conn, snapshotName string, scan Scan, query string, writer io.Writer) error {
	// The planner reads the current catalog, not that of the snapshot.
	confinement, err := ChooseCopyConfinement(ctx, conn, scan.Table.OID)
	if err != nil {
		return err
	}
	if err = ImportSnapshot(ctx, conn, snapshotName, scan); err == nil {
		err = confinement.RunQuery(ctx, conn, query, func(query string) error { return CopyRows(ctx, conn, query, writer) })
	}
	_, _ = conn.Exec(ctx, "ROLLBACK") // it fails only if the connection has ended, and with it the transaction
	return err
}

// CheckScan returns the result of ImportSnapshot, and keeps no lock.
func CheckScan(ctx context.Context, conn *pgx.Conn, snapshotName string, scan Scan) error {
	err := ImportSnapshot(ctx, conn, snapshotName, scan)
	_, _ = conn.Exec(ctx, "ROLLBACK") // as in CopyScan
	return err
}

// CopyRows writes the result of a query in the binary COPY format. Each call of Write receives one
// row or the trailer; the first also has the header. On a connection from ConnectForCopy, writer may be a LargeRowWriter.
func CopyRows(ctx context.Context, conn *pgx.Conn, query string, writer io.Writer) error {
	if diverter, isSet := conn.PgConn().CustomData()[largeRowDiverterKey].(*largeRowDiverter); isSet {
		diverter.writer, _ = writer.(LargeRowWriter)
		defer func() { diverter.writer = nil }()
	}
	_, err := conn.PgConn().CopyTo(ctx, writer, "COPY ("+query+") TO STDOUT (FORMAT binary)")
	return err
}

// RequireAttached fails while DETACH PARTITION CONCURRENTLY hides one of the tables from its ancestors.
func RequireAttached(ctx context.Context, conn *pgx.Conn, tables []pg.OID) error {
	var isDetaching bool
	err := conn.QueryRow(ctx, `WITH RECURSIVE links AS (SELECT * FROM pg_inherits WHERE inhrelid = ANY ($1)
		UNION SELECT i.* FROM pg_inherits i JOIN links ON i.inhrelid = links.inhparent)
		SELECT EXISTS (SELECT FROM links WHERE inhdetachpending)`, tables).Scan(&isDetaching)
	if isDetaching {
		return errors.New("a DETACH PARTITION CONCURRENTLY is unfinished; let it end, or run DETACH PARTITION FINALIZE on the publisher")
	}
	return err
}
