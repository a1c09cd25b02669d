package adopt

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pgfanout/internal/base/task"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher/builtin"
)

// slotTimeout limits the time in which a worker and its WAL sender may disagree while they start or exit.
const slotTimeout = 5 * time.Second

var errForeignSlot = errors.New("it belongs to another subscriber")

// requireOnlyWriter refuses a table of which a copy or a TRUNCATE would delete another subscription's rows.
func (a *adopter) requireOnlyWriter(ctx context.Context) error {
	for _, target := range a.targets {
		if err := a.checkWriters(ctx, target.Table.Name); err != nil {
			return err
		}
	}
	return nil
}

func (a *adopter) checkWriters(ctx context.Context, name schema.TableName) error {
	oid, _, err := published.FindSubscriberTable(ctx, a.Store.Conn, name)
	if err != nil {
		return err
	}
	writers, err := a.Store.ID.ListOtherWriters(ctx, a.Store.Conn, oid)
	for _, writer := range writers {
		// With --lsn, a disabled subscription may be the one that has delivered the rows.
		isSource := writer.IsBuiltIn && (a.publisher.DecodeText(writer.Name) == a.BuiltInName || a.BuiltInName == "" && !writer.IsEnabled)
		if !isSource {
			return fmt.Errorf("subscription %q also writes table %s, and a copy would delete its rows; give each subscription a table of its own", writer.Name, name)
		}
	}
	return err
}

// waitForOwnSlot returns when the slot is active exactly if the subscription streams. A restored backup of a
// subscriber names the slot of the original, and a subscription to another publisher can use any name.
func (a *adopter) waitForOwnSlot(ctx context.Context, source *builtin.Subscription) (position builtin.Position, err error) {
	timeout := min(slotTimeout, a.Timeout)
	if a.wasStreaming { // a WAL sender that decodes a large transaction notices the worker's exit late
		timeout = a.Timeout
	}
	task.Poll(ctx, retryInterval, timeout, func() bool {
		position, err = a.readPosition(ctx, source)
		return err != nil || position.IsStreaming == position.IsSlotActive
	})
	if err == nil && position.IsStreaming != position.IsSlotActive {
		err = fmt.Errorf("slot %q has active = %t on the publisher while built-in subscription %q has streaming = %t, so %w; "+
			"if this subscriber is a restored backup, run ALTER SUBSCRIPTION with DISABLE and with SET (slot_name = NONE), drop the subscription, and run `pgfanout resync %s`",
			source.SlotName, position.IsSlotActive, source.Name, position.IsStreaming, errForeignSlot, a.Subscription.Name)
	}
	return position, err
}

// isPositionProven reports whether the subscriber has every transaction up to the slot's position. The change log
// must have none of the slice after AppliedLSN. Where the log is unavailable, a slot that the subscription was
// using counts as its own.
func (a *adopter) isPositionProven(ctx context.Context, position builtin.Position) bool {
	if position.AppliedLSN >= position.ConfirmedLSN {
		return true
	}
	selected := relayset.LogRange{StartLSN: max(position.AppliedLSN, a.logStartLSN), EndLSN: position.ConfirmedLSN}
	activity, err := a.Relays.ReadActivity(ctx, a.Subscription.Publications, selected)
	return activity.LastCommitLSN == 0 && (a.wasStreaming || err == nil && selected.StartLSN == position.AppliedLSN && !activity.HasUnknownCommit)
}

// compareRows returns an error unless the subscriber's rows are those of the adoption's position.
func (a *adopter) compareRows(ctx context.Context, adoption protocol.Adoption) error {
	for _, target := range a.targets {
		if !target.IsFullyPublished {
			return fmt.Errorf("table %s cannot be compared, because its publications omit some actions or filter them differently", target.Table.Name)
		}
	}
	results, err := a.compareAtPosition(ctx, adoption)
	for index := 0; err == nil && index < len(results); index++ {
		if result := results[index]; result.IsSkipped && !result.IsCreatedLater {
			err = fmt.Errorf("table %s cannot be compared, because %s", result.Table, result.Note)
		} else if result.DifferenceCount > 0 {
			err = fmt.Errorf("%d rows of table %s differ there", result.DifferenceCount, result.Table)
		}
	}
	return err
}

// requireEqualRows proves the position of a built-in subscription by the subscriber's rows.
func (a *adopter) requireEqualRows(ctx context.Context, source *builtin.Subscription, adoption protocol.Adoption) error {
	if err := a.compareRows(ctx, adoption); err != nil {
		return fmt.Errorf("slot %q is at %s, beyond the last transaction that the subscriber has recorded, and %w; "+
			"if no other subscriber has used the slot, let built-in subscription %q apply one more transaction and run the command again",
			source.SlotName, adoption.Position.LSN, err, source.Name)
	}
	return nil
}

// dropSource drops the subscription. It drops the slot too, unless another subscriber may need that.
func (a *adopter) dropSource(ctx context.Context, source *builtin.Subscription) error {
	isOwnSlot, err := source.IsSlotConsumer(ctx, a.Store.Conn)
	if err == nil {
		err = a.stopWorkers(ctx, source)
	}
	if err != nil {
		return err
	}
	switch _, err = a.waitForOwnSlot(ctx, source); {
	case errors.Is(err, errForeignSlot), errors.Is(err, builtin.ErrNoSlot):
		err = source.DetachSlot(ctx, a.Store.Conn)
	case err == nil && !isOwnSlot:
		a.keptSlotName = source.SlotName
		err = source.DetachSlot(ctx, a.Store.Conn)
	}
	if err != nil {
		return err
	}
	return source.Drop(ctx, a.Store.Conn)
}
