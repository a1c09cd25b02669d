package relay

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/changelog"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher"
	"pgfanout/internal/publisher/slot"
	"pgfanout/internal/relay/datastore"
	"pgfanout/internal/relay/hosts"
)

const (
	registrationInterval = 2 * time.Second
	// scrubInterval is the interval at which the whole log is checked, so that damage is repaired while
	// a peer still has the data.
	scrubInterval = 24 * time.Hour
	// defaultLogShare is the percentage of the volume that the log may use if max_log_size is not set.
	defaultLogShare = 80
)

// maintainer stores the slots' progress and enforces retention.
type maintainer struct {
	*relay
	oldestActive      oldestActiveTracker
	oldestActiveBound datastore.OldestActiveBound // the highest of oldestActive.incarnation
}

// canUseTables is false without a primary, which package hosts logs, and before the first bootstrap.
func (r *relay) canUseTables() bool {
	_, err := r.hosts.GetPrimary()
	return err == nil && r.store.GetMetadata().BootstrapID != 0
}

func (m *maintainer) maintainSlots(ctx context.Context) error {
	if !m.canUseTables() {
		return nil
	}
	sampleErr := m.sampleOldestActiveLSN(ctx)
	log, deleteBefore, err := m.planRetention(ctx)
	m.obsoleteLSN.Store(uint64(deleteBefore))
	incarnation, bound := m.oldestActive.incarnation, m.oldestActiveBound
	// The slots must advance also while the disk hangs, or a peer would lose them.
	return errors.Join(sampleErr, err, m.fileWriter.runWrite(func() error {
		err := m.store.SaveOldestActiveLSN(incarnation, bound)
		if log == nil {
			m.slots.SaveLocalCopy(0)
			return err
		}
		err = errors.Join(err, m.store.CompleteAnnotations(log))
		log.EndObsoleteSegment(deleteBefore)
		floor := log.GetFloorAt(m.store.LimitFloor(log.GetFloorAt(deleteBefore)))
		m.slots.SaveLocalCopy(floor)
		if deleteErr := log.DeleteBefore(floor); !errors.Is(deleteErr, changelog.ErrClosed) {
			err = errors.Join(err, deleteErr, m.deleteToastValues(log), m.removeErasedLogs(log))
		}
		return err
	}))
}

// planRetention stores progress and losses, and returns the position below which log is obsolete. log may be nil.
func (m *maintainer) planRetention(ctx context.Context) (log *changelog.Log, deleteBefore pg.LSN, err error) {
	// The oldest active LSN is read before the slots. A copy that started at an earlier LSN is then among them.
	metadata := m.store.GetMetadata()
	maxLogSize := m.getMaxLogSize()
	interval, distance := slot.GetWriteLimits(m.oldestActive.getTransactionAge(), min(maxLogSize, int64(m.config.getConfig().MaxSlotLag)))
	slots, err := m.slots.Synchronize(ctx, interval, distance)
	log = m.store.GetLog()
	if err != nil || log == nil || m.slots.GetIncarnation() != metadata.Incarnation || !m.isCurrent(log) || m.isClaimReplaced.Load() {
		return nil, 0, err
	}
	m.checkStoppedSubscribers(ctx, log)

	input := slot.RetentionInput{
		Slots: slots, Local: slot.RelayLog{Name: m.name, Floor: log.GetFloor(), SyncedLSN: log.GetSyncedEnd().LSN, MaxLogSize: maxLogSize},
		EndLSN: log.GetEnd().LSN, MaxSlotLag: int64(m.config.getConfig().MaxSlotLag), SizeFloor: log.GetFloorForSize(maxLogSize),
		OldestActiveLSN: metadata.OldestActive.LSN,
	}
	for _, peer := range m.peers.ListPeers() {
		if !peer.HasLog(metadata.BootstrapID) {
			input.HasUnreachablePeer = true
			continue
		}
		input.Peers = append(input.Peers, slot.RelayLog{
			Name: peer.Name, Floor: peer.Status.FloorLSN, SyncedLSN: peer.Status.CheckpointLSN, MaxLogSize: peer.Status.MaxLogSize,
		})
	}
	optionalFloor := max(log.GetFloorForSize(maxLogSize/2), input.EndLSN-min(input.EndLSN, pg.LSN(input.MaxSlotLag/2)))
	m.foreignPrepareFloor.Store(uint64(optionalFloor))
	input.ReleaseLSN = optionalFloor
	plan := slot.PlanRetention(input)
	// A failover returns the log to the promoted standby's checkpoint, which must not be below the floor.
	for _, standby := range m.hosts.ListStandbys(m.hosts.GetLastPrimary()) {
		checkpointLSN := m.store.FindCheckpointLSN(standby)
		for _, lsn := range []pg.LSN{checkpointLSN, m.store.GetOldestActiveAt(checkpointLSN)} {
			if !standby.WasPrimary && lsn >= optionalFloor {
				plan.DeleteBefore = min(plan.DeleteBefore, lsn)
			}
		}
	}
	plan.DeleteBefore = m.limitToRewinds(plan.DeleteBefore, slots, optionalFloor)
	// A damaged segment fails every transfer to a peer, so only a slot retains it.
	if floor := log.GetFloorAboveDamage(); !slices.ContainsFunc(slots, func(current slot.Slot) bool { return current.IsRetainingLog() && current.RestartLSN < floor }) {
		plan.DeleteBefore = max(plan.DeleteBefore, floor)
	}
	if len(plan.Lost) > 0 {
		err = m.slots.WriteLosses(ctx, plan.Lost)
	}
	for _, released := range plan.Released {
		m.logger.Warn("the slot is at its limit, and gives up the log of old prepared transactions and pending copies", "subscription", released.Name, "restart_lsn", released.RestartLSN)
	}
	if len(plan.Released) > 0 {
		err = errors.Join(err, m.slots.WriteReleases(ctx, plan.Released))
	}
	return log, plan.DeleteBefore, err
}

func (m *maintainer) sampleOldestActiveLSN(ctx context.Context) error {
	if !m.oldestActive.isSampleDue() {
		return nil
	}
	return m.hosts.UsePrimary(ctx, func(ctx context.Context, conn *pgx.Conn, primary hosts.Primary) error {
		sample, err := publisher.SampleTransactions(ctx, conn)
		if err != nil {
			return err
		}
		m.oldestPreparedAge.Store(int64(sample.OldestPreparedAge))
		incarnation := primary.Status.GetIncarnation()
		if incarnation != m.oldestActive.incarnation {
			m.oldestActiveBound = datastore.OldestActiveBound{}
		}
		m.oldestActiveBound = cmp.Or(m.oldestActive.addSample(incarnation, sample), m.oldestActiveBound)
		return nil
	})
}

func (r *relay) getMaxLogSize() int64 {
	if size := r.config.getConfig().MaxLogSize; size != 0 {
		return int64(size)
	}
	space, err := r.filesystem.GetSpace(r.settings.DataDirectory)
	if err != nil {
		return 1 << 62 // an unknown volume size must not lose slots
	}
	return space.Total / 100 * defaultLogShare
}

// registrar keeps the relay's row of pgfanout.relays.
type registrar struct {
	*relay
	incarnation pg.Incarnation // on which the row was last written
}

// renewRegistration shows that the relay runs, and looks for removed relays and a new bootstrap. The
// physical slots of a relay are dropped only once it has also stopped, because the configuration
// files of two machines can differ for a while.
func (r *registrar) renewRegistration(ctx context.Context) error {
	if !r.canUseTables() {
		return nil
	}
	bootstrapID := r.store.GetMetadata().BootstrapID
	return r.hosts.UsePrimary(ctx, func(ctx context.Context, conn *pgx.Conn, primary hosts.Primary) error {
		claim, err := publisher.ReadClaim(ctx, conn)
		if sqlconn.HasErrorCode(err, sqlconn.CodeUndefinedTable) || (err == nil && claim.BootstrapID != bootstrapID) {
			r.isClaimReplaced.Store(true)
		}
		if err != nil {
			return err
		}
		// A streaming relay shows by its connection that it runs, so that an idle publisher gets no writes.
		if r.incarnation != primary.Status.GetIncarnation() || r.health.getState().state != protocol.RelayStreaming {
			if err := publisher.RegisterRelay(ctx, conn, r.name); err != nil {
				return err
			}
			r.incarnation = primary.Status.GetIncarnation()
		}
		var configured []string
		for _, settings := range r.config.getConfig().Relays {
			configured = append(configured, settings.Name)
		}
		removed, err := publisher.ListRelays(ctx, conn, false, configured...)
		r.hosts.SetRemovedRelays(removed)
		return err
	})
}

func (m *maintainer) scrubLog(ctx context.Context) error {
	log := m.store.GetLog()
	if log == nil || len(m.peers.ListPeers()) == 0 {
		return nil
	}
	err := log.Verify(ctx)
	m.health.recordCorruption(err)
	return err
}
