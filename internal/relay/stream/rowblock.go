package stream

import (
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/publication"
)

// newSkippingFilterHandler is newFilterHandler for a source that keeps RowBlock messages. It reads only the
// blocks that have a table of the slice.
func newSkippingFilterHandler(log *changelog.Log, filter *publication.Filter, next messageHandler) messageHandler {
	rows := log.NewRowReader()
	filter.SetRowBlockHandler(func(dst []byte, block entry.RowBlock) ([]byte, error) {
		for {
			if len(dst) > 0 {
				if err := next(dst); err != nil {
					return nil, err
				}
			}
			messages, isLast, err := rows.ReadRows(block)
			if err != nil {
				return nil, wrapReadError(block.File.EndLSN-1, err)
			}
			if dst, err = filter.Process(dst[:0], messages); err != nil || isLast {
				return dst, err
			}
		}
	})
	filterMessages := newFilterHandler(filter, next)
	return func(messages []byte) error {
		defer rows.ReleaseBuffer()
		return filterMessages(messages)
	}
}
