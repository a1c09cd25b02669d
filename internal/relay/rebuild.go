package relay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/decode"
	"pgfanout/internal/decode/catalog"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/archive"
	"pgfanout/internal/relay/datastore"
	"pgfanout/internal/relay/hosts"
	"pgfanout/internal/relay/ingest"
	"pgfanout/internal/relay/peers"
	"pgfanout/internal/relay/transfer"
)

var errWaitingForPeer = errors.New("waiting for another relay")

// repairRetryInterval separates the copies from a peer that has a damaged checkpoint. Each disconnects the appliers.
const repairRetryInterval = time.Minute

// rebuildData replaces data that cannot continue. It copies a peer's if it can. It bootstraps only if no relay has
// ever completed a bootstrap, or if every peer states that it cannot continue either and no slot retains log.
func (p *replicator) rebuildData(ctx context.Context, primary hosts.Primary, claim publisher.Claim) error {
	if err := p.requireNoRunningClaimant(claim); err != nil {
		return err
	}
	// An incomplete claim has lost the slots, unless it continues the log after a major upgrade.
	if !claim.IsComplete && (primary.Status.Upgrade == nil || p.requireNoRetainingSlot(ctx, nil) == nil) {
		return p.bootstrapData(ctx, primary, claim)
	}
	var waitErr error
	var source *peers.Peer
	polled := p.peers.Poll(ctx)
	for _, candidate := range polled {
		switch {
		case candidate.Err != nil:
			waitErr = newUnreachablePeerError(candidate)
		case candidate.CanSupplyData(claim.BootstrapID, primary.Status.GetIncarnation()):
			if source == nil || candidate.Status.FloorLSN < source.Status.FloorLSN {
				source = &candidate
			}
		case candidate.Status.GetDataPath() == "":
			waitErr = fmt.Errorf("%w: relay %s is of a later release (protocol %s); upgrade this relay", errWaitingForPeer, candidate.Name, candidate.Status.Protocol)
		case !candidate.Status.NeedsRebuild:
			waitErr = fmt.Errorf("%w: relay %s is %s", errWaitingForPeer, candidate.Name, candidate.Status.State)
		}
	}
	if source != nil {
		return p.clonePeer(ctx, primary, *source)
	}
	if err := errors.Join(waitErr, p.requireNoUnknownRelay(ctx, polled), p.requireNoOtherDeployment(ctx, claim)); err != nil {
		return p.addArchiveFailure(err)
	}
	if err := p.requireNoRetainingSlot(ctx, polled); err != nil {
		return err
	}
	return p.bootstrapData(ctx, primary, claim)
}

func (p *replicator) requireNoRunningClaimant(claim publisher.Claim) error {
	if !claim.IsComplete && claim.IsRelayRunning && claim.Relay != p.name {
		return fmt.Errorf("%w: relay %s is loading the catalog", errWaitingForPeer, claim.Relay)
	}
	return nil
}

func newUnreachablePeerError(peer peers.Peer) error {
	return fmt.Errorf("%w, whose data it needs: %w; if that relay is gone, remove it from the configuration", errWaitingForPeer, peer.Err)
}

// addArchiveFailure keeps a failure of the archive visible beside another cause of waiting.
func (p *replicator) addArchiveFailure(err error) error {
	if errors.Is(p.unusableErr, archive.ErrUnavailable) {
		return fmt.Errorf("%w; it is also %s", p.unusableErr, err.Error())
	}
	return err
}

// requireNoUnknownRelay prevents a relay with an incomplete configuration from losing the slots that
// another relay serves. It compares with polled, because the configuration may have changed since.
func (p *replicator) requireNoUnknownRelay(ctx context.Context, polled []peers.Peer) error {
	return p.hosts.UsePrimary(ctx, func(ctx context.Context, conn *pgx.Conn, _ hosts.Primary) error {
		names, err := publisher.ListRelays(ctx, conn, true)
		for _, name := range names {
			if name != p.name && !slices.ContainsFunc(polled, func(known peers.Peer) bool { return known.Name == name }) {
				return fmt.Errorf("%w: relay %s uses this database, but is not in the configuration; add it there or stop it", errWaitingForPeer, name)
			}
		}
		return err
	})
}

// requireNoOtherDeployment prevents a relay that has never had the claimed bootstrap's data from losing the
// slots of another configuration, whose relay may have the same name or be stopped.
func (p *replicator) requireNoOtherDeployment(ctx context.Context, claim publisher.Claim) error {
	if claim.BootstrapID == p.store.GetMetadata().BootstrapID {
		return nil
	}
	const remedy = "use one configuration for all relays and subscriptions of a database"
	err := p.hosts.UsePrimary(ctx, func(ctx context.Context, conn *pgx.Conn, primary hosts.Primary) error {
		count, err := publisher.CountRelayProcesses(ctx, conn, p.name)
		if count > p.hosts.CountAddresses(primary) {
			return fmt.Errorf("%w: another relay named %s uses this database; %s", errWaitingForPeer, p.name, remedy)
		}
		return err
	})
	if err != nil {
		return err
	}
	slots, err := p.slots.ReadSlots(ctx)
	for _, current := range slots {
		if !current.IsConfigured(p.config.getConfig()) && current.IsRetainingLog() {
			return fmt.Errorf("%w: a new change log would lose slot %q, which is not in the configuration; %s, or run `pgfanout drop %[2]s`", errWaitingForPeer, current.Name, remedy)
		}
	}
	return err
}

// finishRebuild opens the new data.
func (p *replicator) finishRebuild() error {
	p.statistics.Store(&decode.Statistics{})
	p.unusableErr = nil
	p.archive.Reset()
	p.health.corruption.Store(nil)
	return p.openStore()
}

// clearData is datastore.Store.Clear for the whole data directory.
func (p *replicator) clearData(primary hosts.Primary, bootstrapID int64) error {
	if err := p.discardToastValues(primary, p.findUpgradeLSN(primary)); err != nil {
		return err
	}
	return p.store.Clear(primary, bootstrapID)
}

func (p *replicator) bootstrapData(ctx context.Context, primary hosts.Primary, previous publisher.Claim) error {
	claim, err := p.claimBootstrap(ctx, previous, p.describeLoss())
	if err != nil {
		return err
	}
	if previous.IsComplete {
		p.logger.Warn("no relay can continue, and no slot retains the change log", "reason", p.unusableErr)
	}
	if err := p.removePreparation(ctx, primary); err != nil {
		return err
	}
	p.logger.Info("loading the publisher's catalog")
	if err := p.clearData(primary, claim.BootstrapID); err != nil {
		return err
	}
	loaded, err := p.loadCatalog(ctx, primary)
	if err != nil {
		return err
	}
	if err := p.completeClaim(ctx, claim, p.describeLoss()); err != nil {
		return err
	}
	// The log holds every transaction that the bootstrap's snapshot lacks, so its start is the oldest active LSN.
	bound := datastore.OldestActiveBound{LSN: loaded.StartLSN, EndedLSN: loaded.ConsistentLSN}
	if err := errors.Join(p.store.SaveOldestActiveLSN(primary.Status.GetIncarnation(), bound), p.store.Create(loaded)); err != nil {
		return err
	}
	return p.finishRebuild()
}

// claimBootstrap and completeClaim take the lostReason of publisher.ReplaceClaim.
func (p *replicator) claimBootstrap(ctx context.Context, previous publisher.Claim, lostReason string) (publisher.Claim, error) {
	claim := publisher.Claim{BootstrapID: 1 + rand.Int64N(math.MaxInt64), Relay: p.name}
	if err := p.replaceClaim(ctx, previous, claim, lostReason); err != nil {
		return claim, err
	}
	p.health.setState(protocol.RelayBootstrapping, nil, nil)
	return claim, nil
}

func (p *replicator) completeClaim(ctx context.Context, claim publisher.Claim, lostReason string) error {
	completed := claim
	completed.IsComplete = true
	return p.replaceClaim(ctx, claim, completed, lostReason)
}

func (p *replicator) replaceClaim(ctx context.Context, previous, next publisher.Claim, lostReason string) error {
	return p.hosts.UsePrimary(ctx, func(ctx context.Context, conn *pgx.Conn, _ hosts.Primary) error {
		if err := publisher.RegisterRelay(ctx, conn, p.name); err != nil {
			return err
		}
		return publisher.ReplaceClaim(ctx, conn, previous, next, lostReason)
	})
}

func (p *replicator) loadCatalog(ctx context.Context, primary hosts.Primary) (*catalog.Bootstrap, error) {
	ctx, stop := p.watchPrimary(ctx, primary, func() error { return nil })
	defer stop()
	startLSN, err := p.hosts.ReserveSlot(ctx, primary, true)
	if err != nil {
		return nil, err
	}
	conn, err := primary.Host.Connect(ctx, nil)
	if err != nil {
		return nil, err
	}
	defer sqlconn.Close(conn)
	loaded, err := catalog.Load(ctx, conn, startLSN, slog.New(bootstrapLogHandler{Handler: p.logger.Handler(), health: &p.health}))
	if err != nil {
		return nil, err
	}
	loaded.SystemID, loaded.Renumbering = primary.Status.SystemID, primary.Status.Renumbering
	loaded.Timeline = primary.History.FindTimeline(startLSN) // the latest checkpoint may precede a promotion
	return loaded, nil
}

func (p *replicator) clonePeer(ctx context.Context, primary hosts.Primary, source peers.Peer) error {
	// The relay's own physical slot must retain the WAL from the copied checkpoint.
	restartLSN, err := p.hosts.ReserveSlot(ctx, primary, false)
	if err != nil {
		return err
	}
	if source.Status.CheckpointLSN < restartLSN {
		return fmt.Errorf("%w: relay %s has no checkpoint at or after %s yet", errWaitingForPeer, source.Name, restartLSN)
	}
	p.health.setState(protocol.RelayRebuilding, p.unusableErr, p.unusableErr)
	p.logger.Info("copying the data of a peer", "peer", source.Name, "log_size", source.Status.LogSize, "reason", p.unusableErr)
	// Data of this bootstrap and history stays until the copy is complete, in case the peer fails.
	if p.store.GetMetadata().BootstrapID != source.Status.BootstrapID || !p.store.IsFollowing(primary) {
		if err := p.clearData(primary, source.Status.BootstrapID); err != nil {
			return err
		}
	}
	if err := p.store.AddFormerPrimaries(primary, source.Status.FormerPrimaries); err != nil {
		return err
	}
	openBody := func(ctx context.Context) (io.ReadCloser, error) { return source.OpenData(ctx, p.getMaxLogSize()) }
	if err := p.store.Fetch(ctx, transfer.Request{OpenBody: openBody, RequiredLSN: p.getRequiredLSN()}); err != nil {
		return errors.Join(fmt.Errorf("copy the data of relay %s: %w", source.Name, err), p.openStore())
	}
	p.logger.Info("copied the data of a peer", "peer", source.Name)
	if err := p.finishRebuild(); err != nil {
		return err
	}
	return p.hosts.UsePrimary(ctx, func(ctx context.Context, conn *pgx.Conn, current hosts.Primary) error {
		lsn, err := publisher.ReadInsertLSN(ctx, conn)
		if err != nil {
			return err
		}
		return p.store.SaveOldestActiveLSN(current.Status.GetIncarnation(), datastore.OldestActiveBound{LSN: source.Status.OldestActiveLSN, EndedLSN: lsn})
	})
}

// getRequiredLSN returns the oldest position that any slot needs.
func (p *replicator) getRequiredLSN() pg.LSN {
	requiredLSN := pg.LSN(math.MaxUint64)
	for _, current := range p.slots.ListSlots() {
		if current.IsRetainingLog() {
			requiredLSN = min(requiredLSN, current.RestartLSN)
		}
	}
	return requiredLSN
}

// selectRepairSources returns the candidates that have all of the log that the slots need from this relay.
func (p *replicator) selectRepairSources(candidates []peers.Peer, primary hosts.Primary) []peers.Peer {
	requiredLSN := max(p.getRequiredLSN(), p.getRelayStatus().FloorLSN)
	return slices.DeleteFunc(slices.Clone(candidates), func(candidate peers.Peer) bool {
		return !candidate.CanSupplyData(p.store.GetMetadata().BootstrapID, primary.Status.GetIncarnation()) || candidate.Status.FloorLSN > requiredLSN
	})
}

// canRepairLog reports whether the log is corrupt and a peer can replace it. Until then the log stays whole,
// because only the streams that read the damaged part fail.
func (p *replicator) canRepairLog(primary hosts.Primary) bool {
	corruption := p.health.corruption.Load()
	if corruption == nil || corruption.NextLSN != 0 && corruption.NextLSN <= p.getRelayStatus().FloorLSN {
		return false
	}
	if next := p.nextRepairAt.Load(); next != nil && time.Now().Before(*next) {
		return false
	}
	return len(p.selectRepairSources(p.peers.ListPeers(), primary)) > 0
}

// repairLog replaces a log that has a corrupt segment with a peer's. If each such copy fails it deletes
// the log up to that segment; retention then finds the slots that no relay can serve.
func (p *replicator) repairLog(ctx context.Context, primary hosts.Primary) error {
	sources := p.selectRepairSources(p.peers.Poll(ctx), primary)
	if len(sources) == 0 {
		return fmt.Errorf("%w, from which to repair the change log", errWaitingForPeer)
	}
	corruption := p.health.corruption.Swap(nil)
	p.logger.Error("the change log is corrupt", "error", corruption)
	for _, candidate := range sources {
		err := p.clonePeer(ctx, primary, candidate)
		if errors.Is(err, errWaitingForPeer) {
			p.health.corruption.Store(corruption)
		}
		// The peer's log may be intact, and its damaged spill file ends with its transactions.
		if errors.Is(err, decode.ErrCorrupt) && !ingest.IsStoreError(err) {
			p.health.corruption.Store(corruption)
			p.nextRepairAt.Store(new(time.Now().Add(repairRetryInterval)))
			return err
		}
		if err == nil || ingest.IsStoreError(err) || errors.Is(err, errWaitingForPeer) {
			return err
		}
		p.logger.Warn("cannot repair the change log", "error", err)
	}
	return p.store.GetLog().DeleteBefore(corruption.NextLSN)
}
