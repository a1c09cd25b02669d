// Package ingest moves WAL from the publisher through the decoder into the change log. One goroutine
// receives, one checks and parses records, one decodes, and one commits checkpoints. While the decoder is behind,
// one more for each waiting batch converts its rows ahead. WAL is decoded as soon as it arrives, unless the publisher
// flushes more often than readLimiter allows.
package ingest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/internal/decode"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/relay/archive"
	"pgfanout/internal/relay/datastore"
	"pgfanout/internal/relay/gate"
	"pgfanout/internal/relay/hosts"
)

const (
	// heartbeatInterval is the time after which a slot that matches nothing advances.
	heartbeatInterval = 20 * time.Millisecond
	// A checkpoint starts after checkpointInterval or checkpointDistance, which bound the WAL that a
	// restart decodes again.
	checkpointInterval        = time.Second
	checkpointDistance pg.LSN = 256 << 20
	// checkpointCostRatio limits the decoder's pauses for checkpoints to one part in this many. It extends
	// the interval to at most maxCheckpointInterval, because a pause may include a stall of the process.
	checkpointCostRatio   = 50
	maxCheckpointInterval = 20 * time.Second
	// standbyWaitTimeout is the time for which a checkpoint waits until the standbys have replayed it.
	// After that, the previous checkpoint is copied as a fallback.
	standbyWaitTimeout = time.Second
)

// StoreError reports a failure of the decoder or the disk, after which the store must be opened again.
type StoreError struct{ Cause error }

func (e *StoreError) Error() string { return e.Cause.Error() }

func (e *StoreError) Unwrap() error { return e.Cause }

func newStoreError(err error) error {
	if err == nil {
		return nil
	}
	return &StoreError{Cause: datastore.ClassifyError(err)}
}

// Options configures Run.
type Options struct {
	Store   *datastore.Store // open, and following the history of Primary
	Hosts   *hosts.Monitor
	Primary hosts.Primary
	Gate    *gate.Session
	Archive *archive.Archive // nil without restore_command
	// CountStreams returns the number of subscriptions that are being served.
	CountStreams func() int
	// GetIdleInterval returns the interval at which a heartbeat is repeated to show that no WAL is missing.
	GetIdleInterval func() time.Duration
	// SyncUntilLSN is the position up to which the log is synced after each batch, so that it can be deleted if it fills the disk.
	SyncUntilLSN pg.LSN
	// OwnFileNodes identifies the tables that relays write. OnActivity receives the end of other transactions.
	OwnFileNodes []pg.OID
	OnActivity   func(pg.LSN)
	// Waiters makes a heartbeat follow all received WAL without a delay.
	Waiters *task.Demand
	// OnProgress receives the end of the WAL that the decoder has received, which may be inside a record.
	OnProgress func(pg.LSN)
	// OnStart is called when the publisher has accepted the decoder's position.
	OnStart func()
	// OnStatistics is called at each checkpoint.
	OnStatistics func(decode.Statistics)
}

type pipeline struct {
	Options
	decoder *decode.Decoder
	// fingerprint ends at the decoder's position, or is zero until a record is decoded.
	fingerprint wal.Fingerprint

	decodedLSN       pg.LSN // see OnProgress
	clock            heartbeatClock
	heartbeatLSN     pg.LSN
	nextHeartbeatAt  time.Time
	checkpointLSN    pg.LSN
	nextCheckpointAt time.Time
	commitResult     chan error // not nil while a checkpoint is being committed
}

// Run ingests WAL until ctx is done or an error occurs, and then makes its progress durable.
func Run(ctx context.Context, options Options) error {
	decoder := options.Store.GetDecoder()
	connect := func() (*pgx.Conn, error) { return options.Primary.Host.Connect(ctx, nil) }
	if err := decoder.CompleteDefinitions(ctx, options.Store.GetLog().GetEnd().LSN, connect); err != nil {
		return err
	}
	p := &pipeline{Options: options, decoder: decoder, checkpointLSN: options.Store.GetCheckpoint().LSN}
	p.fingerprint = options.Store.GetMetadata().FindFingerprint(decoder.GetPosition().LSN)
	p.decodedLSN = decoder.Rewind()
	p.OnProgress(p.decodedLSN)
	source := newReceiver(options, p.decodedLSN)
	receiverCtx, cancel := context.WithCancel(ctx)
	stopped, reportStop := context.WithCancelCause(receiverCtx)
	defer reportStop(nil)
	waiter := &shutdownWaiter{Options: options, source: source, stopped: stopped}
	records := newParser(waiter, decoder)
	var goroutines sync.WaitGroup
	goroutines.Go(func() {
		if source.run(receiverCtx, options.OnStart); options.Store.IsUpgradePrepared() {
			reportStop(source.err)
		}
	})
	goroutines.Go(func() { records.run(receiverCtx) })
	err := p.decodeChunks(receiverCtx, records)
	if receiverCtx.Err() != nil && !IsStoreError(err) {
		err = context.Cause(receiverCtx)
	}
	cancel()
	goroutines.Wait()

	storeErr := p.waitForCommit()
	if storeErr == nil && !IsStoreError(err) {
		if storeErr = p.startCheckpoint(receiverCtx); storeErr == nil {
			storeErr = p.waitForCommit()
		}
	}
	return errors.Join(err, storeErr)
}

// IsStoreError reports whether err wraps a *StoreError.
func IsStoreError(err error) bool {
	_, isMatch := errors.AsType[*StoreError](err)
	return isMatch
}

func (p *pipeline) decodeChunks(ctx context.Context, source *parser) error {
	ticker := time.NewTicker(heartbeatInterval)
	defer ticker.Stop()
	isIdle := false
	activity := activityFinder{database: p.Primary.Status.Database, ownFileNodes: p.OwnFileNodes}
	for ctx.Err() == nil {
		var err error
		select {
		case parsed, isOpen := <-source.output:
			if !isOpen {
				return fmt.Errorf("receive WAL from publisher %s: %w", p.Primary.Host, source.err)
			}
			p.decoder.SetStandbyRedoLSN(p.Hosts.GetStandbyRedoLSN(p.Primary))
			if isIdle {
				ticker.Reset(heartbeatInterval)
				isIdle = false
			}
			if lsn := activity.findActivity(parsed.batch.Records); lsn != 0 {
				p.OnActivity(lsn)
			}
			p.fingerprint.AddRecords(parsed.batch.Records)
			p.Store.RecordFingerprint(p.fingerprint)
			err = newStoreError(p.decoder.Decode(parsed.batch))
			p.decodedLSN = parsed.endLSN
			p.OnProgress(p.decodedLSN)
			source.recycleChunk(parsed)
			if err == nil && p.decoder.GetPosition().LSN <= p.SyncUntilLSN {
				err = p.syncLog()
			}
			if err == nil && len(source.output) == 0 && p.Waiters.IsActive() {
				err = p.writeHeartbeat()
			}
		case <-p.Waiters.GetSignal():
			err = p.writeHeartbeat()
		case <-ticker.C:
			err = p.runPeriodicTasks(ctx)
			if err == nil && p.isCheckpointed() {
				ticker.Reset(p.GetIdleInterval())
				isIdle = true
				err = p.repeatHeartbeat()
			}
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (p *pipeline) runPeriodicTasks(ctx context.Context) error {
	now := time.Now()
	if now.Before(p.nextHeartbeatAt) {
		return nil
	}
	p.nextHeartbeatAt = now.Add(heartbeatInterval / 2) // ticks may arrive early
	if len(p.commitResult) > 0 {
		if err := p.waitForCommit(); err != nil {
			return err
		}
	}
	if p.commitResult == nil && (now.After(p.nextCheckpointAt) || p.decoder.GetPosition().LSN >= p.checkpointLSN+checkpointDistance) {
		return p.startCheckpoint(ctx)
	}
	return p.writeHeartbeat()
}

func (p *pipeline) writeHeartbeat() error {
	lsn := p.decoder.GetPosition().LSN
	if lsn == p.heartbeatLSN {
		return nil
	}
	p.heartbeatLSN = lsn
	flushedAt := p.clock.getTime(p.decodedLSN, flushSample{lsn: p.Hosts.GetLastPrimary().Status.FlushLSN, time: time.Now()})
	if err := p.decoder.WriteHeartbeat(pg.NewTimestamp(flushedAt)); err != nil {
		return newStoreError(err)
	}
	p.Store.GetLog().SetUnresolved(lsn, p.decoder.ListUnresolved())
	return nil
}

func (p *pipeline) isCheckpointed() bool {
	return p.commitResult == nil && p.checkpointLSN == p.decoder.GetPosition().LSN
}

// repeatHeartbeat renews the time of the last heartbeat, which writes nothing to disk.
func (p *pipeline) repeatHeartbeat() error {
	if p.decoder.GetPosition().LSN < p.Hosts.GetLastPrimary().Status.FlushLSN {
		return nil
	}
	return newStoreError(p.decoder.WriteHeartbeat(pg.NewTimestamp(time.Now())))
}

func (p *pipeline) startCheckpoint(ctx context.Context) error {
	// The heartbeat makes the log end at or above the checkpoint.
	if err := p.writeHeartbeat(); err != nil || p.heartbeatLSN == p.checkpointLSN {
		return err
	}
	startedAt := time.Now()
	checkpoint, err := p.decoder.StartCheckpoint()
	if err != nil {
		return newStoreError(err)
	}
	p.checkpointLSN = checkpoint.Position.LSN
	p.nextCheckpointAt = startedAt.Add(min(max(checkpointInterval, checkpointCostRatio*time.Since(startedAt)), maxCheckpointInterval))
	p.OnStatistics(p.decoder.GetStatistics())
	result := make(chan error, 1)
	p.commitResult = result
	fingerprint := p.fingerprint
	go func() {
		result <- p.Store.CommitCheckpoint(checkpoint, fingerprint, p.waitForStandbys(ctx, checkpoint.Position.LSN))
	}()
	return nil
}

// syncLog first waits for a checkpoint, whose failed fsync of a row file the log's own would not report.
func (p *pipeline) syncLog() error {
	if err := p.waitForCommit(); err != nil {
		return err
	}
	return newStoreError(p.Store.GetLog().Sync())
}

func (p *pipeline) waitForCommit() error {
	if p.commitResult == nil {
		return nil
	}
	err := <-p.commitResult
	p.commitResult = nil
	return newStoreError(err)
}

// waitForStandbys returns the other hosts, after a short wait for them to
// reach lsn.
func (p *pipeline) waitForStandbys(ctx context.Context, lsn pg.LSN) []hosts.Standby {
	ctx, cancel := context.WithTimeout(ctx, standbyWaitTimeout)
	defer cancel()
	isBehind := func(standby hosts.Standby) bool { return standby.IsFollowing && standby.ReplayLSN < lsn }
	standbys := p.Hosts.ListStandbys(p.Primary)
	for slices.ContainsFunc(standbys, isBehind) && task.Sleep(ctx, heartbeatInterval) == nil {
		standbys = p.Hosts.ListStandbys(p.Primary)
	}
	return standbys
}
