package apply

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
)

const pendingStatementInterval = time.Second

// indexBuilder runs the statements of pgfanout.pending_statements beside the stream. They wait for the prepared
// transactions on their tables, whose verdicts only the stream delivers.
type indexBuilder struct {
	connector *connector
	logger    *slog.Logger
}

func (b *indexBuilder) runStatements() error {
	ctx := b.connector.ctx
	conn, err := b.connector.joinSession("SET lock_timeout = 0")
	if err != nil {
		return err
	}
	defer sqlconn.Close(conn)
	for err == nil {
		if err = b.runNextStatement(ctx, conn); errors.Is(err, pgx.ErrNoRows) {
			err = task.Sleep(ctx, pendingStatementInterval)
		}
	}
	return err
}

func (b *indexBuilder) runNextStatement(ctx context.Context, conn *pgx.Conn) error {
	var id int64
	var indexName, statement string
	err := conn.QueryRow(ctx, "SELECT id, index_name, statement FROM pgfanout.pending_statements WHERE subscription_id = $1 ORDER BY id LIMIT 1",
		b.connector.store.ID).Scan(&id, &indexName, &statement)
	if err != nil {
		return err
	}
	// An interrupted attempt leaves an invalid index.
	var isInvalid bool
	err = conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_index WHERE indexrelid = to_regclass($1) AND NOT indisvalid)", indexName).Scan(&isInvalid)
	if isInvalid {
		_, err = conn.Exec(ctx, "DROP INDEX CONCURRENTLY "+indexName)
	}
	if err == nil {
		_, err = conn.Exec(ctx, statement)
	}
	if err != nil && !isRejection(err) {
		return err
	}
	if err != nil {
		b.logger.Warn("omitted a schema change", "statement", toUTF8(b.connector.encoding, statement), "cause", toUTF8(b.connector.encoding, describeCause(err)))
	}
	_, err = conn.Exec(ctx, "DELETE FROM pgfanout.pending_statements WHERE id = $1", id)
	return err
}
