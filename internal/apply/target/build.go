package target

import (
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// maxBackwardPartitionCount limits getBackwardCondition, whose subquery the server initializes for
// each partition. With 1,000 that triples the cost of a statement (journal/many-tables.md).
const maxBackwardPartitionCount = 64

func newTable(source *schema.Table, relation *relationRow) *Table {
	t := &Table{
		Source: source, OID: relation.OID, name: "ONLY " + source.Name.Quote(),
		IsSequential: relation.HasTriggers || relation.HasRules, refusesMerge: relation.HasRules, statements: map[shape]string{},
	}
	if relation.IsPartitioned {
		t.name = source.Name.Quote()
	}
	return t
}

// MapDescriptor returns the model for another descriptor of the same table, without a query.
func (t *Table) MapDescriptor(source *schema.Table) (*Table, error) {
	return buildTable(source, t.definition)
}

func buildTable(source *schema.Table, d *definition) (*Table, error) {
	t := newTable(source, &d.relation)
	name := source.Name
	switch {
	case d.relation.OID == 0:
		return nil, t.newSchemaError("it does not exist on the subscriber")
	case !d.relation.IsWritable:
		return nil, failure.New(failure.CodeSubscriberPrivilege, "the subscriber's role lacks privileges on it").WithTable(name).
			WithRepairSQL("GRANT ALL ON " + name.Quote() + " TO " + pg.QuoteIdentifier(d.relation.Role))
	case d.relation.UnloggedMember != "" && name.Namespace != "pgfanout": // the loss of a staging table is detected
		return nil, failure.New(failure.CodeSubscriberSchema, "%s is UNLOGGED, so a crash of the subscriber would remove its rows but not the position",
			d.relation.UnloggedMember).WithTable(name).WithRepairSQL("ALTER TABLE " + d.relation.UnloggedMember + " SET LOGGED")
	case d.relation.HasRowSecurity:
		return nil, failure.New(failure.CodeSubscriberPrivilege, "row-level security applies to the subscriber's role").WithTable(name).
			WithRepairSQL("ALTER ROLE " + pg.QuoteIdentifier(d.relation.Role) + " BYPASSRLS")
	case d.relation.HasActiveRules:
		return nil, t.newSchemaError("it has a REPLICA or ALWAYS rule on the subscriber, where only triggers can act on replicated rows")
	}
	t.definition = d
	if err := t.mapColumns(d.columns); err != nil {
		return nil, err
	}
	t.chooseKey(d.indexes)
	if err := t.addIndexes(d); err != nil {
		return nil, err
	}
	t.addChecks(d)
	if err := t.addSubscriberCode(d); err != nil {
		return nil, err
	}
	t.addPartitions(d.partitions)
	// CountKey needs one descriptor with a Key.
	if t.refusesMerge || len(t.DeferrableKeys) > 0 && (t.Key == nil || source.Bound != nil) {
		t.BarrierKinds |= Insert | Update | Delete
	}
	return t, nil
}

func (t *Table) mapColumns(rows []columnRow) error {
	t.canCopy = true
	for _, source := range t.Source.Columns {
		index := slices.IndexFunc(rows, func(row columnRow) bool { return row.Name == source.Name })
		if index < 0 {
			return t.newSchemaError("it does not exist on the subscriber, which needs RENAME COLUMN instead of a new column if the publisher renamed one").
				WithColumn(source.Name).
				WithRepairSQL("ALTER TABLE " + t.Source.Name.Quote() + " ADD COLUMN " + pg.QuoteIdentifier(source.Name) + " " + source.Type.Name)
		}
		column, err := mapColumn(&source, &rows[index])
		if err != nil {
			return t.newSchemaError("it %v", err).WithColumn(source.Name)
		}
		t.Columns = append(t.Columns, column)
		t.canCopy = t.canCopy && !column.isText
	}
	t.canCopy = t.canCopy && len(t.Columns) > 0
	for _, row := range rows {
		if row.IsGenerated || t.Source.FindColumn(row.Name) >= 0 {
			continue
		}
		t.unpublishedColumns = append(t.unpublishedColumns, pg.QuoteIdentifier(row.Name))
		if row.IsNotNull && !row.HasDefault {
			return t.newSchemaError("it is NOT NULL on the subscriber, but is not published and has no default").WithColumn(row.Name)
		}
	}
	return nil
}

// findColumns returns the indexes of the named columns that are published, and whether all are.
func (t *Table) findColumns(names []string) (indexes []int, areAllPublished bool) {
	for _, name := range names {
		if index := t.Source.FindColumn(name); index >= 0 {
			indexes = append(indexes, index)
		}
	}
	return indexes, len(indexes) == len(names)
}

// findDependencies returns the published columns on which the named columns can depend. An
// unpublished column can be generated from any of them.
func (t *Table) findDependencies(names []string, d *definition) []int {
	indexes, _ := t.findColumns(names)
	isGenerated := func(row columnRow) bool { return row.IsGenerated && slices.Contains(names, row.Name) }
	if slices.Contains(names, "") || slices.ContainsFunc(d.columns, isGenerated) {
		indexes = indexes[:0]
		for index := range t.Columns {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (t *Table) chooseKey(indexes []indexRow) {
	for index, column := range t.Source.Columns {
		if column.IsKey {
			t.matchColumns = append(t.matchColumns, index)
		}
	}
	isUnusable := func(index int) bool {
		if t.Source.Identity == schema.IdentityKey {
			return !t.Source.Columns[index].IsKey
		}
		return t.Columns[index].mayHaveNulls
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

func (t *Table) describeKeyIndex(key *indexRow, indexes []indexRow) keyIndex {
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

func (t *Table) addIndexes(d *definition) error {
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

func (t *Table) addProbableUniqueKey(row *indexRow) {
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
