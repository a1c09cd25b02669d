package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"pgfanout/internal/apply"
	"pgfanout/internal/apply/sessionerror"
	applystatus "pgfanout/internal/apply/status"
	"pgfanout/internal/base/isolation"
	"pgfanout/internal/base/task"
	"pgfanout/internal/cli/monitoring"
	"pgfanout/internal/cli/provision"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
	"pgfanout/internal/relay"
)

// daemon describes a long-running process.
type daemon struct {
	kind           string // "relay" or "subscription", the key of its name in the log
	name           string
	metricsAddress string
	readiness      monitoring.Readiness
	run            daemonFunction
}

type daemonFunction func(ctx context.Context, cfg *config.Config, name string, logger *slog.Logger, registry prometheus.Registerer) error

func (a *application) newRelayCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "relay NAME",
		Short: "Run one relay",
		Long: `Run one relay: decode the publisher's WAL into the change log, and serve it to the appliers.

The first start creates the schema pgfanout and a physical replication slot on the publisher. The
relay rereads the configuration file when it changes. SIGTERM stops it cleanly.`,
		Example: "  pgfanout relay relay1 -c /etc/pgfanout/pgfanout.toml --log-format json",
		Args:    requireName("relay"), ValidArgsFunction: a.completeNames(listRelayNames),
		RunE: a.runWithConfig(func(ctx context.Context, cfg *config.Config, arguments []string) error {
			selected, err := cfg.GetRelay(arguments[0])
			if err != nil {
				return err
			}
			if err := cfg.RequireRelayKeys(selected); err != nil {
				return err
			}
			tuneRelayRuntime(int64(selected.BufferSize))
			return a.runDaemon(ctx, cfg, daemon{
				kind: "relay", name: selected.Name, metricsAddress: selected.MetricsAddress, run: relay.Run,
				readiness: monitoring.Readiness{MetricName: "pgfanout_relay_state", ReadyStates: []string{string(protocol.RelayStreaming)}},
			})
		}),
	}
}

func (a *application) newApplyCommand() *cobra.Command {
	var shouldCreateTables, isStandby bool
	command := &cobra.Command{
		Use:   "apply NAME",
		Short: "Run the applier of one subscription",
		Long: `Run the applier of one subscription: write its transactions to the subscriber in commit order.

The first start creates the slot and copies the slice into empty or missing tables. The applier
retries while a relay or the subscriber is down, and while a conflict lasts. It exits with code 3
if its slot is lost, and with code 4 if another applier takes over. SIGTERM stops it cleanly.

With --standby, the process waits while another applier of the subscription is active, takes over
when that applier fails, and waits again instead of exiting with code 4. It also outlasts a lost slot.`,
		Example: "  pgfanout apply warehouse_1\n  pgfanout apply warehouse_1 --standby\n  pgfanout apply warehouse_1 --create-tables",
		Args:    requireName("subscription"), ValidArgsFunction: a.completeNames(listSubscriptionNames),
		RunE: a.runWithSubscription(func(ctx context.Context, cfg *config.Config, subscription *config.Subscription) error {
			applier, err := newApplierDaemon(cfg, subscription, isStandby, shouldCreateTables)
			if err != nil {
				return err
			}
			tuneApplierRuntime()
			return a.runDaemon(ctx, cfg, applier)
		}),
	}
	command.Flags().BoolVar(&shouldCreateTables, "create-tables", false, "at the start, create missing tables, keys and types; reads the publisher")
	command.Flags().BoolVar(&isStandby, "standby", false, "wait until no other applier of the subscription is active")
	return command
}

func newApplierDaemon(cfg *config.Config, subscription *config.Subscription, isStandby, shouldCreateTables bool) (daemon, error) {
	applier := daemon{
		kind: "subscription", name: subscription.Name, metricsAddress: subscription.MetricsAddress, run: apply.Run,
		readiness: monitoring.Readiness{
			MetricName: "pgfanout_apply_state", ReadyStates: []string{string(protocol.StateStreaming), string(protocol.StateCopying), string(applystatus.StateStandby)},
		},
	}
	if isStandby {
		applier.run = apply.RunStandby
	}
	if shouldCreateTables {
		if err := cfg.RequirePublisherDSN(); err != nil {
			return applier, fmt.Errorf("--create-tables reads the publisher: %w", err)
		}
		applier.run = applier.run.createTablesAndApply
	}
	return applier, nil
}

// createTablesAndApply retries a failed creation in the background, so that an applier whose tables
// exist can drain the change log while the publisher is down.
func (runApplier daemonFunction) createTablesAndApply(ctx context.Context, cfg *config.Config, name string, logger *slog.Logger, registry prometheus.Registerer) error {
	const retryInterval = 2 * time.Second
	subscription, err := cfg.GetSubscription(name)
	if err != nil {
		return err
	}
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	created := make(chan struct{})
	group.Go(func() {
		defer isolation.ContainPanic(ctx)
		defer close(created)
		for {
			err := provision.CreateTables(ctx, cfg, subscription, logger)
			if err == nil || ctx.Err() != nil {
				return
			}
			logger.Warn("cannot create the missing tables; retrying", "error", err)
			_ = task.Sleep(ctx, retryInterval)
		}
	})
	select {
	case <-created:
	case <-time.After(retryInterval):
	}
	return runApplier(ctx, cfg, name, logger, registry)
}

func (a *application) runDaemon(ctx context.Context, cfg *config.Config, d daemon) error {
	logger := a.logger.With(d.kind, d.name)
	registry := monitoring.NewRegistry(getVersion())
	if d.metricsAddress != "" {
		stopServer, err := monitoring.StartServer(d.metricsAddress, registry, d.readiness)
		if err != nil {
			return err
		}
		defer stopServer()
	}
	logger.Info("starting", "version", getVersion(), "config", cfg.Path)
	err := d.run(ctx, cfg, d.name, logger, registry)
	code := exitFailure
	switch {
	case errors.Is(err, isolation.ErrAbandoned):
		logger.Error("the applier leaves the shared process", "error", err)
		return isolation.ErrAbandoned
	case err == nil || (ctx.Err() != nil && errors.Is(err, context.Canceled)):
		logger.Info("stopped")
		return nil
	case errors.Is(err, sessionerror.ErrLost):
		code = exitLost
	case errors.Is(err, sessionerror.ErrSuperseded):
		code = exitSuperseded
	}
	logger.Error("exiting", "error", err, "exit_code", code)
	return &exitError{code: code}
}
