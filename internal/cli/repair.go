package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"pgfanout/internal/apply"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
	"pgfanout/internal/relayset"
	"pgfanout/internal/slice"
	"pgfanout/internal/status"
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
		RunE: a.runWithSubscription(func(ctx context.Context, _ *config.Config, subscription *config.Subscription) error {
			if err := apply.Skip(ctx, subscription, *target.lsn); err != nil {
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

func (a *application) newResyncCommand() *cobra.Command {
	var tables []string
	command := &cobra.Command{
		Use:   "resync NAME",
		Short: "Copy a subscription, or some of its tables, again",
		Long: `Replace the subscriber's rows with a new copy of the slice, under a new slot.

Prepared transactions that await a verdict on the subscriber are rolled back and reported; those
still pending on the publisher are prepared again. With --table, only those tables are copied, and
the slot is kept. The applier performs the copy, in one transaction; pgfanout wait awaits it.`,
		Example: "  pgfanout resync warehouse_1\n  pgfanout resync warehouse_1 --table public.orders",
		Args:    requireName("subscription"), ValidArgsFunction: a.completeNames(listSubscriptionNames),
		RunE: a.runWithSubscription(func(ctx context.Context, cfg *config.Config, subscription *config.Subscription) error {
			if len(tables) > 0 {
				return a.resyncTables(ctx, cfg, subscription, tables)
			}
			return a.resyncSubscription(ctx, cfg, subscription)
		}),
	}
	command.Flags().StringArrayVar(&tables, "table", nil, "copy only `SCHEMA.TABLE`; may be repeated")
	return command
}

func (a *application) resyncSubscription(ctx context.Context, cfg *config.Config, subscription *config.Subscription) error {
	// Resetting the slot cannot be undone, so the subscriber must be reachable first.
	if _, err := apply.ReadProgress(ctx, subscription); err != nil {
		return err
	}
	relays, err := relayset.New(cfg, selectIdentity(cfg, []string{subscription.Name}))
	if err != nil {
		return err
	}
	defer relays.Close()
	if err := relays.CallAny(func(client *protocol.Client) error { return client.ResetSlot(ctx, subscription.Name) }); err != nil {
		return fmt.Errorf("reset the slot: %w", err)
	}
	gids, err := apply.Reset(ctx, subscription)
	a.printRollbacks(gids)
	if err != nil {
		return fmt.Errorf("the slot is reset but the subscriber is not; run the command again: %w", err)
	}
	a.printf("%s has a new slot; its applier copies the slice again (start it if it has exited)\n", subscription.Name)
	return nil
}

func (a *application) resyncTables(ctx context.Context, cfg *config.Config, subscription *config.Subscription, tables []string) error {
	collector, err := newCollector(cfg, []string{subscription.Name})
	if err != nil {
		return err
	}
	defer collector.Relays.Close()
	current := collector.Collect(ctx).GetSubscription(subscription.Name)
	if current.State == protocol.StateLost {
		return &exitError{code: exitLost, cause: fmt.Errorf("%s; run resync without --table", current.DescribeState())}
	}
	names, err := slice.ResolveTableNames(ctx, cfg, subscription, tables, current.Error)
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := apply.RequestCopy(ctx, subscription, name); err != nil {
			return err
		}
		a.printf("requested a copy of table %s; `pgfanout wait %s` awaits it\n", name, subscription.Name)
	}
	return nil
}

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
