package ddl

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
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

// HasLocalKey reports whether the table has a primary key whose columns are not unique in version.
func (t *Table) HasLocalKey(version *schema.SliceTable) bool {
	primary := t.findPrimaryKey()
	return primary != nil && !hasUniqueIndex(version, primary.Columns)
}

// isEnforceable is false for a deferrable index, since rows may hold duplicates in the middle of a transaction.
func isEnforceable(index schema.Index) bool {
	return index.Has(schema.IndexUnique) && !index.Has(schema.IndexDeferrable)
}

func containsAll[T comparable](set, subset []T) bool {
	return !slices.ContainsFunc(subset, func(element T) bool { return !slices.Contains(set, element) })
}

// findEquivalent returns a valid index of a version that serves as the given one does, or nil. It prefers the same index.
func findEquivalent(version *schema.SliceTable, index schema.Index) *schema.Index {
	candidates := slices.DeleteFunc(listIndexes(version), func(other schema.Index) bool {
		return !slices.Equal(other.Columns, index.Columns) || isEnforceable(other) != isEnforceable(index)
	})
	return cmp.Or(findElement(candidates, func(other schema.Index) bool { return other.Name == index.Name }),
		findElement(candidates, func(other schema.Index) bool { return other.OID == index.OID }), findElement(candidates, func(schema.Index) bool { return true }))
}

// findSuccessorIndex is findEquivalent for an index of Before. One that admits several NULL values does not succeed one that rejects them.
func findSuccessorIndex(change *schema.TableChange, before schema.Index) *schema.Index {
	if before.Has(schema.IndexNullsNotDistinct) && !slices.ContainsFunc(listIndexes(change.After), func(after schema.Index) bool {
		return after.Has(schema.IndexNullsNotDistinct) && isEnforceable(after) == isEnforceable(before) && slices.Equal(after.Columns, before.Columns)
	}) {
		return nil
	}
	return findEquivalent(change.After, before)
}

// isConcurrent reports whether the other version of a table shows that an index is built or dropped CONCURRENTLY.
func isConcurrent(other *schema.SliceTable, index schema.Index) bool {
	return other != nil && slices.ContainsFunc(other.Definition.Indexes, func(candidate schema.Index) bool {
		return (candidate.Name == index.Name || index.OID != 0 && candidate.OID == index.OID) && candidate.Has(schema.IndexInvalid)
	})
}

// substitutePrefix starts the name of an index while another relation has the publisher's.
const substitutePrefix = "pgfanout_index_"

// reserveIndexName returns the name of an index on the subscriber.
func (g *Generator) reserveIndexName(change *schema.TableChange, index schema.Index) string {
	name := schema.TableName{Namespace: change.After.Table.Name.Namespace, Name: index.Name}
	if g.Catalog.isNameTaken[name] {
		table := cmp.Or(g.Catalog.Tables[change.After.Table.Name], &Table{}) // a retired one may have followed the same index
		return fmt.Sprintf("%s%d_%x", substitutePrefix, change.GetTableOID(), crc32.ChecksumIEEE(fmt.Append(nil, index, table.OID)))
	}
	g.Catalog.isNameTaken[name] = true
	return index.Name
}

// findOrigin returns the index of a version after which the subscriber's was created, or nil. ALTER COLUMN TYPE changes the
// OID on either server, so the name identifies it. Earlier releases let the server name the keys that they created.
func findOrigin(version *schema.SliceTable, table *Table, existing Index) *schema.Index {
	candidates := slices.DeleteFunc(listIndexes(version), func(index schema.Index) bool {
		return !slices.Equal(existing.Columns, listColumnNames(version.Table, index))
	})
	hasOwnName := strings.HasPrefix(existing.Name, substitutePrefix) ||
		existing.Constraint != "" && table.Columns[0].IsCreated && strings.HasSuffix(strings.TrimRight(existing.Name, "0123456789"), "key")
	return cmp.Or(findElement(candidates, func(index schema.Index) bool { return index.Name == existing.Name }),
		findElement(candidates, func(index schema.Index) bool { return hasOwnName && isEnforceable(index) == existing.IsUnique }))
}

// isIndexObsolete reports whether the publisher has dropped the origin of an index, or the key that it enforces under another name.
func isIndexObsolete(change *schema.TableChange, table *Table, existing Index) bool {
	origin := cmp.Or(findOrigin(change.Before, table, existing), findElement(listIndexes(change.Before), func(index schema.Index) bool {
		return index.IsKey() && existing.IsUnique && slices.Equal(existing.Columns, listColumnNames(change.Before.Table, index))
	}))
	return origin != nil && (findSuccessorIndex(change, *origin) == nil && (existing.HasEqualNulls || findEquivalent(change.After, *origin) == nil) ||
		existing.IsPrimary && slices.ContainsFunc(origin.Columns, func(number int16) bool { return isRelaxed(change, number) }))
}

// dropIndexes drops the subscriber's counterparts of the unique indexes that the publisher has dropped, which would reject
// its rows, and with FollowsAll those of the others. One that remains takes the name of the index that it now stands for.
func (g *Generator) dropIndexes(change *schema.TableChange, table *Table) {
	followed := slices.DeleteFunc(slices.Clone(table.Indexes), func(existing Index) bool {
		return change.After.Definition == nil || existing.IsInherited || !existing.IsUnique && !g.FollowsAll
	})
	for _, existing := range followed {
		origin := findOrigin(change.Before, table, existing)
		if !isIndexObsolete(change, table, existing) {
			if origin == nil {
				continue
			}
			successor := *findEquivalent(change.After, *origin)
			if successor.Name == existing.Name || successor.Name == origin.Name && !strings.HasPrefix(existing.Name, substitutePrefix) {
				continue
			}
			isDuplicate := slices.ContainsFunc(table.Indexes, func(other Index) bool {
				return other.OID != existing.OID && other.Name == successor.Name && other.IsUnique == existing.IsUnique && slices.Equal(other.Columns, existing.Columns)
			})
			if !isDuplicate {
				defer func() { g.renameIndex(table, existing.Name, g.reserveIndexName(change, successor)) }() // once all drops have freed their names
				continue
			}
		}
		if !existing.IsUnique && isConcurrent(change.After, *origin) {
			name := pg.QuoteIdentifier(table.Name.Namespace, existing.Name)
			g.addStatement("%s", GetConcurrentDropSQL(name)).ConcurrentIndex = name
		} else {
			g.dropIndex(table, existing)
		}
	}
}

func (g *Generator) dropIndex(table *Table, index Index) {
	name := schema.TableName{Namespace: table.Name.Namespace, Name: index.Name}
	delete(g.Catalog.isNameTaken, name)
	subject := Subject{Relation: index.OID, IndexedTable: table.OID}
	if index.Constraint != "" {
		g.addStatement("ALTER TABLE %s DROP CONSTRAINT %s", table.Name.Quote(), pg.QuoteIdentifier(index.Constraint)).Subject = subject
	} else {
		g.addStatement("DROP INDEX %s", name.Quote()).Subject = subject
	}
}

func (g *Generator) renameIndex(table *Table, from, to string) {
	if from != to {
		g.addStatement("ALTER INDEX %s RENAME TO %s", pg.QuoteIdentifier(table.Name.Namespace, from), pg.QuoteIdentifier(to)).IgnoredStates = []string{classAccessRuleViolation}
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
		name := g.reserveIndexName(change, key)
		if isUnique {
			g.addKeyConstraint(table, key, name, names)
			name = g.reserveIndexName(change, key)
		}
		if !isUnique || key.Has(schema.IndexTemporal) && !table.hasIndex(names, false) {
			g.addStatement("CREATE INDEX %s ON %s (%s)", pg.QuoteIdentifier(name), table.Name.Quote(), JoinIdentifiers(names))
		}
	}
}

func (t *Table) hasIndex(columns []string, isUnique bool) bool {
	return slices.ContainsFunc(t.Indexes, func(index Index) bool {
		return !index.isCanceled() && slices.Equal(index.Columns, columns) && (index.IsUnique || !isUnique)
	})
}

// addKeyConstraint omits a key that the subscriber's partitioning, version, extensions or rows do not allow.
func (g *Generator) addKeyConstraint(table *Table, key schema.Index, name string, names []string) {
	kind := "UNIQUE"
	if key.Has(schema.IndexPrimary) && table.findPrimaryKey() == nil {
		kind = "PRIMARY KEY"
	}
	columns := JoinIdentifiers(names)
	if key.Has(schema.IndexTemporal) {
		columns += " WITHOUT OVERLAPS"
	}
	statement := g.addStatement("ALTER TABLE %s ADD CONSTRAINT %s %s (%s)", table.Name.Quote(), pg.QuoteIdentifier(name), kind, columns)
	statement.IgnoredStates = []string{stateNotSupported, sqlconn.CodeSyntaxError, sqlconn.CodeUndefinedObject, classIntegrityViolation}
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
		existing := cmp.Or(g.Catalog.Tables[version.Table.Name].FindColumn(column.Name), &Column{})
		if isNotNull(version, column.Number) && !existing.IsNotNull && (change.Before == nil || slices.Contains(relaxedColumns, column.Number)) {
			clauses = append(clauses, "ALTER COLUMN "+pg.QuoteIdentifier(column.Name)+" SET NOT NULL")
		}
	}
	if len(clauses) > 0 {
		statement := g.addStatement("ALTER TABLE %s %s", version.Table.Name.Quote(), strings.Join(clauses, ", "))
		statement.ScannedTable, statement.IgnoredStates = g.Catalog.Tables[version.Table.Name].OID, []string{classIntegrityViolation}
	}
}

// AddParentNotNull gives a new parent the NOT NULL constraints that its partitions have, before they are attached. In
// PostgreSQL 18 they would otherwise keep constraints of their own, which make ALTER COLUMN TYPE of the parent fail.
func (g *Generator) AddParentNotNull(change *schema.TableChange, partitions []schema.Partition, children map[schema.TableName]*Table) {
	var numbers []int16
	for _, column := range change.After.Table.Columns {
		if !slices.ContainsFunc(partitions, func(partition schema.Partition) bool {
			child := children[partition.Name]
			return child != nil && !cmp.Or(child.FindColumn(column.Name), &Column{}).IsNotNull
		}) {
			numbers = append(numbers, column.Number)
		}
	}
	g.addNotNull(&schema.TableChange{Before: change.After, After: change.After}, numbers)
}

// addIndexes creates the plain indexes of a table, if FollowsAll is set.
func (g *Generator) addIndexes(change *schema.TableChange) {
	table := g.Catalog.Tables[change.After.Table.Name]
	if !g.FollowsAll || table.IsPartition || change.Before != nil && change.Before.Definition == nil {
		return
	}
	for _, index := range listIndexes(change.After) {
		names := listColumnNames(change.After.Table, index)
		isUnique := isEnforceable(index) && change.IsFullyPublished && table.PartitionStrategy == 0
		exists := slices.ContainsFunc(table.Indexes, func(existing Index) bool {
			return !existing.isCanceled() && slices.Equal(existing.Columns, names) && (existing.IsUnique == isUnique || existing.Name == index.Name)
		})
		earlier := findEquivalent(change.Before, index)
		if index.IsKey() || names == nil || earlier != nil && findSuccessorIndex(change, *earlier) != nil || exists {
			continue
		}
		command := "CREATE INDEX"
		if isUnique {
			command = "CREATE UNIQUE INDEX"
		}
		definition := pg.QuoteIdentifier(g.reserveIndexName(change, index)) + formatIndexTarget(table.Name, names)
		if isConcurrent(change.Before, index) && table.PartitionStrategy == 0 {
			g.addStatement("%s CONCURRENTLY IF NOT EXISTS %s", command, definition).ConcurrentIndex = pg.QuoteIdentifier(table.Name.Namespace, index.Name)
		} else {
			g.addStatement("%s %s", command, definition).IgnoredStates = []string{stateDuplicateRelation, sqlconn.CodeUndefinedObject, classIntegrityViolation}
		}
	}
}
