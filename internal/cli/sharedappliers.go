package cli

import (
	"context"
	"errors"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"pgfanout/internal/base/isolation"
	"pgfanout/internal/cli/supervisor"
	"pgfanout/internal/config"
)

// The appliers of a machine that has many share one process. That process is a second `up`, which follows the file like
// its parent, but runs the appliers as goroutines. It has no relay, so its fatal error or lack of memory ends none.
const (
	maxSeparateApplierCount = 24
	sharedProcessFlag       = "shared-appliers"
)

// runSharedApplier equals the command `apply name`, and returns its exit code.
func (a *application) runSharedApplier(ctx context.Context, initial *config.Config, name string, options upOptions) (exitCode int, err error) {
	cfg, err := initial.Reload()
	if err != nil {
		return exitFailure, err
	}
	subscription, err := cfg.GetSubscription(name)
	if err != nil {
		return exitFailure, err
	}
	applier, err := newApplierDaemon(cfg, subscription, subscription.Machine.HasStandby(), options.shouldCreateTables)
	if err != nil {
		return exitFailure, err
	}
	applier.run = applier.run.runIsolated
	err = markFailure(a.runDaemon(ctx, cfg, applier))
	if exit, hasCode := errors.AsType[*exitError](err); hasCode {
		return exit.code, exit.cause
	}
	return exitSuccess, nil
}

func (runApplier daemonFunction) runIsolated(ctx context.Context, cfg *config.Config, name string, logger *slog.Logger, registry prometheus.Registerer) error {
	return isolation.Run(ctx, supervisor.StopTimeout, func(ctx context.Context) error { return runApplier(ctx, cfg, name, logger, registry) })
}
