package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/cli/status"
	"pgfanout/internal/cli/verify"
	"pgfanout/internal/config"
)

type verifyOptions struct {
	verify.Options
	timeout          time.Duration
	isJSON, isSchema bool
}

func (a *application) newVerifyCommand() *cobra.Command {
	var options verifyOptions
	command := &cobra.Command{
		Use:   "verify [NAME...]",
		Short: "Compare subscribers with their slices of the publisher",
		Long: `Compare each table of the named subscriptions, or of all, with its slice on the publisher.

The load may continue: a row that is merely in flight is not reported. Both servers read and sort
every row. A stopped subscriber is compared at its own position. The exit code is 7 if a row differs or is unlogged,
and 1 if one changes too often to compare.

With --schema, print the SQL for the types, defaults, sequences, constraints, indexes, parents and grants
that the subscriber lacks. The exit code is 7 if there is any.`,
		Example:           "  pgfanout verify\n  pgfanout verify warehouse_1 --table public.orders --limit 100\n  pgfanout verify warehouse_1 --schema",
		ValidArgsFunction: a.completeNames(listSubscriptionNames),
		RunE: a.runWithConfig(func(ctx context.Context, cfg *config.Config, names []string) error {
			subscriptions, err := selectSubscriptions(cfg, names)
			if err != nil {
				return err
			}
			if options.isSchema {
				return verifySchemas(ctx, a.console, cfg, subscriptions, options)
			}
			var total verify.Result
			for _, subscription := range subscriptions {
				options.Config = cfg
				options.Subscription = subscription
				if err := verifySubscription(ctx, a.console, options, &total); err != nil {
					return fmt.Errorf("verify %s: %w", subscription.Name, err)
				}
			}
			if total.DifferenceCount > 0 {
				return &exitError{code: exitFindings, cause: fmt.Errorf("rows that differ: %d; `pgfanout repair NAME` corrects them", total.DifferenceCount)}
			}
			if total.MisattachedCount > 0 {
				return &exitError{code: exitFindings, cause: fmt.Errorf("partitions that are below a parent on only one server: %d", total.MisattachedCount)}
			}
			if total.OmittedCount > 0 {
				return &exitError{code: exitFindings, cause: fmt.Errorf("rows in unlogged or foreign partitions, whose changes are not in WAL: %d", total.OmittedCount)}
			}
			if total.UndecidedCount > 0 {
				return fmt.Errorf("undecided rows, which changed too often to compare or may lack an unpublished UPDATE: %d; the others are equal", total.UndecidedCount)
			}
			if total.HasUnreadablePartition {
				return errors.New("the foreign partitions above may have rows of the slice; the replicated rows are equal")
			}
			return nil
		}),
	}
	flags := command.Flags()
	flags.StringArrayVar(&options.Tables, "table", nil, "compare only `SCHEMA.TABLE`; may be repeated")
	flags.IntVar(&options.MaxDifferences, "limit", 20, "the number of differing rows to print for each table")
	flags.DurationVar(&options.timeout, "timeout", time.Minute, "the limit for each wait for a lock, or until the subscriber catches up")
	flags.BoolVar(&options.isJSON, "json", false, "print one line of JSON for each table")
	flags.BoolVar(&options.isSchema, "schema", false, "compare the schema instead of the rows, and print the SQL for each difference")
	command.MarkFlagsMutuallyExclusive("schema", "table")
	return command
}

func verifySubscription(ctx context.Context, output console, options verifyOptions, total *verify.Result) error {
	if err := pinPrimary(ctx, options.Config, options.Subscription); err != nil {
		return err
	}
	collector, err := newCollector(options.Config, []string{options.Subscription.Name})
	if err != nil {
		return err
	}
	defer collector.Relays.Close()
	if err := collector.CheckPublications(ctx, options.Subscription); err != nil {
		return &exitError{code: exitStopped, cause: err}
	}
	options.Relays = collector.Relays
	options.PinPublisher = collector.PinPublisher
	options.ComparesParents = len(options.Tables) == 0
	options.LockTimeout = options.timeout
	options.WaitForLSN = func(ctx context.Context, lsn pg.LSN) error { return waitForLSN(ctx, collector, lsn, options.timeout) }
	report := func(result *verify.Result) error {
		total.DifferenceCount += result.DifferenceCount
		total.MisattachedCount += result.MisattachedCount
		total.OmittedCount += result.OmittedCount
		total.HasUnreadablePartition = total.HasUnreadablePartition || result.HasUnreadablePartition
		total.UndecidedCount += result.UndecidedCount
		if options.isJSON {
			return json.NewEncoder(output.stdout).Encode(result)
		}
		output.printf("%s", result.Format())
		return nil
	}
	results, err := verifyIfStopped(ctx, output, collector, options)
	if results == nil && err == nil {
		return verify.Run(ctx, options.Options, report)
	}
	for _, result := range results {
		if err := report(result); err != nil {
			return err
		}
	}
	return err
}

// stopConfirmationTime is how long a subscription may take to resume before it counts as stopped.
const stopConfirmationTime = 3 * time.Second

// verifyIfStopped returns nil and no error if the subscriber catches up. One that is equal at its position
// but does not apply its pending changes has results, and the error of the wait.
func verifyIfStopped(ctx context.Context, output console, collector *status.Collector, options verifyOptions) ([]*verify.Result, error) {
	lsn, err := readCurrentLSN(ctx, options.Config)
	if err != nil {
		return nil, err
	}
	err = waitForLSN(ctx, collector, lsn, min(cmp.Or(options.timeout, stopConfirmationTime), stopConfirmationTime))
	exit, hasCode := errors.AsType[*exitError](err)
	if !hasCode || exit.code == exitLost {
		return nil, err
	} else if exit.code == exitFailure {
		return nil, nil // it only lags
	}
	outcome, compareErr := verify.CompareStopped(ctx, options.Options)
	if compareErr == nil && outcome.IsConclusive() {
		return outcome.Results, nil
	}
	_, _ = fmt.Fprintf(output.stderr, "%v\nwaiting for it to resume, within --timeout %s\n", err, options.timeout)
	switch err := options.WaitForLSN(ctx, lsn); {
	case err == nil:
		return nil, nil
	case compareErr != nil:
		return nil, errors.Join(err, compareErr)
	default:
		return outcome.Results, err
	}
}
