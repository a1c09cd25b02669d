package plan

import (
	"bytes"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
)

// keyVersion is the deferrable keys of a row version, in the form of a target.CountKey operation.
type keyVersion = target.Operation

// rowIdentity is a table and the concatenated values of its match columns.
type rowIdentity struct {
	table  *target.Table
	values string
}

func getRowIdentity(table *target.Table, values []entry.Value) rowIdentity {
	identity := rowIdentity{table: table}
	for _, index := range table.GetMatchColumns() {
		identity.values += string(values[index])
	}
	return identity
}

var unchangedMarker = entry.Value(entry.AppendUnchanged(nil))

func newKeyVersion(table *target.Table, storedIdentity entry.Tuple, getValue func(index int) entry.Value) keyVersion {
	version := keyVersion{Kind: target.CountKey, Old: storedIdentity}
	for index := range table.Columns {
		if !table.Columns[index].IsUnique {
			version.New = entry.AppendNull(version.New)
			continue
		}
		value := getValue(index)
		version.New = append(version.New, value...)
		version.HasUnchanged = version.HasUnchanged || value.IsUnchanged()
	}
	return version
}

// countKeys adds the deferrable keys that a change removes and adds. One statement verifies them all before
// the first change of the table since the last barrier, and so next must follow that.
func (p *Planner) countKeys(batch *Batch, next *step) error {
	table := next.table
	count := step{table: table, dependency: batch.getPredecessorIndex(), round: batch.barrierRound + 1}
	next.dependency = count.dependency
	next.round = count.round + 1
	identityValues := p.newValues
	if len(next.Old) > 0 {
		identityValues = p.oldValues
	}
	identity := getRowIdentity(table, identityValues)
	removed, isKnown := batch.keyVersions[identity]
	if !isKnown {
		removed = newKeyVersion(table, next.GetIdentity(), func(int) entry.Value { return unchangedMarker })
	}
	delete(batch.keyVersions, identity)
	if next.Kind != target.Delete {
		p.mergedValues = resizeValues(p.mergedValues, len(table.Columns))
		if err := removed.New.Split(p.mergedValues); err != nil {
			return err
		}
		added := newKeyVersion(table, removed.Old, func(index int) entry.Value { return resolveValue(p.newValues[index], p.mergedValues[index]) })
		if batch.keyVersions == nil {
			batch.keyVersions = map[rowIdentity]keyVersion{}
		}
		batch.keyVersions[getRowIdentity(table, p.newValues)] = added
		if next.Kind == target.Update && bytes.Equal(added.New, removed.New) {
			return nil
		}
		count.Operation = added
		count.Transaction = batch.transactionCount + 1
		p.addKeyCount(batch, count)
	}
	if next.Kind != target.Insert {
		count.Operation = removed
		count.Transaction = -(batch.transactionCount + 1)
		p.addKeyCount(batch, count)
	}
	return nil
}

func (p *Planner) addKeyCount(batch *Batch, count step) {
	p.transaction.countIndexes = append(p.transaction.countIndexes, int32(len(batch.steps)))
	batch.steps = append(batch.steps, count)
}

// SplitTransaction must precede a barrier, or the end of batch, within a transaction. A deferrable key may have duplicates
// at that point, so the keys that the transaction has added are verified at its end instead of counted.
func (p *Planner) SplitTransaction(batch *Batch) {
	for _, index := range p.transaction.countIndexes {
		count := &batch.steps[index]
		p.mergedValues = resizeValues(p.mergedValues, len(count.table.Columns))
		if count.Transaction > 0 && count.New.Split(p.mergedValues) == nil {
			p.transaction.deferVerification(count.table, p.mergedValues)
		}
		batch.cancelStep(index)
	}
	p.transaction.countIndexes = p.transaction.countIndexes[:0]
}
