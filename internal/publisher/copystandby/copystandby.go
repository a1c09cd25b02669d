// Package copystandby holds snapshots on a standby of publisher.copy_dsn, in which copies and verify read tables.
//
// SQL does not show which transactions a standby's snapshot contains, so Open only proves two bounds:
//
//  1. It commits a marker on the primary, and waits until the standby has that. Each later snapshot contains every commit before Open.
//  2. It takes the snapshots, and waits for a second marker. The standby has therefore followed the primary throughout, and the snapshots
//     contain only commits that the primary had written when Open returned.
//
// Each Session has a snapshot of its own, because importing one is unsafe. Up to PostgreSQL 18.6, a standby exports no running XID if its
// snapshot is suboverflowed, as after a savepoint of the primary. The importer then sees later commits, and sets wrong hint bits.
//
// The caller holds an earlier snapshot on the primary. VACUUM then removes no row that the standby's snapshots need, so
// hot_standby_feedback is not required. A guard ends a query for whose lock the standby's replay waits.
package copystandby

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publisher"
)

const (
	// MaxLag limits the wait for each marker.
	MaxLag       = 30 * time.Second
	pollInterval = 10 * time.Millisecond
	// A standby counts as lost if it does not answer a query within queryTimeout. It gets one after each pingInterval.
	queryTimeout = 10 * time.Second
	pingInterval = time.Second
)

// Options describes a snapshot.
type Options struct {
	DSN      string // publisher.copy_dsn
	Database schema.Database
	// ConnectPrimary opens a connection on which text is in the encoding of Database.
	ConnectPrimary func(context.Context) (*pgx.Conn, error)
	// Confinements has those of all tables that will be read.
	Confinements []publisher.Confinement
	// SessionCount is the number of concurrent queries. The standby can accept fewer, and 0 means 1.
	SessionCount int
}

// ErrSessionLost ends a Snapshot that has lost a Session, as to the guard, while the standby still answers. Open can succeed again.
var ErrSessionLost = errors.New("a connection has ended, and with it its snapshot")

// Snapshot is a set of sessions on a standby, whose snapshots are within the same bounds. It is safe for concurrent use.
type Snapshot struct {
	host     *publisher.Host
	database schema.Database
	readers  *publisher.Readers

	// primary has created the readers, and guard runs the guard.
	primary, guard *pgx.Conn

	monitorMutex sync.Mutex
	monitor      *pgx.Conn // is outside a transaction, and so reads the standby's current catalog

	idleMutex sync.Mutex // keeps a session from becoming idle after Close
	idle      chan *Session

	ctx    context.Context // ends with the snapshot
	cancel context.CancelCauseFunc
	tasks  sync.WaitGroup
}

// Open takes a snapshot on the first host of options.DSN that is a standby of the primary. The caller closes the result.
func Open(ctx context.Context, options Options) (*Snapshot, error) {
	s := &Snapshot{database: options.Database}
	s.ctx, s.cancel = context.WithCancelCause(context.WithoutCancel(ctx))
	if err := s.connect(ctx, options); err != nil {
		s.Close()
		return nil, err
	}
	guarded, err := s.openSessions(ctx, max(1, options.SessionCount))
	if err != nil {
		s.Close()
		return nil, s.wrapError(err)
	}
	s.tasks.Go(func() { s.cancel(s.wrapError(publisher.GuardCopyBackends(s.ctx, s.guard, guarded))) })
	s.tasks.Go(func() { s.cancel(s.wrapError(s.pingStandby())) })
	return s, nil
}

func (s *Snapshot) wrapError(err error) error { return fmt.Errorf("standby %s: %w", s.host, err) }

func (s *Snapshot) connect(ctx context.Context, options Options) error {
	hosts, err := publisher.ParseCopyHosts(options.DSN)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout*time.Duration(len(hosts)+1))
	defer cancel()
	if s.primary, err = options.ConnectPrimary(ctx); err != nil {
		return err
	}
	if err = publisher.DropAbandonedReaders(ctx, s.primary); err != nil {
		return err
	}
	var refusals []string
	for _, s.host = range hosts {
		if s.monitor, err = ConnectStandby(ctx, s.host, s.database, s.primary); err == nil {
			s.readers, err = publisher.CreateReaders(ctx, s.primary, options.Confinements)
			return err
		}
		refusals = append(refusals, fmt.Sprintf("host %s: %v", s.host, err))
	}
	return errors.New(strings.Join(refusals, "; "))
}

// The errors of ConnectStandby for a host that answers.
var (
	ErrPrimary   = errors.New("it is a primary")
	ErrUnrelated = errors.New("it does not match publisher.dsn")
)

// ConnectStandby opens a connection for copies to host, unless that is no standby of primary's database, or has another role.
func ConnectStandby(ctx context.Context, host *publisher.Host, database schema.Database, primary *pgx.Conn) (*pgx.Conn, error) {
	const query = `SELECT format('system identifier %s, database %I and role %I', system_identifier, current_database(), current_user), pg_is_in_recovery() FROM pg_control_system()`
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	var expected, actual string
	var isStandby bool
	if err := primary.QueryRow(ctx, query).Scan(&expected, nil); err != nil {
		return nil, err
	}
	conn, err := host.ConnectForCopy(ctx, database)
	if err != nil {
		return nil, err
	}
	switch err = conn.QueryRow(ctx, query).Scan(&actual, &isStandby); {
	case err != nil:
	case actual != expected:
		err = fmt.Errorf("%w: expected %s, actual %s", ErrUnrelated, expected, actual)
	case !isStandby:
		err = ErrPrimary
	default:
		return conn, nil
	}
	sqlconn.Close(conn)
	return nil, err
}

// openSessions fills idle, and returns the connections of its sessions.
func (s *Snapshot) openSessions(ctx context.Context, count int) (opened []*pgx.Conn, err error) {
	if err = s.waitForMarker(ctx, s.readers.GetMarker()); err != nil {
		return nil, err
	}
	openCtx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	lockKey := rand.Int64()
	if _, err = s.monitor.Exec(openCtx, "SELECT pg_advisory_lock($1)", lockKey); err != nil {
		return nil, err
	}
	if s.guard, err = s.connectBesideMonitor(openCtx, lockKey); err != nil {
		return nil, err
	}
	conns, failures := make([]*pgx.Conn, count), make([]error, count)
	var connectors sync.WaitGroup
	for index := range count {
		connectors.Go(func() {
			if conns[index], failures[index] = s.connectBesideMonitor(openCtx, lockKey); failures[index] == nil {
				failures[index] = conns[index].PgConn().Exec(openCtx, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT").Close()
			}
		})
	}
	connectors.Wait()
	s.idle = make(chan *Session, count)
	for index, conn := range conns {
		if failures[index] == nil {
			opened = append(opened, conn)
			s.idle <- &Session{snapshot: s, conn: conn}
		} else if conn != nil {
			sqlconn.Close(conn)
		}
	}
	if len(opened) == 0 {
		return nil, failures[0]
	}
	marker, err := s.readers.AddMarker(openCtx, s.primary)
	if err != nil {
		return nil, err
	}
	return opened, s.waitForMarker(ctx, marker)
}

// connectBesideMonitor fails if a load balancer leads to another server than the one on which the monitor holds the advisory lock lockKey.
func (s *Snapshot) connectBesideMonitor(ctx context.Context, lockKey int64) (*pgx.Conn, error) {
	conn, err := s.host.ConnectForCopy(ctx, s.database)
	if err != nil {
		return nil, err
	}
	var isOtherServer bool
	if err = conn.QueryRow(ctx, "SELECT pg_try_advisory_xact_lock_shared($1)", lockKey).Scan(&isOtherServer); isOtherServer {
		err = errors.New("its connections lead to different servers")
	}
	if err != nil {
		sqlconn.Close(conn)
		return nil, err
	}
	return conn, nil
}

func (s *Snapshot) waitForMarker(ctx context.Context, function string) error {
	for deadline := time.Now().Add(MaxLag); time.Now().Before(deadline); {
		var isStandby, hasMarker bool
		queryCtx, cancel := context.WithTimeout(ctx, queryTimeout)
		// The query of pg_proc also processes the invalidations of the catalog cache.
		err := s.monitor.QueryRow(queryCtx, "SELECT pg_is_in_recovery(), EXISTS (SELECT FROM pg_proc WHERE oid = to_regproc($1))", function).Scan(&isStandby, &hasMarker)
		cancel()
		if err != nil || hasMarker {
			return err
		}
		if !isStandby {
			return errors.New("it has been promoted")
		}
		if err = task.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
	return fmt.Errorf("it has not replayed a commit of the primary within %s", MaxLag)
}

// useMonitor takes no context of its caller, whose cancellation would close the connection.
func (s *Snapshot) useMonitor(run func(context.Context) error) error {
	s.monitorMutex.Lock()
	defer s.monitorMutex.Unlock()
	ctx, cancel := context.WithTimeout(s.ctx, queryTimeout)
	defer cancel()
	err := run(ctx)
	if err != nil && s.monitor.IsClosed() {
		s.cancel(s.wrapError(err))
	}
	return err
}

func (s *Snapshot) pingStandby() (err error) {
	for err == nil {
		if err = s.useMonitor(s.monitor.Ping); err == nil {
			err = task.Sleep(s.ctx, pingInterval)
		}
	}
	return err
}

// GetAddress returns the host and the port of the standby.
func (s *Snapshot) GetAddress() string { return s.host.String() }

// GetError returns the cause if the snapshot has ended, and otherwise nil.
func (s *Snapshot) GetError() error { return context.Cause(s.ctx) }

// Close ends the snapshot, and drops its functions on the primary. If that fails, a later Open drops them.
func (s *Snapshot) Close() {
	s.cancel(nil)
	s.tasks.Wait()
	conns := []*pgx.Conn{s.guard, s.monitor, s.primary}
	for session := s.takeIdle(); session != nil; session = s.takeIdle() {
		conns = append(conns, session.conn)
	}
	if s.readers != nil {
		ctx, cancel := context.WithTimeout(context.Background(), queryTimeout)
		defer cancel()
		_ = s.readers.Drop(ctx, s.primary)
	}
	s.monitorMutex.Lock()
	defer s.monitorMutex.Unlock()
	for _, conn := range conns {
		if conn != nil {
			sqlconn.Close(conn)
		}
	}
}
