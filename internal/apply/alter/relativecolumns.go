package alter

import (
	"slices"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/config"
	"pgfanout/internal/format/schema"
)

// readRelativeChange returns the missed renames of a retired ancestor or partition of table, the counterpart of the entering change.
// The result is nil unless a column has taken the name of another, which no comparison of names detects.
func (e tableClaimer) readRelativeChange(change *schema.TableChange, table *ddl.Table) (*missedChange, error) {
	if table == nil || len(change.Relatives) == 0 || e.mode == config.SchemaChangesNone {
		return nil, nil
	}
	// The table's own records take precedence over those of a relative.
	if own := table.InferMissedRenames(change); len(table.Records[change.GetTableOID()]) > 0 && !hasReusedName(&own) {
		return nil, nil
	}
	relatives, err := e.listReturningMembers(change)
	if err != nil {
		return nil, err
	}
	relatives = slices.DeleteFunc(relatives, func(member *ddl.Table) bool { return !member.IsPartitionOf(table) })
	for _, oid := range table.AncestorOIDs {
		ancestor, err := tableDetacher(e).readTableByOID(oid)
		if err != nil {
			return nil, err
		} else if ancestor != nil && ancestor.Ownership.State == store.ObjectRetired {
			relatives = append(relatives, ancestor)
		}
	}
	for _, relative := range relatives {
		if present := change.DescribeRelative(relative.Ownership.PublisherOID, relative.Name); present != nil {
			if missed := relative.InferMissedRenames(present); hasReusedName(&missed) {
				return &missedChange{TableChange: &missed, hasSameAncestors: true}, nil
			}
		}
	}
	return nil, nil
}

// hasReusedName reports whether change gives the former name of a renamed column to another column.
func hasReusedName(change *schema.TableChange) bool {
	return slices.ContainsFunc(ddl.ListRenamedColumns(change), func(name string) bool { return change.After.Table.FindColumn(name) >= 0 })
}
