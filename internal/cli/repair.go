package cli

import (
	"context"

	"github.com/spf13/cobra"

	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/cli/verify"
	"pgfanout/internal/config"
)

func (a *application) newRepairCommand() *cobra.Command {
	var options verify.Options
	command := &cobra.Command{
		Use:   "repair NAME",
		Short: "Correct only the rows in which a subscriber differs",
		Long: `Correct the rows that verify reports, in one transaction: delete the extra rows, update the different
ones and insert the missing ones. A stopped subscription then continues, and loses no change.

The rows are compared at the subscriber's position. A running applier waits meanwhile.`,
		Example: "  pgfanout verify warehouse_1\n  pgfanout repair warehouse_1 --table public.orders",
		Args:    requireName("subscription"), ValidArgsFunction: a.completeNames(listSubscriptionNames),
		RunE: a.runWithSubscription(func(ctx context.Context, cfg *config.Config, subscription *config.Subscription) (err error) {
			options.Config = cfg
			options.Subscription = subscription
			options.Relays, err = relayset.New(cfg, relayset.Operator)
			if err != nil {
				return err
			}
			defer options.Relays.Close()
			return a.repairRows(ctx, options)
		}),
	}
	command.Flags().StringArrayVar(&options.Tables, "table", nil, "repair only `SCHEMA.TABLE`; may be repeated")
	command.Flags().IntVar(&options.MaxDifferences, "limit", 20, "the number of repaired rows to print for each table")
	return command
}

func (a *application) repairRows(ctx context.Context, options verify.Options) error {
	outcome, err := verify.Repair(ctx, options)
	if err != nil {
		return err
	}
	var repairedCount int64
	for _, result := range outcome.Results {
		repairedCount += result.DifferenceCount
		a.printf("%s", result.Format())
	}
	a.printf("rows repaired at %s: %d\n", outcome.LSN, repairedCount)
	return nil
}
