package plan

import (
	"slices"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
)

// UniqueOrder tells what an operation waits for if it can acquire or release a value of a unique index
// other than its table's key. It only affects false conflicts: no order hides a real one.
type UniqueOrder uint8

const (
	// UniqueOrderNone waits only for the operations that have probably released the same value.
	// A value that moves between rows can cause a false conflict, and so does an UPDATE of a deferrable key.
	UniqueOrderNone UniqueOrder = iota
	// UniqueOrderByValue waits for the operations that may have acquired or released the same value.
	// Values that are equal but not identical can still cause a false conflict.
	UniqueOrderByValue
	// UniqueOrderByStream waits for all earlier batches and verdicts.
	UniqueOrderByStream
)

const (
	// maxRowCount bounds the rows in a rowValues.
	maxRowCount = 1 << 16
	// maxValueCount bounds the keys of one row in a rowValues.
	maxValueCount = 16
)

// rowValues maps a row's key to the keys of the unique values that it can have, because WAL does not
// contain the old ones. The key from getUnknownValueKey stands for any value, as does a missing row.
type rowValues map[Key][]Key

func getUnknownValueKey(table *target.Table) Key { return hashNumber(uint64(table.OID)) }

// orderUniqueValues orders a step that can acquire or release a unique value, as UniqueOrder requires. Above
// UniqueOrderNone, the batch keeps all such steps of a table in stream order.
func (p *Planner) orderUniqueValues(batch *Batch, next *step, oldKey, newKey Key) {
	if p.UniqueOrder == UniqueOrderNone {
		p.orderOptimistically(batch, next, oldKey, newKey)
		return
	}
	tableKey := getUnknownValueKey(next.table)
	switch {
	case p.UniqueOrder == UniqueOrderByStream:
		next.dependency = batch.getPredecessorIndex()
	case next.table.Key == nil || next.table.HasOpaqueUniqueIndex: // the planner cannot compare the values
		p.orderAfterEarlierBatches(batch, next, tableKey)
		p.tracker.set(tableKey, write{commitIndex: batch.commitIndex, index: int32(len(batch.steps))})
	default:
		p.orderByValue(batch, next, oldKey, newKey)
	}
	batch.orderAfterBound(next, tableKey)
	batch.raiseBound(tableKey, next, true)
}

// orderAfterEarlierBatches makes next depend on the last write of key, unless that is in batch.
func (p *Planner) orderAfterEarlierBatches(batch *Batch, next *step, key Key) {
	if last, _ := p.tracker.get(key); last.commitIndex != batch.commitIndex {
		next.dependency = max(next.dependency, last.commitIndex)
	}
	if p.Earlier != nil {
		next.dependency = max(next.dependency, p.Earlier.GetDependency([]Key{key}))
	}
}

// orderByValue raises the dependency of next, which will be the batch's next step, as
// UniqueOrderByValue requires. It tracks the old and new unique values as keys that next writes.
func (p *Planner) orderByValue(batch *Batch, next *step, oldKey, newKey Key) {
	owner := p
	unknownKey := getUnknownValueKey(next.table)
	if p.Earlier != nil {
		owner = p.Earlier
	}
	if owner.rowValues == nil || len(owner.rowValues) >= maxRowCount {
		owner.rowValues = rowValues{}
	}
	rows := owner.rowValues
	released, isKnown := rows[oldKey]
	if next.Kind == target.Insert {
		released = nil
	} else if !isKnown {
		released = []Key{unknownKey}
	}
	var acquired []Key
	if next.Kind != target.Delete {
		if acquired = p.getValueKeys(next.table, p.newValues); slices.Contains(acquired, unknownKey) {
			next.dependency = batch.getPredecessorIndex()
		}
	}
	written := slices.Concat(released, acquired)
	awaited := written
	if len(acquired) > 0 {
		awaited = append(slices.Clip(written), unknownKey)
	}
	for _, key := range awaited {
		// Within the batch, the table's bound keeps the order, and passes on the dependency of the last write.
		if last, _ := p.tracker.get(key); last.commitIndex != batch.commitIndex {
			next.dependency = max(next.dependency, last.commitIndex)
		}
	}
	for _, key := range written {
		p.tracker.set(key, write{commitIndex: batch.commitIndex, index: int32(len(batch.steps))})
	}
	if p.Earlier == nil {
		if delete(rows, oldKey); next.Kind != target.Delete {
			rows[newKey] = acquired
		}
		return
	}
	next.dependency = max(next.dependency, p.Earlier.GetDependency(awaited))
	// A prepared transaction may be rolled back, so its rows can keep their old values.
	for _, rowKey := range [...]Key{oldKey, newKey} {
		possible := slices.Concat(rows[rowKey], written)
		slices.Sort(possible)
		rows[rowKey] = slices.Compact(possible)
		if len(rows[rowKey]) > maxValueCount {
			rows[rowKey] = []Key{unknownKey}
		}
	}
}

// getValueKeys returns a key for each of the table's OtherUniqueKeys in which values can conflict.
func (p *Planner) getValueKeys(table *target.Table, values []entry.Value) (keys []Key) {
	for position, unique := range table.OtherUniqueKeys {
		hasValue := func(test func(entry.Value) bool) bool {
			return slices.ContainsFunc(unique.Columns, func(index int) bool { return test(values[index]) })
		}
		switch {
		case unique.AreNullsDistinct && hasValue(entry.Value.IsNull):
		case hasValue(entry.Value.IsUnchanged):
			keys = append(keys, getUnknownValueKey(table))
		default:
			keys = append(keys, p.getKey(table, unique.Columns, values)+hashNumber(uint64(position)))
		}
	}
	return keys
}
