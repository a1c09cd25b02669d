package adopt

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
	"pgfanout/internal/publisher"
	"pgfanout/internal/publisher/builtin"
)

func (a *adopter) readSource(ctx context.Context) (*builtin.Subscription, error) {
	name, err := datum.FromUTF8(a.publisher.State.Database.Encoding, a.BuiltInName)
	if err != nil {
		return nil, err
	}
	return builtin.ReadSubscription(ctx, a.Store.Conn, string(name))
}

func (a *adopter) adoptBuiltIn(ctx context.Context) error {
	source, err := a.readSource(ctx)
	if errors.Is(err, builtin.ErrNoSubscription) && a.State.Generation != 0 {
		if _, err := a.isHandoverStored(ctx, a.describeSource()); err != nil {
			return err
		}
		return builtin.DropPlaceholders(ctx, a.Store.Conn)
	} else if err != nil {
		return err
	}
	identity, err := a.identifySource(ctx, source)
	if err != nil {
		return err
	}
	isStored, err := a.isHandoverStored(ctx, identity)
	if err != nil {
		return err
	}
	if !isStored {
		if err := a.takeOver(ctx, source); err != nil {
			return err
		}
	}
	if err := a.dropSource(ctx, source); err != nil {
		return fmt.Errorf("the subscriber is adopted, but its disabled built-in subscription remains; do not enable it, and run the command again: %w", err)
	}
	return builtin.DropPlaceholders(ctx, a.Store.Conn)
}

// readDisabledPosition returns the position of a disabled built-in subscription, as after an interrupted run, or else 0.
// adoptBuiltIn reports any error.
func (a *adopter) readDisabledPosition(ctx context.Context) pg.LSN {
	source, err := a.readSource(ctx)
	if err != nil || source.IsEnabled {
		return 0
	}
	position, err := a.readPosition(ctx, source)
	if err != nil {
		return 0
	}
	return position.GetLSN()
}

// removeLaterTargets leaves to the applier the tables that are known to enter the slice after the LSN of the options.
// A disabled subscription cannot subscribe to them.
func (a *adopter) removeLaterTargets(ctx context.Context) {
	if a.LSN == 0 {
		return
	}
	if _, targets, err := a.readSliceAtLSN(ctx, a.LSN); err == nil {
		a.targets = slices.DeleteFunc(a.targets, func(present publication.Target) bool {
			return !slices.ContainsFunc(targets, func(earlier publication.Target) bool {
				return earlier.Table.OID == present.Table.OID || earlier.Table.Name == present.Table.Name
			})
		})
	}
}

// identifySource returns a text that differs for another subscription of that name, and once this one has applied a transaction.
func (a *adopter) identifySource(ctx context.Context, source *builtin.Subscription) (string, error) {
	if err := checkOptions(source); err != nil {
		return "", err
	}
	position, err := source.ReadLocalPosition(ctx, a.Store.Conn)
	return fmt.Sprintf("%s (OID %d at %s)", a.describeSource(), source.OID, position.AppliedLSN), err
}

func (a *adopter) takeOver(ctx context.Context, source *builtin.Subscription) error {
	if err := a.checkSource(ctx, source); err != nil {
		return err
	}
	if err := a.requireOnlyWriter(ctx); err != nil {
		return err
	}
	position, err := a.waitForOwnSlot(ctx, source)
	if err != nil {
		return err
	}
	a.wasStreaming = position.IsStreaming
	if err := a.waitForCoverage(ctx, source); err != nil {
		return a.dropUnusedSlot(ctx, err)
	}
	if a.wasStreaming {
		_ = a.compareBesideSource(ctx, source) // stopSource compares the tables that it has not reached
	}
	planned, err := a.stopSource(ctx, source)
	if err != nil {
		return a.dropUnusedSlot(ctx, errors.Join(err, a.restoreSource(context.WithoutCancel(ctx), source)))
	}
	// The outcome of a failed commit is unknown, so the subscription stays disabled.
	identity, err := a.identifySource(ctx, source)
	if err == nil {
		err = a.storeHandover(ctx, planned, identity)
	}
	if err != nil {
		return fmt.Errorf("built-in subscription %q is disabled; run the command again: %w", source.Name, err)
	}
	return nil
}

// checkSource refuses a subscription whose rows may differ from the slice, or that the publisher needs.
func (a *adopter) checkSource(ctx context.Context, source *builtin.Subscription) error {
	expected, err := publication.EncodeNames(a.publisher.State, a.Subscription.Publications)
	if err != nil {
		return err
	}
	if !slices.Equal(slices.Sorted(slices.Values(source.Publications)), slices.Sorted(slices.Values(expected))) {
		return fmt.Errorf("built-in subscription %q has the publications %q, but the configuration has %q", source.Name, source.Publications, expected)
	}
	if err := checkOptions(source); err != nil {
		return err
	}
	if isRequired, err := publisher.IsRequiredStandby(ctx, a.publisher.Conn, source.SlotName); err != nil {
		return err
	} else if isRequired {
		return fmt.Errorf("built-in subscription %q is a synchronous standby without which the publisher cannot commit, and pgfanout is asynchronous; "+
			"remove it from the publisher's synchronous_standby_names, or add another standby", source.Name)
	}
	var names []schema.TableName
	for _, target := range a.targets {
		if names = append(names, target.Table.Name); target.IsPartitioned && a.Subscription.RemovedPartitions == "" {
			return fmt.Errorf(`table %s is published through its partition root, and built-in replication kept the rows of removed partitions; `+
				`set removed_partitions to "keep" or "delete" in the [[subscription]] table`, target.Table.Name)
		}
	}
	return a.requireSubscribed(ctx, source, names)
}

// requireSubscribed refuses a table whose changes the subscription discards.
func (a *adopter) requireSubscribed(ctx context.Context, source *builtin.Subscription, names []schema.TableName) error {
	tables, err := source.ListTables(ctx, a.Store.Conn)
	if err != nil {
		return err
	}
	firstStep := ""
	if !source.IsEnabled {
		firstStep = "nothing is adopted yet, so enable the subscription and "
	}
	for _, name := range names {
		switch isReady, isSubscribed := tables[name]; {
		case !isSubscribed:
			return fmt.Errorf("table %s is published but not subscribed; %srun ALTER SUBSCRIPTION %s REFRESH PUBLICATION", name, firstStep, pg.QuoteIdentifier(source.Name))
		case !isReady:
			return fmt.Errorf("table %s is not ready in built-in subscription %q; %swait until its copy has finished", name, source.Name, firstStep)
		}
	}
	return nil
}

func checkOptions(source *builtin.Subscription) error {
	alterSQL := "ALTER SUBSCRIPTION " + pg.QuoteIdentifier(source.Name)
	switch {
	case !source.IsOwned:
		return fmt.Errorf("the subscriber's role does not own built-in subscription %q; run this command with the owner's or a superuser's dsn", source.Name)
	case !source.CanReadPosition:
		return errors.New("permission denied for function pg_replication_origin_progress; " +
			"run GRANT EXECUTE ON FUNCTION pg_replication_origin_progress TO the subscriber's role, or run this command with a superuser's dsn")
	case source.OmitsForeignChanges:
		return fmt.Errorf("built-in subscription %q has origin = none, but pgfanout also delivers the changes that the publisher receives by replication; "+
			"if that is intended, run %s SET (origin = any), adopt it, and add the omitted rows with `pgfanout repair`", source.Name, alterSQL)
	case source.HasPendingSkip:
		return fmt.Errorf("built-in subscription %q has yet to skip a transaction; let it pass that, or run %s SKIP (lsn = NONE)", source.Name, alterSQL)
	}
	return nil
}

// waitForCoverage returns when the slot retains all that a handover at the current position needs. The
// position only grows, so that remains true.
func (a *adopter) waitForCoverage(ctx context.Context, source *builtin.Subscription) error {
	adoption, err := a.waitForSlot(ctx, 0)
	if err != nil {
		return err
	}
	a.logStartLSN = adoption.Position.LSN
	task.Poll(ctx, retryInterval, a.Timeout, func() bool {
		var position builtin.Position
		position, err = a.readPosition(ctx, source)
		if err != nil {
			return true
		}
		_, err = a.waitForSlot(ctx, position.GetLSN())
		return err == nil || !source.IsEnabled
	})
	return err
}

// readPosition also commits on the publisher, so that the change log of an idle one passes the position.
func (a *adopter) readPosition(ctx context.Context, source *builtin.Subscription) (builtin.Position, error) {
	position, err := source.ReadPosition(ctx, a.Store.Conn, a.publisher.Conn)
	if err == nil {
		_, err = published.ReadCurrentLSN(ctx, a.publisher.Conn)
	}
	return position, err
}

func (a *adopter) stopWorkers(ctx context.Context, source *builtin.Subscription) error {
	ctx, cancel := context.WithTimeout(ctx, a.Timeout)
	defer cancel()
	if err := source.StopWorkers(ctx, a.Store.Conn); err != nil {
		return fmt.Errorf("stop built-in subscription %q: %w", source.Name, err)
	}
	return nil
}

func (a *adopter) stopSource(ctx context.Context, source *builtin.Subscription) (*handover, error) {
	if err := a.stopWorkers(ctx, source); err != nil {
		return nil, err
	}
	if err := a.checkSource(ctx, source); err != nil {
		return nil, err
	}
	position, err := a.waitForOwnSlot(ctx, source)
	if err != nil {
		return nil, err
	}
	adoption, err := a.waitForSlot(ctx, position.GetLSN())
	if err != nil {
		return nil, err
	}
	if err := a.refuseEarlyDDL(ctx, adoption.Position.LSN); err != nil {
		return nil, err
	}
	if !a.isPositionProven(ctx, position) {
		if err := a.requireEqualRows(ctx, source, adoption); err != nil {
			return nil, err
		}
	} else if len(a.isTableEqual) < len(a.targets) {
		_, _ = a.compareAtPosition(ctx, adoption) // a table that it has not reached stays protected
	}
	xidsBySuffix, err := a.readLocalXIDs(ctx, source.GetGIDPrefix())
	if err != nil {
		return nil, err
	}
	localXIDs := map[pg.XID]pg.XID{}
	for suffix, localXID := range xidsBySuffix {
		if publisherXID, err := strconv.ParseUint(suffix, 10, 32); err == nil {
			localXIDs[pg.XID(publisherXID)] = localXID
		}
	}
	planned, err := a.buildHandover(ctx, adoption, localXIDs)
	if err != nil {
		return nil, err
	}
	// A table may have been published since the command began. A change of one that the subscriber lacks would have stopped the worker.
	return planned, a.requireSubscribed(ctx, source, slices.DeleteFunc(slices.Clone(planned.tables), func(name schema.TableName) bool {
		_, _, err := published.FindSubscriberTable(ctx, a.Store.Conn, name)
		return errors.Is(err, published.ErrNoTable)
	}))
}

// restoreSource opens a new connection, because a cancellation closes the one in use.
func (a *adopter) restoreSource(ctx context.Context, source *builtin.Subscription) error {
	conn, err := a.publisher.ConnectSubscriber(ctx, a.Subscription)
	if err != nil {
		return err
	}
	defer sqlconn.Close(conn)
	return source.RestoreWorkers(ctx, conn)
}
