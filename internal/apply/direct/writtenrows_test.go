package direct

import (
	"errors"
	"slices"
	"testing"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/protocol"
)

// The preview has two rows in block 0, none in block 1, one in each of the blocks 2 and 3, and one in an incomplete block.
func TestEntryMustStartWithTheWrittenRows(t *testing.T) {
	insert := target.Operation{Kind: target.Insert, New: []byte("ab")}
	update := target.Operation{Kind: target.Update, Old: []byte("a"), New: []byte("b")}
	preview := []any{insert, update, 0, insert, 2, update, 3, insert}
	for name, test := range map[string]struct {
		model    modelID
		messages []any // an int is the index of a PreviewBlock message
		expected error
	}{
		"all rows":             {modelID{}, []any{insert, update, insert, update, insert}, nil},
		"omitted blocks":       {modelID{}, []any{insert, update, 1, 2, 3, insert}, nil},
		"one omitted block":    {modelID{}, []any{insert, update, 2, update, insert}, nil},
		"other order":          {modelID{}, []any{update, insert, insert, update, insert}, errWrongSpeculation},
		"other key":            {modelID{}, []any{insert, target.Operation{Kind: target.Update, New: []byte("ab")}, 2}, errWrongSpeculation},
		"other value":          {modelID{}, []any{target.Operation{Kind: target.Insert, New: []byte("ac")}, update, 2}, errWrongSpeculation},
		"other table":          {modelID{fingerprint: 1}, []any{insert, update, 2}, errWrongSpeculation},
		"block rolled back":    {modelID{}, []any{insert, update, 3}, errWrongSpeculation},
		"row between blocks":   {modelID{}, []any{insert, update, insert, 2}, errWrongSpeculation},
		"incomplete block":     {modelID{}, []any{insert, update, 2, 3, 4}, errWrongSpeculation},
		"other row at the end": {modelID{}, []any{insert, update, 2, 3, update}, errWrongSpeculation},
	} {
		rows := writtenRows{hasNewTable: true}
		for _, message := range preview {
			if operation, isRow := message.(target.Operation); isRow {
				rows.written.addOperation(modelID{}, &operation)
			} else {
				rows.finishBlock(message.(int))
			}
		}
		if actual := rows.describeBlocks(protocol.PreviewRequest{}); actual.Count != 4 || !slices.Equal(actual.NeededIndexes, []int{0}) {
			t.Fatalf("expected 4 blocks, of which the first is needed, actual %+v", actual)
		}
		var err error
		for _, message := range test.messages {
			if operation, isRow := message.(target.Operation); isRow {
				err = errors.Join(err, rows.matchOperation(test.model, &operation))
			} else {
				err = errors.Join(err, rows.matchBlock(message.(int)))
			}
		}
		if !errors.Is(err, test.expected) || err == nil && rows.isPending() {
			t.Errorf("%s: expected error %v, actual %v after %d rows", name, test.expected, err, rows.matched.count)
		}
	}
}
