package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/cli/status"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/logreader"
	"pgfanout/internal/protocol"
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
is needed to reach the subscriber.

The NAME of a consumer's slot is CONSUMER/SLOT. drop does not contact the consumer's client.`,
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
	report := collector.Collect(ctx)
	if consumerSlot := report.GetConsumerSlot(name); consumerSlot != nil {
		if consumerSlot.State == protocol.StateStreaming && !isForced {
			return fmt.Errorf("a client is streaming slot %s from relay %s; stop the client, or pass --force", name, consumerSlot.Relay)
		}
		return dropSlot(ctx, output, relays, name)
	}
	current := report.GetSubscription(name)
	if lookupErr != nil && current == nil {
		return fmt.Errorf("no reachable relay has a slot of that name, and %w", lookupErr)
	}
	if !isForced {
		if err := requirePublisherStandby(ctx, relays, name); err != nil {
			return fmt.Errorf("subscription %s is unchanged: %w", name, err)
		}
	}
	const unchangedFormat = "the subscriber is unchanged (%v): check its pg_prepared_xacts for transactions that hold locks\n"
	if lookupErr != nil || subscription.DSN == "" {
		if !isForced {
			if err := checkNoPrepared(ctx, relays, current); err != nil {
				return fmt.Errorf("subscription %s is unchanged, because %s has no dsn for it and %w; "+
					"run the command with its dsn, or pass --force and end its prepared transactions manually", name, cfg.Path, err)
			}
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

// requirePublisherStandby fails if the slot's removal would await an absent synchronous standby. It accepts an unreachable
// publisher, whose subscriber must still be able to end its prepared transactions.
func requirePublisherStandby(ctx context.Context, relays *relayset.Set, name string) error {
	var refusal error
	if relays.CallAny(func(client *protocol.Client) error {
		err := client.CheckStandby(ctx, name)
		if protocol.HasCode(err, protocol.CodeBlocked) {
			refusal = err
		}
		return err
	}) == nil {
		return nil
	}
	return refusal
}

// checkNoPrepared decides by the applier's last report. A relay forgets that at a restart, and the subscriber may then
// hold each PREPARE of the slice whose verdict it has not confirmed.
func checkNoPrepared(ctx context.Context, relays *relayset.Set, current *status.Subscription) error {
	if current.PreparedCount > 0 {
		return fmt.Errorf("its subscriber has %d prepared transactions", current.PreparedCount)
	}
	var slot protocol.SlotStatus
	var selected relayset.LogRange
	statuses, _ := relays.GetStatuses(ctx)
	for _, relay := range statuses {
		if relay == nil {
			continue
		}
		for _, candidate := range relay.Slots {
			switch {
			case candidate.Name != current.Name || candidate.RestartLSN == 0 || !candidate.IsTwoPhase:
			case candidate.Report != nil && candidate.Report.Generation == candidate.Generation:
				return nil
			case relay.Relay.EndLSN > selected.EndLSN:
				slot = candidate
				selected = relayset.LogRange{StartLSN: max(slot.RestartLSN, relay.Relay.FloorLSN), EndLSN: relay.Relay.EndLSN}
			}
		}
	}
	if selected.StartLSN >= selected.EndLSN {
		return nil
	}
	gids := map[pg.LSN]string{}
	_, err := relays.ReadSlice(ctx, slot.Publications, selected, func(reader *logreader.Reader, message entry.Message) error {
		switch header := &reader.Header; {
		case message.GetKind() != entry.MessageBegin:
		case header.EndLSN > slot.ConfirmedLSN && len(gids) > 0:
			return errPreparedFound
		case header.Kind == entry.Prepare:
			gids[header.LSN] = header.GID
		case header.IsVerdict():
			delete(gids, header.PrepareLSN)
		}
		return nil
	})
	if len(gids) > 0 && (err == nil || errors.Is(err, errPreparedFound)) {
		return fmt.Errorf("its subscriber may hold prepared transaction %q", slices.Min(slices.Collect(maps.Values(gids))))
	} else if err != nil {
		return fmt.Errorf("the change log cannot be searched for its prepared transactions: %w", err)
	}
	return nil
}

var errPreparedFound = errors.New("a PREPARE has no confirmed verdict")
