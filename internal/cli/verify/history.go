package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/logreader"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
)

const maxHistoryBatchRowCount = 2000

// tupleKind tells what a logged tuple proves about its key.
type tupleKind int

const (
	completeTuple tupleKind = iota // the row had these values
	partialTuple                   // the row had unchanged TOAST values, which the log lacks
	oldTuple                       // the row may have been deleted, or have moved to another key
	tupleKindCount
)

// historyMatch is what the change log shows about the subscriber's version of a hot row.
type historyMatch struct {
	*candidate
	isMatched, hasPartialTuple bool
	currentValues              []*string // on the publisher; read for the first partial tuple
}

// history converts the logged versions of a table's rows to keys and hashes, on the publisher.
type history struct {
	*comparison
	rows    map[string]*historyMatch
	batches [tupleKindCount]tupleBatch
}

// tupleBatch holds tuples whose keys and hashes the publisher has yet to compute.
type tupleBatch struct {
	tuples []restoration
	size   int
}

// checkHistory decides the rows that changed on the publisher during the rounds, which began at
// startLSN.
//
// Such a row changed visibly before the last round, so its writer released the row's lock after
// startLSN. The subscriber's version is that of the last round's first read, which it did not match,
// or that of a later writer, whose entry must then follow startLSN even if it was prepared.
func (c *comparison) checkHistory(ctx context.Context, pending []*candidate, startLSN pg.LSN) {
	h := &history{comparison: c, rows: map[string]*historyMatch{}}
	for _, row := range pending {
		h.rows[row.key] = &historyMatch{candidate: row}
	}
	err := errors.New("the table has no key")
	if c.publisherSide.hasKey() {
		err = h.readLog(ctx, startLSN)
	}
	for _, row := range pending {
		switch found := h.rows[row.key]; {
		case found.isMatched:
		case err != nil || found.hasPartialTuple || !row.hasChanged:
			c.result.UndecidedCount++
		default:
			c.decideDifference(row)
		}
	}
	if err != nil {
		c.result.Note = fmt.Sprintf("cannot compare hot rows with the change log: %v", err)
	}
}

func (h *history) readLog(ctx context.Context, startLSN pg.LSN) error {
	endLSN, err := published.ReadCurrentLSN(ctx, h.publisherSide.conn)
	if err != nil {
		return err
	}
	if err := h.WaitForLSN(ctx, endLSN); err != nil { // fails instead of blocking if the relays are stalled
		return err
	}
	err = h.Relays.ReadLog(ctx, relayset.LogRange{StartLSN: startLSN, EndLSN: endLSN}, func(reader *logreader.Reader, message entry.Message) error {
		return h.addMessage(ctx, reader, message)
	})
	if err != nil {
		return err
	}
	return errors.Join(h.flushBatch(ctx, partialTuple), h.flushBatch(ctx, completeTuple), h.flushBatch(ctx, oldTuple))
}

func (h *history) isSource(table *schema.Table) bool {
	return slices.ContainsFunc(h.sources, func(source publication.Source) bool { return source.Table.OID == table.OID })
}

func (h *history) addMessage(ctx context.Context, reader *logreader.Reader, message entry.Message) error {
	switch message.GetKind() {
	case entry.MessageInsert, entry.MessageUpdate, entry.MessageDelete:
		row, table, err := reader.ParseRow(message)
		if err != nil || !h.isSource(table) {
			return err
		}
		return errors.Join(h.addTuple(ctx, table, row.Old, oldTuple), h.addTuple(ctx, table, row.New, completeTuple))
	case entry.MessageTruncate:
		_, tables, err := reader.ParseTruncate(message)
		if err == nil && slices.ContainsFunc(tables, h.isSource) {
			return errors.New("the table was truncated meanwhile")
		}
		return err
	case entry.MessageFailure:
		return errors.New("the change log has a change that the relay could not decode")
	}
	return nil
}

// convertTuple returns the texts of a logged tuple by published column, or nil if it is empty, and the
// indexes of its unchanged TOAST values.
func (c *comparison) convertTuple(table *schema.Table, tuple entry.Tuple) (texts []*string, unchangedIndexes []int, err error) {
	if len(tuple) == 0 {
		return nil, nil, nil
	}
	values := make([]entry.Value, len(table.Columns))
	if err := tuple.Split(values); err != nil {
		return nil, nil, err
	}
	texts = make([]*string, len(c.table.Columns))
	for index, published := range c.table.Columns {
		match := table.FindColumn(published.Name)
		switch {
		case match < 0:
			return nil, nil, errors.New("the table was altered meanwhile")
		case values[match].IsUnchanged():
			unchangedIndexes = append(unchangedIndexes, index)
		case !values[match].IsNull():
			text, err := datum.AppendText(nil, table.Columns[match].Type, values[match].GetData())
			if err != nil {
				return nil, nil, err
			}
			texts[index] = new(string(text))
		}
	}
	return texts, unchangedIndexes, nil
}

func (h *history) addTuple(ctx context.Context, table *schema.Table, tuple entry.Tuple, kind tupleKind) error {
	texts, unchangedIndexes, err := h.convertTuple(table, tuple)
	if texts == nil {
		return err
	}
	if len(unchangedIndexes) > 0 {
		kind = max(kind, partialTuple)
	}
	return h.queueTuple(ctx, restoration{values: texts, unchangedIndexes: unchangedIndexes}, kind)
}

func (h *history) queueTuple(ctx context.Context, tuple restoration, kind tupleKind) error {
	batch := &h.batches[kind]
	batch.tuples = append(batch.tuples, tuple)
	batch.size += estimateSize(tuple.values)
	if batch.size < maxBatchSize && len(batch.tuples) < maxHistoryBatchRowCount {
		return nil
	}
	return h.flushBatch(ctx, kind)
}

func (h *history) flushBatch(ctx context.Context, kind tupleKind) error {
	tuples := h.batches[kind].tuples
	if tuples == nil {
		return nil
	}
	h.batches[kind] = tupleBatch{}
	rows := make([][]*string, len(tuples))
	for index, tuple := range tuples {
		rows[index] = tuple.values
	}
	var matches []*historyMatch // for each tuple
	err := h.publisherSide.hashValues(ctx, rows, func(logged row) {
		found := h.rows[logged.key]
		if matches = append(matches, found); found == nil {
			return
		}
		// With a row filter, any version may be one that is outside the slice.
		permitsAbsence := kind == oldTuple || h.hasRowFilter
		if (permitsAbsence && found.actual.count == 0) || (kind == completeTuple && found.actual.content == logged.content) {
			found.isMatched = true
		}
	})
	for index, found := range matches {
		if err == nil && kind == partialTuple && found != nil && !found.isMatched {
			err = h.completePartialTuple(ctx, found, &tuples[index])
		}
	}
	return err
}

// completePartialTuple takes the values that the log omits from the publisher's current row. They may have changed
// since, so the result can prove a match but no difference.
func (h *history) completePartialTuple(ctx context.Context, found *historyMatch, tuple *restoration) error {
	if !found.hasPartialTuple {
		found.hasPartialTuple = true
		current, err := h.publisherSide.readValues(ctx, []string{found.key})
		if err != nil {
			return err
		}
		found.currentValues = current[found.key]
	}
	if found.currentValues == nil {
		return nil
	}
	return h.queueTuple(ctx, restoration{values: tuple.mergeValues(found.currentValues)}, completeTuple)
}
