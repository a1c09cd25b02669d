package apply

import (
	"cmp"
	"slices"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// The stream omits the DDL of a table outside the slice. When the table returns, the applier derives that DDL from
// the version with which it left.

// missedChange is the change of a returning table since its departure.
type missedChange struct {
	*schema.TableChange
	// hasSameAncestors is false if the publisher may have separated the table from its parent, which then need not have the change.
	hasSameAncestors bool
}

// readMissedChange returns nil unless table, the counterpart of change, is retired.
func (e tableClaimer) readMissedChange(change *schema.TableChange, table *ddl.Table) (*missedChange, error) {
	if table.Ownership.State != store.ObjectRetired || e.mode == config.SchemaChangesNone {
		return nil, nil
	}
	departure, err := e.store.ID.ReadDeparture(e.sessionContext, e.store.Conn, table.OID)
	if err != nil {
		return nil, err
	}
	earlier := departure.Version
	if earlier == nil || earlier.Table.OID != change.GetTableOID() {
		earlier = table.InferEarlierVersion(change.After)
	}
	missed := &missedChange{TableChange: change.CompareWithEarlier(earlier)}
	for _, link := range change.Inheritance {
		parents, err := e.readTables(link.Parent)
		if parent := parents[link.Parent]; err != nil || parent != nil && slices.Contains(table.AncestorOIDs, parent.OID) {
			missed.hasSameAncestors = true
			return missed, err
		}
	}
	missed.hasSameAncestors, err = e.hasPublisherAncestors(change, table)
	return missed, err
}

// retiredTree is the result of inspectRetiredTables.
type retiredTree struct {
	unwrittenOIDs []pg.OID
	isWritten     bool
}

// followMissedColumns drops, renames and converts the columns of returning tables. It precedes the detachment of
// returning partitions, so that their parents change with them.
func (e columnEditor) followMissedColumns(changes []*missedChange) error {
	trees := map[pg.OID]retiredTree{}
	for _, change := range changes {
		e.catalog = nil
		if err := (columnEditor{e.selectChanges(change.TableChange)}).followMissedChange(change, trees); err != nil {
			return err
		}
	}
	for _, tree := range trees {
		if err := tableClaimer(e).renewRetirements(tree.unwrittenOIDs); err != nil {
			return err
		}
	}
	return nil
}

// followMissedChange adds the root of the table to trees before the first statement.
func (e columnEditor) followMissedChange(change *missedChange, trees map[pg.OID]retiredTree) error {
	table, err := e.readTable(change.TableChange)
	if !table.Follows(change.GetTableOID()) {
		return err
	}
	steps := []func(*ddl.Generator, *schema.TableChange){(*ddl.Generator).DropMissedColumns, (*ddl.Generator).RenameColumns, (*ddl.Generator).ConvertMissedColumns}
	generator, err := e.generateStatements(func(g *ddl.Generator) {
		for _, step := range steps {
			step(g, change.TableChange)
		}
	})
	if err != nil || generator.Statements == nil {
		return err
	}
	if table, err = e.readTable(change.TableChange); err != nil {
		return err
	}
	missed, err := e.selectUnsharedColumns(change, table)
	rootOID := table.OID
	if count := len(table.AncestorOIDs); count > 0 {
		rootOID = table.AncestorOIDs[count-1]
	}
	tree, isInspected := trees[rootOID]
	if err == nil && !isInspected {
		tree.unwrittenOIDs, tree.isWritten, err = tableClaimer(e).inspectRetiredTables(rootOID)
		trees[rootOID] = tree
	}
	dropCount := 1 + len(table.Ancestors) // an inheritance child keeps a column that it also defines itself
	if tree.isWritten {
		dropCount = 0
	}
	for _, step := range slices.Concat(slices.Repeat(steps[:1], dropCount), steps[1:]) {
		if err == nil {
			err = e.runRequired(func(g *ddl.Generator) { step(g, missed) })
		}
	}
	if err != nil || tree.isWritten {
		return err
	}
	return e.claimUnconvertedColumns(missed)
}

// claimUnconvertedColumns records the columns that still have a former type, and cannot receive the new values, as created by the
// applier. The table's own change then converts them without their values. Nothing would convert an unpublished parent too.
func (e columnEditor) claimUnconvertedColumns(missed *schema.TableChange) error {
	table, err := e.readTable(missed)
	publishedAncestors := slices.DeleteFunc(e.schema.listAncestors(missed.GetTableOID()), func(parent *parentTable) bool { return !parent.change.Parent.IsPublished })
	if err != nil || table.IsPartition && len(publishedAncestors) < len(table.Ancestors) {
		return err
	}
	after := missed.After.Table
	for _, conversion := range e.catalog.ListMissedConversions(missed) {
		err = target.CheckColumnType(e.sessionContext, e.store.Conn, after, after.FindColumn(conversion.After.Name))
		if failure.HasCode(err, failure.CodeSubscriberSchema) {
			err = e.store.AddCreatedColumns(e.sessionContext, table.OID, conversion.Column.Number-1, conversion.Column.Number)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// selectUnsharedColumns removes from missed the columns that a former parent shares, or another table of the slice, whose own changes maintain them.
func (e columnEditor) selectUnsharedColumns(missed *missedChange, table *ddl.Table) (_ *schema.TableChange, err error) {
	isShared := map[pg.OID]bool{}
	if missed.IsPartitioned && table.PartitionStrategy != 0 { // it receives the rows of all its partitions
		isShared[table.OID] = false
	}
	selected := table.SelectColumns(missed.TableChange, func(column *ddl.Column) bool {
		if _, isKnown := isShared[column.OwnerOID]; !isKnown {
			names, listErr := e.store.ListWrittenTables(e.sessionContext, column.Owner)
			isShared[column.OwnerOID] = slices.ContainsFunc(names, func(name schema.TableName) bool { return name != table.Name })
			err = cmp.Or(err, listErr)
		}
		return !isShared[column.OwnerOID] && (missed.hasSameAncestors || column.OwnerOID == table.OID)
	})
	return selected, err
}

// relaxFormerRootColumns drops NOT NULL from the unpublished columns that a returning partition has received, also through its root.
// It precedes the detachment of the partition, so that the root loses the constraint too.
func (e columnEditor) relaxFormerRootColumns(change *schema.TableChange, table *ddl.Table) error {
	var names []string
	for _, column := range table.ListKeptColumns(change) {
		if !column.IsNotNull || column.HasDefault || column.IsIdentity {
			continue
		}
		if isReplicated, err := e.isReplicatedThroughRoot(table, column); err != nil {
			return err
		} else if isReplicated || table.IsColumnReplicated(column) {
			names = append(names, column.Name)
		}
	}
	if names == nil {
		return nil
	}
	if hasSameAncestors, err := tableClaimer(e).hasPublisherAncestors(change, table); !hasSameAncestors {
		return err
	}
	return e.runOptional(func(g *ddl.Generator) { g.DropMissedNotNull(table, names) })
}
