package ingest

import (
	"context"
	"errors"
	"fmt"
	"sort"
	"sync"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/relay/hosts"
)

// MatchFingerprint reports whether the WAL of options.Primary has the records of expected. It also uses the Store and the Archive of options.
func MatchFingerprint(ctx context.Context, options Options, expected wal.Fingerprint) (bool, error) {
	if expected.EndLSN > options.Primary.Status.FlushLSN {
		return false, nil
	}
	var actual wal.Fingerprint
	err := ReadRecords(ctx, options, expected.StartLSN, expected.EndLSN, actual.ExtendOver)
	if err != nil && !errors.Is(err, wal.ErrInvalid) {
		return false, fmt.Errorf("compare the WAL of publisher %s with the change log: %w", options.Primary.Host, err)
	}
	return actual == expected, nil
}

// ReadRecords passes the records of options.Primary between two positions to visit. It also uses the Store and the Archive of options.
func ReadRecords(ctx context.Context, options Options, startLSN, endLSN pg.LSN, visit func([]wal.Record)) error {
	reader, err := wal.NewReader(hosts.GetCluster(options.Primary.Status), wal.Cursor{LSN: startLSN})
	if err != nil {
		return err
	}
	options.CountStreams = func() int { return 0 }
	source := newReceiver(options, startLSN)
	source.stopLSN = endLSN
	ctx, cancel := context.WithCancel(ctx)
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer cancel()
	goroutines.Go(func() { source.run(ctx, func() {}) })

	var batch wal.Batch
	for received := range source.chunks {
		reader.SetTimeline(received.timeline)
		err := reader.ReadBatch(&batch, received.start, received.data)
		visit(batch.Records[:sort.Search(len(batch.Records), func(index int) bool { return batch.Records[index].EndLSN > endLSN })])
		if err != nil || received.start+pg.LSN(len(received.data)) >= endLSN {
			return err
		}
		source.buffers.release(received.data)
	}
	return source.err
}
