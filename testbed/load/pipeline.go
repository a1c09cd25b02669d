package load

import (
	"context"
	"fmt"
	"strconv"

	"pgfanout/internal/base/sqlconn"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// pipeline queues requests and executes them in one round trip. A request ends with a Sync or is a
// simple query; its callback, which may be nil, learns whether it succeeded.
type pipeline struct {
	conn           *pgconn.PgConn
	frontend       *pgproto3.Frontend
	statementNames map[string]string // by SQL text
	callbacks      []func(isSuccess bool)
	countFailure   func()
	hasFailed      bool // a transient error has occurred in the current round trip
}

// openPipeline connects. The pipeline calls countFailure for each transient error.
func openPipeline(ctx context.Context, dsn string, countFailure func()) (*pipeline, error) {
	config, err := pgconn.ParseConfig(dsn)
	if err != nil {
		return nil, err
	}
	config.RuntimeParams["application_name"] = ApplicationName
	// Another client's prepared transaction may hold a row lock for minutes.
	config.RuntimeParams["lock_timeout"] = "2s"
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	return &pipeline{conn: conn, frontend: conn.Frontend(), statementNames: map[string]string{}, countFailure: countFailure}, nil
}

func (p *pipeline) close() { p.conn.Close(context.Background()) }

// prepare registers a statement for queueStatement.
func (p *pipeline) prepare(ctx context.Context, sql string) error {
	if _, ok := p.statementNames[sql]; ok {
		return nil
	}
	p.statementNames[sql] = "s" + strconv.Itoa(len(p.statementNames))
	if _, err := p.conn.Prepare(ctx, p.statementNames[sql], sql, nil); err != nil {
		return fmt.Errorf("prepare %q: %w", sql, err)
	}
	return nil
}

// queueStatement adds a prepared statement with text arguments to the current request.
func (p *pipeline) queueStatement(sql string, arguments [][]byte) {
	p.frontend.SendBind(&pgproto3.Bind{PreparedStatement: p.statementNames[sql], Parameters: arguments})
	p.frontend.SendExecute(&pgproto3.Execute{})
}

func (p *pipeline) queueSync(callback func(isSuccess bool)) {
	p.frontend.SendSync(&pgproto3.Sync{})
	p.callbacks = append(p.callbacks, callback)
}

func (p *pipeline) queueQuery(sql string, callback func(isSuccess bool)) {
	p.frontend.SendQuery(&pgproto3.Query{String: sql})
	p.callbacks = append(p.callbacks, callback)
}

// execute sends the queued requests and reads their results.
func (p *pipeline) execute() error {
	if err := p.frontend.Flush(); err != nil {
		return fmt.Errorf("send transactions: %w", err)
	}
	p.hasFailed = false
	for _, callback := range p.callbacks {
		isSuccess, err := p.readResult()
		if err != nil {
			return fmt.Errorf("run a transaction: %w", err)
		}
		if callback != nil {
			callback(isSuccess)
		}
	}
	p.callbacks = p.callbacks[:0]
	return nil
}

func (p *pipeline) readResult() (isSuccess bool, err error) {
	for isSuccess = true; ; {
		message, err := p.frontend.Receive()
		if err != nil {
			return false, err
		}
		switch message := message.(type) {
		case *pgproto3.ReadyForQuery:
			return isSuccess, nil
		case *pgproto3.CommandComplete:
			// COMMIT and PREPARE TRANSACTION have this tag in a failed transaction.
			isSuccess = isSuccess && string(message.CommandTag) != "ROLLBACK"
		case *pgproto3.ErrorResponse:
			isSuccess = false
			switch code := message.Code; {
			case code == "55P03" || code == "40P01" || code == "40001": // lock timeout, deadlock, serialization failure
				p.hasFailed = true
				p.countFailure()
			case code == sqlconn.CodeUndefinedObject && p.hasFailed: // the verdict of a transaction that failed before PREPARE
			default:
				return false, pgconn.ErrorResponseToPgError(message)
			}
		}
	}
}
