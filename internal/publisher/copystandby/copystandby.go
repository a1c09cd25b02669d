// Package copystandby holds a snapshot on a standby of publisher.copy_dsn, in which copies and verify read tables.
//
// SQL does not show which transactions a standby's snapshot contains, so Open only proves two bounds:
//
//  1. It commits a marker on the primary, and waits until the standby has that. The snapshot then contains every commit before Open.
//  2. It exports the snapshot, and waits for a second marker. The standby has therefore followed the primary throughout, and the snapshot
//     contains only commits that the primary had written when Open returned.
//
// The caller holds an earlier snapshot on the primary. VACUUM then removes no row that the standby's snapshot needs, so
// hot_standby_feedback is not required. A guard ends a query for whose lock the standby's replay waits.
package copystandby

import (
	"context"
	"errors"
	"fmt"
	"io"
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
}

// Snapshot is an exported snapshot of a standby. It is safe for concurrent use.
type Snapshot struct {
	host     *publisher.Host
	database schema.Database
	name     string
	readers  *publisher.Readers

	// primary has created the readers, monitor polls the standby, and exporter has the exporting transaction and runs the guard.
	primary, monitor, exporter *pgx.Conn

	mutex sync.Mutex // guards idle
	idle  []*pgx.Conn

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
	if err := s.exportSnapshot(ctx); err != nil {
		s.Close()
		return nil, s.wrapError(err)
	}
	s.tasks.Go(func() { s.cancel(s.wrapError(publisher.GuardCopy(s.ctx, s.exporter))) })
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

func (s *Snapshot) exportSnapshot(ctx context.Context) (err error) {
	if err = s.waitForMarker(ctx, s.readers.GetMarker()); err != nil {
		return err
	}
	exportCtx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	if s.exporter, err = s.host.ConnectForCopy(exportCtx, s.database); err != nil {
		return err
	}
	exported, err := publisher.ExportSnapshot(exportCtx, s.exporter)
	if err != nil {
		return err
	}
	s.name = exported.Name
	// A load balancer can have led to another server than that of the monitor.
	var isSameServer bool
	err = s.exporter.QueryRow(exportCtx, "SELECT EXISTS (SELECT FROM pg_proc WHERE oid = to_regproc($1))", s.readers.GetMarker()).Scan(&isSameServer)
	if err == nil && isSameServer {
		err = publisher.BeginAtSnapshot(exportCtx, s.monitor, s.name)
		_, _ = s.monitor.Exec(exportCtx, "ROLLBACK") // it fails only if the connection has ended, which the next query reports
	} else if err == nil {
		err = errors.New("its connections lead to different servers")
	}
	if err != nil {
		return err
	}
	marker, err := s.readers.AddMarker(exportCtx, s.primary)
	if err != nil {
		return err
	}
	return s.waitForMarker(ctx, marker)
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

func (s *Snapshot) pingStandby() (err error) {
	for err == nil {
		ctx, cancel := context.WithTimeout(s.ctx, queryTimeout)
		err = s.monitor.Ping(ctx)
		cancel()
		if err == nil {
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
	conns := []*pgx.Conn{s.exporter, s.monitor}
	for conn := s.takeIdle(); conn != nil; conn = s.takeIdle() {
		conns = append(conns, conn)
	}
	if s.readers != nil {
		ctx, cancel := context.WithTimeout(context.Background(), queryTimeout)
		defer cancel()
		_ = s.readers.Drop(ctx, s.primary)
	}
	for _, conn := range append(conns, s.primary) {
		if conn != nil {
			sqlconn.Close(conn)
		}
	}
}

// useConnection calls run with a context that also ends with the snapshot, because the guard then no longer runs.
func (s *Snapshot) useConnection(ctx context.Context, run func(context.Context, *pgx.Conn) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	conn := s.takeIdle()
	if conn == nil {
		conn, err = s.host.ConnectForCopy(ctx, s.database)
	}
	if err == nil {
		err = run(ctx, conn)
		s.keepOrClose(conn, err == nil)
	}
	switch {
	case err == nil:
		return nil
	case s.ctx.Err() != nil:
		return s.GetError()
	default:
		return s.wrapError(err)
	}
}

func (s *Snapshot) keepOrClose(conn *pgx.Conn, isUsable bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isUsable && s.ctx.Err() == nil {
		s.idle = append(s.idle, conn)
	} else {
		sqlconn.Close(conn)
	}
}

// takeIdle returns nil if no connection is idle.
func (s *Snapshot) takeIdle() (conn *pgx.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if count := len(s.idle); count > 0 {
		conn, s.idle = s.idle[count-1], s.idle[:count-1]
	}
	return conn
}

// CopyScan is publisher.CopyScan in the snapshot.
func (s *Snapshot) CopyScan(ctx context.Context, scan publisher.Scan, query string, writer io.Writer) error {
	return s.useConnection(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		return s.readers.CopyScan(ctx, conn, s.name, scan, query, writer)
	})
}

// RunQuery is publisher.Confinement.RunQuery in the snapshot, for a query of scan. It fails if a table of scan has been rewritten or altered since.
func (s *Snapshot) RunQuery(ctx context.Context, confinement publisher.Confinement, scan publisher.Scan, query string,
	run func(ctx context.Context, conn *pgx.Conn, query string) error,
) error {
	return s.useConnection(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		err := publisher.ImportSnapshot(ctx, conn, s.name, scan)
		if err == nil {
			err = s.readers.RunQuery(ctx, conn, confinement, query, func(query string) error { return run(ctx, conn, query) })
		}
		if err == nil {
			_, err = conn.Exec(ctx, "ROLLBACK")
		}
		return err
	})
}
