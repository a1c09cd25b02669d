package publisher

import (
	"context"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/schema"
)

// ConnectForCopy opens a connection that transfers names and values in the server's encoding. Its
// lock_timeout is short because locks are taken one by one, which could deadlock with DDL.
func (h *Host) ConnectForCopy(ctx context.Context, database schema.Database) (*pgx.Conn, error) {
	return h.Connect(ctx, sqlconn.Settings{"client_encoding": database.Encoding, "lock_timeout": "500ms"})
}

// ReadInsertPosition returns the timeline and the LSN at which a primary inserts WAL. The LSN may
// follow a page header instead of a record.
func ReadInsertPosition(ctx context.Context, conn *pgx.Conn) (timeline pg.TimelineID, lsn pg.LSN, err error) {
	const query = `SELECT ` + timelineExpression + `, (pg_current_wal_insert_lsn() - '0/0')::int8`
	if err := conn.QueryRow(ctx, query).Scan(&timeline, &lsn); err != nil {
		return 0, 0, fmt.Errorf("read the WAL insert position: %w", err)
	}
	return timeline, lsn, nil
}

// TableLock names a table to lock, with its partitions if it is partitioned.
type TableLock struct {
	Name          schema.TableName
	IsPartitioned bool
}

// BeginSnapshot starts a REPEATABLE READ transaction on conn and returns its snapshot. It locks the
// tables first, because a table that is truncated or rewritten after a snapshot appears empty in it.
func BeginSnapshot(ctx context.Context, conn *pgx.Conn, tables []TableLock) (pg.Snapshot, error) {
	var script strings.Builder
	script.WriteString("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
	for _, table := range tables {
		script.WriteString("; LOCK TABLE ")
		if !table.IsPartitioned {
			script.WriteString("ONLY ")
		}
		script.WriteString(table.Name.Quote() + " IN ACCESS SHARE MODE")
	}
	if err := conn.PgConn().Exec(ctx, script.String()).Close(); err != nil {
		return pg.Snapshot{}, fmt.Errorf("lock the tables to copy: %w", err)
	}
	var text string
	if err := conn.QueryRow(ctx, `SELECT pg_current_snapshot()::text`).Scan(&text); err != nil {
		return pg.Snapshot{}, fmt.Errorf("take a snapshot: %w", err)
	}
	return pg.ParseSnapshot(text)
}

var rowEstimatePattern = regexp.MustCompile(` rows=(\d{1,18}) width=\d+\)$`)

// EstimateRowCount returns the planner's estimate for a query. It fails if the query is not permitted.
func EstimateRowCount(ctx context.Context, conn *pgx.Conn, query string) (int64, error) {
	result := conn.PgConn().ExecParams(ctx, "EXPLAIN "+query, nil, nil, nil, nil).Read()
	if result.Err != nil || len(result.Rows) == 0 {
		return 0, result.Err
	}
	match := rowEstimatePattern.FindSubmatch(result.Rows[0][0])
	if match == nil {
		return 0, nil
	}
	return strconv.ParseInt(string(match[1]), 10, 64)
}

// CopyRows writes the result of a query in the binary COPY format. Each call of Write receives one
// row or the trailer; the first also has the header.
func CopyRows(ctx context.Context, conn *pgx.Conn, query string, writer io.Writer) error {
	_, err := conn.PgConn().CopyTo(ctx, writer, "COPY ("+query+") TO STDOUT (FORMAT binary)")
	return err
}
