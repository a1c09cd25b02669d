package ddl

import (
	"slices"
	"strings"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// A store.PendingStatement has the names of its time, and the Catalog lacks its effect.

const concurrentDropPrefix = "DROP INDEX CONCURRENTLY IF EXISTS "

// GetConcurrentDropSQL returns the pending statement that drops the index sqlName.
func GetConcurrentDropSQL(sqlName string) string { return concurrentDropPrefix + sqlName }

// FormatCanceledName returns the name under which an index awaits its concurrent drop, once its own must be free.
func FormatCanceledName(index pg.OID) string {
	return FormatSuffixedName("pgfanout", "canceled", index)
}

func (i Index) isCanceled() bool { return i.Name == FormatCanceledName(i.OID) }

func formatIndexTarget(table schema.TableName, columnNames []string) string {
	return " ON " + table.Quote() + " (" + JoinIdentifiers(columnNames) + ")"
}

// FindOutdatedBuild returns the index of Before that pending builds, if change drops it, makes it a key, or renames it, its table or a column.
func FindOutdatedBuild(pending store.PendingStatement, change *schema.TableChange) *schema.Index {
	hasTarget := func(version *schema.SliceTable, index schema.Index) bool {
		return strings.HasSuffix(pending.SQL, formatIndexTarget(version.Table.Name, listColumnNames(version.Table, index)))
	}
	origin := findElement(listIndexes(change.Before), func(index schema.Index) bool {
		hasName := pending.IndexName == pg.QuoteIdentifier(change.Before.Table.Name.Namespace, index.Name)
		return hasTarget(change.Before, index) && (hasName || !index.IsKey() && strings.Contains(pending.IndexName, `"."`+substitutePrefix))
	})
	if origin == nil || change.StillExists {
		return nil
	}
	successor := findEquivalent(change.After, *origin)
	if successor != nil && successor.Name == origin.Name && successor.IsKey() == origin.IsKey() && hasTarget(change.After, *successor) {
		return nil
	}
	return origin
}

// MarkUnbuilt changes before, which may be nil, so that AddConstraints builds the successor of index, concurrently unless that is a key.
func MarkUnbuilt(before *schema.SliceTable, index schema.Index) {
	if before != nil && before.Definition != nil {
		if same := findElement(before.Definition.Indexes, func(other schema.Index) bool { return other.Name == index.Name }); same != nil {
			same.Properties |= schema.IndexInvalid
		}
	}
}

// IsDropDue reports whether pending drops an index, and must precede one of changes.
func (c *Catalog) IsDropDue(pending store.PendingStatement, changes []*schema.TableChange) bool {
	return strings.HasPrefix(pending.SQL, concurrentDropPrefix) &&
		slices.ContainsFunc(changes, func(change *schema.TableChange) bool {
			return change.After != nil && c.needsDrop(pending.IndexName, change)
		})
}

// needsDrop reports whether change moves the index sqlName to another schema, or adds one with its name or its columns.
func (c *Catalog) needsDrop(sqlName string, change *schema.TableChange) bool {
	var dropped *Index
	if change.Before != nil && c.Tables[change.Before.Table.Name] != nil {
		table := c.Tables[change.Before.Table.Name]
		dropped = findElement(table.Indexes, func(index Index) bool { return pg.QuoteIdentifier(table.Name.Namespace, index.Name) == sqlName })
	}
	return dropped != nil && change.Before.Table.Name.Namespace != change.After.Table.Name.Namespace ||
		slices.ContainsFunc(listIndexes(change.After), func(after schema.Index) bool {
			return pg.QuoteIdentifier(change.After.Table.Name.Namespace, after.Name) == sqlName ||
				dropped != nil && !dropped.isCanceled() && findEquivalent(change.Before, after) == nil && slices.Equal(dropped.Columns, listColumnNames(change.Before.Table, after))
		})
}
