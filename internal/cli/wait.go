package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/cli/status"
	"pgfanout/internal/config"
)

func (a *application) newWaitCommand() *cobra.Command {
	var target lsnFlag
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "wait [NAME...]",
		Short: "Wait until subscribers have applied an LSN",
		Long: `Wait until the named subscriptions, or all, have durably applied an LSN of the current publisher
and have no copy outstanding. Their appliers must be running.

Without --lsn, wait for everything that the publisher has committed so far, and exit with code 7 if an
unlogged or foreign partition has rows of a slice, which never arrive. A lost slot ends the wait
with exit code 3. After a timeout the exit code is that of status, or 1 if the subscription only lags.`,
		Example:           "  pgfanout wait --timeout 5m\n  pgfanout wait warehouse_1 --lsn 16/B374D848",
		ValidArgsFunction: a.completeNames(listSubscriptionNames),
		RunE: a.runWithConfig(func(ctx context.Context, cfg *config.Config, names []string) error {
			collector, err := newCollector(cfg, names)
			if err != nil {
				return err
			}
			defer collector.Relays.Close()
			collector.RequiresCurrentPrimary = true
			lsn, err := waitForTarget(ctx, collector, target, timeout)
			if err != nil {
				return err
			}
			a.printf("applied %s\n", lsn)
			return nil
		}),
	}
	command.Flags().Var(&target, "lsn", "the position to wait for (default: the publisher's current position)")
	command.Flags().DurationVar(&timeout, "timeout", 0, "fail after this time, such as 30s (default: no timeout)")
	return command
}

func waitForTarget(ctx context.Context, collector *status.Collector, target lsnFlag, timeout time.Duration) (lsn pg.LSN, err error) {
	if target.lsn != nil {
		return *target.lsn, waitForLSN(ctx, collector, *target.lsn, timeout)
	}
	conn, err := published.Connect(ctx, collector.Config)
	if err != nil {
		return 0, fmt.Errorf("%w; without a connection to the publisher, pass --lsn", err)
	}
	mayOmitRows, err := published.HasOmittedPartition(ctx, conn)
	if err != nil {
		sqlconn.Close(conn)
		return 0, err
	}
	err = runWait(ctx, timeout, func(ctx context.Context) (err error) {
		// The check precedes the position, so that the position follows a SET LOGGED that has let the check pass.
		if mayOmitRows {
			if err = requireNoOmittedRows(ctx, collector.Config, collector.Names); err != nil {
				sqlconn.Close(conn)
				return err
			}
		}
		lsn, err = collector.WaitForCurrentLSN(ctx, conn)
		return err
	})
	return lsn, err
}

func readCurrentLSN(ctx context.Context, cfg *config.Config) (pg.LSN, error) {
	conn, err := published.Connect(ctx, cfg)
	if err != nil {
		return 0, err
	}
	defer conn.Close(ctx)
	return published.ReadCurrentLSN(ctx, conn)
}

// waitForLSN returns an error with the exit code of the subscription that has not applied lsn.
func waitForLSN(ctx context.Context, collector *status.Collector, lsn pg.LSN, timeout time.Duration) error {
	return runWait(ctx, timeout, func(ctx context.Context) error { return collector.WaitForLSN(ctx, lsn) })
}

func runWait(ctx context.Context, timeout time.Duration, wait func(context.Context) error) error {
	if timeout != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	err := wait(ctx)
	waitError, isPending := errors.AsType[*status.WaitError](err)
	if !isPending {
		return err
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		err = fmt.Errorf("--timeout %s passed: %w", timeout, err)
	}
	return &exitError{code: max(exitFailure, healthExitCodes[waitError.Subscription.GetHealth()]), cause: err}
}
