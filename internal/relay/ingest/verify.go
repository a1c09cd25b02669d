package ingest

import (
	"context"
	"errors"
	"fmt"
	"sort"
	"sync"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/wal"
)

// MatchFingerprint reports whether the WAL of options.Primary has the records of expected. It also uses the Store and the Archive of options.
func MatchFingerprint(ctx context.Context, options Options, expected wal.Fingerprint) (bool, error) {
	primary := options.Primary
	status := primary.Status
	if expected.EndLSN > status.FlushLSN {
		return false, nil
	}
	cluster := wal.Cluster{SystemID: status.SystemID, MajorVersion: status.MajorVersion, SegmentSize: status.SegmentSize}
	reader, err := wal.NewReader(cluster, wal.Cursor{LSN: expected.StartLSN})
	if err != nil {
		return false, err
	}
	options.CountStreams = func() int { return 0 }
	source := newReceiver(options, expected.StartLSN)
	source.stopLSN = expected.EndLSN
	ctx, cancel := context.WithCancel(ctx)
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer cancel()
	goroutines.Go(func() { source.run(ctx, func() {}) })

	var actual wal.Fingerprint
	var batch wal.Batch
	for received := range source.chunks {
		reader.SetTimeline(received.timeline)
		err := reader.ReadBatch(&batch, received.start, received.data)
		count := sort.Search(len(batch.Records), func(index int) bool { return batch.Records[index].EndLSN > expected.EndLSN })
		actual.ExtendOver(batch.Records[:count])
		if errors.Is(err, wal.ErrInvalid) || received.start+pg.LSN(len(received.data)) >= expected.EndLSN {
			return actual == expected, nil
		}
		if err != nil {
			return false, err
		}
		source.buffers.release(received.data)
	}
	return false, fmt.Errorf("compare the WAL of publisher %s with the change log: %w", primary.Host, source.err)
}
