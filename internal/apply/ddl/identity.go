package ddl

import (
	"slices"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// identityKind is pg_class.relreplident.
type identityKind uint8

const (
	identityDefault identityKind = 'd'
	identityIndex   identityKind = 'i'
	identityFull    identityKind = 'f'
)

// getIdentity returns the replica identity of a version, and its index or the zero value.
func getIdentity(version *schema.SliceTable) (identityKind, schema.Index) {
	if version.Table.Identity == schema.IdentityFull {
		return identityFull, schema.Index{}
	}
	var primary schema.Index
	for _, index := range listIndexes(version) {
		if index.Has(schema.IndexIdentity) {
			return identityIndex, index
		} else if index.Has(schema.IndexPrimary) {
			primary = index
		}
	}
	return identityDefault, primary
}

// SuspendIdentity reports whether the table's replica identity must follow a change. If the subscriber publishes
// tables, it selects FULL until SetIdentity, so that rows can be updated in between. It precedes RetireColumns.
func (g *Generator) SuspendIdentity(change *schema.TableChange) bool {
	table := g.Catalog.Tables[change.After.Table.Name]
	if table == nil || table.PartitionStrategy != 0 || !needsNewIdentity(change, table) {
		return false
	}
	if action := table.selectKeylessIdentity(); table.MayBePublished && action != "" {
		g.addStatement("ALTER TABLE %s %s", table.Name.Quote(), action)
	}
	return true
}

// RestoreIdentityKey adds a replaced primary key before the rows of its transaction, if the table can have no other identity meanwhile.
func (g *Generator) RestoreIdentityKey(change *schema.TableChange) {
	if table := g.Catalog.Tables[change.After.Table.Name]; table.MayBePublished && table.Identity != identityFull && table.findPrimaryKey() == nil && change.Rows == schema.RowsKept {
		g.AddKeys(change)
	}
}

// selectKeylessIdentity returns the action that selects FULL, or DEFAULT if that would prevent updates. It returns "" if the table has it.
func (t *Table) selectKeylessIdentity() string {
	kind, action := identityFull, "REPLICA IDENTITY FULL"
	if t.MayBePublished && t.RefusesFullIdentity {
		kind, action = identityDefault, "REPLICA IDENTITY DEFAULT"
	}
	if t.Identity == kind {
		return ""
	}
	return action
}

// needsNewIdentity is true if the table has had no identity or the publisher's changed one, or if its own loses its index.
func needsNewIdentity(change *schema.TableChange, table *Table) bool {
	if change.Before == nil || change.Before.Definition == nil || change.After.Definition == nil {
		return change.Rows == schema.RowsCreated && table.Ownership.State == store.ObjectCreated
	}
	beforeKind, beforeIndex := getIdentity(change.Before)
	afterKind, afterIndex := getIdentity(change.After)
	own := findElement(table.Indexes, func(index Index) bool {
		return index.IsIdentity || index.IsPrimary && table.Identity == identityDefault
	})
	hasFollowed := (own == nil || beforeKind == identityFull && table.selectKeylessIdentity() == "") && table.Identity == identityDefault ||
		table.Identity == beforeKind && (own == nil || slices.Equal(own.Columns, listColumnNames(change.Before.Table, beforeIndex)))
	isChanged := beforeKind != afterKind || !slices.Equal(beforeIndex.Columns, afterIndex.Columns)
	return hasFollowed && isChanged || own != nil && isIndexObsolete(change, table, *own)
}

// SetIdentity gives a table the publisher's replica identity. It keeps the present one if the subscriber has no unique
// index for that. It follows AddConstraints.
func (g *Generator) SetIdentity(change *schema.TableChange) {
	table := g.Catalog.Tables[change.After.Table.Name]
	if table == nil || table.PartitionStrategy != 0 {
		return
	}
	kind, index := getIdentity(change.After)
	names := listColumnNames(change.After.Table, index)
	own := findElement(table.Indexes, func(own Index) bool { return own.IsUnique && slices.Equal(own.Columns, names) })
	var actions string
	switch primary := table.findPrimaryKey(); {
	case kind == identityFull:
		actions = table.selectKeylessIdentity()
	case kind == identityDefault && (names == nil || primary != nil && slices.Equal(primary.Columns, names)):
		if table.Identity != identityDefault {
			actions = "REPLICA IDENTITY DEFAULT"
		}
	case own != nil && !own.IsIdentity:
		for _, name := range names {
			actions += "ALTER COLUMN " + pg.QuoteIdentifier(name) + " SET NOT NULL, "
		}
		actions += "REPLICA IDENTITY USING INDEX " + pg.QuoteIdentifier(own.Name)
	}
	if actions != "" {
		g.addStatement("ALTER TABLE %s %s", table.Name.Quote(), actions).IgnoredStates = []string{classAccessRuleViolation, stateNotSupported, classIntegrityViolation}
	}
}
