package apply

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/config"
	"pgfanout/internal/datum"
)

const connectTimeout = 10 * time.Second

// commonSettings overrides the server's and role's defaults that would end or change a transaction.
// The keepalives make the server release the locks of an applier whose machine has failed.
const commonSettings = `SET statement_timeout = 0; SET lock_timeout = 0; SET idle_in_transaction_session_timeout = 0;
SET idle_session_timeout = 0; SET default_transaction_isolation = 'read committed'; SET default_transaction_read_only = off;
SET jit = off; SET client_min_messages = error; SET tcp_keepalives_idle = 10; SET tcp_keepalives_interval = 5;
SELECT pg_catalog.set_config('transaction_timeout', '0', false) WHERE pg_catalog.current_setting('transaction_timeout', true) IS NOT NULL;
SELECT pg_catalog.set_config('synchronous_commit', 'on', false) WHERE pg_catalog.current_setting('synchronous_commit') = 'off';`

// writerSettings leaves durability to store.Flush, and the planner only index lookups in nested
// loops. A lock wait ends after a second, because the holder can be a later transaction of the same
// stream, which waits in the applier, where the server's deadlock detection cannot see it.
const writerSettings = `SET session_replication_role = replica; SET synchronous_commit = off; SET lock_timeout = '1s';
SET plan_cache_mode = force_generic_plan; SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_hashjoin = off;
SET enable_mergejoin = off; SET enable_material = off; SET enable_memoize = off; SET max_parallel_workers_per_gather = 0;
SET extra_float_digits = 3; SET row_security = off;` + datum.TextSettings

// connect opens a connection to the subscriber, with client_encoding UTF8.
func connect(ctx context.Context, subscription *config.Subscription) (*pgx.Conn, error) {
	connConfig, err := pgx.ParseConfig(subscription.DSN)
	if err != nil {
		return nil, config.CheckDSN(subscription.DSN)
	}
	connConfig.RuntimeParams["client_encoding"] = "UTF8"
	if connConfig.RuntimeParams["application_name"] == "" {
		connConfig.RuntimeParams["application_name"] = "pgfanout apply " + subscription.Name
	}
	ctx, cancel := context.WithTimeout(ctx, max(connectTimeout, connConfig.ConnectTimeout))
	defer cancel()
	conn, err := pgx.ConnectConfig(ctx, connConfig)
	if err == nil {
		if _, err = conn.Exec(ctx, commonSettings); err != nil {
			closeConn(conn)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("connect to the subscriber: %w", err)
	}
	return conn, nil
}

func closeConn(conn *pgx.Conn) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = conn.Close(ctx)
}

// join opens a further connection of the session.
func (s *session) join(settings string) (*pgx.Conn, error) {
	conn, err := connect(s.ctx, s.subscription)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(s.ctx, connectTimeout)
	defer cancel()
	if err = store.Join(ctx, conn, s.store.ID, s.epoch); err == nil {
		err = store.SetEncoding(ctx, conn, s.info.Encoding)
	}
	if err == nil && settings != "" {
		_, err = conn.Exec(ctx, settings)
	}
	if err != nil {
		closeConn(conn)
		return nil, err
	}
	return conn, nil
}

func (s *session) openWriter() (*target.Writer, error) {
	conn, err := s.join(writerSettings)
	if getSQLState(err) == sqlStateInsufficientPrivilege {
		return nil, newBlockedError("%v; run GRANT SET ON PARAMETER session_replication_role TO the subscriber's role", err)
	} else if err != nil {
		return nil, err
	}
	s.writerPIDs.Store(conn.PgConn().PID(), true)
	pipelineConn, err := pipeline.New(s.ctx, conn.PgConn())
	return &target.Writer{Conn: pipelineConn}, err
}

// writerPool opens connections as they are needed, and reuses the most recently released one, whose
// backend has the warmest caches.
type writerPool struct {
	open   func() (*target.Writer, error)
	tokens chan struct{} // one for each connection in use

	mutex     sync.Mutex
	idle      []*target.Writer
	openCount int
}

func newWriterPool(size int, open func() (*target.Writer, error)) *writerPool {
	return &writerPool{open: open, tokens: make(chan struct{}, size)}
}

func (p *writerPool) acquire(ctx context.Context) (*target.Writer, error) {
	for {
		select {
		case p.tokens <- struct{}{}:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		p.mutex.Lock()
		if last := len(p.idle) - 1; last >= 0 {
			writer := p.idle[last]
			p.idle = p.idle[:last]
			p.mutex.Unlock()
			return writer, nil
		}
		p.mutex.Unlock()
		writer, err := p.open()
		p.mutex.Lock()
		hasOthers := p.openCount > 0
		if err == nil {
			p.openCount++
		}
		p.mutex.Unlock()
		// If the server has no connection left, the token stays taken, which shrinks the pool.
		if hasOthers && getSQLState(err) == sqlStateTooManyConnections {
			continue
		}
		if err != nil {
			<-p.tokens
		}
		return writer, err
	}
}

func (p *writerPool) release(writer *target.Writer) {
	p.mutex.Lock()
	p.idle = append(p.idle, writer)
	p.mutex.Unlock()
	<-p.tokens
}

// discard replaces release for a connection that has failed.
func (p *writerPool) discard() {
	p.mutex.Lock()
	p.openCount--
	p.mutex.Unlock()
	<-p.tokens
}

func (p *writerPool) isExhausted() bool { return len(p.tokens) == cap(p.tokens) }
