package publication

import (
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// RowBlockHandler passes the rows of a block to Filter.Process. dst is the output so far, which it may consume.
type RowBlockHandler func(dst []byte, block entry.RowBlock) ([]byte, error)

// SetRowBlockHandler makes the filter accept RowBlock messages. It calls handler for those that have a table of the slice.
func (f *Filter) SetRowBlockHandler(handler RowBlockHandler) { f.handleRowBlock = handler }

func (f *Filter) processRowBlock(dst []byte, message entry.Message) ([]byte, error) {
	block, err := entry.ParseRowBlock(message)
	if err != nil || f.handleRowBlock == nil {
		return dst, newUnexpectedError(message)
	}
	for _, table := range block.Tables {
		r, err := f.getRoute(table.ID)
		if err != nil {
			return dst, err
		}
		if r.passesRows() {
			return f.handleRowBlock(dst, block)
		}
	}
	return dst, nil
}

// RowRules identifies what a filter does with the rows of a log descriptor. The zero value stands for unknown rules.
type RowRules struct {
	isKnown                  bool
	source, relation, output schema.TableID
	actions                  schema.Action
	filterTrees              [3]string // for each of rowActions
}

// HasSameOutput reports whether both rules convert any rows in the same way, provided that one of them converts them to rows alone.
func (r RowRules) HasSameOutput(other RowRules) bool { return r.isKnown && r == other }

// GetRowRules returns the rules of a log descriptor in the open entry. They are unknown if the output for a row can
// depend on another message of the entry, or if a row can change the filter.
func (f *Filter) GetRowRules(id schema.TableID) RowRules {
	r, err := f.getRoute(id)
	switch {
	case err != nil, f.details.isUsed, f.resentLSN != 0, f.OnFilterCrossing != nil, len(f.isNarrowed)+len(f.earlierTargets) > 0:
		return RowRules{}
	case !r.passesRows():
		return RowRules{isKnown: true}
	case r.insert.err != nil, r.update.err != r.update.identityErr, r.delete.err != r.delete.identityErr: //nolint:errorlint // the same value
		return RowRules{} // only the lack of a replica identity follows from the fields of RowRules
	case r.target.hasOtherRows, len(r.outdatedShapes) > 0:
		return RowRules{}
	}
	rules := RowRules{isKnown: true, source: r.source.Table.ID, relation: r.target.relation.ID, output: r.output.ID, actions: r.source.Actions}
	for index, action := range rowActions {
		for _, filter := range r.target.actionFilters[action] {
			rules.filterTrees[index] += filter.Tree
		}
	}
	return rules
}

// AppendPreviewBlock replaces the rows of a block. A RowBlockHandler may call it.
func (f *Filter) AppendPreviewBlock(dst []byte, block entry.RowBlock) []byte {
	return entry.AppendPreviewBlock(f.startEntry(dst), block.Index)
}
