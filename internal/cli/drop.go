package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/cli/status"
	"pgfanout/internal/config"
)

func (a *application) newDropCommand() *cobra.Command {
	var isForced bool
	command := &cobra.Command{
		Use:   "drop NAME",
		Short: "Remove a subscription's slot",
		Long: `Remove a subscription's slot, so that the relays stop retaining the change log for it.

The subscriber keeps its rows, and its position is deleted. Its prepared transactions get the
publisher's verdicts. drop refuses if one has none yet, or was committed after a transaction that the
subscriber lacks. Run drop first and then remove the [[subscription]] table, because the table's dsn
is needed to reach the subscriber.`,
		Example: "  pgfanout drop warehouse_1",
		Args:    requireName("subscription"), ValidArgsFunction: a.completeNames(listSubscriptionNames),
		RunE: a.runWithConfig(func(ctx context.Context, cfg *config.Config, names []string) error {
			return dropSubscription(ctx, a.console, cfg, names[0], isForced)
		}),
	}
	command.Flags().BoolVar(&isForced, "force", false, "roll back the transactions in doubt, commit the others out of order, and drop the slot of an unreachable subscriber")
	return command
}

func dropSubscription(ctx context.Context, output console, cfg *config.Config, name string, isForced bool) error {
	relays, err := relayset.New(cfg, selectIdentity(cfg, []string{name}))
	if err != nil {
		return err
	}
	defer relays.Close()
	subscription, lookupErr := cfg.GetSubscription(name)
	collector := status.Collector{Config: cfg, Relays: relays}
	current := collector.Collect(ctx).GetSubscription(name)
	if lookupErr != nil && current == nil {
		return fmt.Errorf("no reachable relay has a slot of that name, and %w", lookupErr)
	}
	const unchangedFormat = "the subscriber is unchanged (%v): check its pg_prepared_xacts for transactions that hold locks\n"
	if lookupErr != nil || subscription.DSN == "" {
		if current.PreparedCount > 0 && !isForced {
			return fmt.Errorf("subscription %s is unchanged, because its subscriber has %d prepared transactions and %s has no dsn for it; "+
				"run the command with its dsn, or pass --force and end them manually", name, current.PreparedCount, cfg.Path)
		}
		output.printf(unchangedFormat, cfg.Path+" has no dsn for it")
		return dropSlot(ctx, output, relays, name)
	}
	var released *release
	if err = pinPrimary(ctx, cfg, subscription); err == nil {
		released, err = startRelease(ctx, relays, subscription)
	}
	if err != nil && isForced {
		output.printf(unchangedFormat, err)
		return dropSlot(ctx, output, relays, name)
	} else if err != nil {
		return fmt.Errorf("%w; if the subscriber is permanently gone, pass --force", err)
	}
	defer released.Close()
	if err := released.requireVerdicts(); err != nil && !isForced {
		return err
	}
	if err := released.orderCommits(ctx, subscription.Publications); err != nil && !isForced {
		return fmt.Errorf("subscription %s is unchanged, because %w\nlet its applier catch up, or pass --force to commit out of order", name, err)
	}
	return endSubscription(ctx, output, released)
}
