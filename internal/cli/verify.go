package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/cli/verify"
	"pgfanout/internal/config"
)

type verifyOptions struct {
	verify.Options
	timeout time.Duration
	isJSON  bool
}

func (a *application) newVerifyCommand() *cobra.Command {
	var options verifyOptions
	command := &cobra.Command{
		Use:   "verify [NAME...]",
		Short: "Compare subscribers with their slices of the publisher",
		Long: `Compare each table of the named subscriptions, or of all, with its slice on the publisher.

The load may continue: a row that is merely in flight is not reported. Both servers read and sort
every row. The applier must be running, and the exit code is 7 if a row differs.`,
		Example:           "  pgfanout verify\n  pgfanout verify warehouse_1 --table public.orders --limit 100",
		ValidArgsFunction: a.completeNames(listSubscriptionNames),
		RunE: a.runWithConfig(func(ctx context.Context, cfg *config.Config, names []string) error {
			subscriptions, err := selectSubscriptions(cfg, names)
			if err != nil {
				return err
			}
			var differenceCount int64
			for _, subscription := range subscriptions {
				options.Config, options.Subscription = cfg, subscription
				if err := a.verifySubscription(ctx, options, &differenceCount); err != nil {
					return fmt.Errorf("verify %s: %w", subscription.Name, err)
				}
			}
			if differenceCount > 0 {
				return &exitError{code: exitFindings, cause: fmt.Errorf("rows that differ: %d; `pgfanout resync NAME --table TABLE` repairs a table", differenceCount)}
			}
			return nil
		}),
	}
	flags := command.Flags()
	flags.StringArrayVar(&options.Tables, "table", nil, "compare only `SCHEMA.TABLE`; may be repeated")
	flags.IntVar(&options.MaxDifferences, "limit", 20, "the number of differing rows to print for each table")
	flags.DurationVar(&options.timeout, "timeout", time.Minute, "the limit for each wait until the subscriber catches up")
	flags.BoolVar(&options.isJSON, "json", false, "print one line of JSON for each table")
	return command
}

func (a *application) verifySubscription(ctx context.Context, options verifyOptions, differenceCount *int64) error {
	if err := options.Config.RequireSubscriberDSN(options.Subscription); err != nil {
		return err
	}
	collector, err := newCollector(options.Config, []string{options.Subscription.Name})
	if err != nil {
		return err
	}
	defer collector.Relays.Close()
	options.Relays = collector.Relays
	options.WaitForLSN = func(ctx context.Context, lsn pg.LSN) error { return waitForLSN(ctx, collector, lsn, options.timeout) }
	return verify.Run(ctx, options.Options, func(result *verify.Result) error {
		if *differenceCount += result.DifferenceCount; options.isJSON {
			return json.NewEncoder(a.stdout).Encode(result)
		}
		a.printf("%s", result.Format())
		return nil
	})
}
