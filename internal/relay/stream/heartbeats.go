package stream

import (
	"context"
	"errors"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

var errTransactionFound = errors.New("the stream has a transaction")

// SkipHeartbeats returns the highest position, at most limit, up to which the stream after
// options.Position has only heartbeats. It sends nothing. The log must have reached limit.
func SkipHeartbeats(ctx context.Context, options Options, limit pg.LSN) (pg.LSN, error) {
	if limit == options.Position {
		return limit, nil
	}
	var header entry.Header
	options.Send = func(messages []byte) error {
		return entry.ForEachMessage(messages, func(message entry.Message) error {
			if message.GetKind() != entry.MessageBegin {
				return nil
			}
			if err := entry.ParseBegin(message, &header); err != nil || header.Kind == entry.Heartbeat {
				return err
			}
			return errTransactionFound
		})
	}
	options.PreparesToResend = nil
	if options.IsPaused() {
		options.PendingCopies = slices.DeleteFunc(slices.Clone(options.PendingCopies), func(pending entry.PendingCopy) bool { return pending.Mode != entry.CopyModeOmit })
	}
	err := options.SendEntries(ctx, limit)
	if errors.Is(err, errTransactionFound) {
		return max(header.LSN, options.Position), nil
	}
	options.ReportCorruption(err)
	return limit, err
}
