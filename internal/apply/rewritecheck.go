package apply

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/protocol"
)

const maxVerificationRetryDelay = 5 * time.Minute

// rewriteVerifier compares with the publisher the tables for which the fileChecker can neither prove nor exclude a
// TRUNCATE, because a rewrite has left no earlier row version. It changes no row, and the stream continues.
type rewriteVerifier struct {
	*connector
	files    *fileChecker
	failures *task.FailureLog
}

// runVerifications returns when the session ends.
func (v rewriteVerifier) runVerifications() error {
	for delay := confirmInterval; task.Sleep(v.ctx, delay) == nil; {
		if !v.files.hasUnverifiedTables.Load() || v.files.progress.isCopying() {
			v.files.hasVerificationFailed.Store(false)
			delay = confirmInterval
			continue
		}
		err := v.verifyTables()
		if errors.Is(err, errRestart) {
			return err
		} else if v.ctx.Err() != nil {
			break
		}
		v.failures.Record(err)
		v.files.hasVerificationFailed.Store(err != nil && delay >= time.Second)
		if delay = min(2*delay, maxVerificationRetryDelay); err == nil {
			delay = confirmInterval
		}
	}
	return nil
}

func (v rewriteVerifier) verifyTables() error {
	utf8Connector := *v.connector
	utf8Connector.encoding = "UTF8"
	conn, err := utf8Connector.joinSession("SET TimeZone = 'UTC'; SET lock_timeout = '1s'; SET synchronous_commit = off; " + sqlconn.ConnectionCheckSQL)
	if err != nil {
		return err
	}
	defer sqlconn.Close(conn)
	tables, err := v.store.ID.ListUnverifiedTables(v.ctx, conn, v.encoding)
	for _, table := range tables {
		if tableErr := v.verifyTable(conn, table); tableErr != nil {
			err = fmt.Errorf("table %s: %w", table.Name, tableErr)
		}
	}
	return err
}

func (v rewriteVerifier) verifyTable(conn *pgx.Conn, table store.UnverifiedTable) error {
	hasMissingRows, err := v.hasMissingRows(conn, table)
	if err == nil && hasMissingRows {
		// The subscriber can apply a DELETE shortly before that is visible on the publisher.
		hasMissingRows, err = v.hasMissingRows(conn, table)
	}
	if err != nil {
		return err
	}
	return v.store.ID.FinishVerification(v.ctx, conn, table, hasMissingRows)
}

// hasMissingRows counts the rows on the publisher, then on the subscriber once that has passed their commits, and then
// those that the publisher still has unchanged. The subscriber must have had all of the last.
func (v rewriteVerifier) hasMissingRows(conn *pgx.Conn, table store.UnverifiedTable) (bool, error) {
	if table.HasTriggers {
		return false, nil
	}
	request := protocol.HistogramRequest{SlotRequest: protocol.SlotRequest{Subscription: v.subscription.Name}, Table: protocol.NewTableName(table.Name), Columns: table.Columns}
	expected, err := v.files.relay.getClient().ReadHistogram(v.ctx, request)
	if err != nil || len(expected.Histogram) == 0 {
		return false, err
	}
	for v.files.progress.getAppliedLSN() < expected.EndLSN {
		if err := task.Sleep(v.ctx, confirmInterval/10); err != nil {
			return false, err
		}
	}
	actual, err := v.store.ID.ReadHistogram(v.ctx, conn, v.encoding, table, expected.ColumnNames)
	if err != nil || actual == nil || !actual.IsBelow(expected.Histogram, expected.Histogram) {
		return false, err
	}
	isCopying := v.files.progress.isCopying()
	request.XIDHorizon, request.RunningXIDs = expected.XIDHorizon, expected.RunningXIDs
	unchanged, err := v.files.relay.getClient().ReadHistogram(v.ctx, request)
	if err != nil {
		return false, err
	}
	if isCopying || !slices.Equal(unchanged.ColumnNames, expected.ColumnNames) {
		return false, store.ErrComparisonOutdated
	}
	return actual.IsBelow(expected.Histogram, unchanged.Histogram), nil
}
