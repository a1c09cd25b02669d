package relay

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/decode"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/datastore"
	"pgfanout/internal/relay/hosts"
	"pgfanout/internal/relay/ingest"
	"pgfanout/internal/relay/task"
)

const (
	// The delay after a failed attempt doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
	// reopenInterval is the least time between two failures of the store and the next attempt. Opening
	// the store again disconnects the appliers, so it must be rare while a failure persists.
	reopenInterval = 3 * time.Second
	// minAvailableSpace is the free space without which ingestion does not resume after a full disk.
	minAvailableSpace = 1 << 20
	// interruptInterval is the interval at which ingestion checks for a reason to stop.
	interruptInterval = 50 * time.Millisecond
)

// replicator keeps WAL flowing into the log. It is the only goroutine that opens and closes the store.
type replicator struct {
	*relay
	storeErr error // why the store must be opened again, or nil
	openedAt time.Time
	// unusableErr is why the data must be rebuilt, or nil.
	unusableErr error
}

// newReplicator opens the store, so that appliers are served before the publisher is reached.
func newReplicator(r *relay) *replicator {
	p := &replicator{relay: r}
	p.recordError(p.openStore())
	return p
}

func (p *replicator) run(ctx context.Context) {
	failures := task.NewFailureLog(p.logger, "receive WAL")
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		startedAt := time.Now()
		err := p.replicate(ctx)
		if ctx.Err() != nil {
			return
		}
		if err == nil || time.Since(startedAt) > maxRetryDelay {
			delay = minRetryDelay
		}
		if !errors.Is(err, hosts.ErrNotContacted) {
			p.recordError(err)
			failures.Record(err)
		}
		if task.Sleep(ctx, delay) != nil {
			return
		}
	}
}

func (p *replicator) recordError(err error) {
	if _, isStoreError := errors.AsType[*ingest.StoreError](err); isStoreError {
		p.storeErr = err
	}
	if errors.Is(err, datastore.ErrUnusable) {
		p.unusableErr = err
	}
	switch {
	case err == nil:
		p.health.setState(protocol.RelayStarting, nil, false)
	case p.unusableErr != nil && errors.Is(err, errWaitingForPeer):
		p.health.setState(protocol.RelayRebuilding, err, true)
	default:
		p.health.setState(protocol.RelayStalled, err, p.unusableErr != nil)
	}
}

func (p *replicator) openStore() error {
	p.openedAt, p.storeErr = time.Now(), nil
	if err := p.store.Open(); err != nil {
		return &ingest.StoreError{Cause: err}
	}
	return nil
}

// reopenStore recovers from storeErr. Until then, appliers continue to read the open log.
func (p *replicator) reopenStore() error {
	if errors.Is(p.storeErr, syscall.ENOSPC) {
		if space, err := p.filesystem.GetSpace(p.settings.DataDirectory); err == nil && space.Available < minAvailableSpace {
			return p.storeErr
		}
	}
	if time.Since(p.openedAt) < reopenInterval {
		return p.storeErr
	}
	return p.openStore()
}

// replicate makes one attempt, and returns nil only after it has replaced the relay's data.
func (p *replicator) replicate(ctx context.Context) error {
	if p.storeErr != nil && p.unusableErr == nil {
		if err := p.reopenStore(); err != nil {
			return err
		}
	}
	primary, claim, warning, err := p.inspectPrimary(ctx)
	if err != nil {
		return err
	}
	if p.unusableErr != nil {
		return p.rebuild(ctx, primary, claim)
	}
	if !claim.IsComplete || claim.Lineage != p.store.GetMetadata().Lineage {
		p.store.Close()
		return fmt.Errorf("%w: the publisher does not record the bootstrap from which it descends", datastore.ErrUnusable)
	}
	if err := p.store.FollowHistory(primary.History); err != nil {
		return &ingest.StoreError{Cause: err}
	}
	if end := p.store.GetLog().GetEnd(); end.LSN > primary.Status.FlushLSN {
		// The server was restored from a copy of its files, and its new WAL will reuse these positions.
		err := fmt.Errorf("%w: the change log ends at %s, but the publisher's WAL ends at %s", datastore.ErrUnusable, end.LSN, primary.Status.FlushLSN)
		return errors.Join(p.store.Clear(datastore.Metadata{}), err)
	}
	if p.corruption.Load() != nil {
		return p.repairLog(ctx, primary)
	}
	return p.ingestWAL(ctx, primary, warning)
}

// inspectPrimary checks the settings and creates the tables. A lowered wal_level is only a warning:
// the relay must still decode the record that lowered it, at which slots are lost.
func (p *replicator) inspectPrimary(ctx context.Context) (primary hosts.Primary, claim publisher.Claim, warning, err error) {
	err = p.hosts.UsePrimary(ctx, func(ctx context.Context, conn *pgx.Conn, observed hosts.Primary) error {
		findings, err := publisher.Check(ctx, conn)
		problems := []error{err}
		for _, finding := range findings {
			if finding.Subject == publisher.SubjectWALLevel && p.unusableErr == nil {
				warning = finding
			} else {
				problems = append(problems, finding)
			}
		}
		if err := errors.Join(problems...); err != nil {
			return err
		}
		primary = observed
		if primary.Status, err = publisher.ReadHostStatus(ctx, conn); err != nil {
			return err
		}
		if primary.Status.Timeline != observed.Status.Timeline || primary.Status.SystemID != observed.Status.SystemID {
			return fmt.Errorf("publisher %s has changed its role", observed.Host)
		}
		if err := publisher.CreateTables(ctx, conn); err != nil {
			return err
		}
		claim, err = publisher.ReadClaim(ctx, conn)
		return err
	})
	return primary, claim, warning, err
}

// watchPrimary returns a context that is canceled when primary must be left or check fails.
func (p *replicator) watchPrimary(ctx context.Context, primary hosts.Primary, check func() error) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for task.Sleep(ctx, interruptInterval) == nil {
			if err := errors.Join(p.hosts.CheckPrimary(primary), check()); err != nil {
				cancel(err)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

func (p *replicator) ingestWAL(ctx context.Context, primary hosts.Primary, warning error) error {
	p.isClaimReplaced.Store(false)
	ctx, stop := p.watchPrimary(ctx, primary, func() error {
		if corruption := p.corruption.Load(); corruption != nil {
			return corruption
		}
		if p.isClaimReplaced.Load() {
			return publisher.ErrClaimChanged
		}
		return nil
	})
	defer stop()
	err := ingest.Run(ctx, ingest.Options{
		Store: p.store, Hosts: p.hosts, Primary: primary,
		OnStart: func() {
			p.health.setState(protocol.RelayStreaming, warning, false)
			p.logger.Info("receiving WAL", "host", primary.Host.String(), "timeline", primary.Status.Timeline, "lsn", p.store.GetLog().GetEnd().LSN)
		},
		OnStatistics: func(statistics decode.Statistics) { p.statistics.Store(&statistics) },
	})
	if publisher.HasErrorCode(err, publisher.CodeUndefinedFile) {
		return fmt.Errorf("%w: the publisher has removed WAL that it needs; consider a larger max_slot_wal_keep_size: %w", datastore.ErrUnusable, err)
	}
	return err
}
