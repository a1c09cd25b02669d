package hosts

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/internal/publisher"
)

const pollInterval = 250 * time.Millisecond

// watcher polls one host and maintains the physical slots on it.
type watcher struct {
	monitor    *Monitor
	host       *publisher.Host
	connection connection

	// The observation, guarded by monitor.mutex. status is that of the last successful poll.
	status publisher.HostStatus
	err    error
}

func (w *watcher) run(ctx context.Context) {
	defer w.connection.close()
	task.Repeat(ctx, pollInterval, w.monitor.options.Logger.With("host", w.host.String()), "poll the publisher", func(ctx context.Context) error {
		isObserved := false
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
		}
		return err
	})
}

// observeHost returns no History for a standby.
func (w *watcher) observeHost(ctx context.Context, conn *pgx.Conn) (Primary, error) {
	status, err := publisher.ReadHostStatus(ctx, conn)
	if err == nil {
		err = w.monitor.options.CheckStatus(status)
	}
	observed := Primary{Host: w.host, Status: status, ObservedAt: time.Now()}
	if err != nil || !status.IsPrimary {
		return observed, err
	}
	if last := w.monitor.GetLastPrimary(); last.Host == w.host && last.Status.Timeline == status.Timeline {
		observed.History = last.History
	} else {
		observed.History, err = w.host.ReadHistory(ctx, status.Timeline)
	}
	return observed, err
}

func (w *watcher) recordObservation(observed Primary) {
	m := w.monitor
	m.mutex.Lock()
	defer m.mutex.Unlock()
	w.status, w.err = observed.Status, nil
	last := m.lastPrimary
	// Two hosts on one timeline are two addresses of one server; the second replaces a failed first.
	isSameServer := observed.Status.Timeline == last.Status.Timeline && last.Host != nil && (last.Host == w.host || m.findWatcher(last.Host).err != nil)
	if observed.Status.Timeline > last.Status.Timeline || isSameServer {
		m.lastPrimary = observed
	}
}

func (w *watcher) maintainSlots(ctx context.Context, conn *pgx.Conn, observed Primary) error {
	m := w.monitor
	m.mutex.Lock()
	removedRelays := m.removedRelays
	m.mutex.Unlock()
	for _, name := range removedRelays {
		if err := publisher.GetPhysicalSlot(name, observed.Status.Database).Drop(ctx, conn); err != nil {
			return err
		}
	}
	checkpoints := m.options.GetCheckpoints()
	if len(checkpoints) == 0 {
		return nil // a relay that has no data, perhaps because it refuses the publisher, retains no WAL
	}
	slot, err := w.getSlot(observed.Status)
	if err != nil {
		return err
	}
	restartLSN, err := slot.Reserve(ctx, conn)
	if err != nil {
		return err
	}
	// The host must retain the WAL from the latest checkpoint that would survive its promotion.
	var targetLSN pg.LSN
	for _, checkpoint := range checkpoints {
		if observed.History.Contains(checkpoint) || (!observed.Status.IsPrimary && checkpoint.LSN <= observed.Status.ReplayLSN) {
			targetLSN = checkpoint.LSN
		}
	}
	if targetLSN <= restartLSN {
		return nil
	}
	return slot.Advance(ctx, conn, targetLSN)
}

func (w *watcher) getSlot(status publisher.HostStatus) (publisher.PhysicalSlot, error) {
	if !status.HasSlotLimit {
		return "", errors.New("the relay keeps no physical slot on a host with max_slot_wal_keep_size = -1; set a limit there")
	}
	return publisher.GetPhysicalSlot(w.monitor.options.RelayName, status.Database), nil
}

// ReserveSlot returns the restart_lsn of the relay's physical slot on primary. If isFresh is true, it
// creates the slot anew, so that the result is the redo LSN of the latest checkpoint.
func (m *Monitor) ReserveSlot(ctx context.Context, primary Primary, isFresh bool) (restartLSN pg.LSN, err error) {
	w := m.findWatcher(primary.Host)
	err = w.connection.runOperation(ctx, w.host, func(ctx context.Context, conn *pgx.Conn) error {
		slot, err := w.getSlot(primary.Status)
		if err == nil && isFresh {
			err = slot.Drop(ctx, conn)
		}
		if err == nil {
			restartLSN, err = slot.Reserve(ctx, conn)
		}
		return err
	})
	return restartLSN, err
}
