package apply

import (
	"cmp"
	"context"
	"errors"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"pgfanout/internal/apply/lease"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/status"
	"pgfanout/internal/config"
)

// RunStandby is Run that waits until the subscription has no active applier, and waits again whenever it is superseded.
// At a lost slot it keeps the lease and starts a new applier, because the next standby would take over only to exit too.
func RunStandby(ctx context.Context, cfg *config.Config, name string, logger *slog.Logger, registry prometheus.Registerer) error {
	subscription, err := cfg.GetSubscription(name)
	if err != nil {
		return err
	}
	if err = cfg.RequireSubscriberDSN(subscription); err != nil {
		return err
	}
	standbyLease := lease.Start(ctx, cfg, subscription, logger, false)
	defer standbyLease.Close()
	collector := status.NewStandbyCollector(name, standbyLease.GetError)
	for {
		if err = registry.Register(collector); err != nil {
			return err
		}
		logger.Info("waiting as a standby")
		previousEpoch, err := standbyLease.AwaitTakeover(ctx)
		registry.Unregister(collector)
		if err != nil {
			return nil // ctx has ended
		}
		logger.Info("taking over the subscription")
		for {
			a := newApplier(cfg, subscription, logger)
			a.previousEpoch = &previousEpoch
			err = a.run(ctx, registry, func(ctx context.Context) { a.maintainLease(ctx, standbyLease) })
			if !errors.Is(err, sessionerror.ErrLost) {
				break
			}
			previousEpoch = cmp.Or(a.epoch, previousEpoch)
		}
		if !errors.Is(err, sessionerror.ErrSuperseded) {
			return err
		}
		logger.Warn("another applier has taken over the subscription")
	}
}

func (a *applier) maintainLease(ctx context.Context, held *lease.Lease) {
	held.Maintain(ctx, a.statusTracker.GetEpoch, a.statusTracker.GetSubscriberTimeline)
}

// maintainLeaseForStandby lets an applier that was not started as a standby hold the lease once it has one. Until then it needs no connection for that.
func (a *applier) maintainLeaseForStandby(ctx context.Context, cfg *config.Config) {
	select {
	case <-a.relay.StandbyDetected:
		activeLease := lease.Start(ctx, cfg, a.initialSubscription, a.logger, true)
		defer activeLease.Close()
		a.maintainLease(ctx, activeLease)
	case <-ctx.Done():
	}
}
