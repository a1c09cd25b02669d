package monitor

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/idle"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
)

const (
	pendingStatementInterval = time.Second
	maxStatementRetryDelay   = 10 * time.Minute
)

// IndexBuilder runs the statements of pgfanout.pending_statements beside the stream. They wait for the prepared
// transactions on their tables, whose verdicts only the stream delivers.
type IndexBuilder struct {
	Connector  *connection.Connector
	Logger     *slog.Logger
	Idle       *idle.Detector
	retryDelay time.Duration
}

func (b *IndexBuilder) RunStatements() error {
	ctx := b.Connector.Ctx
	conn, err := b.Connector.JoinSession("SET lock_timeout = 0")
	if err != nil {
		return err
	}
	defer sqlconn.Close(conn)
	var cursor idle.Cursor
	for err == nil {
		b.Idle.TakeChange(&cursor)
		if err = b.runNextStatement(ctx, conn); store.IsInterruption(err) {
			err = task.Sleep(ctx, pendingStatementInterval)
		} else if errors.Is(err, pgx.ErrNoRows) {
			err = b.Idle.WaitForChange(ctx, &cursor, pendingStatementInterval)
		}
	}
	return err
}

func (b *IndexBuilder) runNextStatement(ctx context.Context, conn *pgx.Conn) error {
	pending, err := b.Connector.Store.ID.LockPendingStatement(ctx, conn)
	if err != nil {
		return err
	}
	if err = cmp.Or(b.runStatement(ctx, conn, pending), store.UnlockPendingStatement(ctx, conn, pending)); err != nil {
		return err
	}
	return task.Sleep(ctx, b.retryDelay)
}

func (b *IndexBuilder) runStatement(ctx context.Context, conn *pgx.Conn, pending store.PendingStatement) error {
	index, isValid, err := store.FindPendingIndex(ctx, conn, pending)
	if index != 0 && !isValid {
		_, err = conn.Exec(ctx, "DROP INDEX CONCURRENTLY "+pending.IndexName)
	}
	if err == nil {
		_, err = conn.Exec(ctx, pending.SQL)
	}
	if err != nil && !sessionerror.IsRejection(err) || store.IsInterruption(err) {
		return err
	}
	// A rollback for a conflict, a lack of resources and an I/O error can pass.
	if state := sqlconn.GetErrorCode(err); state != "" && slices.Contains([]string{"40", "53", "58"}, state[:2]) {
		b.Logger.Warn("a schema change failed and will be repeated", "statement", sessionerror.ToUTF8(b.Connector.Encoding, pending.SQL), "cause", sessionerror.ToUTF8(b.Connector.Encoding, sessionerror.DescribeCause(err)))
		b.retryDelay = min(max(2*b.retryDelay, pendingStatementInterval), maxStatementRetryDelay)
		return nil
	}
	b.retryDelay = 0
	if err != nil {
		b.Logger.Warn("omitted a schema change", "statement", sessionerror.ToUTF8(b.Connector.Encoding, pending.SQL), "cause", sessionerror.ToUTF8(b.Connector.Encoding, sessionerror.DescribeCause(err)))
	}
	_, err = store.DeletePendingStatement(ctx, conn, pending)
	return err
}
