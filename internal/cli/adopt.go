package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/cli/adopt"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/config"
)

func (a *application) newAdoptCommand() *cobra.Command {
	var options adopt.Options
	var position lsnFlag
	command := &cobra.Command{
		Use:   "adopt NAME (--from-subscription SUBSCRIPTION | --lsn LSN)",
		Short: "Take over a subscriber that already has the rows, without a copy",
		Long: `Take over a subscriber that already has the rows. A relay must be running; start the applier afterwards.

With --from-subscription, the built-in subscription is stopped at its exact position and then dropped.
Its prepared transactions keep their pg_gid_ names and get their verdicts from the applier. With --lsn,
the subscriber has exactly the commits up to that LSN, as a promoted base backup does.

If the command refuses, the built-in subscription keeps running. After an interruption, run it again.`,
		Example: "  pgfanout adopt warehouse_1 --from-subscription orders && pgfanout apply warehouse_1\n  pgfanout adopt analytics --lsn 16/B374D848",
		Args:    requireName("subscription"), ValidArgsFunction: a.completeNames(listSubscriptionNames),
		RunE: a.runOnSubscriber(func(ctx context.Context, cfg *config.Config, subscription *config.Subscription) error {
			options.Config = cfg
			options.Subscription = subscription
			if position.lsn != nil {
				options.LSN = *position.lsn
			}
			return adoptSubscriber(ctx, a.console, options)
		}),
	}
	flags := command.Flags()
	flags.StringVar(&options.BuiltInName, "from-subscription", "", "the built-in `SUBSCRIPTION` in the subscriber's database")
	flags.Var(&position, "lsn", "the end of the last WAL record that the subscriber has")
	flags.DurationVar(&options.Timeout, "timeout", 30*time.Second, "the limit for each wait for a relay or the built-in subscription")
	command.MarkFlagsMutuallyExclusive("from-subscription", "lsn")
	command.MarkFlagsOneRequired("from-subscription", "lsn")
	return command
}

func adoptSubscriber(ctx context.Context, output console, options adopt.Options) (err error) {
	name := options.Subscription.Name
	options.Relays, err = relayset.New(options.Config, selectIdentity(options.Config, []string{name}))
	if err != nil {
		return err
	}
	defer options.Relays.Close()
	result, err := adopt.Run(ctx, options)
	if err != nil {
		return err
	}
	for _, gid := range result.PendingGIDs {
		output.printf("prepared transaction %q awaits its verdict\n", gid)
	}
	for _, table := range result.UnequalTables {
		output.printf("table %s may have rows that the publisher lacks, so a copy or rewrite of it will stop the subscription\n", table)
	}
	if result.KeptSlotName != "" {
		output.printf("warning: slot %q remains and retains WAL, because this subscriber may be a restored backup of one that is down; "+
			"if no other subscriber uses it, run on the publisher: SELECT pg_drop_replication_slot(%s);\n", result.KeptSlotName, pg.QuoteLiteral(result.KeptSlotName))
	}
	output.printf("adopted %s at %s; now start its applier\n", name, result.LSN)
	return nil
}
