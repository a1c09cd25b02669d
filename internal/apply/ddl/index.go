package ddl

import (
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// listIndexes returns the valid indexes of a version, which may be nil.
func listIndexes(version *schema.SliceTable) []schema.Index {
	if version == nil || version.Definition == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(version.Definition.Indexes), func(index schema.Index) bool { return index.Has(schema.IndexInvalid) })
}

// listColumnNames returns the names of the columns of an index, or nil if the table lacks one.
func listColumnNames(table *schema.Table, index schema.Index) (names []string) {
	for _, number := range index.Columns {
		position := table.FindColumnByNumber(number)
		if position < 0 {
			return nil
		}
		names = append(names, table.Columns[position].Name)
	}
	return names
}

// hasUniqueIndex reports whether a version has a unique index on some of the named columns.
func hasUniqueIndex(version *schema.SliceTable, names []string) bool {
	return slices.ContainsFunc(listIndexes(version), func(index schema.Index) bool {
		columns := listColumnNames(version.Table, index)
		return index.Has(schema.IndexUnique) && columns != nil && containsAll(names, columns)
	})
}

// isEnforceable is false for a deferrable index, since rows may hold duplicates in the middle of a transaction.
func isEnforceable(index schema.Index) bool {
	return index.Has(schema.IndexUnique) && !index.Has(schema.IndexDeferrable)
}

func containsAll[T comparable](set, subset []T) bool {
	return !slices.ContainsFunc(subset, func(element T) bool { return !slices.Contains(set, element) })
}

// hasEquivalent reports whether a version has a valid index that serves as the given one does.
func hasEquivalent(version *schema.SliceTable, index schema.Index) bool {
	return slices.ContainsFunc(listIndexes(version), func(other schema.Index) bool {
		return slices.Equal(other.Columns, index.Columns) && isEnforceable(other) == isEnforceable(index)
	})
}

// isConcurrent reports whether the other version of a table shows that an index is built or dropped CONCURRENTLY.
func isConcurrent(other *schema.SliceTable, index schema.Index) bool {
	return other != nil && slices.ContainsFunc(other.Definition.Indexes, func(candidate schema.Index) bool {
		return candidate.Name == index.Name && candidate.Has(schema.IndexInvalid)
	})
}

// dropIndexes drops the subscriber's counterparts of the unique indexes that the publisher has dropped, which
// would reject its rows, and with FollowsAll those of the others.
func (g *Generator) dropIndexes(change *schema.TableChange, table *Table) {
	for _, existing := range table.Indexes {
		dropped := findElement(listIndexes(change.Before), func(index schema.Index) bool {
			isCounterpart := index.Name == existing.Name || index.IsKey() && existing.IsUnique
			return isCounterpart && slices.Equal(existing.Columns, listColumnNames(change.Before.Table, index)) && !hasEquivalent(change.After, index)
		})
		switch {
		case dropped == nil || change.After.Definition == nil || table.IsPartition || !existing.IsUnique && !g.FollowsAll:
		case !existing.IsUnique && isConcurrent(change.After, *dropped):
			name := pg.QuoteIdentifier(table.Name.Namespace, existing.Name)
			g.addStatement("DROP INDEX CONCURRENTLY IF EXISTS %s", name).ConcurrentIndex = name
		default:
			g.dropIndex(table, existing)
		}
	}
}

func (g *Generator) dropIndex(table *Table, index Index) {
	if index.Constraint != "" {
		g.addStatement("ALTER TABLE %s DROP CONSTRAINT %s", table.Name.Quote(), pg.QuoteIdentifier(index.Constraint))
	} else {
		g.addStatement("DROP INDEX %s", pg.QuoteIdentifier(table.Name.Namespace, index.Name))
	}
}

// AddKeys adds the new primary key and replica identity index of a table whose rows satisfy them. Before
// must be nil only for a table that CreateTable has created.
func (g *Generator) AddKeys(change *schema.TableChange) {
	table := g.Catalog.Tables[change.After.Table.Name]
	if table == nil || change.Before != nil && change.Before.Definition == nil {
		return
	}
	for _, key := range listIndexes(change.After) {
		names := listColumnNames(change.After.Table, key)
		isUnique := isEnforceable(key) && (change.Before == nil || change.IsFullyPublished)
		wasKey := slices.ContainsFunc(listIndexes(change.Before), func(other schema.Index) bool {
			return other.IsKey() && slices.Equal(other.Columns, key.Columns) && isEnforceable(other) == isEnforceable(key)
		})
		if !key.IsKey() || wasKey || names == nil || table.hasIndex(names, isUnique) {
			continue
		}
		if !isUnique || key.Has(schema.IndexTemporal) {
			g.addStatement("CREATE INDEX ON %s (%s)", table.Name.Quote(), JoinIdentifiers(names))
		}
		if isUnique {
			g.addKeyConstraint(table, key, names)
		}
	}
}

func (t *Table) hasIndex(columns []string, isUnique bool) bool {
	return slices.ContainsFunc(t.Indexes, func(index Index) bool { return slices.Equal(index.Columns, columns) && (index.IsUnique || !isUnique) })
}

// addKeyConstraint omits a key that the subscriber's partitioning, version, extensions or rows do not allow.
func (g *Generator) addKeyConstraint(table *Table, key schema.Index, names []string) {
	kind := "UNIQUE"
	if key.Has(schema.IndexPrimary) && !slices.ContainsFunc(table.Indexes, func(index Index) bool { return index.IsPrimary }) {
		kind = "PRIMARY KEY"
	}
	columns := JoinIdentifiers(names)
	if key.Has(schema.IndexTemporal) {
		columns += " WITHOUT OVERLAPS"
	}
	statement := g.addStatement("ALTER TABLE %s ADD %s (%s)", table.Name.Quote(), kind, columns)
	statement.IgnoredStates = []string{stateNotSupported, stateSyntaxError, stateUndefinedObject, classIntegrityViolation}
}

// AddConstraints is AddKeys, and adds plain indexes and NOT NULL constraints. An existing table gets only those
// of relaxedColumns, the result of AlterColumns.
func (g *Generator) AddConstraints(change *schema.TableChange, relaxedColumns []int16) {
	if g.Catalog.Tables[change.After.Table.Name] != nil {
		g.addNotNull(change, relaxedColumns)
		g.AddKeys(change)
		g.addIndexes(change)
	}
}

func (g *Generator) addNotNull(change *schema.TableChange, relaxedColumns []int16) {
	version := change.After
	var clauses []string
	for _, column := range version.Table.Columns {
		if isNotNull(version, column.Number) && (change.Before == nil || slices.Contains(relaxedColumns, column.Number)) {
			clauses = append(clauses, "ALTER COLUMN "+pg.QuoteIdentifier(column.Name)+" SET NOT NULL")
		}
	}
	if len(clauses) > 0 {
		g.addStatement("ALTER TABLE %s %s", version.Table.Name.Quote(), strings.Join(clauses, ", ")).IgnoredStates = []string{classIntegrityViolation}
	}
}

// addIndexes creates and renames the plain indexes of a table, if FollowsAll is set.
func (g *Generator) addIndexes(change *schema.TableChange) {
	table := g.Catalog.Tables[change.After.Table.Name]
	if !g.FollowsAll || table.IsPartition || change.Before != nil && change.Before.Definition == nil {
		return
	}
	for _, index := range listIndexes(change.After) {
		names := listColumnNames(change.After.Table, index)
		isUnique := isEnforceable(index) && change.IsFullyPublished && table.PartitionStrategy == 0
		if index.IsKey() || names == nil || hasEquivalent(change.Before, index) || table.hasIndex(names, isUnique) {
			g.renameIndex(change, table, index)
			continue
		}
		command := "CREATE INDEX"
		if isUnique {
			command = "CREATE UNIQUE INDEX"
		}
		definition := pg.QuoteIdentifier(index.Name) + " ON " + table.Name.Quote() + " (" + JoinIdentifiers(names) + ")"
		if isConcurrent(change.Before, index) && table.PartitionStrategy == 0 {
			g.addStatement("%s CONCURRENTLY IF NOT EXISTS %s", command, definition).ConcurrentIndex = pg.QuoteIdentifier(table.Name.Namespace, index.Name)
		} else {
			g.addStatement("%s %s", command, definition).IgnoredStates = []string{stateDuplicateRelation, stateUndefinedObject, classIntegrityViolation}
		}
	}
}

func (g *Generator) renameIndex(change *schema.TableChange, table *Table, index schema.Index) {
	hasName := func(version *schema.SliceTable, name string) bool {
		return version != nil && slices.ContainsFunc(version.Definition.Indexes, func(other schema.Index) bool { return other.Name == name })
	}
	earlier := findElement(listIndexes(change.Before), func(other schema.Index) bool {
		return slices.Equal(other.Columns, index.Columns) && !hasName(change.After, other.Name) && !hasName(change.Before, index.Name) &&
			slices.ContainsFunc(table.Indexes, func(existing Index) bool { return existing.Name == other.Name })
	})
	if earlier != nil {
		statement := g.addStatement("ALTER INDEX %s RENAME TO %s", pg.QuoteIdentifier(table.Name.Namespace, earlier.Name), pg.QuoteIdentifier(index.Name))
		statement.IgnoredStates = []string{stateDuplicateRelation}
	}
}
