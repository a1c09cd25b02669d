// Package lease decides which of a subscription's appliers is active, and when a standby takes over.
//
// The lease is an advisory lock on the subscriber. The server releases it when its holder's connection closes or is idle for
// protocol.MaxApplierSilence, and the holder releases it when no relay has answered for that time. A standby takes over once the
// lock has been free for vacancyDelay, provided that one of these holds:
//
//   - The relays' latest epoch is the one that this server has stored, and its applier has held the lease. The free lock then
//     shows that this applier has failed.
//   - No relay has had a report of a connected applier for protocol.MaxApplierSilence.
//
// Otherwise the active applier may be using another server, which has its own locks, and two appliers would displace each other.
// A failover keeps the stored epoch, so the holder moves the lock along with its applier, and a standby that finds the lock free connects again.
//
// The lease only selects a process. An applier runs until it is superseded, even without the lease, and store.Store.Fence alone keeps it from writing afterwards.
package lease

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
)

const (
	pollInterval = 200 * time.Millisecond
	// renewalInterval separates the holder's queries, and the requests to the relays.
	renewalInterval = time.Second
	// vacancyDelay lets the active applier be the first to take the lock after a restart of the subscriber.
	vacancyDelay = 800 * time.Millisecond
)

// The causes for which a process does not compete for the lease.
var (
	errNoRelay    = errors.New("no relay answers")
	errConnecting = errors.New("the connection to the subscriber is pending")
)

// vacancy is the period in which the lock of one server has been free at each attempt. Its zero value means that the lock is not free.
type vacancy struct {
	start    time.Time
	timeline pg.TimelineID // see lock.getTimeline
}

// Lease is one process's part in the competition. Its methods must not be called concurrently, except for GetError.
type Lease struct {
	lock   lock
	relays *announcer
	logger *slog.Logger

	mutex sync.Mutex
	err   error
}

// Start announces the process to the relays until Close. isActive tells whether it already applies the subscription.
func Start(ctx context.Context, cfg *config.Config, subscription *config.Subscription, logger *slog.Logger, isActive bool) *Lease {
	return &Lease{lock: lock{subscription: subscription}, relays: startAnnouncer(ctx, cfg, subscription.Name, isActive), logger: logger, err: errConnecting}
}

// Close releases the lease.
func (l *Lease) Close() {
	l.lock.release()
	l.relays.stop()
}

// GetError returns nil if a standby has reached both the subscriber and a relay at its last attempt.
func (l *Lease) GetError() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.err
}

func (l *Lease) publishState(isActive bool, err error) {
	l.mutex.Lock()
	l.err = err
	l.mutex.Unlock()
	l.relays.setState(isActive, 0, err)
}

// AwaitTakeover releases the lease, and returns once the process has acquired it and may take over. The result is the epoch that the
// process must replace; see store.Store.ClaimEpoch. The only error is that of ctx.
func (l *Lease) AwaitTakeover(ctx context.Context) (previous store.Epoch, err error) {
	l.publishState(false, errConnecting)
	l.lock.release()
	var current vacancy
	for lastText := ""; ; {
		var isAcquired bool
		previous, isAcquired, err = l.attemptTakeover(ctx, &current)
		if ctx.Err() != nil {
			return 0, ctx.Err()
		}
		l.publishState(isAcquired, err)
		switch {
		case isAcquired:
			return previous, nil
		case err == nil:
			lastText = ""
		case err.Error() != lastText:
			lastText = err.Error()
			l.logger.Warn("the standby could not take over", "error", err)
		}
		if err = task.Sleep(ctx, pollInterval); err != nil {
			return 0, err
		}
	}
}

// attemptTakeover updates current.
func (l *Lease) attemptTakeover(ctx context.Context, current *vacancy) (stored store.Epoch, isAcquired bool, err error) {
	known, err := l.relays.getResponse(ctx, 2*renewalInterval)
	isFree := false
	if err == nil {
		stored, isFree, err = l.lock.inspect(ctx)
	}
	if err != nil || !isFree {
		*current = vacancy{}
		return 0, false, err
	}
	if timeline := l.lock.getTimeline(); current.start.IsZero() || timeline != current.timeline {
		*current = vacancy{start: time.Now(), timeline: timeline}
		if timeline != 0 { // another host may have been promoted since the connection was opened
			l.lock.release()
			return 0, false, nil
		}
	}
	isFirstApplier := stored == 0 && known.Epoch == 0
	if !isFirstApplier && time.Since(current.start) < vacancyDelay {
		return 0, false, nil
	}
	if isFirstApplier || mayTakeOver(stored, known) {
		isAcquired, err = l.lock.acquire(ctx)
		return stored, isAcquired, err
	}
	if store.Epoch(known.Epoch) > stored { // this server may be a former primary
		l.lock.release()
		*current = vacancy{}
	}
	return 0, false, nil
}

// mayTakeOver takes the epoch of a server on which the lock is free.
func mayTakeOver(stored store.Epoch, known protocol.ApplierResponse) bool {
	return known.HasLease && store.Epoch(known.Epoch) == stored || known.Silence >= protocol.MaxApplierSilence
}

// Maintain keeps the lease for the active applier until ctx ends, and acquires it whenever it is free. getEpoch returns 0 until the applier has an epoch.
// getTimeline returns sqlconn.GetTimeline of the applier's last session.
func (l *Lease) Maintain(ctx context.Context, getEpoch func() store.Epoch, getTimeline func() pg.TimelineID) {
	wasHeld := false
	var applierTimeline pg.TimelineID
	for ; ctx.Err() == nil; _ = task.Sleep(ctx, pollInterval) {
		if timeline := getTimeline(); timeline != applierTimeline {
			if applierTimeline = timeline; timeline != l.lock.getTimeline() {
				l.lock.release()
			}
		}
		if wasHeld = wasHeld || l.lock.isHeld; wasHeld {
			l.relays.setState(true, getEpoch(), nil)
		}
		wasHeldBefore := l.lock.isHeld
		_, err := l.relays.getResponse(ctx, protocol.MaxApplierSilence)
		if err != nil {
			l.lock.release()
		} else {
			_, err = l.lock.acquire(ctx)
		}
		if wasHeldBefore && err != nil && ctx.Err() == nil {
			l.logger.Warn("the applier has lost its lease, so a standby may take over", "error", err)
		}
	}
}
