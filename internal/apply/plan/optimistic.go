package plan

import (
	"slices"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
)

// This file implements UniqueOrderNone. An INSERT acquires unique values, a DELETE releases them, and an UPDATE does both.
//
// Two rows conflict if both acquire a value before either releases it. So no conflict is hidden if every release follows
// all earlier acquisitions in its scope: the rows that agree in target.Table.UniqueScope. An acquisition that precedes an
// earlier release can only invent a conflict. It therefore follows only the releases that probably have its value.

// Each of these is added to another key to derive a key with its own meaning.
const (
	// Added to the key of a scope.
	acquisitionsOffset Key = iota + 1
	releasesOffset
	unknownReleasesOffset
	// firstRowValueOffset, plus the position of an index, is added to the key of a row. The tracker's uniqueHash
	// under that key is the row's value key.
	firstRowValueOffset
)

// The value keys that stand for no particular value.
const (
	unknownValue Key = iota
	absentValue
)

// orderOptimistically orders a step that is not neutral, and will be the batch's next.
func (p *Planner) orderOptimistically(batch *Batch, next *step, oldKey, newKey Key) {
	table := next.table
	oldScope, newScope := p.getColumnKeys(table, table.UniqueScope, &next.Operation)
	p.awaitedBounds = p.awaitedBounds[:0]
	acquired := p.valueKeys[:0]
	if next.Kind != target.Delete {
		for index := range table.ProbableUniqueKeys {
			acquired = append(acquired, p.getProbableValueKey(table, index, p.newValues))
		}
		p.valueKeys = acquired
		// Most UPDATEs keep their values, so one of an unknown row awaits no earlier batch's release of an unknown value.
		isAcquiring := next.Kind == target.Insert || table.Key == nil || len(next.Old) > 0 || p.findUniqueHash(oldKey) != 0
		p.awaitReleases(batch, next, newScope, acquired, isAcquiring)
	}
	var buffer [4]Key
	var released []Key
	if next.Kind != target.Insert {
		p.awaitedBounds = append(p.awaitedBounds, oldScope+acquisitionsOffset)
		released = p.addReleases(buffer[:0], batch, next, oldScope, oldKey)
	}
	next.isLeading = next.Kind == target.Insert && table.Key != nil && !table.HasOpaqueUniqueIndex && !slices.ContainsFunc(p.awaitedBounds, batch.hasProbableRelease)
	if next.isLeading {
		p.awaitedBounds = p.awaitedBounds[:0]
	}
	batch.orderAfterBounds(next, p.awaitedBounds)
	for _, key := range released {
		batch.raiseBound(key, next, next.Kind == target.Delete || key != oldScope+unknownReleasesOffset)
	}
	if next.Kind != target.Delete {
		batch.raiseBound(newScope+acquisitionsOffset, next, false)
	}
	for position := 0; table.Key != nil && position < len(acquired); position++ {
		p.tracker.set(newKey+firstRowValueOffset+Key(position), write{commitIndex: batch.commitIndex, uniqueHash: uint64(acquired[position])})
	}
}

func (p *Planner) awaitReleases(batch *Batch, next *step, scope Key, acquired []Key, isAcquiring bool) {
	for _, key := range acquired {
		switch key {
		case absentValue:
			continue
		case unknownValue:
			key = scope + releasesOffset
		}
		p.awaitedBounds = append(p.awaitedBounds, key, scope+unknownReleasesOffset)
		p.orderAfterEarlierBatches(batch, next, key)
		if isAcquiring {
			p.orderAfterEarlierBatches(batch, next, scope+unknownReleasesOffset)
		}
	}
}

// addReleases appends the keys of the released values. Later batches await those that are known, and of the
// others only those of a DELETE that no plain index compares.
func (p *Planner) addReleases(released []Key, batch *Batch, next *step, scope, rowKey Key) []Key {
	table := next.table
	released = append(released, scope+releasesOffset)
	for position := range table.ProbableUniqueKeys {
		last, _ := p.tracker.get(rowKey + firstRowValueOffset + Key(position))
		key := Key(last.uniqueHash)
		isKnown := key != unknownValue && last.commitIndex > p.tracker.barrier
		if !isKnown {
			key = scope + unknownReleasesOffset
		} else if key == absentValue {
			continue
		}
		released = append(released, key)
		switch {
		case !isKnown && (next.Kind != target.Delete || table.Key != nil && !table.HasOpaqueUniqueIndex):
		case !isKnown && p.Earlier != nil:
			p.releaseKeys = append(p.releaseKeys, key)
		default:
			p.orderAfterEarlierBatches(batch, next, key) // the release replaces the last one in the tracker
			p.tracker.set(key, write{commitIndex: batch.commitIndex, index: int32(len(batch.steps))})
		}
	}
	return released
}

func (p *Planner) getProbableValueKey(table *target.Table, position int, values []entry.Value) Key {
	unique := &table.ProbableUniqueKeys[position]
	p.keyBuffer = append(p.keyBuffer[:0], byte(position))
	for _, index := range unique.Columns {
		switch value := values[index]; {
		case value.IsUnchanged():
			return unknownValue
		case value.IsNull() && unique.AreNullsDistinct:
			return absentValue
		default:
			p.keyBuffer = unique.AppendHashInput(p.keyBuffer, &table.Columns[index], value)
		}
	}
	return hashKey(p.keyBuffer) ^ getUnknownValueKey(table)
}
