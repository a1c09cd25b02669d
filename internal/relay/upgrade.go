package relay

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/publisher"
	"pgfanout/internal/publisher/slot"
	"pgfanout/internal/relay/datastore"
	"pgfanout/internal/relay/hosts"
	"pgfanout/internal/relay/ingest"
	"pgfanout/internal/relay/majorupgrade"
)

// After a major upgrade of the publisher, one relay whose data ends at the old cluster's shutdown bootstraps again, but keeps its log and the
// slots. The claim selects that relay, and the others copy its data, as after any bootstrap.

// errUpgradeUnfinished is the cause of the stall between the shutdown and `upgrade-publisher finish`.
var errUpgradeUnfinished = errors.New("the publisher was shut down for a major upgrade; start the new cluster after pg_upgrade, and run `pgfanout upgrade-publisher finish`")

// savePreparation stores the record of `upgrade-publisher prepare`, which is needed while the publisher is down.
func (r *relay) savePreparation(context.Context) error {
	if primary := r.hosts.GetLastPrimary(); primary.Status.IsUpgradePrepared() && r.store.IsFollowing(primary) {
		return r.store.SavePreparation(primary.Status.GetIncarnation())
	}
	return nil
}

// removePreparation precedes a new change log, after which no prepared upgrade can be finished.
func (r *relay) removePreparation(ctx context.Context, primary hosts.Primary) error {
	if primary.Status.Preparation == nil {
		return nil
	}
	return r.hosts.UsePrimary(ctx, func(ctx context.Context, conn *pgx.Conn, _ hosts.Primary) error {
		return publisher.RemovePreparation(ctx, conn)
	})
}

// awaitsUpgrade reports whether the relay has seen no primary since the shutdown of a prepared upgrade.
func (r *relay) awaitsUpgrade() bool {
	shutdown, primary := r.store.GetShutdown(), r.hosts.GetLastPrimary()
	return shutdown.LSN != 0 && (primary.Host == nil || primary.Status.GetIncarnation() == shutdown.Incarnation)
}

// precedesUpgrade reports whether the relay has a log of a cluster that pg_upgrade has replaced by primary.
func (p *replicator) precedesUpgrade(primary hosts.Primary) bool {
	log := p.store.GetLog()
	return primary.Status.Upgrade != nil && log != nil && p.store.GetMetadata().History.GetTimeline() <= primary.Status.TimelineOffset
}

// upgradeData replaces data for which precedesUpgrade holds.
func (p *replicator) upgradeData(ctx context.Context, inspected inspection) error {
	primary, claim := inspected.primary, inspected.claim
	if p.store.GetShutdown() != primary.Status.Upgrade.Shutdown {
		p.unusableErr = fmt.Errorf("%w: its change log does not end at the shutdown that preceded pg_upgrade", datastore.ErrUnusable)
		return p.rebuildData(ctx, primary, claim)
	}
	if err := p.requireNoRunningClaimant(claim); err != nil {
		return err
	}
	// The relay that has completed a later claim either has its data, is about to store it, or has failed before that.
	if claim.IsComplete && claim.BootstrapID != p.store.GetMetadata().BootstrapID {
		var waitErr error
		for _, peer := range p.peers.Poll(ctx) {
			switch {
			case peer.CanSupplyData(claim.BootstrapID, primary.Status.GetIncarnation()):
				return p.clonePeer(ctx, primary, peer)
			case peer.Err != nil:
				waitErr = newUnreachablePeerError(peer)
			case !peer.Status.NeedsRebuild && (peer.Name == claim.Relay || peer.Status.BootstrapID == claim.BootstrapID):
				waitErr = fmt.Errorf("%w: relay %s is %s", errWaitingForPeer, peer.Name, peer.Status.State)
			}
		}
		if waitErr != nil {
			return waitErr
		}
	}
	if inspected.warning != nil {
		return inspected.warning
	}
	return p.bootstrapUpgrade(ctx, primary, claim)
}

func (p *replicator) bootstrapUpgrade(ctx context.Context, primary hosts.Primary, previous publisher.Claim) error {
	shutdown := primary.Status.Upgrade.Shutdown
	claim, err := p.claimBootstrap(ctx, previous, "")
	if err != nil {
		return err
	}
	p.logger.Info("loading the catalog of the upgraded publisher", "major_version", primary.Status.MajorVersion, "shutdown_lsn", shutdown.LSN)
	loaded, err := p.loadCatalog(ctx, primary)
	if err != nil {
		return err
	}
	evidence, err := majorupgrade.CollectEvidence(ctx, ingest.Options{Store: p.store, Primary: primary}, loaded)
	if errors.Is(err, majorupgrade.ErrMissingWAL) {
		p.logger.Warn("every table must be copied", "cause", err)
	} else if err != nil {
		return err
	}
	prologue, changedTables := majorupgrade.BuildPrologue(shutdown, p.store.GetLog().GetState(), loaded, evidence, pg.NewTimestamp(time.Now()))
	if err := p.loseSlotsBeyond(ctx, shutdown); err != nil {
		return err
	}
	if err := errors.Join(p.completeClaim(ctx, claim, ""), p.discardToastValues(primary, shutdown.LSN)); err != nil {
		return err
	}
	if err := p.store.Upgrade(primary, claim.BootstrapID, loaded, prologue); err != nil {
		return errors.Join(err, p.openStore())
	}
	if len(changedTables) > 0 {
		p.logger.Warn("tables may have changed before the upgrade was finished, so their subscribers copy them", "table_count", len(changedTables),
			"first_tables", changedTables[:min(len(changedTables), maxLoggedTableCount)])
	}
	return p.finishRebuild()
}

const maxLoggedTableCount = 20

// loseSlotsBeyond marks the slots as lost that have passed the shutdown. They have done so in the log of an earlier bootstrap, which no relay has any longer,
// and would skip the entry that requires the copies of the tables that have changed since. checkPosition finds the subscribers that are ahead of their slots.
func (p *replicator) loseSlotsBeyond(ctx context.Context, shutdown pg.Shutdown) error {
	const reason = "the only relay that had followed the upgraded publisher has lost its data"
	slots, err := p.slots.ReadSlots(ctx)
	for _, listed := range slots {
		if err != nil {
			break
		}
		_, err = p.slots.Update(ctx, listed.Name, func(current slot.Slot) (slot.Slot, error) {
			lsn := max(current.RestartLSN, current.ConfirmedLSN, current.FindSwitchEndLSN(math.MaxInt64))
			// A consumer can be ahead of its confirmed position, but not of its timeline.
			if current.IsRetainingLog() && (lsn > shutdown.LSN || current.Consumer.Timeline > shutdown.Incarnation.Timeline) {
				current = current.MarkLost(reason, shutdown.LSN)
			}
			return current, nil
		})
	}
	return err
}

// findUpgradeLSN returns the position up to which the relay's data is known to precede the WAL of primary, or 0.
func (p *replicator) findUpgradeLSN(primary hosts.Primary) pg.LSN {
	if upgrade := primary.Status.Upgrade; upgrade != nil && upgrade.Shutdown.Incarnation == p.store.GetMetadata().Incarnation {
		return upgrade.Shutdown.LSN
	}
	return 0
}
