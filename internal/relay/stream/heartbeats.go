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
// sender.Position has only heartbeats. It sends nothing. The log must have reached limit.
func SkipHeartbeats(ctx context.Context, sender Sender, limit pg.LSN) (pg.LSN, error) {
	if limit == sender.Position {
		return limit, nil
	}
	var header entry.Header
	sender.Send = func(messages []byte) error {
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
	sender.PreparesToResend = nil
	if sender.IsPaused() {
		sender.PendingCopies = slices.DeleteFunc(slices.Clone(sender.PendingCopies), func(pending entry.PendingCopy) bool { return pending.Mode != entry.CopyModeOmit })
	}
	err := sender.SendEntries(ctx, limit)
	if errors.Is(err, errTransactionFound) {
		return max(header.LSN, sender.Position), nil
	}
	sender.ReportCorruption(err)
	return limit, err
}
