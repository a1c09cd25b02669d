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

// EntryReader implements publication.EntryReader.
type EntryReader struct {
	ctx    context.Context
	log    logSource
	output MessageHandler

	toastValues   *toast.Values
	beginLargeRow LargeRowHook // may be nil
	logger        *slog.Logger
}

func (s *Sender) NewEntryReader(ctx context.Context, output MessageHandler) EntryReader {
	return EntryReader{ctx: ctx, log: s.getInternalSource(false), output: output, toastValues: s.ToastValues, beginLargeRow: s.BeginLargeRow, logger: s.Logger}
}

// ConnectFilter completes a filter whose output, which it passes to output, is for an applier.
func (s *Sender) ConnectFilter(ctx context.Context, filter *publication.Filter, output MessageHandler) {
	filter.EntryReader = s.NewEntryReader(ctx, output)
	filter.KeepsPartitions = s.KeepsPartitions
	filter.GetLatestState = s.Log.GetState
}

func (r EntryReader) ReadContents(header entry.Header, visit func(entry.Message) error) error {
	contents := NewUnwrapper(func(messages []byte) error { return entry.ForEachMessage(messages, visit) })
	var prepareLSNs []pg.LSN
	err := ReadRange(r.ctx, r.log, header.LSN, header.EndLSN, NewSelector(func(stored *entry.Header) bool {
		if stored.IsVerdict() {
			prepareLSNs = append(prepareLSNs, stored.PrepareLSN)
		}
		return !stored.IsVerdict()
	}, contents))
	if err != nil {
		return err
	}
	if err = ReadPrepares(r.ctx, r.log, prepareLSNs, contents); errors.Is(err, changelog.ErrBelowFloor) {
		return errors.Join(err, publication.ErrMissingRows)
	}
	return err
}

func (r EntryReader) WaitForVerdict(prepareLSN pg.LSN) bool {
	const pollInterval, timeout = 10 * time.Millisecond, 2 * time.Second
	task.Poll(r.ctx, pollInterval, timeout, func() bool { return r.log.HasVerdict(prepareLSN) })
	return r.log.HasVerdict(prepareLSN)
}

func (r EntryReader) FlushOutput(dst []byte) ([]byte, error) {
	if len(dst) < outputBufferSize {
		return dst, nil
	}
	return dst[:0], r.output(dst)
}
