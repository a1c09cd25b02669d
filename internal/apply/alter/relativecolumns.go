package alter

import (
	"maps"
	"slices"
	"strings"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// The columns of a table can have received their values under the name of a relative: an ancestor or a partition. No comparison
// of names detects that a column has since taken the name of another. Only the relative's records and its present attnums do.

// readRelativeChange returns the missed renames of a retired relative of table, the counterpart of the entering change.
// The result is nil unless a column has taken the name of another.
func (e columnEditor) readRelativeChange(change *schema.TableChange, table *ddl.Table) (*missedChange, error) {
	if table == nil || change.Rows != schema.RowsCopied {
		return nil, nil
	}
	own := table.InferMissedRenames(change)
	if hasReusedName(&own) && e.mode == config.SchemaChangesNone {
		return nil, e.requireNoReadRename(&own, table)
	} else if hasAllRecords(change, table) && !hasReusedName(&own) {
		return nil, nil
	}
	relatives, err := e.listRelatives(table)
	if err != nil {
		return nil, err
	}
	relatives = slices.DeleteFunc(relatives, func(relative *ddl.Table) bool { return relative.Ownership.State != store.ObjectRetired })
	missed, isProven := inferRelativeRenames(change, relatives)
	switch {
	case missed != nil && e.mode == config.SchemaChangesNone:
		return nil, e.requireNoReadRename(missed, table)
	case missed != nil:
		return &missedChange{TableChange: missed, hasSameAncestors: true}, nil
	case !isProven && slices.ContainsFunc(relatives, func(relative *ddl.Table) bool { return len(relative.Records) > 0 }):
		if isReplaced, err := tableNamer(e).isMemberOfOtherTable(change, table); err != nil || isReplaced && !e.isOwnershipGranted(table.Name) {
			return nil, err // acquireName gives the name to a new table, and refuses any reader
		}
		return nil, e.requireConfirmedNames(change, table)
	}
	return nil, nil
}

// checkResyncedRelatives is readRelativeChange for a table of a resync, whose relatives need not be retired. It follows no rename.
func (e columnEditor) checkResyncedRelatives(change *schema.TableChange, received store.ReceivedColumns) error {
	hasOtherRecords := len(received.FormerOrder)+len(received.PredecessorOrder)+len(received.UnboundNumbers) > 0 // see checkUnprovenColumns
	if len(received.ReceivedNames) <= len(received.SourceNumbers) || hasOtherRecords && len(received.SourceNumbers) == 0 {
		return nil
	}
	table, err := e.readTable(change)
	if table == nil {
		return err
	}
	if own := table.InferMissedRenames(change); hasAllRecords(change, table) || hasReusedName(&own) { // see checkMissedRenames
		return nil
	}
	relatives, err := e.listRelatives(table)
	if len(relatives) == 0 {
		return err
	}
	missed, isProven := inferRelativeRenames(change, relatives)
	if missed != nil {
		return e.requireNoReadRename(missed, table)
	} else if isProven {
		return nil
	}
	return e.requireConfirmedNames(change, table)
}

// hasAllRecords reports whether table has a record for each published column of change.
func hasAllRecords(change *schema.TableChange, table *ddl.Table) bool {
	return !slices.ContainsFunc(change.After.Table.Columns, func(column schema.Column) bool { return table.Records[change.GetTableOID()][column.Number] == 0 })
}

// listRelatives returns the other tables of the subscriber's partition tree that are above or below table.
func (e columnEditor) listRelatives(table *ddl.Table) (relatives []*ddl.Table, _ error) {
	if table.PartitionStrategy != 0 {
		descendants, err := e.readDescendants(table.OID)
		if err != nil {
			return nil, err
		}
		tables, err := e.readTables(slices.Collect(maps.Keys(descendants))...)
		if err != nil {
			return nil, err
		}
		relatives = slices.DeleteFunc(slices.Collect(maps.Values(tables)), func(member *ddl.Table) bool { return !member.IsPartitionOf(table) })
	}
	for index := 0; table.IsPartition && index < len(table.AncestorOIDs); index++ {
		ancestor, err := tableDetacher(e).readTableByOID(table.AncestorOIDs[index])
		if err != nil {
			return nil, err
		} else if ancestor != nil {
			relatives = append(relatives, ancestor)
		}
	}
	return relatives, nil
}

// inferRelativeRenames returns the missed renames of one of relatives, or nil unless a column has taken the name of another.
// isProven is false if no table with records is still in the publisher's partition tree of change.
func inferRelativeRenames(change *schema.TableChange, relatives []*ddl.Table) (_ *schema.TableChange, isProven bool) {
	for _, relative := range relatives {
		for publisherOID := range relative.Records {
			if present := change.DescribeRelative(publisherOID, relative.Name); present != nil {
				if missed := relative.InferMissedRenames(present); hasReusedName(&missed) {
					return &missed, true
				}
				isProven = true
			}
		}
	}
	return nil, isProven
}

// hasReusedName reports whether change gives the former name of a renamed column to another column.
func hasReusedName(change *schema.TableChange) bool {
	return slices.ContainsFunc(ddl.ListRenamedColumns(change), func(name string) bool { return change.After.Table.FindColumn(name) >= 0 })
}

// requireNoReadRename refuses the renames of missed, a change of table or of a relative, if an object reads one of those columns.
// The copy gives any other column the values of its name.
func (e columnEditor) requireNoReadRename(missed *schema.TableChange, table *ddl.Table) error {
	name, readers, err := e.findReadColumn(table, ddl.ListRenamedColumns(missed))
	if name == "" {
		return err
	}
	generator, err := e.selectChanges(missed).generateStatements(func(g *ddl.Generator) { g.RenameColumns(missed) })
	if err != nil {
		return err
	}
	return failure.New(failure.CodeSubscriberSchema, "the publisher has renamed it in a sequence of renames that reuses a name, and these objects read it: %s; "+
		"give the columns the publisher's new names", strings.Join(readers, ", ")).WithTable(table.Name).WithColumn(name).WithRepairSQL(ddl.FormatScript(generator.Statements))
}

// requireConfirmedNames refuses a table without records, and without a proof from a relative, if an object reads a published column of that table or of
// its partitions. The readers of its ancestors do not count, because the publisher has separated the table from those.
func (e columnEditor) requireConfirmedNames(change *schema.TableChange, table *ddl.Table) error {
	if len(table.Records) > 0 || !slices.Contains([]pg.OID{0, change.GetTableOID()}, table.Ownership.PublisherOID) {
		return nil
	}
	confirmation := store.SourceExpression{OID: change.GetTableOID()}
	for _, published := range change.After.Table.Columns {
		column := table.FindColumn(published.Name)
		if column == nil || slices.Contains(column.ConfirmedExpressions, confirmation) {
			continue
		}
		if _, readers, err := e.Store.ListColumnReaders(e.SessionContext, store.ColumnID{Table: table.OID, Number: column.Number}); err != nil {
			return err
		} else if len(readers) > 0 {
			return failure.New(failure.CodeSubscriberSchema, "its values have arrived through a table that is no longer in the publisher's partition tree, "+
				"so it cannot be proved that no other column has taken its name, and these objects read it: %s; repeat any renames of the publisher's columns; then confirm the names",
				strings.Join(readers, ", ")).WithTable(table.Name).WithColumn(column.Name).WithRepairSQL(store.GetExpressionConfirmationSQL(column.OwnerOID, confirmation))
		}
	}
	return nil
}
