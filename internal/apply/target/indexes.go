package target

import (
	"slices"

	"pgfanout/internal/format/schema"
)

func (t tableBuilder) chooseKey(indexes []indexRow) {
	for index, column := range t.Source.Columns {
		if column.IsKey {
			t.matchColumns = append(t.matchColumns, index)
		}
	}
	isIncomparable := func(index int) bool { return t.Columns[index].columnType.hasIncomparablePart() }
	isUnusable := func(index int) bool {
		if t.Source.Identity == schema.IdentityKey {
			// A lookup by Key also compares the match columns that the index lacks.
			return !t.Source.Columns[index].IsKey || slices.ContainsFunc(t.matchColumns, isIncomparable)
		}
		return isIncomparable(index) || t.Columns[index].mayHaveNulls
	}
	for _, row := range indexes {
		columns, areAllPublished := t.findColumns(row.KeyColumns)
		if row.IsUnique && row.IsImmediate && row.IsPlain && areAllPublished && !slices.ContainsFunc(columns, isUnusable) {
			t.Key = columns
			if t.Source.Identity != schema.IdentityKey {
				t.matchColumns = columns
			}
			t.keyIndex = t.describeKeyIndex(&row, indexes)
			return
		}
	}
	// Without a key, only identical values match.
	for _, index := range t.matchColumns {
		t.Columns[index].normalize = nil
	}
}

// The bits of pg_index.indoption.
const (
	optionDescending = 1 << iota
	optionNullsFirst
)

// keyIndex is the index of Table.Key.
type keyIndex struct {
	options []int16 // for each column
	// hasCompetitor reports another index that starts with a match column. The planner prefers that if
	// most values of the column have one row, although some may have millions.
	hasCompetitor bool
	// needsFullOrder reports a competitor that has both the first and the last column of Key.
	needsFullOrder bool
}

func (t tableBuilder) describeKeyIndex(key *indexRow, indexes []indexRow) keyIndex {
	described := keyIndex{options: key.Options}
	for _, other := range indexes {
		if len(other.KeyColumns) == 0 || !slices.Contains(t.matchColumns, t.Source.FindColumn(other.KeyColumns[0])) {
			continue
		}
		// A lookup does not imply a predicate on other columns.
		if len(other.SearchColumns) == 0 && len(other.ReadColumns) > len(other.KeyColumns) {
			continue
		}
		prefix := other.SearchColumns[:min(len(other.SearchColumns), len(key.KeyColumns))]
		if slices.ContainsFunc(key.KeyColumns, func(name string) bool { return !slices.Contains(prefix, name) }) {
			described.hasCompetitor = true
			described.needsFullOrder = described.needsFullOrder ||
				slices.Contains(other.KeyColumns, key.KeyColumns[0]) && slices.Contains(other.KeyColumns, key.KeyColumns[len(key.KeyColumns)-1])
		}
	}
	return described
}

func (t tableBuilder) addIndexes(d *definition) error {
	for _, row := range d.indexes {
		storedColumns, _ := t.findColumns(row.StoredColumns)
		for _, index := range storedColumns {
			t.Columns[index].HasSizeLimit = true
		}
		columns, areAllPublished := t.findColumns(row.KeyColumns)
		for _, name := range row.SearchColumns {
			index := t.Source.FindColumn(name)
			if index < 0 || !t.Columns[index].columnType.hasEquality() {
				break
			}
			t.Columns[index].isIndexed = true
		}
		isImpliedByKey := t.Key != nil && row.IsPlain &&
			!slices.ContainsFunc(t.Key, func(index int) bool { return !slices.Contains(columns, index) })
		key := UniqueKey{Name: row.Name, Columns: columns, AreNullsDistinct: row.AreNullsDistinct}
		isOpaque := row.IsExclusion || !row.IsPlain || !areAllPublished
		switch {
		case !row.IsUnique && !row.IsExclusion, isImpliedByKey:
		case row.IsImmediate:
			t.addProbableUniqueKey(&row)
			t.HasOtherUniqueIndex = true
			t.HasOpaqueUniqueIndex = t.HasOpaqueUniqueIndex || isOpaque
			if !isOpaque {
				t.OtherUniqueKeys = append(t.OtherUniqueKeys, key)
			}
			for _, index := range t.findDependencies(row.ReadColumns, d) {
				t.Columns[index].IsUnique = true
				t.Columns[index].IsRestricted = t.Columns[index].IsRestricted || isOpaque
			}
		case isOpaque:
			return t.newSchemaError("deferrable constraint %q cannot be enforced on replicated rows unless it is NOT DEFERRABLE", row.Name)
		default:
			t.IsSequential = true
			t.DeferrableKeys = append(t.DeferrableKeys, key)
			for _, index := range columns {
				t.Columns[index].IsUnique = true
			}
		}
	}
	return nil
}

func (t tableBuilder) addProbableUniqueKey(row *indexRow) {
	equalColumns, _ := t.findColumns(row.EqualityColumns)
	if t.ProbableUniqueKeys == nil {
		t.UniqueScope = slices.Clone(t.matchColumns)
	}
	t.UniqueScope = slices.DeleteFunc(t.UniqueScope, func(index int) bool {
		return !slices.Contains(equalColumns, index) || !t.Columns[index].isBytewise || t.Columns[index].isText
	})
	key := UniqueKey{Name: row.Name, Columns: equalColumns, AreNullsDistinct: row.AreNullsDistinct}
	if !row.IsExclusion && row.HasExpressions {
		key = UniqueKey{Name: row.Name, hasExpressions: true}
		key.Columns, _ = t.findColumns(row.ReadColumns)
	}
	t.ProbableUniqueKeys = append(t.ProbableUniqueKeys, key)
}
