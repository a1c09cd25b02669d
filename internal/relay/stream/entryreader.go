package stream

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/publication"
	"pgfanout/internal/relay/toast"
)

// entryReader implements publication.EntryReader.
type entryReader struct {
	ctx    context.Context
	log    logSource
	output messageHandler

	toastValues   *toast.Values
	beginLargeRow LargeRowHook // may be nil
	logger        *slog.Logger
}

func (o *Options) newEntryReader(ctx context.Context, output messageHandler) entryReader {
	return entryReader{ctx: ctx, log: logSource{Log: o.Log}, output: output, toastValues: o.ToastValues, beginLargeRow: o.BeginLargeRow, logger: o.Logger}
}

// connectFilter completes a filter whose output, which it passes to output, is for an applier.
func (o *Options) connectFilter(ctx context.Context, filter *publication.Filter, output messageHandler) {
	filter.EntryReader = o.newEntryReader(ctx, output)
	filter.KeepsPartitions = o.KeepsPartitions
	filter.GetLatestState = o.Log.GetState
}

func (r entryReader) ReadContents(header entry.Header, visit func(entry.Message) error) error {
	contents := newUnwrapper(func(messages []byte) error { return entry.ForEachMessage(messages, visit) })
	var prepareLSNs []pg.LSN
	err := readRange(r.ctx, r.log, header.LSN, header.EndLSN, newSelector(func(stored *entry.Header) bool {
		if stored.IsVerdict() {
			prepareLSNs = append(prepareLSNs, stored.PrepareLSN)
		}
		return !stored.IsVerdict()
	}, contents))
	if err != nil {
		return err
	}
	if err = readPrepares(r.ctx, r.log, prepareLSNs, contents); errors.Is(err, changelog.ErrBelowFloor) {
		return errors.Join(err, publication.ErrMissingRows)
	}
	return err
}

func (r entryReader) WaitForVerdict(prepareLSN pg.LSN) bool {
	const pollInterval, timeout = 10 * time.Millisecond, 2 * time.Second
	task.Poll(r.ctx, pollInterval, timeout, func() bool { return r.log.HasVerdict(prepareLSN) })
	return r.log.HasVerdict(prepareLSN)
}

func (r entryReader) FlushOutput(dst []byte) ([]byte, error) {
	if len(dst) < outputBufferSize {
		return dst, nil
	}
	return dst[:0], r.output(dst)
}
