package stream

import (
	"cmp"
	"errors"

	"pgfanout/internal/base/largerow"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
	"pgfanout/internal/relay/toast"
)

func (r EntryReader) CompleteRow(dst []byte, xid pg.XID, table *schema.Table, insert entry.Message) ([]byte, error) {
	var output []byte
	row, err := r.toastValues.FetchRow(r.ctx, xid, table, insert)
	if err == nil {
		output, err = r.appendRow(dst, row)
		row.Close()
	}
	if errors.Is(err, toast.ErrUnavailable) {
		r.logger.Warn("a row that enters the row filter lacks a TOAST value", "xid", xid, "cause", datum.DecodeText(r.log.GetState(), err.Error()))
		return dst, publication.ErrMissingValue
	}
	return output, err
}

// appendRow consumes the output if the row is large, which it converts within the relay's memory budget.
func (r EntryReader) appendRow(dst []byte, row *toast.Row) (_ []byte, err error) {
	if row.Size >= largerow.MinSize {
		var end func() error
		if end, err = r.reserveMemory(row.Size); err != nil {
			return nil, err
		}
		defer func() { err = cmp.Or(end(), err) }()
	}
	if dst, err = row.AppendInsert(dst, r.log.GetState().Database.MajorVersion); err != nil || len(dst) < outputBufferSize {
		return dst, err
	}
	return nil, r.output(dst)
}

func (r EntryReader) reserveMemory(size int) (end func() error, err error) {
	if r.beginLargeRow != nil {
		return r.beginLargeRow(r.ctx, size)
	}
	var reservation largerow.Reservation // the output of such a reader reaches no other process
	return func() error { reservation.Release(); return nil }, reservation.Acquire(r.ctx, size)
}
