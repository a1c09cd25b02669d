// Package apply is the applier: it writes one subscription's stream to its subscriber.
//
// The applier runs one session after another. A session fences the earlier ones, recovers the
// stored position, opens the stream there, and ends at its first error, unless the next relay can replace a
// failed stream (nextrelay.go).
//
// One goroutine runs an order.Sequencer, which has consecutive transactions merged into batches.
// Package schedule orders the batches, PREPAREs and verdicts, and package batch executes its runs on several
// connections. Package direct applies whatever does not fit a batch, such as a large transaction, a copy or
// a schema change, on one connection.
//
// A failed batch proves nothing, because merging can invent a conflict. The next session replays its
// transactions one row at a time, and only an error there stops the subscription.
package apply

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pgfanout/internal/apply/admin"
	"pgfanout/internal/apply/alter"
	"pgfanout/internal/apply/batch"
	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/copier"
	"pgfanout/internal/apply/cycle"
	"pgfanout/internal/apply/direct"
	"pgfanout/internal/apply/failover"
	"pgfanout/internal/apply/locks"
	"pgfanout/internal/apply/monitor"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/status"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/internal/config"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
	"pgfanout/internal/protocol/credential"
)

const (
	// ExtraConnectionCount is the number of connections that an applier opens besides its writers:
	// those of the session, monitor, metadataPoller, monitor.IndexBuilder and direct.StagingLoader, and of the lock, stall and promotion watchers.
	ExtraConnectionCount = 8

	// lostTimeout is how long a slot must stay lost before the applier exits. resync replaces the slot
	// before it resets the subscriber, which a running applier must survive.
	lostTimeout = 3 * time.Second
	// preinstallationTimeout is how long sessions may fail before the open transaction of a copy, which prevents pruning, is rolled back.
	preinstallationTimeout = 30 * time.Second
)

// applier holds what outlasts a session.
type applier struct {
	config        *config.Config
	subscription  *config.Subscription
	logger        *slog.Logger
	statusTracker *status.Tracker
	relay         *status.RelayClient
	clients       protocol.ClientCache // for the periodic requests to all relays
	// initialSubscription is subscription before any reloadSubscription.
	initialSubscription *config.Subscription

	epoch              store.Epoch
	previousEpoch      *store.Epoch     // see store.Store.ClaimEpoch
	claimedEpochs      chan store.Epoch // passes epoch to watchEpochs, once a relay has admitted a stream
	memory             order.Memory
	lockTimeouts       locks.TimeoutPolicy
	lockOrder          locks.Order
	editorAttempts     alter.AttemptState
	catalogLocks       locks.CatalogState
	subscriberTimeline failover.Timeline
	files              monitor.FileChecker
	relayIndex         int
	isUnrecordable     map[pg.OID]bool // the tables that recordBaselineColumns has omitted
	hasVerifiedRecords bool            // see verifyEarlierRecords
	baselineRetryDelay time.Duration   // the last one that has elapsed
	// needsNextRelay takes effect at the start of the next session, so that a relay receives the reports of its own refusal.
	needsNextRelay bool
	wasIdle        bool // the last session ended with nothing to apply
	fillfactors    *monitor.FillfactorAdjuster
	restarts       monitor.RestartHistory
	copy           direct.CopyAttempt
	preinstaller   copier.Preinstaller
	localWrites    target.LocalWriteDetector
	cycles         cycle.Detector
	poolLimit      connection.PoolLimit
	replays        batch.ReplayPolicy
}

// Run applies the named subscription until ctx ends, its slot is lost (ErrLost), or another applier
// takes over (ErrSuperseded).
func Run(ctx context.Context, cfg *config.Config, name string, logger *slog.Logger, registry prometheus.Registerer) error {
	subscription, err := cfg.GetSubscription(name)
	if err != nil {
		return err
	}
	a := newApplier(cfg, subscription, logger)
	return a.run(ctx, registry, func(ctx context.Context) { a.maintainLeaseForStandby(ctx, cfg) })
}

func newApplier(cfg *config.Config, subscription *config.Subscription, logger *slog.Logger) *applier {
	name := subscription.Name
	a := &applier{
		config: cfg, subscription: subscription, initialSubscription: subscription, logger: logger, statusTracker: status.NewTracker(name),
		relayIndex: int(crc32.ChecksumIEEE([]byte(name))), claimedEpochs: make(chan store.Epoch, 1),
	}
	a.clients.Identity = credential.Identity{Role: credential.RoleSubscription, Name: name}
	a.lockTimeouts.GetAppliedLSN = a.statusTracker.GetAppliedLSN
	a.subscriberTimeline = failover.Timeline{Config: cfg, Subscription: subscription}
	a.relay = &status.RelayClient{Status: a.statusTracker, PreviewXIDs: make(chan []pg.XID), StandbyDetected: make(chan struct{})}
	a.catalogLocks.HasPrepared = a.statusTracker.HasPrepared
	a.files.StatusTracker = a.statusTracker
	a.files.Relay = a.relay
	a.files.Logger = a.logger
	return a
}

// run calls maintainLease beside the sessions. It leaves no goroutine or connection, because a standby runs one applier after another.
func (a *applier) run(ctx context.Context, registry prometheus.Registerer, maintainLease func(context.Context)) error {
	collector := status.NewCollector(a.statusTracker)
	if err := registry.Register(collector); err != nil {
		return err
	}
	defer registry.Unregister(collector)
	if err := a.connectRelay(); err != nil {
		return err
	}
	defer func() { a.relay.GetClient().Close() }()
	defer a.clients.Close()
	group := connection.NewTaskGroup(ctx)
	defer group.Tasks.Wait()
	defer group.Cancel(nil)
	ctx, cfg := group.Ctx, a.config
	group.StartGoroutine(func() { a.relay.SendReports(ctx) })
	group.StartTask(func() error { return watchEpochs(ctx, cfg, &a.clients, a.statusTracker, a.claimedEpochs) })
	group.StartGoroutine(func() { maintainLease(ctx) })
	err := a.runSessions(ctx)
	if errors.Is(context.Cause(ctx), sessionerror.ErrSuperseded) {
		return sessionerror.ErrSuperseded
	}
	return err
}

func (a *applier) runSessions(ctx context.Context) error {
	defer a.preinstaller.Close()
	var loss lossTimer
	var retries retryPolicy
	var restarts restartLimiter
	untriedRelayCount := 0 // since the last refusal of a relay
	for {
		start := time.Now()
		a.subscription, _ = a.reloadSubscription()
		a.wasIdle = false
		err := a.files.HandleSessionError(a.runSession(ctx))
		if ctx.Err() != nil {
			return nil
		}
		if errors.Is(err, sessionerror.ErrSuperseded) {
			return err
		}
		if replay, needsReplay := errors.AsType[*sessionerror.Replay](err); needsReplay {
			a.logger.Info("a batch failed; replaying its transactions one by one", "end_lsn", replay.EndLSN, "cause", sessionerror.DescribeCause(replay.Cause))
			a.statusTracker.ReplayCount.Add(1)
			a.replays.RecordFailure(replay, time.Now())
			continue
		}
		if restart, isRestart := errors.AsType[*order.Restart](err); isRestart {
			if err = restarts.recordRestart(restart, a.statusTracker.GetAppliedLSN(), a.wasIdle, time.Now()); err == nil {
				a.logger.Info("the session restarts", "cause", restart.Cause)
				continue
			}
		}
		if timeout, isTimeout := errors.AsType[*locks.TimeoutError](err); isTimeout {
			if timeout.Duration >= locks.StallReportDelay {
				a.recordFailure(timeout.ToStop(), start, &retries)
			}
			if task.Sleep(ctx, locks.RetryDelay) != nil {
				return nil
			}
			continue
		}
		// An unreachable relay does not end the refusal of another.
		switch {
		case !a.needsNextRelay:
			untriedRelayCount = 0
		case sessionerror.Classify(err) != protocol.StateDisconnected:
			untriedRelayCount = len(a.config.Relays) - 1
		case untriedRelayCount > 0 && !a.statusTracker.GetSessionOutcome().HadStream:
			untriedRelayCount--
			continue
		}
		current := a.recordFailure(admin.ExplainLoss(ctx, a.subscription, err), start, &retries)
		if current.State != protocol.StateLost {
			loss = lossTimer{}
		} else if loss.recordLoss(a.statusTracker.GetReport().Generation, time.Now()) > lostTimeout {
			return fmt.Errorf("%w: %s", sessionerror.ErrLost, current.Text)
		}
		delay := retries.getDelay()
		if current.State == protocol.StateDisconnected && !retries.isLooping() {
			delay += rand.N(a.statusTracker.ScaleInterval(delay) - delay + 1) // spreads the sessions of a fleet that has failed at once
		}
		if task.Sleep(ctx, delay) != nil {
			return nil
		}
	}
}

// lossTimer measures how long one generation of the slot has been lost.
type lossTimer struct {
	generation protocol.Generation
	start      time.Time
}

// recordLoss returns the time since the first recorded loss of the generation.
func (l *lossTimer) recordLoss(generation protocol.Generation, now time.Time) time.Duration {
	if l.start.IsZero() || generation != l.generation {
		*l = lossTimer{generation: generation, start: now}
	}
	return now.Sub(l.start)
}

// recordFailure reports and logs the error of the session that began at StartTime.
func (a *applier) recordFailure(err error, startTime time.Time, retries *retryPolicy) *sessionerror.Reported {
	a.statusTracker.NeedsCopyTurn.Store(false)
	outcome := a.statusTracker.GetSessionOutcome()
	outcome.State = sessionerror.Classify(err)
	outcome.Text = sessionerror.GetRootCause(err).Error()
	outcome.IsSourceUnavailable = a.statusTracker.IsCopying() && protocol.HasCode(err, protocol.CodeUnavailable)
	outcome.StartTime = startTime
	outcome.EndTime = time.Now()
	retries.recordFailure(outcome)
	if outcome.EndTime.Sub(retries.firstFailureAt) > preinstallationTimeout {
		a.preinstaller.Close()
	}
	if retries.isLooping() {
		err = failure.New(failure.CodeRepeatedError, "every attempt fails with the same error: %v", sessionerror.GetRootCause(err))
	}
	current, isNew := a.statusTracker.SetError(err, retries.getRecurrenceDeadline())
	if isNew {
		level := slog.LevelError
		if current.State == protocol.StateDisconnected {
			level = slog.LevelWarn
		}
		a.logger.Log(context.Background(), level, "the subscription is not streaming", "state", current.State, "error", current.Text)
	}
	return current
}
