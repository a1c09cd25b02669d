package publication

import (
	"encoding/binary"
	"errors"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication/rowfilter"
)

// processRow runs for every row and every subscription. It reads the fields of entry.Row itself,
// because returning that structure costs more than the rest of the work on a rejected row.
func (f *Filter) processRow(dst []byte, message entry.Message) (_ []byte, err error) {
	body := message.GetBody()
	if len(body) < entry.TableIDSize {
		return dst, newUnexpectedError(message)
	}
	id := schema.TableID(binary.LittleEndian.Uint64(body))
	tuple := body[entry.TableIDSize:]
	r := f.recent[uint8(id)]
	if r == nil || r.id != id {
		if f.isRejected(id) {
			return dst, nil
		}
		if r, err = f.getRoute(id); err != nil {
			return dst, err
		}
	}
	kind := message.GetKind()
	rule := r.getRule(kind)
	switch {
	case !rule.isPublished:
		return dst, nil
	case rule.err != nil:
		return f.divertRow(dst, r, message, rule.err)
	case rule.predicate == nil:
		return f.passRow(dst, r, message)
	case kind == entry.MessageUpdate:
		if len(tuple) < entry.OldLengthSize || binary.LittleEndian.Uint32(tuple) > 0 {
			return f.processIdentityUpdate(dst, r, message)
		}
		tuple = tuple[entry.OldLengthSize:]
	}
	isMatch, err := rule.predicate.Evaluate(tuple)
	if err != nil {
		return f.failEvaluation(dst, r, err)
	}
	if isMatch && kind == entry.MessageInsert && f.details.outdatedRoot == r.target.Table.OID {
		return f.failChange(dst, r, r.wrapError(errUnknownOldRow)), nil
	}
	if isMatch {
		return f.passRow(dst, r, message)
	}
	if kind == entry.MessageDelete {
		if r.target.IsPartitioned && r.mayStoreRejectedRow(tuple) {
			f.details.isUsed, f.details.outdatedRoot = true, r.target.Table.OID
		}
		return f.reportRejectedChange(f.reportHiddenChange(dst, r, entry.Row{Old: tuple}, false), r, message)
	}
	return dst, nil
}

// divertRow handles a change whose rule has an error.
func (f *Filter) divertRow(dst []byte, r *route, message entry.Message, cause error) (_ []byte, err error) {
	switch {
	case errors.Is(cause, errAwaitsTableRewrite):
		return f.processOmittedChange(dst, r, message)
	case errors.Is(cause, errSeveralTargets):
		return f.processParts(dst, r, message)
	case errors.Is(cause, errUnknownOrder):
		dst, err = f.orderCreatedRows(dst, r.target.Table.OID)
	case errors.Is(cause, errNeedsInsertNotice):
		dst = f.appendInsertNotice(dst, r.target)
	case errors.Is(cause, errEndsTableRewrite):
		dst = f.appendTableRewriteEnd(dst, r.target)
	default:
		return f.failChange(dst, r, cause), nil
	}
	if err != nil {
		return dst, err
	}
	return f.processRow(dst, message)
}

// processIdentityUpdate filters an Update that has an old tuple, and so may move across the filter.
func (f *Filter) processIdentityUpdate(dst []byte, r *route, message entry.Message) ([]byte, error) {
	row, err := entry.ParseRow(message)
	if err != nil {
		return dst, err
	}
	predicate := r.update.predicate
	wasMatch, err := predicate.Evaluate(row.Old)
	if err != nil {
		return f.failEvaluation(dst, r, err)
	}
	isMatch, err := predicate.Evaluate(row.New)
	if err != nil && errors.Is(err, rowfilter.ErrUnchangedValue) {
		if err = f.mergeTuples(r, row); err == nil {
			isMatch, err = predicate.Evaluate(f.mergedTuple)
		}
	}
	if f.OnFilterCrossing != nil && err == nil && wasMatch != isMatch {
		f.OnFilterCrossing(r.target.Table.Name, f.getHeader().LSN, isMatch)
	}
	if err == nil && !wasMatch {
		dst, err = f.reportRejectedChange(dst, r, message)
	}
	switch {
	case err != nil:
		return f.failEvaluation(dst, r, err)
	case wasMatch && isMatch:
		return f.passRow(dst, r, message)
	case wasMatch && f.hasEarlierFilter(r) && r.mayMatchLaterFilter(row.New):
		return f.hideRow(dst, r, row)
	case wasMatch:
		return f.appendRow(dst, r, entry.MessageDelete, entry.Row{Old: row.Old})
	case isMatch:
		if dst, err = f.appendEnteringRow(dst, r, row); err != nil {
			return dst, err
		}
	}
	return f.reportHiddenChange(dst, r, row, isMatch), nil
}

// mergeTuples sets mergedTuple to the result of appendMergedTuple.
func (f *Filter) mergeTuples(r *route, row entry.Row) (err error) {
	f.mergedTuple, err = r.appendMergedTuple(f.mergedTuple[:0], row)
	return err
}

// appendMergedTuple appends the new tuple, with each unchanged TOAST value of the replica
// identity taken from the old tuple.
func (r *route) appendMergedTuple(dst entry.Tuple, row entry.Row) (entry.Tuple, error) {
	if err := row.Old.Split(r.values); err != nil {
		return dst, err
	}
	for index, oldValue := range r.values {
		value, rest, err := row.New.CutValue()
		if err != nil {
			return dst, err
		}
		if value.IsUnchanged() && r.input.Columns[index].IsKey {
			value = oldValue
		}
		dst = append(dst, value...)
		row.New = rest
	}
	return dst, nil
}

func (f *Filter) failEvaluation(dst []byte, r *route, cause error) ([]byte, error) {
	if errors.Is(cause, codec.ErrMalformed) {
		return dst, r.wrapError(cause)
	}
	return f.failChange(dst, r, r.wrapError(failure.New(failure.CodeRowFilter, "evaluate row filter: %v", cause))), nil
}

// passRow appends a row message of the log under the route's output descriptor.
func (f *Filter) passRow(dst []byte, r *route, message entry.Message) ([]byte, error) {
	if !r.isCopy {
		row, err := entry.ParseRow(message)
		if err != nil {
			return dst, err
		}
		return f.appendRow(dst, r, message.GetKind(), row)
	}
	dst = f.defineOutput(dst, r)
	idOffset := len(dst) + entry.MessageHeaderSize
	dst = append(dst, message...)
	binary.LittleEndian.PutUint64(dst[idOffset:], uint64(r.output.ID))
	return dst, nil
}

func (f *Filter) appendRow(dst []byte, r *route, kind entry.MessageKind, row entry.Row) (_ []byte, err error) {
	if r.unsupportedIndexes != nil {
		if cause := r.checkUnsupportedValues(row); cause != nil {
			return f.failChange(dst, r, cause), nil
		}
	}
	dst = f.defineOutput(dst, r)
	start := len(dst)
	dst, err = r.appendMessage(dst, kind, row)
	if err != nil && errors.Is(err, errOutdatedValue) {
		return f.failChange(dst[:start], r, r.wrapError(failure.New(failure.CodeOutdatedValue, "%v", err))), nil
	}
	return dst, err
}

// appendMessage appends a row message with the published values of row.
func (r *route) appendMessage(dst []byte, kind entry.MessageKind, row entry.Row) (_ []byte, err error) {
	start := len(dst)
	dst = entry.StartRow(dst, kind, r.output.ID)
	if len(row.Old) > 0 || kind == entry.MessageDelete {
		dst, err = r.appendTuple(dst, row.Old)
	}
	if kind == entry.MessageUpdate {
		entry.FinishOldTuple(dst, start)
	}
	if kind != entry.MessageDelete && err == nil {
		dst, err = r.appendTuple(dst, row.New)
	}
	return entry.FinishMessage(dst, start), err
}

// appendTuple appends the published values of an input tuple in the order of the output descriptor.
func (r *route) appendTuple(dst []byte, tuple entry.Tuple) ([]byte, error) {
	if err := tuple.Split(r.values); err != nil {
		return dst, err
	}
	if len(r.outdatedShapes) > 0 {
		if err := r.reshapeValues(); err != nil {
			return dst, err
		}
	}
	for _, inputIndex := range r.inputIndexes {
		dst = append(dst, r.values[inputIndex]...)
	}
	return dst, nil
}
