package ingest

import (
	"cmp"
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/hosts"
)

const (
	// quorumPollInterval is the least time between two queries. It bounds both the added latency and
	// the publisher's load.
	quorumPollInterval = 2 * time.Millisecond
	quorumQueryTimeout = 3 * time.Second
	// quorumStallDelay is how long WAL is withheld before that is reported.
	quorumStallDelay = 3 * time.Second
)

// quorumGate withholds the WAL that the synchronous standbys have not flushed. The publisher streams such
// WAL, but has acknowledged no commit in it, and a failover may erase it.
type quorumGate struct {
	hosts     *hosts.Monitor
	primary   hosts.Primary
	onStall   func(cause error) // see Options.OnStall
	isStalled bool
	conn      *pgx.Conn // nil until a standby is synchronous
	quorumLSN pg.LSN
	polledAt  time.Time
}

// waitForRelease waits until some of the size bytes at start may be decoded, and returns their count.
func (g *quorumGate) waitForRelease(ctx context.Context, start pg.LSN, size int) (int, error) {
	startedAt := time.Now()
	defer g.endStall()
	for {
		status := g.hosts.GetLastPrimary().Status
		var err error
		switch {
		case status.Timeline != g.primary.Status.Timeline:
			err = cmp.Or(g.hosts.CheckPrimary(g.primary), task.Sleep(ctx, quorumPollInterval))
		case status.SynchronousStandbyNames == "":
			return size, nil
		case g.quorumLSN > start:
			return int(min(g.quorumLSN-start, pg.LSN(size))), nil
		default:
			if time.Since(startedAt) > quorumStallDelay {
				g.startStall(status.SynchronousStandbyNames, start)
			}
			err = g.pollQuorum(ctx)
		}
		if err != nil {
			return 0, err
		}
	}
}

func (g *quorumGate) startStall(standbyNames string, lsn pg.LSN) {
	if !g.isStalled {
		g.isStalled = true
		g.onStall(failure.New(failure.CodeSynchronousStandby,
			"the publisher's synchronous standbys (synchronous_standby_names = %q) have not flushed the WAL at %s", standbyNames, lsn).WithLSN(lsn))
	}
}

func (g *quorumGate) endStall() {
	if g.isStalled {
		g.isStalled = false
		g.onStall(nil)
	}
}

func (g *quorumGate) pollQuorum(ctx context.Context) (err error) {
	if err := task.Sleep(ctx, quorumPollInterval-time.Since(g.polledAt)); err != nil {
		return err
	}
	g.polledAt = time.Now()
	ctx, cancel := context.WithTimeout(ctx, quorumQueryTimeout)
	defer cancel()
	if g.conn == nil {
		g.conn, err = g.primary.Host.Connect(ctx, nil)
		if err != nil {
			return err
		}
	}
	g.quorumLSN, err = publisher.ReadQuorumLSN(ctx, g.conn)
	return err
}

func (g *quorumGate) close() {
	if g.conn != nil {
		sqlconn.Close(g.conn)
	}
}
