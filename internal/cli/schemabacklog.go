package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"pgfanout/internal/apply/admin"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/cli/schemadiff"
	"pgfanout/internal/cli/status"
	"pgfanout/internal/config"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/logreader"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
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
	b := schemaBacklog{collector: collector, subscription: new(*subscription), timeout: timeout}
	// The backlog has the slot's publications, also if the file has others.
	collector.IgnoresPublications = true
	if publications := collector.ReadSlotPublications(ctx, subscription.Name); publications != nil {
		b.subscription.Publications = publications
	}
	applied, backlogErr := b.waitForBacklog(ctx)
	result, err := compareSchema(ctx, cfg, subscription)
	if err != nil || len(result.Differences) == 0 {
		return result, err
	}
	if backlogErr == nil {
		backlogErr = b.requireSameNames(ctx, applied)
	}
	if backlogErr == nil { // a constraint may be newer than the first wait
		applied, backlogErr = b.waitForBacklog(ctx)
	}
	if backlogErr == nil {
		backlogErr = b.requireNoRestriction(ctx, applied)
	}
	if backlogErr != nil {
		return nil, fmt.Errorf("the schema differs, but the SQL must not precede the subscriber's pending transactions; "+
			"follow `pgfanout status` if it is stopped, and run the command again after `pgfanout wait %s`: %w", subscription.Name, backlogErr)
	}
	if applied != nil && applied.backlog != (relayset.LogRange{}) {
		result.DeferViolatedConstraints()
	}
	return result, nil
}

// appliedSchema is the publisher's schema at the subscriber's position.
type appliedSchema struct {
	state   *schema.State
	backlog relayset.LogRange // empty unless the subscription is stopped or copying
}

// waitForBacklog returns nil if no change will continue from the subscriber's position. It awaits
// neither a copy nor a stopped subscription, which may need the SQL to resume.
func (b schemaBacklog) waitForBacklog(ctx context.Context) (*appliedSchema, error) {
	progress, err := admin.ReadProgress(ctx, b.subscription)
	if failure.HasCode(err, failure.CodePromoted) {
		return nil, nil
	} else if err != nil || progress.Generation == 0 {
		return nil, err
	}
	lsn, err := readCurrentLSN(ctx, b.collector.Config)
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
	if progress, err = admin.ReadProgress(ctx, b.subscription); err != nil || state == protocol.StateLost {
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
	applied := &appliedSchema{state: states.Start}
	if state != protocol.StateStreaming && state != protocol.StateDisconnected {
		applied.backlog = relayset.LogRange{StartLSN: progress.AppliedLSN, EndLSN: lsn}
	}
	return applied, nil
}

func (b schemaBacklog) readCurrentSlice(ctx context.Context) (sliceSchema, error) {
	publisher, err := published.OpenPublisher(ctx, b.collector.Config)
	if err != nil {
		return sliceSchema{}, err
	}
	defer publisher.Close(ctx)
	targets, err := publisher.ResolveTargets(b.subscription)
	return sliceSchema{state: publisher.State, targets: targets}, err
}

// requireSameNames fails if the publisher has renamed or replaced an object of the applied slice.
func (b schemaBacklog) requireSameNames(ctx context.Context, applied *appliedSchema) error {
	if applied == nil {
		return nil
	}
	current, err := b.readCurrentSlice(ctx)
	if err != nil {
		return err
	}
	targets, _ := (&published.Publisher{State: applied.state}).ResolveTargets(b.subscription) // a publication may be missing there
	if description := (sliceSchema{state: applied.state, targets: targets}).findRename(current); description != "" {
		return newPendingDDLError(current.state, description)
	}
	return nil
}

var errAllTablesFound = errors.New("the first version of every table and column is known")

// requireNoRestriction fails if the publisher's definition of a table may reject the rows of the backlog. It compares
// that with the definition at the subscriber's position, or at the later creation of the table or a column.
func (b schemaBacklog) requireNoRestriction(ctx context.Context, applied *appliedSchema) error {
	if applied == nil || applied.backlog == (relayset.LogRange{}) {
		return nil
	}
	current, err := b.readCurrentSlice(ctx)
	if err != nil {
		return err
	}
	unchecked := current.listRelations(false)
	for _, after := range unchecked {
		if _, exists := applied.state.Relations.Find(after.Table.OID); !exists && after.Parent != 0 && hasChangedSibling(applied.state, current.state, after.Parent) {
			return newPendingDDLError(current.state, fmt.Sprintf("table %s may have taken the range of another partition", after.Table.Name))
		}
	}
	var lastState *schema.State
	checkState := func(state *schema.State) error {
		if state == lastState {
			return nil
		}
		var absent []schema.Relation
		for _, after := range unchecked {
			if before, exists := state.Relations.Find(after.Table.OID); !exists {
				absent = append(absent, after)
			} else if restriction := findRestriction(before, after); restriction != "" {
				return newPendingDDLError(state, fmt.Sprintf("table %s %s", after.Table.Name, restriction))
			} else if hasNewColumn(before.Table, after.Table) {
				// The applier would add it with the publisher's values, whereas the script's default would fill the earlier rows.
				if b.subscription.SchemaChanges != config.SchemaChangesNone {
					return newPendingDDLError(state, fmt.Sprintf("table %s has got a column", after.Table.Name))
				}
				absent = append(absent, after)
			}
		}
		if lastState, unchecked = state, absent; len(unchecked) == 0 {
			return errAllTablesFound
		}
		return nil
	}
	if err = checkState(applied.state); err == nil {
		b.collector.Relays.WaitForLog(ctx, applied.backlog.EndLSN, cmp.Or(b.timeout, time.Minute))
		err = b.collector.Relays.ReadLog(ctx, applied.backlog, func(reader *logreader.Reader, _ entry.Message) error { return checkState(reader.State) })
	}
	if errors.Is(err, errAllTablesFound) {
		return nil
	}
	return err // a table that is still unchecked is newer than the script
}

func newPendingDDLError(state *schema.State, description string) error {
	return errors.New(datum.DecodeText(state, description) + " since the subscriber's position")
}
