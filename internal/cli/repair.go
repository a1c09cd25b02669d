package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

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

The rows are compared at the subscriber's position. A running applier waits meanwhile. A table whose
correct rows cannot be computed, as with a pending schema change, stays unchanged, and the exit code is 1.

With --key or --conflict, only the selected rows are read, so the time does not depend on the size of the tables.`,
		Example: "  pgfanout verify warehouse_1\n  pgfanout repair warehouse_1 --table public.orders\n  pgfanout repair warehouse_1 --table public.orders --key id=7\n  pgfanout repair warehouse_1 --conflict",
		Args:    requireName("subscription"), ValidArgsFunction: a.completeNames(listSubscriptionNames),
		RunE: a.runOnSubscriber(func(ctx context.Context, cfg *config.Config, subscription *config.Subscription) (err error) {
			if len(options.Keys) > 0 && (len(options.Tables) != 1 || options.SelectsConflict) {
				return &exitError{code: exitUsage, cause: errors.New("--key needs exactly one --table, and excludes --conflict")}
			}
			options.Config = cfg
			options.Subscription = subscription
			options.Relays, err = relayset.New(cfg, relayset.Operator)
			if err != nil {
				return err
			}
			defer options.Relays.Close()
			return repairRows(ctx, a.console, options)
		}),
	}
	command.Flags().StringArrayVar(&options.Tables, "table", nil, "repair only `SCHEMA.TABLE`; may be repeated")
	command.Flags().StringArrayVar(&options.Keys, "key", nil, "repair only the row with `COLUMN=VALUE[,COLUMN=VALUE]`, or with a key as verify prints it; may be repeated")
	command.Flags().BoolVar(&options.SelectsConflict, "conflict", false, "repair only the rows that the transaction changes at which the subscription is stopped")
	command.Flags().IntVar(&options.MaxDifferences, "limit", 20, "the number of repaired rows to print for each table")
	return command
}

func repairRows(ctx context.Context, output console, options verify.Options) error {
	outcome, err := verify.Repair(ctx, options)
	if err != nil {
		return err
	}
	var repairedCount int64
	var skippedTables, reasons []string
	for _, result := range outcome.Results {
		if !result.IsSkipped {
			repairedCount += result.DifferenceCount - int64(len(result.UnrepairedReasons))
			reasons = append(reasons, result.UnrepairedReasons...)
		} else if !result.IsCreatedLater {
			skippedTables = append(skippedTables, result.Table)
		}
		if result.UndecidedCount > 0 {
			reasons = append(reasons, "table "+result.Table+": its publications omit some changes, so its correct rows are unknown; "+
				"`pgfanout resync --table` replaces them, and deletes the rows that only the subscriber keeps")
		}
		output.printf("%s", result.Format())
	}
	output.printf("rows repaired at %s: %d\n", outcome.LSN, repairedCount)
	if len(skippedTables) > 0 {
		err = fmt.Errorf("the tables %q are unchanged and may differ; run the command again once the causes above have ended, "+
			"or copy them with `pgfanout resync %s --table TABLE`", skippedTables, options.Subscription.Name)
	}
	if options.SelectsConflict && repairedCount == 0 && err == nil && len(reasons) == 0 {
		return errors.New("no row of that transaction differs; if the subscription stays stopped, another row or a constraint of the subscriber rejects it, so run the command without --conflict")
	}
	return errors.Join(err, newListError("some rows are not repaired", slices.Compact(reasons), "the other rows of those tables are repaired"))
}
