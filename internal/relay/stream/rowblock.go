package stream

import (
	"context"
	"errors"

	"pgfanout/internal/base/largerow"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/publication"
)

const (
	// totalRouteCount limits the routes of all streams' filters. Many streams need more memory for their buffers, and get fewer.
	totalRouteCount = 150_000
	minRouteCount   = 32
	// totalBufferSize limits the bytes that all streams retain for the output of one stage.
	totalBufferSize       = 16 << 20
	minRetainedBufferSize = 32 << 10
)

// newSkippingFilterHandler is NewFilterHandler for a source that keeps RowBlock messages. It reads only the
// blocks that have a table of the slice, and keeps the filter within its share of the relay's memory.
func newSkippingFilterHandler(ctx context.Context, log logSource, filter *publication.Filter, next MessageHandler) MessageHandler {
	rows := log.NewRowReader()
	var largeRow largeRowScope
	rows.OnLargeRow = largeRow.wrapHook(ctx, log.beginLargeRow)
	filter.SetRowBlockHandler(func(dst []byte, block entry.RowBlock) ([]byte, error) {
		if log.previews.isBlockWritten(filter, block) {
			return filter.AppendPreviewBlock(dst, block), nil
		}
		for {
			if len(dst) > 0 {
				if err := next(dst); err != nil {
					return nil, err
				}
			}
			messages, isLast, err := rows.ReadRows(block)
			if err != nil {
				return nil, errors.Join(wrapReadError(block.File.EndLSN-1, err), largeRow.endRow())
			}
			if dst, err = filter.Process(dst[:0], messages); err == nil && largeRow.end != nil && len(dst) > 0 {
				dst, err = nil, next(dst)
			}
			if err = errors.Join(err, largeRow.endRow()); err != nil || isLast {
				return dst, err
			}
		}
	})
	filter.GetMaxRouteCount = func() int {
		if log.HasManyReaders() {
			return max(minRouteCount, log.GetReaderShare(totalRouteCount/8))
		}
		return log.GetReaderShare(totalRouteCount)
	}
	var buffer []byte
	return func(messages []byte) error {
		defer rows.ReleaseBuffer()
		maxSize := min(maxRetainedBufferSize, max(minRetainedBufferSize, log.GetReaderShare(totalBufferSize)))
		if len(messages) > maxSize {
			buffer = largerow.AcquireBuffer(len(messages))
			defer largerow.ReleaseBuffer(buffer)
		}
		output, err := filter.Process(buffer[:0], messages)
		if buffer = output; max(cap(buffer), len(messages)) > maxSize {
			buffer = nil
		}
		if err != nil || len(output) == 0 {
			return err
		}
		return next(output)
	}
}
