package sqlconn

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/isolation"
	"pgfanout/internal/base/pg"
)

// otherHostsTimeout is the time for which ConnectPrimary waits for the other hosts once it has a primary.
const otherHostsTimeout = time.Second

// TimelineExpression is the timeline of a primary: the first 8 digits of the current WAL file's name. The
// timeline of pg_control_checkpoint lags behind a promotion.
const TimelineExpression = `('x' || left(pg_walfile_name(pg_current_wal_insert_lsn() + 1), 8))::bit(32)::int8`

// SplitHosts returns a configuration for each host of connConfig, in their order and without
// target_session_attrs.
func SplitHosts(connConfig *pgx.ConnConfig) []*pgx.ConnConfig {
	first := &pgconn.FallbackConfig{Host: connConfig.Host, Port: connConfig.Port, TLSConfig: connConfig.TLSConfig}
	var hosts []*pgx.ConnConfig
	// A host occurs twice if sslmode permits connections with and without TLS.
	for _, target := range append([]*pgconn.FallbackConfig{first}, connConfig.Fallbacks...) {
		index := slices.IndexFunc(hosts, func(host *pgx.ConnConfig) bool { return host.Host == target.Host && host.Port == target.Port })
		if index >= 0 {
			hosts[index].Fallbacks = append(hosts[index].Fallbacks, target)
			continue
		}
		host := connConfig.Copy()
		host.Host = target.Host
		host.Port = target.Port
		host.TLSConfig = target.TLSConfig
		host.Fallbacks = nil
		host.ValidateConnect = nil
		hosts = append(hosts, host)
	}
	return hosts
}

// ConnectPrimary connects to the first of the primaries with the highest rank, whose epoch is the value of epochExpression.
// target_session_attrs would accept a former primary that has been restarted after a failover.
func ConnectPrimary(ctx context.Context, hosts []*pgx.ConnConfig, epochExpression string) (*pgx.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conns := make([]*pgx.Conn, len(hosts))
	problems := make([]error, len(hosts))
	var goroutines sync.WaitGroup
	for index, host := range hosts {
		goroutines.Go(func() {
			defer isolation.ContainPanic(ctx)
			conns[index], problems[index] = connectIfPrimary(ctx, host, epochExpression)
			if problems[index] == nil {
				time.AfterFunc(otherHostsTimeout, cancel)
			}
		})
	}
	goroutines.Wait()
	conns = slices.DeleteFunc(conns, func(conn *pgx.Conn) bool { return conn == nil })
	if len(conns) == 0 {
		return nil, errors.Join(problems...)
	}
	latest := slices.MaxFunc(conns, func(a, b *pgx.Conn) int { return getRank(a).Compare(getRank(b)) })
	for _, conn := range conns {
		if conn != latest {
			Close(conn)
		}
	}
	return latest, nil
}

func connectIfPrimary(ctx context.Context, host *pgx.ConnConfig, epochExpression string) (*pgx.Conn, error) {
	conn, err := connectHost(ctx, host)
	if err != nil {
		return nil, err
	}
	var rank pg.PrimaryRank
	err = conn.QueryRow(ctx, `SELECT CASE WHEN pg_is_in_recovery() THEN 0 ELSE `+TimelineExpression+` END, `+epochExpression).Scan(&rank.Timeline, &rank.Epoch)
	if err == nil && rank.Timeline == 0 {
		err = errors.New("the server is a standby")
	}
	if err != nil {
		Close(conn)
		return nil, fmt.Errorf("host %s port %d: %w", host.Host, host.Port, err)
	}
	getState(conn.PgConn()).rank = rank
	return conn, nil
}

// GetTimeline returns the timeline of a connection that ConnectPrimary has chosen, or else 0.
func GetTimeline(conn *pgx.Conn) pg.TimelineID { return getRank(conn).Timeline }

func getRank(conn *pgx.Conn) pg.PrimaryRank { return getState(conn.PgConn()).rank }
