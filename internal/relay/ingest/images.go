package ingest

import (
	"context"
	"fmt"
	"sync"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/catalog"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/hosts"
)

// imageProgressTimeout is the time without WAL after which a standby counts as lacking the rest.
const imageProgressTimeout = 5 * time.Second

// LoadPageImages gives a bootstrap the catalog pages that changed between a standby's redoLSN and the
// bootstrap's StartLSN. It reads that WAL from the standby, because the primary may have removed it.
func LoadPageImages(ctx context.Context, bootstrap *catalog.Bootstrap, standby *publisher.Host, history publisher.History, redoLSN pg.LSN) error {
	reader, err := wal.NewReader(bootstrap.GetCluster(), wal.Cursor{LSN: redoLSN})
	if err != nil {
		return err
	}
	observed := hosts.Primary{Host: standby, History: history, Status: publisher.HostStatus{SegmentSize: bootstrap.GetCluster().SegmentSize}}
	source := newReceiver(Options{Primary: observed, CountStreams: func() int { return 0 }}, redoLSN)
	ctx, cancel := context.WithCancel(ctx)
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer cancel()
	goroutines.Go(func() { source.run(ctx, func() {}) })

	var batch wal.Batch
	var previous chunk
	return bootstrap.LoadEarlierPages(func() ([]wal.Record, error) {
		if previous.data != nil {
			source.buffers.release(previous.data)
		}
		select {
		case received, isOpen := <-source.chunks:
			if !isOpen {
				return nil, source.err
			}
			previous = received
			reader.SetTimeline(received.timeline)
			err := reader.ReadBatch(&batch, received.start, received.data)
			return batch.Records, err
		case <-time.After(imageProgressTimeout):
			return nil, fmt.Errorf("the standby has sent no WAL for %s, and has not reached %s", imageProgressTimeout, bootstrap.StartLSN)
		}
	})
}
