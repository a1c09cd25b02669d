package relay

import (
	"context"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/catalog"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/hosts"
	"pgfanout/internal/relay/ingest"
)

// loadStandbyPages gives a bootstrap the catalog pages whose images a promoted standby would omit: those
// that changed after its last restartpoint. A failure is only logged, because the standby's next
// restartpoint makes them unnecessary.
func (p *replicator) loadStandbyPages(ctx context.Context, primary hosts.Primary, bootstrap *catalog.Bootstrap) error {
	loadedLSN := bootstrap.StartLSN
	for _, host := range p.hosts.ListOtherHosts(primary) {
		var err error
		if loadedLSN, err = p.loadPagesFrom(ctx, host, primary.History, bootstrap, loadedLSN); ctx.Err() != nil {
			return context.Cause(ctx)
		} else if err != nil {
			p.logger.Warn("until this standby's next restartpoint, DDL just after its promotion can lose all slots; "+
				"run CHECKPOINT on it once it has caught up", "host", host.String(), "error", err)
		}
	}
	return nil
}

// loadPagesFrom takes and returns the LSN from which bootstrap has all changed pages.
func (p *replicator) loadPagesFrom(
	ctx context.Context, host *publisher.Host, history publisher.History, bootstrap *catalog.Bootstrap, loadedLSN pg.LSN,
) (pg.LSN, error) {
	var failedLSN pg.LSN
	var loadErr error
	// A restartpoint during an attempt can remove the WAL that it reads.
	for {
		status, err := hosts.ReadStatus(ctx, host)
		if err != nil || status.IsPrimary || status.RedoLSN >= loadedLSN {
			return loadedLSN, err
		}
		if status.RedoLSN == failedLSN {
			return loadedLSN, loadErr
		}
		p.logger.Info("reading catalog pages from a standby's WAL", "host", host.String(), "start_lsn", status.RedoLSN, "end_lsn", bootstrap.StartLSN)
		if loadErr = ingest.LoadPageImages(ctx, bootstrap, host, history, status.RedoLSN); loadErr == nil {
			return status.RedoLSN, nil
		}
		failedLSN = status.RedoLSN
	}
}
