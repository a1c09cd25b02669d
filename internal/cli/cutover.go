package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"pgfanout/internal/apply"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/protocol"
)

const promotePollInterval = 50 * time.Millisecond

func (p *promotion) waitForLastCommit(ctx context.Context) error {
	cfg := p.collector.Config
	if err := cfg.RequirePublisherDSN(); err != nil {
		return err
	}
	lsn, err := resolveLSN(ctx, cfg, lsnFlag{})
	if err == nil {
		p.isPublisherReachable = true
		return cmp.Or(p.collector.CheckPublications(ctx, p.subscription), waitForLSN(ctx, p.collector, lsn, p.timeout))
	}
	p.printf("warning: the publisher is unreachable, so the subscriber lacks any commit that no relay has received: %v\n", errors.Unwrap(err))
	task.Poll(ctx, promotePollInterval, p.timeout, func() bool {
		err = p.checkChangeLogApplied(ctx)
		return err == nil
	})
	return err
}

// checkChangeLogApplied returns nil if the subscriber has all entries of every relay.
func (p *promotion) checkChangeLogApplied(ctx context.Context) error {
	statuses, errs := p.collector.Relays.GetStatuses(ctx)
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("a relay may have further commits: %w", err)
	}
	var endLSN pg.LSN
	for _, current := range statuses {
		if current.Relay.State == protocol.RelayStreaming || current.Relay.EndLSN == 0 {
			return fmt.Errorf("relay %s is %s, so the end of its change log is not final", current.Relay.Name, current.Relay.State)
		}
		endLSN = max(endLSN, current.Relay.EndLSN)
	}
	progress, err := apply.ReadProgress(ctx, p.subscription)
	if err != nil {
		return err
	}
	current := p.collector.Collect(ctx).GetSubscription(p.subscription.Name)
	if progress.NeedsCopy || progress.AppliedLSN < endLSN || current.State == protocol.StateLost {
		return fmt.Errorf("the subscriber lacks rows: its position is %s, and the change log ends at %s; %s", progress.AppliedLSN, endLSN, current.DescribeState())
	}
	return nil
}

// checkRows refuses a fenced subscriber that lacks rows which the publisher has, or may still commit.
func (p *promotion) checkRows(ctx context.Context, released *release) error {
	tables, err := released.Store.ID.CheckTableFiles(ctx, released.Store.Conn)
	if err != nil {
		return err
	}
	if len(tables) > 0 {
		return fmt.Errorf("table %s lacks replicated rows, because %s on the subscriber", tables[0].Name, tables[0].Cause)
	}
	if released.State.Generation == 0 || len(released.State.CopyTables) > 0 {
		return errors.New("a copy is outstanding")
	}
	position := released.State.Position.LSN
	activity, err := p.readActivity(ctx, position)
	switch {
	case protocol.HasCode(err, protocol.CodeForbidden) && released.State.IsTwoPhase:
		return nil // without the operator's credential, the subscriber's prepared transactions show what is in doubt
	case err != nil:
		return fmt.Errorf("search the change log for transactions in doubt: %w", err)
	case activity.LastCommitLSN > position:
		return fmt.Errorf("the publisher has committed a change of the slice at %s, after the subscriber's position %s; stop its writers", activity.LastCommitLSN, position)
	}
	for _, transaction := range released.pending { // requireVerdicts reports those
		delete(activity.InDoubtGIDs, transaction.LSN)
	}
	var descriptions []string
	for _, lsn := range slices.Sorted(maps.Keys(activity.InDoubtGIDs)) {
		if !released.hasReceivedPrepare(lsn) {
			descriptions = append(descriptions, fmt.Sprintf("in doubt: GID %q, prepared at %s", activity.InDoubtGIDs[lsn], lsn))
		}
	}
	return newListError("the publisher may commit prepared transactions whose rows the subscriber lacks", descriptions, "repeat the command after their verdicts")
}

// hasReceivedPrepare reports whether a transaction was prepared on the subscriber, where an operator may have ended it.
func (r *release) hasReceivedPrepare(lsn pg.LSN) bool {
	return r.State.IsTwoPhase && lsn < r.State.Position.LSN && !slices.Contains(r.State.ListUnprepared(), lsn)
}

// readActivity reads the change log from before the oldest unresolved transaction to the publisher's last commit.
func (p *promotion) readActivity(ctx context.Context, position pg.LSN) (activity relayset.Activity, err error) {
	var publisherLSN pg.LSN
	if p.isPublisherReachable {
		if publisherLSN, err = resolveLSN(ctx, p.collector.Config, lsnFlag{}); err != nil {
			return activity, err
		}
	}
	var latest *protocol.Status
	task.Poll(ctx, promotePollInterval, p.timeout, func() bool {
		statuses, errs := p.collector.Relays.GetStatuses(ctx)
		err = errors.Join(errs...)
		for _, current := range statuses {
			if current != nil && (latest == nil || current.Relay.EndLSN >= latest.Relay.EndLSN) {
				latest = current
			}
		}
		return latest == nil || latest.Relay.EndLSN >= publisherLSN
	})
	if latest == nil {
		return activity, err
	}
	// The slot retains the log from the oldest transaction that the subscriber may still need.
	startLSN := min(position, cmp.Or(latest.Relay.OldestActiveLSN, position))
	for _, slot := range latest.Slots {
		if slot.Name == p.subscription.Name && slot.RestartLSN != 0 {
			startLSN = min(startLSN, slot.RestartLSN)
		}
	}
	selected := relayset.LogRange{StartLSN: max(startLSN, latest.Relay.FloorLSN), EndLSN: max(publisherLSN, latest.Relay.EndLSN)}
	return p.collector.Relays.ReadActivity(ctx, p.subscription.Publications, selected)
}
