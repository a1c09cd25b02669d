package copier

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/isolation"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
)

const (
	blockingCheckInterval = 100 * time.Millisecond
	// isBlockingSQL ignores CREATE INDEX CONCURRENTLY, which waits for every older snapshot and delays nobody.
	isBlockingSQL = `SELECT EXISTS (SELECT FROM pg_catalog.pg_stat_get_activity(NULL)
		WHERE CASE WHEN wait_event_type = 'Lock' AND wait_event <> 'virtualxid' THEN $1::int4 = ANY (pg_catalog.pg_blocking_pids(pid)) END)`
	// preinstallationSettings keeps a lock wait short, because nothing reports it.
	preinstallationSettings = "SET lock_timeout = '1s'"

	// After maxInsertionFailureCount failures, rows are inserted early only into tables that the stream does not write.
	// After maxFailureCount, the Copy entry does all the work.
	maxInsertionFailureCount = 3
	maxFailureCount          = 2 * maxInsertionFailureCount
)

// ErrPreinstallationLost reports that the work of a Preinstaller must be repeated before the Copy entry.
var ErrPreinstallationLost = errors.New("the comparison or the early insertion of the copied rows is no longer valid")

var (
	errBlocking  = errors.New("another backend waits for one of its locks")
	errOutdated  = errors.New("a table or its staged rows have been replaced")
	errAbandoned = errors.New("the copy has ended or changed")
)

// Preinstaller does the part of a copy's installation whose duration depends on the size of the tables, while the stream continues.
// pendingkeys.go describes that work. It runs on one connection, which outlasts the applier's sessions until the Copy entry takes it over.
//
// No other state is kept, so the end of that connection undoes everything and costs only time. It ends with a fence other than the
// applier's own, and when any backend waits for one of its locks. Only one goroutine at a time may call the methods.
type Preinstaller struct {
	current      *preinstallation // may be nil
	failureCount int              // in the current copy
}

// preinstallation is one connection of a Preinstaller.
type preinstallation struct {
	ctx     context.Context // ends when conn must not be used any more
	cancel  context.CancelCauseFunc
	conn    *pgx.Conn
	watcher sync.WaitGroup
	// stepDone is closed when no step runs. Until then, conn and tables belong to the step.
	stepDone chan struct{}
	tables   map[string]*preinstalledTable // by the name of the staging table
}

// errTakenOver ends the watcher of a connection that remains in use.
var errTakenOver = errors.New("the Copy entry has taken over the connection")

// open sets p.current.
func (p *Preinstaller) open(ctx context.Context, subscriber Subscriber, tables map[string]*preinstalledTable) error {
	conn, err := subscriber.OpenDetached(preinstallationSettings)
	if err != nil {
		return err
	}
	watcherConn, err := subscriber.OpenDetached("")
	if err != nil {
		sqlconn.Close(conn)
		return err
	}
	current := &preinstallation{conn: conn, tables: tables, stepDone: make(chan struct{})}
	current.ctx, current.cancel = context.WithCancelCause(context.WithoutCancel(ctx))
	close(current.stepDone)
	pid := sqlconn.GetBackendPID(conn.PgConn())
	current.watcher.Go(func() {
		defer isolation.ContainPanic(ctx)
		current.watchLocks(watcherConn, pid)
	})
	p.current = current
	return nil
}

// watchLocks terminates the backend pid once it blocks another, or once p.ctx ends. A backend notices a closed socket too late.
func (p *preinstallation) watchLocks(conn *pgx.Conn, pid uint32) {
	defer sqlconn.Close(conn)
	query := func(sql string) (result bool, err error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(p.ctx), sqlconn.ConnectTimeout)
		defer cancel()
		err = sqlconn.QueryAsLogin(ctx, conn, sql, int64(pid), &result)
		return result, err
	}
	for task.Sleep(p.ctx, blockingCheckInterval) == nil {
		if isBlocking, err := query(isBlockingSQL); isBlocking || err != nil {
			p.cancel(cmp.Or(err, errBlocking))
		}
	}
	if !errors.Is(context.Cause(p.ctx), errTakenOver) {
		// The process may have exited, and another may have its ID. After an error, closing the socket ends the backend.
		_, _ = query(`SELECT count(pg_catalog.pg_terminate_backend(pid)) > 0 FROM pg_catalog.pg_stat_get_activity($1::int4)
			WHERE application_name = pg_catalog.current_setting('application_name')`)
	}
}

// runStep calls step on a goroutine that outlasts ctx, and then is waitForStep.
func (p *Preinstaller) runStep(ctx context.Context, logger *slog.Logger, step func(*preinstallation) error) error {
	current := p.current
	current.stepDone = make(chan struct{})
	go func() {
		defer isolation.ContainPanic(ctx)
		defer close(current.stepDone)
		if err := step(current); err != nil {
			current.cancel(err)
		}
	}()
	return p.waitForStep(ctx, logger)
}

// waitForStep returns only the error of ctx. If the connection has failed, it sets p.current to nil.
func (p *Preinstaller) waitForStep(ctx context.Context, logger *slog.Logger) error {
	if p.current == nil {
		return nil
	}
	select {
	case <-p.current.stepDone:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	cause := context.Cause(p.current.ctx)
	if cause == nil {
		return nil
	}
	p.Close()
	switch code := sqlconn.GetErrorCode(cause); {
	case errors.Is(cause, errBlocking), errors.Is(cause, errOutdated), code == sqlconn.CodeLockNotAvailable:
		p.failureCount++
	case errors.Is(cause, errRejected):
		p.failureCount += maxInsertionFailureCount
	}
	logger.Warn("the comparison or the early insertion of the copied rows is undone", "cause", cause, "failure_count", p.failureCount)
	return nil
}

// findTable returns nil unless the connection is usable and has the staging table. It is safe for concurrent use with invalidateTable.
func (p *Preinstaller) findTable(stagingName string) *preinstalledTable {
	if p.current == nil || p.current.ctx.Err() != nil {
		return nil
	}
	return p.current.tables[stagingName]
}

// invalidateTable precedes a change of a staging table other than a refresh.
func (p *Preinstaller) invalidateTable(stagingName string) {
	if p.findTable(stagingName) != nil {
		p.current.cancel(errOutdated)
	}
}

// Close rolls back the uncommitted rows, and ends the connection.
func (p *Preinstaller) Close() {
	if p.current != nil {
		conn := p.stop(errAbandoned)
		sqlconn.Close(conn)
	}
}

// stop ends the goroutines of p.current, and returns its connection.
func (p *Preinstaller) stop(cause error) *pgx.Conn {
	current := p.current
	p.current = nil
	current.cancel(cause)
	<-current.stepDone
	current.watcher.Wait()
	return current.conn
}

// Reset precedes another copy.
func (p *Preinstaller) Reset() {
	p.Close()
	p.failureCount = 0
}

// TakeConnection starts an attempt at the Copy entry. It returns the connection on which the entry must run, in an open
// transaction, or nil if any connection will do. Without isAllowed, the entry installs all rows itself.
func (r *Result) TakeConnection(ctx context.Context, isAllowed bool) (*pgx.Conn, error) {
	p, expected := r.preinstaller, r.preinstallation
	for _, table := range r.tables {
		table.preinstalled, table.needsFullMerge = nil, false
	}
	if expected == nil || !isAllowed {
		p.Close()
		return nil, nil
	}
	if p.current != expected {
		return nil, ErrPreinstallationLost
	}
	// An entry that fails needs a new preinstallation.
	p.failureCount++
	conn := p.stop(errTakenOver)
	err := context.Cause(expected.ctx)
	if errors.Is(err, errTakenOver) {
		err = expected.prepareTakeover(ctx, r.tables)
	}
	if err != nil {
		sqlconn.Close(conn)
		return nil, errors.Join(ErrPreinstallationLost, err)
	}
	return conn, nil
}
