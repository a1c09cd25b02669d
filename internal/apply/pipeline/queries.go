package pipeline

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/sqlconn"
)

// NewShared is like New, and lets RunQueries use source.
func NewShared(ctx context.Context, source *pgx.Conn, errorHooks ...func(*pgconn.PgError)) (*Conn, error) {
	conn, err := New(ctx, source.PgConn(), errorHooks...)
	if err == nil {
		conn.source = source
	}
	return conn, err
}

// RunQueries ends the sequence, but not its transaction, and calls run with the connection, so that queries can
// see the transaction's changes. Every mark must have been awaited.
func (c *Conn) RunQueries(ctx context.Context, run func(*pgx.Conn) error) error {
	returned := make(chan struct{})
	defer close(returned)
	c.resumeSignal.Store(&returned)
	c.SendSync()
	if err := c.Await(); err != nil {
		return err
	}
	// The answer tells source the status of the transaction.
	err := c.source.Ping(ctx)
	if err == nil && c.hasDeallocated {
		c.hasDeallocated = false
		clear(c.statements)
		err = c.source.DeallocateAll(ctx)
	}
	if err == nil {
		err = run(c.source)
	}
	if err != nil {
		c.runErrorHooks(err)
		_ = c.socket.Close()
		return err
	}
	sqlconn.CloseIfStatementIsReplaced(ctx, c.source.PgConn())
	if err = c.source.PgConn().SyncConn(ctx); err != nil {
		return fmt.Errorf("%w: %w", ErrConnection, err)
	}
	return nil
}
