package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"pgfanout/internal/apply/admin"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/cli/status"
	"pgfanout/internal/config"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
)

func (a *application) newResyncCommand() *cobra.Command {
	var tables []string
	var isForced, selectsLost, isRewind bool
	var consents store.Confirmations
	command := &cobra.Command{
		Use:   "resync {NAME | --lost}",
		Short: "Copy a subscription, or some of its tables, again",
		Long: `Replace the subscriber's rows with a new copy of the slice, under a new slot.

Prepared transactions on the subscriber are rolled back. The copy delivers the rows of each that
the publisher has committed, and prepares again each that is still in doubt.

The rows that the copy deletes move to the subscriber's table pgfanout.saved_rows. The copy cannot
tell whether the publisher has changed or reused a key, so without --pair-by-key it stops at the
values of subscriber-only columns, and moves those of retired columns to that table too. Without
--remove-kept-rows it stops at a row that the publisher lacks, if the subscription keeps removed
partitions or receives no deletes.

With --table, only those tables are copied, and the slot is kept. The applier performs the copy;
pgfanout wait awaits it.

With --rewind, a subscription that a failover or a restore of the publisher has left with erased
transactions returns to the last shared position. Only the changed rows are copied, and the rows
of the erased transactions move to pgfanout.saved_rows. The command refuses unless a relay has kept
those transactions, or if one of them has changed the schema of the slice.

With --lost instead of NAME, the command runs for each subscription of the file whose slot is lost,
and continues after a failure.`,
		Example:           "  pgfanout resync warehouse_1\n  pgfanout resync warehouse_1 --table public.orders\n  pgfanout resync --lost --rewind",
		ValidArgsFunction: a.completeNames(listSubscriptionNames),
	}
	resync := func(ctx context.Context, cfg *config.Config, subscription *config.Subscription) error {
		if isRewind {
			return rewindSubscription(ctx, a.console, cfg, subscription)
		} else if len(tables) > 0 {
			return resyncTables(ctx, a.console, cfg, subscription, tables)
		}
		return resyncSubscription(ctx, a.console, cfg, subscription, isForced, consents)
	}
	command.Args = func(command *cobra.Command, arguments []string) error {
		if !selectsLost {
			return requireName("subscription")(command, arguments)
		} else if len(arguments) > 0 {
			return errors.New("expected either --lost or the name of a subscription, received both")
		}
		return nil
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if !selectsLost {
			return a.runOnSubscriber(resync)(command, arguments)
		}
		return a.runWithConfig(func(ctx context.Context, cfg *config.Config, _ []string) error {
			return resyncLostSubscriptions(ctx, a.console, cfg, resync)
		})(command, arguments)
	}
	command.Flags().BoolVar(&selectsLost, "lost", false, "copy every subscription whose slot is lost")
	command.Flags().BoolVar(&isRewind, "rewind", false, "discard the transactions that a failover has erased, and copy only the changed rows")
	command.Flags().StringArrayVar(&tables, "table", nil, "copy only `SCHEMA.TABLE`; may be repeated")
	command.Flags().BoolVar(&isForced, "force", false, "also overwrite a promoted subscriber, which erases the writes since its promotion and removes its write fence")
	command.Flags().BoolVar(&consents.PairsByKey, "pair-by-key", false, "keep the values of subscriber-only columns with the rows' present keys")
	command.Flags().BoolVar(&consents.RemovesKeptRows, "remove-kept-rows", false, "also remove the rows that the subscription has kept although the publisher lacks them")
	for _, flag := range []string{"force", "pair-by-key", "remove-kept-rows"} {
		command.MarkFlagsMutuallyExclusive("table", flag)
		command.MarkFlagsMutuallyExclusive("rewind", flag)
	}
	command.MarkFlagsMutuallyExclusive("rewind", "table")
	command.MarkFlagsMutuallyExclusive("lost", "table")
	command.MarkFlagsMutuallyExclusive("lost", "force")
	return command
}

// resyncLostSubscriptions selects the subscriptions once, because the first reset can make a relay start a new change log.
func resyncLostSubscriptions(ctx context.Context, output console, cfg *config.Config, resync func(context.Context, *config.Config, *config.Subscription) error) error {
	collector, err := newCollector(cfg, nil)
	if err != nil {
		return err
	}
	defer collector.Relays.Close()
	report := collector.Collect(ctx)
	if !slices.ContainsFunc(report.Relays, func(relay status.Relay) bool { return relay.State != status.RelayUnreachable }) {
		return fmt.Errorf("find the lost subscriptions: no relay answers: %s", report.Relays[0].Error)
	}
	var failures []error
	lostCount := 0
	for index := 0; index < len(cfg.Subscriptions) && ctx.Err() == nil; index++ {
		subscription := &cfg.Subscriptions[index]
		if report.GetSubscription(subscription.Name).State != protocol.StateLost {
			continue
		}
		lostCount++
		if err = cfg.RequireSubscriberDSN(subscription); err == nil {
			err = pinPrimary(ctx, cfg, subscription)
		}
		if err == nil {
			err = resync(ctx, cfg, subscription)
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("pgfanout resync %s: %w", subscription.Name, err))
		}
	}
	output.printf("lost subscriptions: %d; with a new slot: %d\n", lostCount, lostCount-len(failures))
	return errors.Join(append(failures, ctx.Err())...)
}

func resyncSubscription(ctx context.Context, output console, cfg *config.Config, subscription *config.Subscription, isForced bool, consents store.Confirmations) error {
	relays, err := relayset.New(cfg, selectIdentity(cfg, []string{subscription.Name}))
	if err != nil {
		return err
	}
	defer relays.Close()
	released, err := startRelease(ctx, relays, subscription)
	if err != nil {
		return err
	}
	defer released.Close()
	if err := released.requireUnpromotedTargets(ctx); err != nil && !isForced {
		return fmt.Errorf("%w; a copy would erase them, so nothing was changed; pass --force to erase them", err)
	}
	if err := released.resetSlot(ctx); err != nil {
		return fmt.Errorf("reset the slot: %w\nif the reset has taken effect nevertheless, the subscription is lost until the command succeeds", err)
	}
	released.isCopyNext = true
	err = endPending(ctx, output, released)
	if err == nil {
		err = released.Store.ClearPromoted(ctx)
	}
	if err == nil {
		err = released.Store.SetConfirmations(ctx, consents)
	}
	if err == nil {
		err = released.ClearState(ctx, false)
	}
	if err != nil {
		return fmt.Errorf("the slot is reset but the subscriber is not; run the command again: %w", err)
	}
	output.printf("%s has a new slot; its applier copies the slice again (start it if it has exited)\n", subscription.Name)
	if isForced && cfg.Publisher.DSN != "" {
		return removeWriteFence(ctx, cfg, subscription.Name)
	}
	return nil
}

// requireUnpromotedTargets refuses a copy into a table of a promoted subscription. That may have entered the slice only now.
func (r *release) requireUnpromotedTargets(ctx context.Context) error {
	if err := r.Store.RequireUnpromotedTables(ctx); err != nil {
		return err
	}
	promoted, err := r.Store.ListPromotedTables(ctx)
	if len(promoted) == 0 {
		return err
	}
	var targets []protocol.TableName
	err = r.relays.CallAny(func(client *protocol.Client) error {
		current, err := client.GetStatus(ctx)
		if err == nil {
			targets, err = client.ListTargets(ctx, protocol.TargetsRequest{SlotRequest: protocol.SlotRequest{Subscription: r.name}, LSN: current.Relay.EndLSN})
		}
		return err
	})
	for _, target := range targets {
		if slices.Contains(promoted, target.ToSchema()) {
			return failure.New(failure.CodePromoted, "it was promoted, and may have writes that exist nowhere else").WithTable(target.ToSchema())
		}
	}
	return err
}

func resyncTables(ctx context.Context, output console, cfg *config.Config, subscription *config.Subscription, tables []string) error {
	collector, err := newCollector(cfg, []string{subscription.Name})
	if err != nil {
		return err
	}
	defer collector.Relays.Close()
	progress, err := admin.ReadProgress(ctx, subscription)
	if err != nil {
		return err
	}
	current := collector.Collect(ctx).GetSubscription(subscription.Name)
	if current.State == protocol.StateLost {
		return &exitError{code: exitLost, cause: fmt.Errorf("%s; run resync without --table", current.DescribeState())}
	}
	names, err := published.ResolveTableNames(ctx, cfg, subscription, tables, current.Failure)
	if err != nil {
		return err
	}
	// Only a resync of all tables permits the first copy to replace rows.
	if progress.Generation == 0 && current.Generation != 0 && (current.Failure == nil || current.Failure.Code != failure.CodeForeignRows) {
		output.printf("a copy of all tables is already outstanding; `pgfanout wait %s` awaits it\n", subscription.Name)
		return nil
	}
	if err := admin.RequestCopy(ctx, subscription, names); err != nil {
		return err
	}
	for _, name := range names {
		output.printf("requested a copy of table %s; `pgfanout wait %s` awaits it\n", name, subscription.Name)
	}
	return nil
}
