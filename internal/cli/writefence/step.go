package writefence

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
)

const (
	// lockTimeout limits the time for which writers queue behind a step's lock requests.
	lockTimeout  = 500 * time.Millisecond
	pollInterval = 100 * time.Millisecond
	// maxListedHolderCount limits the lock holders that an error names.
	maxListedHolderCount = 5
	codeQueryCanceled    = "57014"
	codeDeadlockDetected = "40P01"
)

// settingsSQL starts each step. A commit that awaited a standby would hold its locks meanwhile. A lock request cancels
// an autovacuum only after deadlock_timeout, which a wait must not reach behind many prepared transactions.
var settingsSQL = `SET LOCAL search_path = pg_catalog; SET LOCAL standard_conforming_strings = on; SET LOCAL synchronous_commit = local;
` + sqlconn.LimitLockWaitsSQL + `;
SELECT set_config('deadlock_timeout', '100ms', true) WHERE has_parameter_privilege('deadlock_timeout', 'SET') AND current_setting('lock_timeout') = '0';
` + sqlconn.FormatEventTriggerSuppression(true)

// step is one transaction on the publisher.
type step struct {
	statements []string
	// tables has the tables that the step locks. Their partitions are locked too.
	tables []pg.OID
	// isExclusive is set if the locks conflict with readers, and not only with writers.
	isExclusive bool
}

func newStep(statements ...string) step { return step{statements: statements} }

// newLockingStep returns a step whose first statement takes all locks, and is canceled after lockTimeout.
func newLockingStep(tables []pg.OID, isExclusive bool, lockSQL string, statements ...string) step {
	limitSQL := fmt.Sprintf("SET LOCAL statement_timeout = %d", lockTimeout.Milliseconds())
	return step{statements: append([]string{limitSQL, lockSQL, "SET LOCAL statement_timeout = 0"}, statements...), tables: tables, isExclusive: isExclusive}
}

func (s step) formatSQL() string {
	return settingsSQL + "\n" + strings.Join(s.statements, ";\n") + ";\n"
}

func (s step) execute(ctx context.Context, conn *pgx.Conn) error {
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, s.formatSQL())
		return err
	})
}

// run executes the step. After a lock timeout it awaits the present holders without a lock request, so that writers
// do not queue behind it again and again.
func (s step) run(ctx context.Context, conn *pgx.Conn, deadline time.Time) error {
	for {
		stepErr := s.execute(ctx, conn)
		if ctx.Err() != nil || !sqlconn.HasErrorCode(stepErr, codeQueryCanceled, codeDeadlockDetected, sqlconn.CodeLockNotAvailable) {
			return stepErr
		}
		holders, err := s.listLockHolders(ctx, conn)
		task.Poll(ctx, pollInterval, time.Until(deadline), func() bool {
			var current map[string]string
			if err == nil {
				current, err = s.listLockHolders(ctx, conn)
			}
			maps.DeleteFunc(holders, func(transaction, _ string) bool { return current[transaction] == "" })
			return len(holders) == 0
		})
		switch {
		case err != nil:
			return err
		case len(holders) > 0:
			descriptions := slices.Sorted(maps.Values(holders))
			return fmt.Errorf("%d transactions keep locks on the publisher, among them: %s; let them end, and pause any coordinator of prepared transactions meanwhile",
				len(holders), strings.Join(descriptions[:min(len(holders), maxListedHolderCount)], ", "))
		case time.Now().After(deadline):
			return fmt.Errorf("the publisher's tables were not locked within %s: %w", lockTimeout, stepErr)
		}
		if err := task.Sleep(ctx, lockTimeout); err != nil { // the queued writers catch up
			return err
		}
	}
}

// listLockHolders returns a description of each transaction with a conflicting lock, by its virtual ID.
func (s step) listLockHolders(ctx context.Context, conn *pgx.Conn) (map[string]string, error) {
	rows, _ := conn.Query(ctx, `WITH locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE granted)
		SELECT virtualtransaction, format('%s on table %s', coalesce('process ' || pid, 'prepared transaction ' || quote_literal(gid)), relation::regclass)
		FROM locks LEFT JOIN (SELECT virtualtransaction, gid FROM locks JOIN pg_prepared_xacts ON transaction = transactionid) prepared USING (virtualtransaction)
		WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND ($2 OR mode NOT IN ('AccessShareLock', 'RowShareLock'))
			AND relation IN (`+sqlconn.FormatTreeClause("unnest($1::oid[])")+` TABLE tree)`,
		s.tables, s.isExclusive) // ForEachRow returns the error
	holders := map[string]string{}
	var transaction, description string
	_, err := pgx.ForEachRow(rows, []any{&transaction, &description}, func() error {
		holders[transaction] = description
		return nil
	})
	return holders, err
}
