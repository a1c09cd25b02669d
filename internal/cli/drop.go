package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"pgfanout/internal/apply"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/cli/status"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
)

func (a *application) newDropCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "drop NAME",
		Short: "Remove a subscription's slot",
		Long: `Remove a subscription's slot, so that the relays stop retaining the change log for it.

The subscriber keeps its rows. Its prepared transactions that await a verdict are rolled back and
reported, and its position is deleted. Run drop first and then remove the [[subscription]] table,
because the table's dsn is needed to reach the subscriber.`,
		Example: "  pgfanout drop warehouse_1",
		Args:    requireName("subscription"), ValidArgsFunction: a.completeNames(listSubscriptionNames),
		RunE: a.runWithConfig(func(ctx context.Context, cfg *config.Config, names []string) error {
			return a.dropSubscription(ctx, cfg, names[0])
		}),
	}
}

func (a *application) dropSubscription(ctx context.Context, cfg *config.Config, name string) error {
	relays, err := relayset.New(cfg, selectIdentity(cfg, []string{name}))
	if err != nil {
		return err
	}
	defer relays.Close()
	subscription, lookupErr := cfg.GetSubscription(name)
	if collector := (status.Collector{Config: cfg, Relays: relays}); lookupErr != nil && collector.Collect(ctx).GetSubscription(name) == nil {
		return fmt.Errorf("no reachable relay has a slot of that name, and %w", lookupErr)
	}
	dropSlot := func(client *protocol.Client) error { return client.DropSlot(ctx, name) }
	if err := relays.CallAny(dropSlot); err != nil {
		return fmt.Errorf("drop the slot: %w", err)
	}
	a.printf("dropped slot %s\n", name)
	if lookupErr != nil || subscription.DSN == "" {
		a.printf("the subscriber is unchanged, because %s has no dsn for it: check its pg_prepared_xacts for transactions that hold locks\n", cfg.Path)
		return nil
	}
	var gids []string
	if err = cfg.RequireSubscriberDSN(subscription); err == nil {
		gids, err = apply.Drop(ctx, subscription)
	}
	a.printRollbacks(gids)
	if err != nil {
		return fmt.Errorf("the slot is dropped but the subscriber is unchanged; run the command again: %w", err)
	}
	// An applier that had not finished its first copy may have created the slot again meanwhile.
	if err := relays.CallAny(dropSlot); err != nil {
		return fmt.Errorf("drop the slot: %w", err)
	}
	a.printf("now remove its [[subscription]] table from %s\n", cfg.Path)
	return nil
}

func (a *application) printRollbacks(gids []string) {
	for _, gid := range gids {
		a.printf("rolled back prepared transaction %q\n", gid)
	}
}
