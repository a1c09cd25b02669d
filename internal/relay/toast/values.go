// Package toast supplies the out-of-line values of a row that an UPDATE moves into a row filter. WAL has only their
// pointers, which the change log keeps as entry.ToastReference, and the publisher hides a value as soon as a later
// transaction replaces or deletes it. A Collector therefore saves each value when the decoder meets the UPDATE, once for
// all streams. It tries these sources:
//
//  1. The values that recent WAL has written to filtered tables (ring.go). No snapshot has those of the moving
//     transaction, or one that lived only between two snapshots.
//  2. The TOAST relation, in a snapshot that precedes the UPDATE (snapshots.go). Two connections take turns: one renews its
//     snapshot only when all WAL that precedes the other's has been processed.
//
// A stream reads the saved value (store.go), or else the TOAST relation in a new snapshot. If the value is not there either,
// the stream requires a copy of the table. No entry of the change log depends on any of this, so the relays' logs stay equal.
package toast

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/relay/hosts"
)

// collectorTimeout is the time for which a stream waits for the collector before it asks the publisher itself.
const collectorTimeout = 200 * time.Millisecond

// ErrUnavailable reports that no source has a value.
var ErrUnavailable = errors.New("the relay cannot obtain the value")

// Options configures Values.
type Options struct {
	FS            vfs.FS
	DataDirectory string
	Logger        *slog.Logger
	// GetPrimary returns the primary whose WAL the change log has.
	GetPrimary func() (hosts.Primary, error)
}

// Statistics counts the values that streams have needed, by the result.
type Statistics struct {
	SavedCount, PublisherCount, UnavailableCount int64
	StoreSize                                    int64 // in bytes
}

// Values is what a relay has of the package. Its methods are safe for concurrent use.
type Values struct {
	options   Options
	store     *store
	current   currentReader
	collector atomic.Pointer[Collector] // nil while the relay receives no WAL

	savedCount, publisherCount, unavailableCount atomic.Int64
}

// request identifies a value that the transaction xid has left unchanged.
type request struct {
	entry.ToastReference
	xid pg.XID
}

// New returns the values of a data directory. It performs no I/O.
func New(options Options) *Values {
	return &Values{
		options: options, current: currentReader{getPrimary: options.GetPrimary},
		store: &store{filesystem: options.FS, directory: filepath.Join(options.DataDirectory, storeDirectory)},
	}
}

// Close follows all other calls.
func (v *Values) Close() {
	v.current.close()
	v.store.close()
}

// GetStatistics returns the counts since New.
func (v *Values) GetStatistics() Statistics {
	return Statistics{
		SavedCount: v.savedCount.Load(), PublisherCount: v.publisherCount.Load(), UnavailableCount: v.unavailableCount.Load(), StoreSize: v.store.size.Load(),
	}
}

// DiscardFrom durably removes the values of the records from lsn on. It must precede WAL of another history, while no Collector runs.
func (v *Values) DiscardFrom(lsn pg.LSN) error {
	if err := v.store.discardFrom(lsn); err != nil {
		return fmt.Errorf("discard the saved TOAST values from LSN %s: %w", lsn, err)
	}
	return nil
}

// DeleteObsolete removes the values that no entry of the change log refers to, and the oldest ones above retention.MaxSize.
func (v *Values) DeleteObsolete(retention Retention) error { return v.store.deleteObsolete(retention) }

// fetchValue returns the stored form of a value. The caller closes the result.
func (v *Values) fetchValue(ctx context.Context, requested request) (*spool, error) {
	waitCtx, cancel := context.WithTimeout(ctx, collectorTimeout)
	defer cancel()
	collector := v.collector.Load()
	stored, isCollected := collector.waitForValue(waitCtx, requested)
	readSaved := func() (*spool, error) {
		return v.spoolValue(requested, &v.savedCount, func(output io.Writer) error {
			if stored == nil {
				return v.store.copyValue(output, requested.ToastReference)
			}
			_, err := output.Write(stored)
			return err
		})
	}
	value, err := readSaved()
	if err == nil {
		return value, nil
	}
	if !errors.Is(err, ErrUnavailable) {
		v.options.Logger.Warn("cannot read a saved TOAST value", "lsn", requested.RecordLSN, "error", err)
	}
	value, err = v.spoolValue(requested, &v.publisherCount, func(output io.Writer) error { return v.current.copyValue(ctx, output, requested) })
	if errors.Is(err, ErrUnavailable) && !isCollected {
		if stored, isCollected = collector.waitForValue(ctx, requested); isCollected {
			value, err = readSaved()
		}
	}
	if errors.Is(err, ErrUnavailable) && ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if errors.Is(err, ErrUnavailable) {
		v.unavailableCount.Add(1)
	}
	return value, err
}

// spoolValue increments count if write succeeds.
func (v *Values) spoolValue(requested request, count *atomic.Int64, write func(io.Writer) error) (*spool, error) {
	value, err := newSpool(v.options.DataDirectory, requested.StoredSize)
	if err != nil {
		return nil, err
	}
	if err = write(value); err != nil {
		value.close()
		return nil, err
	}
	count.Add(1)
	return value, nil
}
