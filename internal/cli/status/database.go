package status

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
)

// An applier's report describes the database that it writes. During a move of the subscriber, the file's dsn may name another one.

const (
	// databaseTimeout limits the connection to a subscriber. It exceeds the time for which a connection waits for a silent host of the DSN.
	databaseTimeout = 3 * time.Second
	// positionTimeout limits the queries, which take up to four times the round trips of the connection.
	positionTimeout = 5 * databaseTimeout
	// maxConcurrentCheckCount limits the connections, because many subscriptions can share a server.
	maxConcurrentCheckCount = 8
)

// databaseCheck compares the reports of one subscription with the database of its dsn.
type databaseCheck struct {
	configured *config.Subscription
	// verifiedLSN is the highest position that the database is known to have durably.
	verifiedLSN pg.LSN
	// isUnreachable spares later waits the timeout.
	isUnreachable bool
	// mismatch is the last result. It remains while the database cannot be read.
	mismatch error
}

// findDatabaseMismatch returns a subscription whose report of lsn is contradicted by its configured database, or nil.
// It requires that findPending has accepted the report.
func (c *Collector) findDatabaseMismatch(ctx context.Context, report *Report, lsn pg.LSN) *WaitError {
	if c.databaseChecks == nil {
		for _, subscription := range report.Subscriptions {
			if configured, err := c.Config.GetSubscription(subscription.Name); err == nil && configured.DSN != "" {
				c.databaseChecks = append(c.databaseChecks, &databaseCheck{configured: configured})
			}
		}
	}
	for checks := range slices.Chunk(c.databaseChecks, maxConcurrentCheckCount) {
		var group sync.WaitGroup
		for _, check := range checks {
			group.Go(func() { check.compareReport(ctx, report.GetSubscription(check.configured.Name).view, lsn) })
		}
		group.Wait()
		for _, check := range checks {
			if check.mismatch != nil {
				return &WaitError{Subscription: *report.GetSubscription(check.configured.Name), Cause: check.mismatch}
			}
		}
	}
	return nil
}

// compareReport updates mismatch. A wait needs no access to the subscriber, so only a readable position contradicts a report.
func (d *databaseCheck) compareReport(ctx context.Context, view relaySlot, lsn pg.LSN) {
	if d.mismatch == nil && (d.isUnreachable || d.verifiedLSN >= max(lsn, 1)) {
		return
	}
	connectCtx, cancelConnect := context.WithTimeout(ctx, databaseTimeout)
	defer cancelConnect()
	conn, err := sqlconn.ConnectSubscriber(connectCtx, d.configured, "pgfanout wait", nil)
	if d.isUnreachable = err != nil; d.isUnreachable {
		return
	}
	defer sqlconn.Close(conn)
	ctx, cancel := context.WithTimeout(ctx, positionTimeout)
	defer cancel()
	state, epoch, err := store.InspectPosition(ctx, conn, d.configured.Name)
	if err != nil && ctx.Err() != nil {
		d.mismatch = fmt.Errorf("read the subscriber's position: %w", err)
	}
	if err != nil || state.Generation == 0 {
		return
	}
	reportedEpoch := store.Epoch(view.Report.Epoch)
	// A local address in another machine's dsn can lead to an unused copy here, which no later applier has claimed.
	hostname, _ := os.Hostname() // without a host name, every machine key names another machine
	mayBeUnrelated := len(d.configured.Machine) > 0 && !slices.Contains(d.configured.Machine, hostname) && config.IsLocalAddress(conn.PgConn().Conn().RemoteAddr())
	switch {
	case epoch == reportedEpoch && state.Generation == view.Generation && state.Position.LSN >= lsn:
		d.mismatch, d.verifiedLSN = nil, min(state.Position.LSN, view.Report.ConfirmedLSN)
	case mayBeUnrelated && (epoch <= reportedEpoch || state.Generation != view.Generation):
		d.mismatch = nil
	default:
		d.mismatch = fmt.Errorf("the applier that has confirmed %s does not write the database of this file's dsn, whose position is %s; "+
			"start an applier with that dsn, or correct the keys dsn and machine", view.Report.ConfirmedLSN, state.Position.LSN)
	}
}
