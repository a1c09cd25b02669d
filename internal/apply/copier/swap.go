package copier

import (
	"context"
	"fmt"
	"strings"
	"time"

	"pgfanout/internal/apply/store"
)

const (
	// A copy swaps tables only from minSwapSize bytes, and up to maxSwapTableCount, which bounds its locks.
	minSwapSize       = 4 << 20
	maxSwapTableCount = 200
	// swapTimeout limits the wait of a swap for readers.
	swapTimeout = 3 * time.Second
	// By default a standby sends its hot_standby_feedback every 10 s, so the mean wait for that equals the insertion of about
	// minFeedbackRowCount rows. A larger copy waits for minFeedbackTimeout, or for a tenth of the time of its insertion.
	minFeedbackRowCount   = 4_000_000
	minFeedbackTimeout    = 12 * time.Second
	feedbackTimeoutPerRow = 150 * time.Nanosecond
)

// chooseSwap sets result.ShouldSwap, which inspectStagingTables can still clear.
func (l *loader) chooseSwap(ctx context.Context, result *Result) (err error) {
	result.ShouldSwap = l.Policy.IsInitial && sumSizes(result.tables) >= minSwapSize
	for index := 0; err == nil && result.ShouldSwap && index < len(result.tables); index++ {
		var reason string
		switch table := result.tables[index]; {
		case index >= maxSwapTableCount:
			reason = fmt.Sprintf("the copy has more than %d tables", maxSwapTableCount)
		case table.destination == nil:
			reason = "its columns need a schema change, or it uses a function or type of a less privileged role"
		case l.finished[table.source.Name] == nil:
			reason, err = table.destination.FindSwapObstacle(ctx, l.Conn)
		case !table.isReplacement:
			reason = "its rows are already staged for an insertion"
		}
		if reason != "" {
			l.refuseSwap(result, result.tables[index], reason)
		}
	}
	return err
}

// compareDefinitions follows the creation of a staging table for a swap.
func (l *loader) compareDefinitions(ctx context.Context, result *Result, table *stagedTable) error {
	var isEqual bool
	err := l.Conn.QueryRow(ctx, "SELECT pgfanout.describe_table($1) = pgfanout.describe_table($2)", table.destination.OID, table.model.OID).Scan(&isEqual)
	if err == nil && !isEqual {
		l.refuseSwap(result, table, "its staging table lacks one of its properties, such as a tablespace or the privileges of a column")
	}
	return err
}

func (l *loader) refuseSwap(result *Result, table *stagedTable, reason string) {
	result.ShouldSwap = false
	l.Logger.Info("one backend will install all tables, because a table cannot be swapped", "table", table.source.Name, "cause", reason)
}

// ListBarrierStatements returns the statements that commit the changes of the staging tables. They must precede GetSwapSQL.
func (r *Result) ListBarrierStatements() []string {
	var rowCount int64
	for _, table := range r.tables {
		rowCount += table.staging.RowCount
	}
	var feedbackTimeout time.Duration
	if rowCount >= minFeedbackRowCount {
		feedbackTimeout = max(minFeedbackTimeout, time.Duration(rowCount)*feedbackTimeoutPerRow)
	}
	return store.ListBarrierStatements(swapTimeout, feedbackTimeout)
}

// GetSwapSQL returns the statement that swaps all tables or none. The changes to the staging tables must
// have committed. It makes the statements of GetInstallSQL do nothing if it succeeds.
func (r *Result) GetSwapSQL() string {
	var names, stagingNames []string
	for _, table := range r.tables {
		names = append(names, getRegclassSQL(table.source.Name))
		stagingNames = append(stagingNames, getRegclassSQL(table.staging.GetTableName()))
	}
	return fmt.Sprintf("SELECT pgfanout.swap_tables(ARRAY[%s], ARRAY[%s], '%d ms')",
		strings.Join(names, ", "), strings.Join(stagingNames, ", "), swapTimeout.Milliseconds())
}
