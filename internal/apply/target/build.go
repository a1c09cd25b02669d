package target

import (
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// maxBackwardPartitionCount limits getBackwardCondition, whose subquery the server initializes for
// each partition. With 1,000 that triples the cost of a statement (journal/decisions/many-tables.md).
const maxBackwardPartitionCount = 64

// tableBuilder derives a Table from the subscriber's catalog rows. Afterwards only the statement cache and
// insertedCount change, so connections share the Table.
type tableBuilder struct{ *Table }

func newTableBuilder(source *schema.Table, relation *relationRow) tableBuilder {
	t := &Table{
		Source: source, OID: relation.OID, name: "ONLY " + source.Name.Quote(),
		IsSequential: relation.HasTriggers || relation.HasRules, refusesMerge: relation.HasRules, statements: map[shape]string{},
	}
	if relation.IsPartitioned || relation.IsHypertable {
		t.name = source.Name.Quote()
	}
	return tableBuilder{t}
}

// MapDescriptor returns the model for another descriptor of the same table, without a query.
func (t *Table) MapDescriptor(source *schema.Table) (*Table, error) {
	return buildTable(source, t.definition)
}

func buildTable(source *schema.Table, d *definition) (*Table, error) {
	t := newTableBuilder(source, &d.relation)
	name := source.Name
	switch {
	case d.relation.OID == 0:
		return nil, t.newSchemaError("it does not exist on the subscriber")
	case !d.relation.IsWritable:
		return nil, failure.New(failure.CodeSubscriberPrivilege, "the subscriber's role lacks privileges on it").WithTable(name).
			WithRepairSQL("GRANT ALL ON " + name.Quote() + " TO " + pg.QuoteIdentifier(d.relation.Role))
	case d.relation.UnloggedMember != "" && name.Namespace != "pgfanout": // the loss of a staging table is detected
		return nil, NewUnloggedFailure(name, d.relation.UnloggedMember)
	case d.relation.ForeignMember != "":
		return nil, t.newSchemaError("its partition %s is a foreign table, whose rows would not commit with the position; replace it with an ordinary table", d.relation.ForeignMember)
	case d.relation.HasRowSecurity:
		return nil, failure.New(failure.CodeSubscriberPrivilege, "row-level security applies to the subscriber's role").WithTable(name).
			WithRepairSQL("ALTER ROLE " + pg.QuoteIdentifier(d.relation.Role) + " BYPASSRLS")
	case d.relation.HasActiveRules:
		return nil, t.newSchemaError("it has a REPLICA or ALWAYS rule on the subscriber, where only triggers can act on replicated rows")
	}
	t.definition = d
	if err := t.mapColumns(d.columns, d.indexes...); err != nil {
		return nil, err
	}
	t.chooseKey(d.indexes)
	if err := t.addIndexes(d); err != nil {
		return nil, err
	}
	if err := t.addSubscriberCode(d); err != nil {
		return nil, err
	}
	t.addChecks(d)
	t.addPartitions(d.partitions)
	if len(d.partiallyPublished) > 0 && name.Namespace != "pgfanout" {
		t.preventMerging()
	}
	// CountKey needs one descriptor with a Key.
	if t.refusesMerge || len(t.DeferrableKeys) > 0 && (t.Key == nil || source.Bound != nil) {
		t.BarrierKinds |= Insert | Update | Delete
	}
	return t.Table, nil
}

// preventMerging makes the planner write every version of a row.
func (t tableBuilder) preventMerging() {
	t.IsSequential = true
	for index := range t.Columns {
		t.Columns[index].IsRestricted = true
	}
}

// NewUnloggedFailure refuses a table because it or a partition, whose quoted name is memberName, is UNLOGGED.
func NewUnloggedFailure(name schema.TableName, memberName string) *failure.Error {
	return failure.New(failure.CodeSubscriberSchema, "%s is UNLOGGED, so a crash of the subscriber would remove its rows but not the position", memberName).
		WithTable(name).WithRepairSQL("ALTER TABLE " + memberName + " SET LOGGED")
}

func (t tableBuilder) mapColumns(rows []columnRow, indexes ...indexRow) error {
	// A binary COPY looks up the receive function of every column, also of those that it does not list.
	t.canCopy = !slices.ContainsFunc(rows, func(row columnRow) bool { return !row.HasBinaryInput })
	for _, source := range t.Source.Columns {
		index := slices.IndexFunc(rows, func(row columnRow) bool { return row.Name == source.Name })
		if index < 0 {
			return t.newSchemaError("it does not exist on the subscriber, which needs RENAME COLUMN instead of a new column if the publisher renamed one").
				WithColumn(source.Name).
				WithRepairSQL("ALTER TABLE " + t.Source.Name.Quote() + " ADD COLUMN " + pg.QuoteIdentifier(source.Name) + " " + source.Type.Name)
		}
		// Without the publisher's key, rows keep their unpublished values by the subscriber's, or else by all columns.
		isLocalKey := rows[index].IsNotNull && slices.ContainsFunc(indexes, func(row indexRow) bool { return row.IsUnique && slices.Contains(row.KeyColumns, source.Name) })
		rows[index].mayIdentifyRows = source.IsKey || isLocalKey || t.Source.Identity != schema.IdentityKey && len(rows) > len(t.Source.Columns)
		column, err := mapColumn(&source, &rows[index])
		if err != nil {
			var repair fieldRepair
			if !rows[index].IsGenerated {
				repair = planFieldRepair(source.Type, rows[index].columnType)
			}
			return t.newSchemaError("it %v%s", err, repair.describeRisk()).WithColumn(source.Name).WithRepairSQL(repair.formatSQL())
		}
		if t.Source.Name.Namespace == "pgfanout" {
			column.avoidEnumName(rows[index].ArrayOID)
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
func (t tableBuilder) findDependencies(names []string, d *definition) []int {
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
