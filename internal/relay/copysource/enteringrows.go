package copysource

import (
	"context"
	"errors"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
	"pgfanout/internal/relay/stream"
)

// keyReader is the publication.EntryReader of a filter whose consumer reads only the replica identity.
type keyReader struct{ stream.EntryReader }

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
func (p *copyPlanner) canInstall(ctx context.Context, rows *stagedRows, target *publication.Target, state *schema.State, endLSN pg.LSN) (bool, error) {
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
