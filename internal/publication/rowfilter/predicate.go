// Package rowfilter evaluates the WHERE clauses of publications on tuples in send format.
//
// Compile turns the stored node tree into a tree of closures. The result of an expression is the one
// that PostgreSQL computes, or an error. What can never be computed here (an unknown function, text
// ordering under a locale) is refused by Compile; what depends on the value (overflow, case mapping
// of a rare character) is an error of Evaluate.
//
// A function is found in two steps: functions.txt maps its OID to a signature such as
// "+(date,integer)", and the builder registered for that signature implements it.
package rowfilter

import (
	"errors"
	"slices"

	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication/nodetree"
)

var (
	// ErrUnchangedValue reports that the filter needs a value that the tuple marks as unchanged.
	ErrUnchangedValue = errors.New("WAL lacks the unchanged TOAST value of a column")
	// ErrUnsupported reports an expression or a value whose result in PostgreSQL is not known here.
	ErrUnsupported = errors.New("not supported")
)

// ColumnResolver returns the index in a tuple and the type of the column with the given attnum.
type ColumnResolver func(number int16) (index int, columnType *schema.Type, err error)

// Predicate is a compiled filter. It is not safe for concurrent use.
type Predicate struct {
	test          columnTest // the whole filter, if test.matches is set
	keySet        *KeySet
	root          evaluator
	columnIndexes []int
	row           []entry.Value // up to the last column that the filter needs
}

// columnTest is a comparison of one column with constants, applied to the column's bytes.
type columnTest struct {
	index   int
	size    int // of the data of a valid value, or 0 if it varies
	matches func(data []byte) bool
}

// Compile returns the disjunction of filters, each of which is a value of pg_publication_rel.prqual.
func Compile(trees []string, database *schema.Database, resolveColumn ColumnResolver) (*Predicate, error) {
	c := &compiler{database: database, resolveColumn: resolveColumn}
	filters := make([]*expression, len(trees))
	for index, tree := range trees {
		node, err := nodetree.Parse(tree)
		if err != nil {
			return nil, err
		}
		filters[index], err = c.compile(node)
		if err != nil {
			return nil, err
		}
	}
	root, err := newJunction(filters, true)
	if err != nil {
		return nil, err
	}
	slices.Sort(c.columnIndexes)
	predicate := &Predicate{test: root.test, keySet: root.keySet, root: root.evaluate, columnIndexes: slices.Compact(c.columnIndexes)}
	if len(predicate.columnIndexes) > 0 {
		predicate.row = make([]entry.Value, slices.Max(predicate.columnIndexes)+1)
	}
	return predicate, nil
}

// GetColumnIndexes returns the sorted indexes of the columns that the filter reads.
func (p *Predicate) GetColumnIndexes() []int { return p.columnIndexes }

// Evaluate reports whether the filter is true for a tuple; NULL counts as false. It allocates only
// for arithmetic on numeric values, for a column that is an array, and to grow buffers.
func (p *Predicate) Evaluate(tuple entry.Tuple) (isMatch bool, err error) {
	if p.test.matches != nil {
		if data, isFound := findShortData(tuple, p.test.index); isFound && (p.test.size == 0 || len(data) == p.test.size) {
			return p.test.matches(data), nil
		}
	}
	for index := range p.row {
		p.row[index], tuple, err = tuple.CutValue()
		if err != nil {
			return false, err
		}
	}
	result, err := p.root(p.row)
	return err == nil && result.isTrue(), err
}

// findShortData returns the data of a column if it has any, and no tag up to it exceeds one byte. It
// repeats the first case of entry.Tuple.CutValue, which is too large to be inlined.
func findShortData(tuple entry.Tuple, index int) (data []byte, isFound bool) {
	for offset := 0; offset < len(tuple) && tuple[offset] < 0x80; index-- {
		end := offset + int(tuple[offset]) - 1
		if index == 0 && offset < end && end <= len(tuple) {
			return tuple[offset+1 : end], true
		}
		offset = max(end, offset+1)
	}
	return nil, false
}
