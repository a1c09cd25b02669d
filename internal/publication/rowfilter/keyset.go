package rowfilter

import (
	"encoding/binary"
	"slices"
)

// KeySet lists the constants to which a filter restricts one column. If a row has other data in that column, the filter is
// false without an error. The set implies nothing for NULL and for an unchanged TOAST value.
type KeySet struct {
	ColumnIndex int
	Keys        [][]byte // in send format
}

// GetKeySet returns nil if the filter does not restrict a column to constants.
func (p *Predicate) GetKeySet() *KeySet { return p.keySet }

// newEqualityKeySet returns the set of `column = constant`, if equal values have equal bytes. Otherwise it returns nil.
func newEqualityKeySet(name string, column, operand *expression) *KeySet {
	if name != "=" || newComparisonTest(name, column, operand).matches == nil {
		return nil
	}
	if operand.isColumn {
		column, operand = operand, column
	}
	key := operand.constant.data
	if column.getClass().isStoredAsInteger() {
		// A constant outside the range of the column's type is truncated to a key that the filter rejects.
		key = binary.BigEndian.AppendUint64(nil, uint64(operand.constant.integer))[8-column.getType().size:]
	}
	return &KeySet{ColumnIndex: column.index, Keys: [][]byte{key}}
}

// combineKeySets returns the set of a junction, or nil.
func combineKeySets(operands []*expression, isOr bool) *KeySet {
	if !isOr {
		// The operands before the one with the set are evaluated. A test of a fixed-size column cannot fail.
		index := slices.IndexFunc(operands, func(e *expression) bool { return e.keySet != nil || e.test.matches == nil || e.test.size == 0 })
		if index < 0 {
			return nil
		}
		return operands[index].keySet
	}
	union := &KeySet{}
	for index, operand := range operands {
		if operand.keySet == nil || index > 0 && operand.keySet.ColumnIndex != union.ColumnIndex {
			return nil
		}
		union.ColumnIndex = operand.keySet.ColumnIndex
		union.Keys = append(union.Keys, operand.keySet.Keys...)
	}
	return union
}
