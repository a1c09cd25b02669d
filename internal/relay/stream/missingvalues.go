package stream

import (
	"cmp"
	"context"
	"errors"

	"pgfanout/internal/base/largerow"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
	"pgfanout/internal/relay/toast"
)

func (r entryReader) CompleteRow(dst []byte, xid pg.XID, table *schema.Table, insert entry.Message) ([]byte, error) {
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
func (r entryReader) appendRow(dst []byte, row *toast.Row) (_ []byte, err error) {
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

func (r entryReader) reserveMemory(size int) (end func() error, err error) {
	if r.beginLargeRow != nil {
		return r.beginLargeRow(r.ctx, size)
	}
	var reservation largerow.Reservation // the output of such a reader reaches no other process
	return func() error { reservation.Release(); return nil }, reservation.Acquire(r.ctx, size)
}

// keyReader is the publication.EntryReader of a filter whose consumer reads only the replica identity.
type keyReader struct{ entryReader }

func (keyReader) CompleteRow(dst []byte, _ pg.XID, _ *schema.Table, insert entry.Message) ([]byte, error) {
	return append(dst, insert...), nil
}

// mayEnterWithoutValue reports whether an Update changes the replica identity, and leaves a TOAST value unchanged.
func mayEnterWithoutValue(update entry.Message) bool {
	row, err := entry.ParseRow(update)
	for err == nil && len(row.Old) > 0 && len(row.New) > 0 {
		var value entry.Value
		if value, row.New, err = row.New.CutValue(); err == nil && value.IsUnchanged() {
			return true
		}
	}
	return false
}

// canInstall reports whether a Copy entry at endLSN, where state is in force, can install the staged rows of target.
// It cannot if a row has entered the row filter since their snapshot, and its TOAST value is lost. rows may be nil.
func (p *copyPlanner) canInstall(ctx context.Context, rows *stagedRows, target *publication.Table, state *schema.State, endLSN pg.LSN) (bool, error) {
	if !rows.isFinished(target, endLSN) {
		return false, nil
	}
	if !rows.comparison.mayLackValues(target) {
		return true, nil
	}
	err := p.readMissingChanges(ctx, rows.comparison.snapshot, endLSN, state, []schema.TableName{target.Table.Name}, func([]byte) error { return nil })
	if errors.Is(err, publication.ErrMissingValue) {
		return false, nil
	}
	return err == nil, p.classifyCopyError(err)
}
