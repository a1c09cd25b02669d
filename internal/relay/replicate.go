package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/decode"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher"
	"pgfanout/internal/publisher/builtin"
	"pgfanout/internal/relay/archive"
	"pgfanout/internal/relay/datastore"
	"pgfanout/internal/relay/hosts"
	"pgfanout/internal/relay/ingest"
)

const (
	// The delay after a failed attempt doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
	// firstContactDelay replaces that delay until every host has been polled once.
	firstContactDelay = 2 * time.Millisecond
	// reopenInterval is the least time between two attempts to open the store. Each attempt
	// disconnects the appliers, so it must be rare while a failure persists.
	reopenInterval = 3 * time.Second
	// minAvailableSpace is the free space without which ingestion does not resume after a full disk.
	minAvailableSpace = 1 << 20
	// inspectionTimeout limits the connection that precedes an attempt. Its queries have that, and the time of inspectionRoundTripCount round trips.
	inspectionTimeout        = 5 * time.Second
	inspectionRoundTripCount = 50
	// maxRoundTripTime bounds that term if a paused server delays the measurement.
	maxRoundTripTime = 500 * time.Millisecond
	// interruptInterval is the interval at which ingestion checks for a reason to stop.
	interruptInterval = 100 * time.Millisecond
)

// replicator keeps WAL flowing into the log. It is the only goroutine that opens and closes the store.
type replicator struct {
	*relay
	storeErr error // why the store must be opened again, or nil
	openedAt time.Time
	// syncUntilLSN is the obsoleteLSN for which reopenStore has last discarded the log's end on a full disk.
	syncUntilLSN pg.LSN
	archive      *archive.Archive // nil without restore_command
	// unusableErr is why the data must be rebuilt, or nil. Each attempt tests again whether WAL is missing.
	unusableErr  error
	nextRepairAt atomic.Pointer[time.Time] // see repairRetryInterval
}

// newReplicator opens the store, so that appliers are served before the publisher is reached.
func newReplicator(r *relay) *replicator {
	p := &replicator{relay: r}
	p.archive = archive.New(archive.Options{
		Command: archive.Command(r.settings.RestoreCommand), TrustedLSN: r.settings.TrustedArchiveLSN, Directory: r.getArchiveDirectory(), Logger: r.logger,
		OnProgress: func(activity string) { r.health.setState(protocol.RelayRestoring, errors.New(activity), nil) },
	})
	p.recordError(p.openStore())
	return p
}

func (p *replicator) run(ctx context.Context) {
	failures := task.NewFailureLog(p.logger, "receive WAL")
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		startedAt := time.Now()
		err := p.attemptReplication(ctx)
		if ctx.Err() != nil {
			return
		}
		if err == nil || time.Since(startedAt) > maxRetryDelay {
			delay = minRetryDelay
		}
		if errors.Is(err, hosts.ErrNotContacted) {
			delay = firstContactDelay
		} else {
			delay = max(delay, minRetryDelay)
			p.recordError(err)
			failures.Record(err)
		}
		if task.Sleep(ctx, delay) != nil {
			return
		}
	}
}

func (p *replicator) recordError(err error) {
	if ingest.IsStoreError(err) {
		p.storeErr = err
	}
	if errors.Is(err, datastore.ErrUnusable) {
		p.unusableErr = err
	}
	switch {
	case err == nil || errors.Is(err, datastore.ErrEmpty):
		p.health.setState(protocol.RelayStarting, nil, p.unusableErr)
	case errors.Is(err, errWaitingForPeer):
		p.health.setState(protocol.RelayRebuilding, err, p.unusableErr)
	case p.awaitsUpgrade():
		p.health.setState(protocol.RelayStalled, fmt.Errorf("%w: %w", errUpgradeUnfinished, err), p.unusableErr)
	default:
		p.health.setState(protocol.RelayStalled, err, p.unusableErr)
	}
}

func (p *replicator) openStore() error {
	p.openedAt = time.Now()
	p.storeErr = nil
	if err := p.store.Open(); err != nil {
		return &ingest.StoreError{Cause: err}
	}
	return nil
}

// reopenStore recovers from storeErr. Until then, appliers continue to read the open log.
func (p *replicator) reopenStore() error {
	if time.Since(p.openedAt) < reopenInterval {
		return p.storeErr
	}
	if p.isDiskFull() {
		// A failed log cannot sync, so only opening it again frees the obsolete segments that are not synced.
		log, obsoleteLSN := p.store.GetLog(), pg.LSN(p.obsoleteLSN.Load())
		if log == nil || obsoleteLSN == p.syncUntilLSN || !log.IsFloorLimitedBySync(obsoleteLSN) {
			return p.storeErr
		}
		p.syncUntilLSN = obsoleteLSN
	}
	return p.openStore()
}

func (p *replicator) isDiskFull() bool {
	if !errors.Is(p.storeErr, syscall.ENOSPC) {
		return false
	}
	space, err := p.filesystem.GetSpace(p.settings.DataDirectory)
	return err == nil && space.Available < minAvailableSpace
}

// attemptReplication makes one attempt, and returns nil only after it has replaced the relay's data.
func (p *replicator) attemptReplication(ctx context.Context) error {
	if isMissingWAL(p.unusableErr) && p.store.GetDecoder() != nil {
		p.unusableErr = nil
	}
	var storeErr error
	if p.storeErr != nil && p.unusableErr == nil {
		storeErr = p.reopenStore()
	}
	// An I/O error may be temporary, so it justifies a copy from a peer, but no new bootstrap.
	if primary, err := p.hosts.GetPrimary(); err == nil && isReadFailure(storeErr) {
		if sources := p.selectRepairSources(p.peers.ListPeers(), primary); len(sources) > 0 {
			return p.clonePeer(ctx, primary, sources[0])
		}
	}
	// A log that cannot grow is still checked against the primary, so that its slots advance and free space.
	if storeErr != nil && (p.store.GetLog() == nil || errors.Is(storeErr, datastore.ErrUnusable)) {
		return storeErr
	}
	inspected, err := p.inspectPrimary(ctx)
	if err != nil {
		return cmp.Or(storeErr, err)
	}
	primary := inspected.primary
	claim := inspected.claim
	if p.unusableErr != nil {
		return p.rebuildData(ctx, primary, claim)
	}
	if p.precedesUpgrade(primary) {
		if storeErr != nil {
			return storeErr
		}
		return p.upgradeData(ctx, inspected)
	}
	if !claim.IsComplete || claim.BootstrapID != p.store.GetMetadata().BootstrapID {
		p.store.Close()
		return fmt.Errorf("%w: the publisher does not record the bootstrap from which it descends", datastore.ErrUnusable)
	}
	switch err = p.followPrimary(ctx, primary); {
	case errors.Is(err, datastore.ErrUnusable) || isMissingWAL(err):
	case err != nil || storeErr != nil:
		return cmp.Or(storeErr, err)
	case p.canRepairLog(primary):
		return p.repairLog(ctx, primary)
	default:
		err = p.ingestWAL(ctx, inspected)
	}
	if !isMissingWAL(err) || ingest.IsStoreError(err) {
		return err
	}
	p.unusableErr = err
	if inspected.warning != nil {
		return errors.Join(err, inspected.warning) // a new log needs the correct settings
	}
	return p.rebuildData(ctx, primary, claim)
}

// isMissingWAL reports whether err is a gap in the WAL, which leaves the relay's data intact.
func isMissingWAL(err error) bool {
	return errors.Is(err, datastore.ErrRemovedWAL) || errors.Is(err, archive.ErrUnavailable)
}

// followPrimary removes the data that is not part of the primary's WAL.
func (p *replicator) followPrimary(ctx context.Context, primary hosts.Primary) error {
	ctx, stop := p.watchPrimary(ctx, primary, func() error { return nil })
	defer stop()
	options := ingest.Options{Store: p.store, Primary: primary, Archive: p.archive}
	forkLSN, err := p.store.FindFork(primary, func(expected wal.Fingerprint) (bool, error) { return ingest.MatchFingerprint(ctx, options, expected) })
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if err == nil {
		err = p.discardToastValues(primary, min(forkLSN, p.store.GetLog().GetEnd().LSN))
	}
	if err != nil {
		return err
	}
	if err := p.store.FollowPrimary(primary, forkLSN); err != nil {
		return &ingest.StoreError{Cause: err}
	}
	return nil
}

// inspection is the state of the primary at the start of an attempt.
type inspection struct {
	primary      hosts.Primary
	claim        publisher.Claim
	ownFileNodes []pg.OID
	// warning is the finding of a lowered wal_level. The relay must still decode the record that lowered
	// it, at which slots are lost. Or it is that of a promoted standby without max_slot_wal_keep_size, which
	// retains no WAL for a relay that waits.
	warning error
}

// inspectPrimary checks the settings and creates the tables. It does not use the control connection,
// on which writes may be waiting for a synchronous standby.
func (p *replicator) inspectPrimary(ctx context.Context) (inspected inspection, err error) {
	observed, err := p.hosts.GetPrimary()
	if err != nil {
		return inspected, err
	}
	connectContext, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	conn, err := observed.Host.Connect(connectContext, nil)
	if err != nil {
		return inspected, err
	}
	defer sqlconn.Close(conn)
	sentAt := time.Now()
	if err := conn.Ping(connectContext); err != nil {
		return inspected, err
	}
	ctx, cancel = context.WithTimeout(ctx, inspectionTimeout+inspectionRoundTripCount*min(time.Since(sentAt), maxRoundTripTime))
	defer cancel()
	findings, err := publisher.Check(ctx, conn)
	for _, finding := range findings {
		if (finding.Subject == publisher.SubjectWALLevel || finding.Subject == publisher.SubjectSlotLimit) && p.unusableErr == nil {
			inspected.warning = finding
		} else {
			err = errors.Join(err, finding)
		}
	}
	if err != nil {
		return inspected, err
	}
	status, err := publisher.ReadHostStatus(ctx, conn)
	if err != nil {
		return inspected, err
	}
	if status.GetIncarnation() != observed.Status.GetIncarnation() || status.Database != observed.Status.Database {
		return inspected, fmt.Errorf("publisher %s has restarted, changed its role or replaced the database", observed.Host)
	}
	inspected.primary = observed
	inspected.primary.Status = status
	if err := builtin.ProtectSubscriptions(ctx, p.config.getConfig(), conn); err != nil {
		return inspected, err
	}
	if err = publisher.CreateTables(ctx, conn); err == nil {
		inspected.claim, err = publisher.ReadClaim(ctx, conn)
	}
	if err == nil {
		inspected.ownFileNodes, err = publisher.ReadOwnFileNodes(ctx, conn)
	}
	return inspected, err
}

// watchPrimary returns a context that is canceled when primary must be left or check fails.
func (p *replicator) watchPrimary(ctx context.Context, primary hosts.Primary, check func() error) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for task.Sleep(ctx, interruptInterval) == nil {
			err := p.hosts.CheckPrimary(primary)
			if errors.Is(err, hosts.ErrShuttingDown) && p.store.IsUpgradePrepared() && p.store.IsFollowing(primary) {
				err = nil // the upgrade needs the shutdown checkpoint
			}
			if err = errors.Join(err, check()); err != nil {
				cancel(err)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

func (p *replicator) ingestWAL(ctx context.Context, inspected inspection) error {
	primary := inspected.primary
	p.slots.RecordActivity(p.store.GetLog().GetEnd().LSN)
	p.isClaimReplaced.Store(false)
	ctx, stop := p.watchPrimary(ctx, primary, func() error {
		if corruption := p.health.corruption.Load(); corruption != nil && p.canRepairLog(primary) {
			return corruption
		}
		if p.isClaimReplaced.Load() {
			return publisher.ErrClaimChanged
		}
		return nil
	})
	defer stop()
	defer p.collectToastValues(ctx, primary)()
	gateSession := p.gate.StartSession(ctx, primary, func(cause error) {
		if cause == nil {
			p.health.setState(protocol.RelayStreaming, inspected.warning, nil)
		} else {
			p.health.setState(protocol.RelayStalled, cause, nil)
			p.logger.Warn("withholding WAL", "cause", cause)
		}
	})
	defer gateSession.Close()
	err := ingest.Run(ctx, ingest.Options{
		Store: p.store, Hosts: p.hosts, Primary: primary, Gate: gateSession, Archive: p.archive, CountStreams: p.streams.countStreams, SyncUntilLSN: p.syncUntilLSN, Waiters: &p.waiters,
		OwnFileNodes: inspected.ownFileNodes, OnActivity: p.slots.RecordActivity, OnProgress: func(lsn pg.LSN) { p.decodedLSN.Store(uint64(lsn)) },
		GetIdleInterval: func() time.Duration { return getIdleHeartbeatInterval(len(p.config.getConfig().Subscriptions)) },
		OnStart: func() {
			p.archive.Reset()
			p.health.setState(protocol.RelayStreaming, inspected.warning, nil)
			p.logger.Info("receiving WAL", "host", primary.Host.String(), "timeline", primary.Status.Timeline, "lsn", p.store.GetLog().GetEnd().LSN)
		},
		OnStatistics: func(statistics decode.Statistics) { p.statistics.Store(&statistics) },
	})
	// The next attempt reads the archive, from the start of a record.
	if sqlconn.HasErrorCode(err, sqlconn.CodeUndefinedFile) && p.archive == nil {
		return datastore.NewRemovedWALError(err)
	}
	if errors.Is(err, wal.ErrInvalid) {
		return fmt.Errorf("%w; if this persists, the publisher's WAL has been replaced: empty the data directory of every relay", err)
	}
	return err
}
