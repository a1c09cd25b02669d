package ingest

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/pg"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/hosts"
	"pgfanout/internal/task"
)

const (
	// quorumPollInterval is the least time between two queries. It bounds both the added latency and
	// the publisher's load.
	quorumPollInterval = 2 * time.Millisecond
	quorumQueryTimeout = 3 * time.Second
)

// gate withholds the WAL that the synchronous standbys have not flushed. The publisher streams such
// WAL, but has acknowledged no commit in it, and a failover may erase it.
type gate struct {
	hosts     *hosts.Monitor
	primary   hosts.Primary
	conn      *pgx.Conn // nil until a standby is synchronous
	quorumLSN pg.LSN
	polledAt  time.Time
}

// getReleasedSize returns the size of the part of received that may be decoded, which may be 0.
func (g *gate) getReleasedSize(ctx context.Context, received chunk) (int, error) {
	status := g.hosts.GetLastPrimary().Status
	if status.Timeline != g.primary.Status.Timeline {
		return 0, g.hosts.CheckPrimary(g.primary)
	}
	// An earlier timeline has already survived its failover.
	if status.SynchronousStandbyNames == "" || received.timeline < status.Timeline {
		return len(received.data), nil
	}
	if g.quorumLSN <= received.start {
		if err := g.pollQuorum(ctx); err != nil {
			return 0, err
		}
	}
	return int(min(max(g.quorumLSN, received.start)-received.start, pg.LSN(len(received.data)))), nil
}

func (g *gate) pollQuorum(ctx context.Context) (err error) {
	if err := task.Sleep(ctx, quorumPollInterval-time.Since(g.polledAt)); err != nil {
		return err
	}
	g.polledAt = time.Now()
	ctx, cancel := context.WithTimeout(ctx, quorumQueryTimeout)
	defer cancel()
	if g.conn == nil {
		if g.conn, err = g.primary.Host.Connect(ctx, nil); err != nil {
			return err
		}
	}
	g.quorumLSN, err = publisher.ReadQuorumLSN(ctx, g.conn)
	return err
}

func (g *gate) close() {
	if g.conn != nil {
		publisher.Close(g.conn)
	}
}
