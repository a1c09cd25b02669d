// Package relay is the daemon that decodes the publisher's WAL into a change log and serves it.
//
// Four activities run independently, so that a failure of one does not stop the others:
//
//   - replicate.go keeps WAL flowing into the log, and rebuild.go replaces data that cannot continue;
//   - server.go and subscription.go serve appliers from whatever log is open, and package pgoutput serves consumers;
//   - maintenance.go stores slot positions and enforces retention;
//   - packages hosts and peers watch the publisher's hosts and the other relays.
//
// Relays share no state except the tables of the schema pgfanout on the publisher.
package relay

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"pgfanout/internal/base/task"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/config"
	"pgfanout/internal/decode"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/appliers"
	"pgfanout/internal/relay/copysource"
	"pgfanout/internal/relay/datastore"
	"pgfanout/internal/relay/gate"
	"pgfanout/internal/relay/hosts"
	"pgfanout/internal/relay/peers"
	"pgfanout/internal/relay/pgoutput"
	"pgfanout/internal/relay/router"
	"pgfanout/internal/relay/slotstore"
	"pgfanout/internal/relay/toast"
)

// pollInterval is the interval of the background tasks that read files, peers and slots.
const pollInterval = 250 * time.Millisecond

// The names in the data directory that package datastore does not own.
const (
	lockFile      = "lock"
	slotsFile     = datastore.SlotsFile
	primariesFile = datastore.PrimariesFile
)

// relay holds the state that the activities share.
type relay struct {
	name       string
	settings   config.Relay
	logger     *slog.Logger
	filesystem vfs.FS
	config     *configWatcher

	store    *datastore.Store
	slots    *slotstore.Store
	hosts    *hosts.Monitor
	gate     *gate.Gate
	peers    *peers.Set
	streams  streamRegistry
	refusals refusalRegistry
	appliers *appliers.Registry
	waiters  task.Demand // see protocol.WaiterDuration

	router        router.Router
	copyResources *copysource.CopyResources
	toastValues   *toast.Values
	consumers     *pgoutput.Server

	historyChecker
	supervisor streamSupervisor

	health            health
	decodedLSN        atomic.Uint64    // the end of the WAL that the decoder has received
	obsoleteLSN       atomic.Uint64    // the last result of planRetention
	fileWriter        backgroundWriter // of the maintainer
	statistics        atomic.Pointer[decode.Statistics]
	oldestPreparedAge atomic.Int64 // see publisher.TransactionSample
	// isClaimReplaced tells ingestion that the publisher records another bootstrap than the log's.
	isClaimReplaced atomic.Bool

	foreignPrepareFloor atomic.Uint64 // at half of max_slot_lag or max_log_size; see stream.Relay
}

// Run runs the named relay until ctx is done, and then returns nil. It rereads cfg.Path when that
// changes. It retries every failure that can end without a change of the configuration.
func Run(ctx context.Context, cfg *config.Config, name string, logger *slog.Logger, registry prometheus.Registerer) error {
	return runOnFilesystem(ctx, cfg, name, logger, registry, vfs.OS)
}

func runOnFilesystem(ctx context.Context, cfg *config.Config, name string, logger *slog.Logger, registry prometheus.Registerer, filesystem vfs.FS) error {
	watcher := newConfigWatcher(cfg, name, logger)
	for {
		r, err := newRelay(watcher, name, logger, filesystem)
		if err == nil {
			err = r.run(ctx, registry)
		}
		if !errors.Is(err, errRestartRequired) {
			return err
		}
		logger.Info("restarting", "reason", err)
	}
}

func newRelay(watcher *configWatcher, name string, logger *slog.Logger, filesystem vfs.FS) (*relay, error) {
	cfg := watcher.getConfig()
	settings, err := cfg.GetRelay(name)
	if err != nil {
		return nil, err
	}
	if err := cfg.RequireRelayKeys(settings); err != nil {
		return nil, err
	}
	if err := datastore.CheckOwnership(filesystem, settings.DataDirectory); err != nil {
		return nil, err
	}
	r := &relay{name: name, settings: *settings, logger: logger, filesystem: filesystem, config: watcher, health: health{relayName: name}}
	r.peers = peers.NewSet(name, watcher.getConfig, r.getRelayStatus)
	r.streams = streamRegistry{streams: map[string]*activeStream{}, failures: task.NewFailureLog(logger, "continue a stream")}
	r.copyResources = copysource.NewCopyResources(settings.DataDirectory)
	r.appliers = appliers.NewRegistry(time.Now())
	r.statistics.Store(&decode.Statistics{})
	r.store, err = datastore.New(datastore.Options{
		FS: filesystem, Directory: settings.DataDirectory, SegmentSize: int64(settings.SegmentSize), BufferSize: int64(settings.BufferSize), Logger: logger,
		HasPeer: len(cfg.Relays) > 1, RecordsAnnotations: cfg.HasPgoutputAddress(),
	})
	if err != nil {
		return nil, err
	}
	r.hosts, err = hosts.NewMonitor(hosts.Options{
		DSN: cfg.Publisher.DSN, RelayName: name, Logger: logger, CheckStatus: r.checkHostStatus, Data: r.store,
	})
	if err != nil {
		return nil, err
	}
	r.gate = gate.New(r.hosts, func() config.Publisher { return watcher.getConfig().Publisher }, logger)
	r.slots = slotstore.New(r.hosts, r.store, filesystem, filepath.Join(settings.DataDirectory, slotsFile), logger)
	r.toastValues = toast.New(toast.Options{FS: filesystem, DataDirectory: settings.DataDirectory, Logger: logger, GetPrimary: r.getFollowedPrimary})
	r.historyChecker = historyChecker{store: r.store, slots: r.slots, hosts: r.hosts, health: &r.health}
	r.supervisor = streamSupervisor{config: watcher, slots: r.slots, peers: r.peers, streams: &r.streams, health: &r.health, hosts: r.hosts, store: r.store}
	r.consumers = newConsumerServer(r)
	return r, nil
}

func (r *relay) run(ctx context.Context, registry prometheus.Registerer) error {
	lock, err := r.lockDataDirectory()
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	startConfig := r.config.getConfig()
	listener, err := newListener(r.config, &r.settings)
	if err != nil {
		return err
	}
	defer func() { _ = listener.Close() }()
	metrics := collector{relay: r}
	if err := registry.Register(metrics); err != nil {
		return err
	}
	defer registry.Unregister(metrics)
	serveConsumers, err := r.listenForConsumers()
	if err != nil {
		return err
	}
	defer r.peers.Close()
	defer r.hosts.Close()
	defer r.store.Close()
	defer r.toastValues.Close()
	replication := newReplicator(r)
	defer replication.archive.Reset()
	maintenance := &maintainer{relay: r}
	r.logger.Info("relay started", "address", listener.Addr().String(), "data_directory", r.settings.DataDirectory)

	runCtx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var goroutines sync.WaitGroup
	repeat := func(interval time.Duration, description string, operation func(context.Context) error) {
		goroutines.Go(func() { task.Repeat(runCtx, interval, r.logger, description, operation) })
	}
	goroutines.Go(func() { stop(newServer(r).serveRequests(runCtx, listener)) })
	goroutines.Go(func() { serveConsumers(runCtx) })
	goroutines.Go(func() { r.hosts.Run(runCtx) })
	goroutines.Go(func() { replication.run(runCtx) })
	repeat(pollInterval, "maintain the slots", maintenance.maintainSlots)
	repeat(registrationInterval, "register on the publisher", (&registrar{relay: r}).renewRegistration)
	repeat(pollInterval, "supervise the streams", r.supervisor.superviseStreams)
	repeat(pollInterval, "supervise the consumers", r.consumers.Supervise)
	repeat(pollInterval, "make progress", (&progressMonitor{relay: r}).checkProgress)
	repeat(pollInterval, "test restore_command", (&archiveProber{relay: r}).probeArchive)
	repeat(pollInterval, "store the preparation of an upgrade", r.savePreparation)
	repeat(scrubInterval, "verify the change log", maintenance.scrubLog)
	repeat(pollInterval, "enforce the revocations", func(context.Context) error {
		return listener.closeRevokedConnections(startConfig.CredentialsDirectory)
	})
	repeat(pollInterval, "reach a peer", func(ctx context.Context) error {
		return errors.Join(r.pollPeers(ctx), r.supervisor.superviseStreams(ctx))
	})
	repeat(pollInterval, "reload the configuration", func(context.Context) error {
		err := r.config.reloadFile()
		if changeErr := r.config.checkUnchanged(startConfig); changeErr != nil {
			stop(changeErr)
		}
		return err
	})
	goroutines.Wait()
	_ = r.fileWriter.waitForWrite() // the next start repeats it
	if ctx.Err() != nil {
		r.logger.Info("relay stopped")
		return nil
	}
	if err := r.hosts.DropRemovedSlots(ctx, r.config.getConfig().Publisher.DSN); err != nil {
		r.logger.Warn("cannot drop the physical slot of a standby that publisher.dsn no longer lists; use pg_drop_replication_slot", "error", err)
	}
	return context.Cause(runCtx)
}

// lockDataDirectory creates the data directory and excludes other processes until the result is closed.
func (r *relay) lockDataDirectory() (*os.File, error) {
	directory := r.settings.DataDirectory
	if err := r.filesystem.MkdirAll(directory); err != nil {
		return nil, fmt.Errorf("create data_directory: %w", err)
	}
	file, err := os.OpenFile(filepath.Join(directory, lockFile), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, fmt.Errorf("lock data_directory: %w", err)
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("another relay uses data_directory %s: %w", directory, err), file.Close())
	}
	return file, nil
}

// checkHostStatus refuses a host whose WAL does not continue the data directory. The data is not
// replaced automatically, because a mistake in publisher.dsn must not destroy it.
func (r *relay) checkHostStatus(status publisher.HostStatus) error {
	metadata := r.store.GetMetadata()
	if metadata.SystemID == 0 || (status.SystemID == metadata.SystemID && status.Database == metadata.Database) {
		return nil
	}
	if r.store.GetShutdown().LSN != 0 {
		return fmt.Errorf("it is not known to continue the old cluster: expected system identifier %d, actual %d", metadata.SystemID, status.SystemID)
	}
	return fmt.Errorf("expected system identifier %d and database OID %d, actual %d and %d; correct publisher.dsn, or empty %s to start again",
		metadata.SystemID, metadata.Database, status.SystemID, status.Database, r.settings.DataDirectory)
}
