package adopt

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publication"
	"pgfanout/internal/publisher"
)

// adoptBackup adopts a subscriber that was restored to the LSN of the options.
func (a *adopter) adoptBackup(ctx context.Context) error {
	isStored, err := a.isHandoverStored(ctx, a.describeSource())
	if err != nil {
		return err
	}
	if !isStored {
		planned, err := a.planBackupHandover(ctx)
		if err != nil {
			return a.dropUnusedSlot(ctx, err)
		}
		if err := a.storeHandover(ctx, planned, a.describeSource()); err != nil {
			return err
		}
	}
	return a.dropRestoredRelayTables(ctx)
}

var errPublishedAndRenamed = errors.New("was published and renamed")

// readSliceAtLSN returns the publisher's schema and the targets at lsn.
func (a *adopter) readSliceAtLSN(ctx context.Context, lsn pg.LSN) (*schema.State, []publication.Target, error) {
	states, err := a.Relays.ReadSubscription(ctx, a.Subscription, relayset.LogRange{StartLSN: lsn, EndLSN: lsn}, nil)
	if err != nil {
		return nil, nil, err
	}
	targets, err := (&published.Publisher{State: states.Start}).ResolveTargets(a.Subscription)
	return states.Start, targets, err
}

// resolveBackupTargets replaces the present targets by those at the LSN of the options, from which the applier follows the
// publisher's later DDL. It retains the tables that were published since, if the backup has them.
func (a *adopter) resolveBackupTargets(ctx context.Context) error {
	state, targets, err := a.readSliceAtLSN(ctx, a.LSN)
	if err == nil {
		err = a.checkTargets(ctx, targets)
	}
	if err != nil {
		return err
	}
	for _, present := range a.targets {
		if err := present.Check(); err != nil {
			return err
		}
		if slices.ContainsFunc(targets, func(earlier publication.Target) bool { return earlier.Table.OID == present.Table.OID }) {
			continue
		}
		// The applier would create it beside the backup's table.
		if earlier, exists := state.Relations.Find(present.Table.OID); exists && earlier.Table.Name != present.Table.Name {
			return fmt.Errorf("table %s %w after %s; give the subscriber's tables the publisher's present names, and run `pgfanout resync %s`",
				present.Table.Name, errPublishedAndRenamed, a.LSN, a.Subscription.Name)
		}
		if oid, _, err := published.FindSubscriberTable(ctx, a.Store.Conn, present.Table.Name); oid == present.Table.OID {
			targets = append(targets, present)
		} else if err != nil && !errors.Is(err, published.ErrNoTable) {
			return err
		}
	}
	a.targets = targets
	return nil
}

func (a *adopter) planBackupHandover(ctx context.Context) (*handover, error) {
	if err := errors.Join(a.Store.RequireUnpromoted(ctx), a.requireOnlyWriter(ctx)); err != nil {
		return nil, err
	}
	currentLSN, err := published.ReadCurrentLSN(ctx, a.publisher.Conn)
	if err != nil {
		return nil, err
	}
	if a.LSN == 0 || a.LSN > currentLSN {
		return nil, fmt.Errorf("--lsn %s is not a position of the publisher, whose WAL ends at %s", a.LSN, currentLSN)
	}
	adoption, err := a.waitForSlot(ctx, a.LSN)
	if err != nil {
		return nil, err
	}
	if err := a.requireRowsAtLSN(ctx, adoption); err != nil {
		return nil, err
	}
	if err := a.rollBackRestoredPrepares(ctx, adoption); err != nil {
		return nil, err
	}
	planned, err := a.buildHandover(ctx, adoption, nil)
	if err != nil {
		return nil, err
	}
	for _, target := range a.targets {
		if slices.Contains(a.changedTables, a.publisher.DecodeText(target.Table.Name.String())) {
			planned.state.AddPendingCopy(entry.PendingCopy{Table: target.Table.Name, Mode: entry.CopyModeWiden})
		}
	}
	return planned, nil
}

// rollBackRestoredPrepares ends the transactions that recovery left prepared, which have the publisher's XID and time.
// They include the changes outside the slice, so the applier prepares them again from the change log.
func (a *adopter) rollBackRestoredPrepares(ctx context.Context, adoption protocol.Adoption) error {
	xidsByGID, err := a.readLocalXIDs(ctx, "")
	if err != nil {
		return err
	}
	times, err := publisher.ReadPrepareTimes(ctx, a.Store.Conn)
	if err != nil {
		return err
	}
	for gid, xid := range xidsByGID {
		if !slices.ContainsFunc(adoption.Unresolved, func(prepare protocol.UnresolvedPrepare) bool { return prepare.XID == xid && times[prepare.Time] }) {
			return fmt.Errorf("transaction %q is prepared on the subscriber, but was not on the publisher at %s; check --lsn", gid, a.LSN)
		}
	}
	for _, gid := range slices.Sorted(maps.Keys(xidsByGID)) {
		if _, err := a.Store.Conn.Exec(ctx, "ROLLBACK PREPARED "+pg.QuoteLiteral(gid)); err != nil {
			return err
		}
		a.resentGIDs = append(a.resentGIDs, a.publisher.DecodeText(gid))
	}
	return nil
}

// dropRestoredRelayTables drops the copy of the relays' tables that a backup of the publisher includes.
func (a *adopter) dropRestoredRelayTables(ctx context.Context) error {
	if hasTables, err := publisher.HasTables(ctx, a.Store.Conn); !hasTables {
		return err
	}
	restored, err := publisher.ReadClaim(ctx, a.Store.Conn)
	if err != nil {
		return err
	}
	original, err := publisher.ReadClaim(ctx, a.publisher.Conn)
	if err != nil || restored.BootstrapID != original.BootstrapID {
		return err
	}
	return publisher.DropTables(ctx, a.Store.Conn)
}
