package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"pgfanout/internal/apply"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/cli/schemadiff"
	"pgfanout/internal/cli/status"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/logreader"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publication"
)

// schemaBacklog keeps `verify --schema` from printing SQL that would overtake the subscriber's pending transactions. That could add
// a renamed column beside its former name, or a constraint that the pending rows violate.
type schemaBacklog struct {
	collector    *status.Collector
	subscription *config.Subscription
	timeout      time.Duration
}

// compareSchemaAfterBacklog is compareSchema that refuses the differences which a backlog may explain.
func compareSchemaAfterBacklog(ctx context.Context, cfg *config.Config, subscription *config.Subscription, timeout time.Duration) (*schemadiff.Result, error) {
	collector, err := newCollector(cfg, []string{subscription.Name})
	if err != nil {
		return nil, err
	}
	defer collector.Relays.Close()
	b := schemaBacklog{collector: collector, subscription: subscription, timeout: timeout}
	appliedTargets, backlogErr := b.waitForBacklog(ctx)
	result, err := compareSchema(ctx, cfg, subscription)
	if err != nil || len(result.Differences) == 0 {
		return result, err
	}
	if backlogErr == nil {
		backlogErr = b.requireSameNames(ctx, appliedTargets)
	}
	if backlogErr == nil { // a constraint may be newer than the first wait
		_, backlogErr = b.waitForBacklog(ctx)
	}
	if backlogErr != nil {
		return nil, fmt.Errorf("the schema differs, but the SQL must not precede the subscriber's pending transactions; "+
			"run the command again after `pgfanout wait %s`: %w", subscription.Name, backlogErr)
	}
	return result, nil
}

// waitForBacklog returns the slice at the subscriber's position, or nil if no change will continue from there. It awaits
// neither a copy nor a stopped subscription, which may need the SQL to resume.
func (b schemaBacklog) waitForBacklog(ctx context.Context) ([]publication.Table, error) {
	progress, err := apply.ReadProgress(ctx, b.subscription)
	if failure.HasCode(err, failure.CodePromoted) {
		return nil, nil
	} else if err != nil || progress.Generation == 0 {
		return nil, err
	}
	if needsResync := b.collector.CheckPublications(ctx, b.subscription) != nil; needsResync {
		return nil, nil
	}
	lsn, err := resolveLSN(ctx, b.collector.Config, lsnFlag{})
	if err != nil {
		return nil, err
	}
	getState := func() protocol.State { return b.collector.Collect(ctx).GetSubscription(b.subscription.Name).State }
	var waitErr error
	state := getState()
	if state == protocol.StateDisconnected || state == protocol.StateCopying {
		waitErr = waitForLSN(ctx, b.collector, lsn, min(cmp.Or(b.timeout, stopConfirmationTime), stopConfirmationTime))
		state = getState()
	}
	for startTime := time.Now(); state == protocol.StateStreaming; state = getState() {
		if waitErr = waitForLSN(ctx, b.collector, lsn, time.Second); waitErr == nil {
			break
		} else if ctx.Err() != nil || b.timeout != 0 && time.Since(startTime) >= b.timeout {
			return nil, fmt.Errorf("it has not applied %s within --timeout %s", lsn, b.timeout)
		}
	}
	if progress, err = apply.ReadProgress(ctx, b.subscription); err != nil || state == protocol.StateLost {
		return nil, err
	}
	pending := relayset.LogRange{StartLSN: progress.AppliedLSN, EndLSN: progress.AppliedLSN}
	if state == protocol.StateDisconnected {
		pending.EndLSN = max(lsn, pending.EndLSN)
	}
	states, err := b.collector.Relays.ReadSubscription(ctx, b.subscription, pending, func(_ *logreader.Reader, message entry.Message) error {
		if kind := message.GetKind(); kind != entry.MessageBegin && kind != entry.MessageEnd {
			return errors.New("it has pending changes")
		}
		return nil
	})
	if err != nil && (state == protocol.StateStreaming || state == protocol.StateCopying && protocol.HasCode(err, protocol.CodeForbidden)) {
		return nil, nil // it has caught up, and may have released that log, which only the operator's credential reads
	} else if err != nil {
		return nil, errors.Join(err, waitErr)
	}
	targets, _ := (&published.Publisher{State: states.Start}).ResolveTargets(b.subscription) // a publication may be missing there
	return targets, nil
}

// requireSameNames fails if the publisher has renamed or replaced a table or column of appliedTargets.
func (b schemaBacklog) requireSameNames(ctx context.Context, appliedTargets []publication.Table) error {
	if len(appliedTargets) == 0 {
		return nil
	}
	publisher, err := published.OpenPublisher(ctx, b.collector.Config)
	if err != nil {
		return err
	}
	defer publisher.Close(ctx)
	byOID, byName := map[pg.OID]*schema.Table{}, map[schema.TableName]*schema.Table{}
	for _, applied := range published.ListDescriptors(appliedTargets) {
		byOID[applied.OID], byName[applied.Name] = applied, applied
	}
	targets, err := publisher.ResolveTargets(b.subscription)
	for _, current := range published.ListDescriptors(targets) {
		if applied := byOID[current.OID]; applied != byName[current.Name] || applied != nil && hasRenamedColumn(applied, current) {
			return fmt.Errorf("table %s or one of its columns has been renamed or replaced since the subscriber's position", publisher.DecodeText(current.Name.String()))
		}
	}
	return err
}

func hasRenamedColumn(before, after *schema.Table) bool {
	for _, earlier := range before.Columns {
		for _, later := range after.Columns {
			if (earlier.Number == later.Number) != (earlier.Name == later.Name) {
				return true
			}
		}
	}
	return false
}
