package locks

import (
	"context"
	"slices"
	"time"

	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/sqlconn"
)

const (
	minCatalogLockCheckInterval = time.Second
	// catalogLockPauseFactor limits the checks of a large lock table to 1% of the time.
	catalogLockPauseFactor = 100
)

// CatalogState is the state of Watcher.releaseCatalogLocks. It outlasts sessions.
type CatalogState struct {
	HasPrepared   func() bool
	nextCheckTime time.Time
	// HasRolledBack makes the next session prepare the missing transactions again.
	HasRolledBack bool
}

// releaseCatalogLocks rolls back the prepared transactions for which a command such as VACUUM FULL of a catalog waits. One
// whose DDL or trigger has queried that catalog keeps its lock, and no new connection, record or verdict would pass the command.
func (w *Watcher) releaseCatalogLocks() error {
	state := w.CatalogLocks
	start := time.Now()
	if start.Before(state.nextCheckTime) || !state.HasPrepared() {
		return nil
	}
	ctx, cancel := context.WithTimeout(w.Connector.Ctx, connection.ControlTimeout)
	defer cancel()
	holders, err := w.Connector.Store.ID.ListCatalogLockHolders(ctx, w.conn)
	state.nextCheckTime = time.Now().Add(max(minCatalogLockCheckInterval, min(catalogLockPauseFactor*time.Since(start), connection.StallTimeout)))
	if len(holders) == 0 {
		return err
	}
	if holders = slices.DeleteFunc(holders, func(holder store.CatalogLockHolder) bool { return !holder.IsBlocking }); len(holders) == 0 {
		return w.terminateBackends(ctx, nil) // fills the backend's caches
	}
	state.HasRolledBack = true
	err = w.terminateWriters(order.NewRestart("a prepared transaction locks a system catalog"))
	ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), sqlconn.ConnectTimeout)
	defer cancel()
	for _, holder := range holders {
		if err == nil {
			err = (&store.Store{Conn: w.conn}).EndPrepared(ctx, holder.GID, false)
		}
	}
	return err
}

// prepareCatalogLockCheck fills the backend's caches for releaseCatalogLocks.
func (w *Watcher) prepareCatalogLockCheck() error {
	ctx, cancel := context.WithTimeout(w.Connector.Ctx, connection.ControlTimeout)
	defer cancel()
	if _, err := w.Connector.Store.ID.ListCatalogLockHolders(ctx, w.conn); err != nil {
		return err
	}
	return w.terminateBackends(ctx, nil)
}
