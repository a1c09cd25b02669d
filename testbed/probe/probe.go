// Package probe measures commit-to-visible lag by SQL alone, for any kind of replication that keeps
// commit order.
//
// It commits rows with increasing keys into a published table, and polls each subscriber for the
// highest key. The lag of a row is the time from the acknowledgement of its commit to the end of the
// first query that sees it, on one clock. It therefore includes up to one polling interval.
package probe

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sys/unix"

	"pgfanout/internal/base/pg"
	"pgfanout/testbed/load"
	"pgfanout/testbed/topology"
)

const (
	// Publication must be part of every measured subscription.
	Publication = "lag_probe"
	// Schema runs on the publisher and on every subscriber.
	Schema = "\n;\nCREATE TABLE lag_probe (id bigint PRIMARY KEY);\n"
	// PublisherSQL runs on the publisher after Schema.
	PublisherSQL = "\n;\nCREATE SEQUENCE lag_probe_id_seq; CREATE PUBLICATION lag_probe FOR TABLE lag_probe;\n"

	insertSQL = "INSERT INTO lag_probe VALUES (nextval('lag_probe_id_seq')) RETURNING id"
	// minPollInterval is multiplied by the number of polled subscribers, up to 10.
	minPollInterval = 100 * time.Microsecond
	// maxPollInterval bounds the backoff, which keeps polling from loading a subscriber that lags.
	maxPollInterval = 5 * time.Millisecond
)

// AddToOptions adds the probe table to a topology's schema and subscriptions.
func AddToOptions(options *topology.Options) {
	options.Schema += Schema
	options.PublisherSQL += PublisherSQL
	for index := range options.Subscriptions {
		subscription := &options.Subscriptions[index]
		subscription.Publications = append([]string{Publication}, subscription.Publications...)
	}
}

// Connect returns a connection for ReadVisibleID.
func Connect(ctx context.Context, dsn string) (*pgx.Conn, error) {
	config, err := pgx.ParseConfig(dsn)
	if err != nil {
		return nil, err
	}
	config.RuntimeParams["application_name"] = load.ApplicationName
	// The cached plan must stay fast while the table grows.
	config.RuntimeParams["enable_seqscan"] = "off"
	return pgx.ConnectConfig(ctx, config)
}

// Commit commits one probe row and returns its key.
func Commit(ctx context.Context, publisherDSN string) (int64, error) {
	return topology.QueryValue[int64](ctx, publisherDSN, insertSQL)
}

// CommitWithLSN is like Commit, and also returns an LSN between the row's WAL record and its commit record.
func CommitWithLSN(ctx context.Context, conn *pgx.Conn) (id int64, lsn pg.LSN, err error) {
	err = conn.QueryRow(ctx, insertSQL+", (pg_current_wal_insert_lsn() - '0/0')::bigint").Scan(&id, (*uint64)(&lsn))
	return id, lsn, err
}

// WaitUntilVisible waits until a subscriber has the probe row with the given key.
func WaitUntilVisible(ctx context.Context, subscriberDSN string, id int64) error {
	conn, err := Connect(ctx, subscriberDSN)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, err = pollUntilVisible(ctx, conn, id, time.Millisecond)
	return err
}

// sleepExactly avoids Go's timers, which round a short duration up to 1 ms. A signal only shortens it.
func sleepExactly(duration time.Duration) {
	if duration >= time.Millisecond {
		time.Sleep(duration)
		return
	}
	_, _ = unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(duration.Nanoseconds())))
}

// ReadVisibleID returns the highest key of a probe row, or 0 if there is none.
func ReadVisibleID(ctx context.Context, conn *pgx.Conn) (id int64, err error) {
	err = conn.QueryRow(ctx, "SELECT coalesce(max(id), 0) FROM lag_probe").Scan(&id)
	return id, err
}

// pollUntilVisible returns the highest visible key once that is at least id.
func pollUntilVisible(ctx context.Context, conn *pgx.Conn, id int64, interval time.Duration) (visibleID int64, err error) {
	for startTime := time.Now(); ; sleepExactly(min(max(interval, time.Since(startTime)/20), maxPollInterval)) {
		if visibleID, err = ReadVisibleID(ctx, conn); err != nil {
			return 0, fmt.Errorf("wait for probe row %d in database %s: %w", id, conn.Config().Database, err)
		}
		if visibleID >= id {
			return visibleID, nil
		}
	}
}
