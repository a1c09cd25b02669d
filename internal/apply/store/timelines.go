package store

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/sqlconn"
)

// RecordTimeline gives the timeline of a connection that sqlconn.ConnectPrimary has chosen an ID, unless it has one.
func RecordTimeline(ctx context.Context, conn *pgx.Conn) error {
	if sqlconn.GetTimeline(conn) <= 1 {
		return nil
	}
	_, err := conn.Exec(ctx, fmt.Sprintf("SET LOCAL synchronous_commit = local; INSERT INTO pgfanout.timelines VALUES (%d) ON CONFLICT DO NOTHING", sqlconn.GetTimeline(conn)))
	return err
}

// ReadTimelineID returns the ID of RecordTimeline, or "".
func ReadTimelineID(ctx context.Context, conn *pgx.Conn) (id string, err error) {
	err = conn.QueryRow(ctx, "SELECT coalesce(min(id::text), '') FROM pgfanout.timelines WHERE timeline = $1", sqlconn.GetTimeline(conn)).Scan(&id)
	if sqlconn.HasErrorCode(err, sqlconn.CodeUndefinedTable, sqlconn.CodeInsufficientPrivilege) {
		return "", nil
	}
	return id, err
}
