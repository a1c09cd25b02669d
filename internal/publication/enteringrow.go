package publication

import (
	"errors"
	"slices"

	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
)

// ErrMissingValue reports that a row which enters the row filter needs a TOAST value that no source has.
var ErrMissingValue = errors.New("an UPDATE moved a row into the row filter, and WAL lacks its unchanged TOAST value")

// appendEnteringRow turns an Update into an Insert, which needs every published value.
func (f *Filter) appendEnteringRow(dst []byte, r *route, row entry.Row) ([]byte, error) {
	if r.mayStoreRejectedRow(row.Old) {
		return f.failChange(dst, r, r.wrapError(errUnknownOldRow)), nil
	}
	if err := f.mergeTuples(r, row); err != nil {
		return dst, err
	}
	if err := f.mergedTuple.Split(r.values); err != nil {
		return dst, err
	}
	index := slices.IndexFunc(r.inputIndexes, func(inputIndex int) bool { return r.values[inputIndex].IsUnchanged() })
	if index < 0 || f.TracksRows {
		return f.appendRow(dst, r, entry.MessageInsert, entry.Row{New: f.mergedTuple})
	}
	dst, err := f.appendCompletedRow(dst, r)
	if errors.Is(err, ErrMissingValue) {
		return f.replaceIncompleteRow(dst, r, r.output.Columns[index].Name)
	}
	return dst, err
}

// appendCompletedRow appends an Insert of mergedTuple with the values that WAL lacks, or returns ErrMissingValue.
func (f *Filter) appendCompletedRow(dst []byte, r *route) ([]byte, error) {
	if f.EntryReader == nil {
		return dst, ErrMissingValue
	}
	dst = f.defineOutput(dst, r)
	output, err := f.appendRow(nil, r, entry.MessageInsert, entry.Row{New: f.mergedTuple})
	if err != nil || len(output) == 0 || entry.Message(output).GetKind() != entry.MessageInsert {
		return append(dst, output...), err // another value has failed
	}
	return f.EntryReader.CompleteRow(dst, f.getHeader().XID, r.output, output)
}

// replaceIncompleteRow requires a copy in place of an entering row that lacks the value of column.
func (f *Filter) replaceIncompleteRow(dst []byte, r *route, column string) ([]byte, error) {
	code := failure.CodeCopyRequired
	switch header := f.getHeader(); {
	case f.EntryReader == nil, f.isCopyCanceled(r.target), f.hasEarlierFilter(r):
	case f.isFixed:
		return dst, ErrMissingValue
	case header.Kind == entry.Prepare && !f.EntryReader.WaitForVerdict(header.LSN):
		code = failure.CodeMissingValue // the copy would resend the entry, which would then require the next copy
	default:
		return f.requireCopy(dst, r.target, ErrMissingValue.Error(), r.target.IsFullyPublished), nil
	}
	return f.failChange(dst, r, r.wrapError(failure.New(code, "%v", ErrMissingValue).WithColumn(column))), nil
}
