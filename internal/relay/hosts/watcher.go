package hosts

import (
	"cmp"
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/semaphore"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/publisher"
)

const pollInterval = 250 * time.Millisecond

// slotSaveDivisor divides max_slot_wal_keep_size into the advance after which a physical slot is made durable.
const slotSaveDivisor = 4

// watcher polls one host and maintains the physical slots on it.
type watcher struct {
	monitor    *Monitor
	host       *publisher.Host
	address    string
	connection connection

	// These fields are guarded by connection.lock.
	hasSlot            bool
	hasDroppedOrphans  bool
	savedSlotLSN       pg.LSN // the slot's durable restart_lsn is at least this; 0 if it is unknown
	history            publisher.History
	historyIncarnation pg.Incarnation

	// The observation, guarded by monitor.mutex. status is that of the last successful poll.
	status publisher.HostStatus
	err    error
	// advanceErr is why the last advanceSlot could not create or advance the slot, or nil.
	advanceErr error
	// readOnlyAt is the start of the last poll at which the host was a standby, and downAt that of the last at which
	// its server was not running.
	readOnlyAt, downAt time.Time
}

func (w *watcher) run(ctx context.Context) {
	defer w.connection.close()
	task.Repeat(ctx, pollInterval, w.monitor.options.Logger.With("host", w.host.String()), "poll the publisher", func(ctx context.Context) error {
		isObserved := false
		startedAt := time.Now()
		err := w.connection.runOperation(ctx, w.host, func(ctx context.Context, conn *pgx.Conn) error {
			observed, err := w.observeHost(ctx, conn)
			if isObserved = err == nil; isObserved {
				w.recordObservation(observed)
				err = w.maintainSlots(ctx, conn, observed)
			}
			return err
		})
		if !isObserved {
			w.monitor.mutex.Lock()
			defer w.monitor.mutex.Unlock()
			w.err = err
			if errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ENOENT) || sqlconn.HasErrorCode(err, sqlconn.CodeCannotConnectNow) {
				w.downAt = startedAt
			}
		}
		return err
	})
}

// observeHost returns no History for a standby.
func (w *watcher) observeHost(ctx context.Context, conn *pgx.Conn) (Primary, error) {
	startedAt := time.Now()
	status, err := publisher.ReadHostStatus(ctx, conn)
	if err != nil {
		return Primary{}, err
	}
	if err := w.monitor.options.CheckStatus(status); err != nil {
		return Primary{}, refusedHostError{err}
	}
	observed := Primary{Host: w.host, Status: status, ObservedAt: startedAt}
	if !status.IsPrimary {
		return observed, nil
	}
	if w.historyIncarnation != status.GetIncarnation() {
		history, err := w.host.ReadHistory(ctx, status)
		if err != nil {
			return observed, unreadablePrimaryError{error: err, rank: status.GetRank()}
		}
		w.history = history
		w.historyIncarnation = status.GetIncarnation()
	}
	observed.History = w.history
	w.monitor.options.Data.RecordEpoch(status.Epoch, status.GetIncarnation())
	if w.monitor.options.Data.IsFormerPrimary(observed) {
		return observed, &FormerPrimaryError{Primary: observed}
	}
	return observed, nil
}

// isPrimary requires monitor.mutex.
func (w *watcher) isPrimary() bool { return w.err == nil && w.status.IsPrimary }

func (w *watcher) recordObservation(observed Primary) {
	m := w.monitor
	m.mutex.Lock()
	defer m.mutex.Unlock()
	w.status = observed.Status
	w.err = nil
	if !observed.Status.IsPrimary {
		w.readOnlyAt = observed.ObservedAt
	}
	last := m.lastPrimary
	if w.isPrimary() && (observed.Status.GetRank().IsAbove(last.Status.GetRank()) || last.Host == w.host || !m.findWatcher(last.Host).isPrimary()) {
		m.lastPrimary = observed
	}
}

// getSlotLock returns the lock on the physical slots of a running server, to which several hosts may lead. A slot is briefly
// absent while it is saved, and another watcher would create it at a later position.
func (m *Monitor) getSlotLock(status publisher.HostStatus) *semaphore.Weighted {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.slotLocks[status.StartTime] == nil {
		m.slotLocks[status.StartTime] = semaphore.NewWeighted(1)
	}
	return m.slotLocks[status.StartTime]
}

func (w *watcher) maintainSlots(ctx context.Context, conn *pgx.Conn, observed Primary) error {
	m := w.monitor
	lock := m.getSlotLock(observed.Status)
	if !lock.TryAcquire(1) {
		return nil
	}
	defer lock.Release(1)
	m.mutex.Lock()
	removedRelays := m.removedRelays
	m.mutex.Unlock()
	for _, name := range removedRelays {
		if err := publisher.GetPhysicalSlot(name, observed.Status.Database).Drop(ctx, conn); err != nil {
			return err
		}
	}
	return errors.Join(w.advanceSlot(ctx, conn, observed), w.dropOrphanedSlots(ctx, conn))
}

// dropOrphanedSlots releases the WAL of a dropped database, once the relay has a slot for its successor.
func (w *watcher) dropOrphanedSlots(ctx context.Context, conn *pgx.Conn) error {
	if !w.hasSlot || w.hasDroppedOrphans {
		return nil
	}
	slots, err := publisher.ListOrphanedSlots(ctx, conn, w.monitor.options.RelayName)
	for _, slot := range slots {
		err = errors.Join(err, slot.Drop(ctx, conn))
	}
	w.hasDroppedOrphans = err == nil
	return err
}

var errNoSlotLimit = errors.New("the host has max_slot_wal_keep_size = -1, so a stopped relay would retain WAL without limit; set a limit there")

// advanceSlot makes the host retain the WAL from the latest checkpoint that would survive its promotion.
func (w *watcher) advanceSlot(ctx context.Context, conn *pgx.Conn, observed Primary) error {
	var advanceErr error
	defer func() {
		w.monitor.mutex.Lock()
		defer w.monitor.mutex.Unlock()
		w.advanceErr = advanceErr
	}()
	data := w.monitor.options.Data
	isFollowed := data.IsFollowing(observed)
	checkpoints := data.GetCheckpoints()
	if len(checkpoints) == 0 {
		return nil // a relay that has no data, perhaps because it refuses the publisher, retains no WAL
	}
	slot := w.getSlot(observed.Status)
	restartLSN, limitErr := w.reserveSlot(ctx, conn, observed.Status)
	if restartLSN == 0 {
		if !errors.Is(limitErr, errNoSlotLimit) {
			advanceErr = limitErr
		}
		return limitErr
	}
	targetLSN := restartLSN
	for _, checkpoint := range checkpoints {
		if isFollowed || (!observed.Status.IsPrimary && checkpoint.LSN <= observed.Status.ReplayLSN) {
			targetLSN = max(targetLSN, data.GetWALStart(checkpoint.LSN))
		}
	}
	// An advance to the same position restarts the slot's idle time.
	if targetLSN == restartLSN && !observed.Status.HasIdleSlotTimeout {
		return limitErr
	}
	if advanceErr = slot.Advance(ctx, conn, targetLSN); advanceErr != nil || limitErr != nil {
		return errors.Join(limitErr, advanceErr)
	}
	// A crash returns the slot to its durable position, and the next checkpoint invalidates it if that exceeds the limit.
	w.savedSlotLSN = min(cmp.Or(w.savedSlotLSN, observed.Status.RedoLSN), restartLSN)
	if int64(targetLSN-w.savedSlotLSN) < max(observed.Status.SlotLimit/slotSaveDivisor, observed.Status.SegmentSize) {
		return nil
	}
	w.savedSlotLSN = targetLSN // a failure is repeated only after the same distance
	// A shutdown of the relay must not cancel the statement while the slot is absent.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), operationTimeout)
	defer cancel()
	return slot.Save(ctx, conn)
}

func (w *watcher) getSlot(status publisher.HostStatus) publisher.PhysicalSlot {
	return publisher.GetPhysicalSlot(w.monitor.options.RelayName, status.Database)
}

// reserveSlot returns the slot's restart_lsn, or 0 if there is no slot. Without max_slot_wal_keep_size it
// creates none and returns errNoSlotLimit, but an existing slot must still advance.
func (w *watcher) reserveSlot(ctx context.Context, conn *pgx.Conn, status publisher.HostStatus) (pg.LSN, error) {
	slot := w.getSlot(status)
	restartLSN, err := slot.ReadRestartLSN(ctx, conn)
	if err != nil {
		return 0, err
	}
	if restartLSN == 0 && w.hasSlot {
		w.monitor.options.Logger.Warn("the relay's physical slot was dropped or invalidated; under Patroni, list it in ignore_slots", "host", w.host.String(), "slot", slot)
	}
	switch {
	case !status.HasSlotLimit:
		err = errNoSlotLimit
	case restartLSN == 0:
		restartLSN, err = slot.Create(ctx, conn)
	}
	w.hasSlot = restartLSN != 0
	return restartLSN, err
}

// ReserveSlot returns the restart_lsn of the relay's physical slot on primary. If isFresh is true, it
// creates the slot anew, so that the result is the redo LSN of the latest checkpoint.
func (m *Monitor) ReserveSlot(ctx context.Context, primary Primary, isFresh bool) (restartLSN pg.LSN, err error) {
	w := m.findWatcher(primary.Host)
	err = w.connection.runOperation(ctx, w.host, func(ctx context.Context, conn *pgx.Conn) error {
		lock := m.getSlotLock(primary.Status)
		if err := lock.Acquire(ctx, 1); err != nil {
			return err
		}
		defer lock.Release(1)
		if isFresh {
			w.hasSlot = false
			if err := w.getSlot(primary.Status).Drop(ctx, conn); err != nil {
				return err
			}
		}
		restartLSN, err = w.reserveSlot(ctx, conn, primary.Status)
		return err
	})
	return restartLSN, err
}
