package compat

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/sqlconn"
)

// generatedTransaction runs random statements on the publisher, and appends those that succeed to log.
type generatedTransaction struct {
	conn       *pgx.Conn
	statistics *Statistics
	log        *[]string
}

func (t *generatedTransaction) executeSQL(ctx context.Context, sql string) error {
	return t.conn.PgConn().Exec(ctx, sql).Close()
}

// tryStatement rolls back a statement that the publisher rejects. A syntax error is the generator's, and is returned.
func (t *generatedTransaction) tryStatement(ctx context.Context, sql string) error {
	t.statistics.StatementCount.Add(1)
	err := t.executeSQL(ctx, "SAVEPOINT step; "+sql+"; RELEASE step")
	if err == nil {
		*t.log = append(*t.log, sql+";")
	} else if !sqlconn.HasErrorCode(err, syntaxError) {
		t.statistics.FailedStatementCount.Add(1)
		err = t.executeSQL(ctx, "ROLLBACK TO step")
	}
	return err
}

func (t *generatedTransaction) runFinalStatements(ctx context.Context, statements []string) (err error) {
	for _, sql := range statements {
		*t.log = append(*t.log, sql+";")
		err = errors.Join(err, t.executeSQL(ctx, sql))
	}
	return err
}
