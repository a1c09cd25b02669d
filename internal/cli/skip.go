package cli

import (
	"context"

	"github.com/spf13/cobra"

	"pgfanout/internal/apply/admin"
	"pgfanout/internal/config"
)

func (a *application) newSkipCommand() *cobra.Command {
	var target lsnFlag
	command := &cobra.Command{
		Use:   "skip NAME --lsn LSN",
		Short: "Skip the transaction at which a subscription is stopped",
		Long: `Skip the one transaction at which a subscription is stopped, and record that on the subscriber.

LSN must be the error_lsn that status shows. All changes of the transaction are discarded for this
subscriber, so prefer to repair the conflicting row: the applier then resumes by itself.`,
		Example: "  pgfanout dump --lsn 16/B374D848\n  pgfanout skip warehouse_1 --lsn 16/B374D848",
		Args:    requireName("subscription"), ValidArgsFunction: a.completeNames(listSubscriptionNames),
		RunE: a.runOnSubscriber(func(ctx context.Context, _ *config.Config, subscription *config.Subscription) error {
			if err := admin.Skip(ctx, subscription, *target.lsn); err != nil {
				return err
			}
			a.printf("%s skips the transaction at %s; `pgfanout verify %[1]s` lists the rows that differ as a result\n", subscription.Name, target.lsn)
			return nil
		}),
	}
	command.Flags().Var(&target, "lsn", "the LSN of the transaction")
	cobra.CheckErr(command.MarkFlagRequired("lsn"))
	return command
}
