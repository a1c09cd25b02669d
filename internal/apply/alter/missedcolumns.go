package alter

import (
	"cmp"
	"maps"
	"slices"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/format/schema"
)

// The stream omits the DDL of a table outside the slice. When the table returns, the applier derives that DDL from
// the version with which it left.

// missedChange is the change of a returning table since its slice removal.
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
	sliceRemoval, err := e.Store.ID.ReadSliceRemoval(e.SessionContext, e.Store.Conn, table.OID)
	if err != nil {
		return nil, err
	}
	earlier := sliceRemoval.Version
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

// followMissedColumns drops and renames the columns of returning tables. It precedes the detachment of
// returning partitions, so that their parents change with them.
func (e columnEditor) followMissedColumns(changes []*missedChange) error {
	mayDropByRoot := map[pg.OID]bool{}
	for _, change := range changes {
		e.catalog = nil
		if err := (columnEditor{e.selectChanges(change.TableChange)}).followMissedChange(change, mayDropByRoot); err != nil {
			return err
		}
	}
	return nil
}

// followMissedChange caches the result of mayDropFromTree in mayDropByRoot.
func (e columnEditor) followMissedChange(change *missedChange, mayDropByRoot map[pg.OID]bool) error {
	table, err := e.readTable(change.TableChange)
	if !table.Follows(change.GetTableOID()) {
		return err
	}
	var hasDrop bool
	generator, err := e.generateStatements(func(g *ddl.Generator) {
		g.DropMissedColumns(change.TableChange)
		hasDrop = g.Statements != nil
		g.RenameColumns(change.TableChange)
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
	if _, isKnown := mayDropByRoot[rootOID]; err == nil && hasDrop && !isKnown {
		mayDropByRoot[rootOID], err = e.mayDropFromTree(rootOID)
	}
	if err == nil && mayDropByRoot[rootOID] {
		err = e.runRequired(func(g *ddl.Generator) { g.DropMissedColumns(missed) })
	}
	if err != nil {
		return err
	}
	return e.runRequired(func(g *ddl.Generator) { g.RenameColumns(missed) })
}

// mayDropFromTree reports whether the message lists each descendant of a table as a partition of that tree, and the subscriber
// has written none. Any other descendant may still have the column on the publisher.
func (e columnEditor) mayDropFromTree(rootOID pg.OID) (bool, error) {
	root, err := tableDetacher(e).readTableByOID(rootOID)
	if root == nil {
		return false, err
	}
	descendants, err := e.readDescendants(rootOID)
	unlisted := maps.Clone(descendants)
	for _, change := range e.messageChanges {
		for _, partition := range change.Partitions {
			if change.After != nil && (partition.Parent == root.Name || descendants[partition.Parent].OID != 0) {
				delete(unlisted, partition.Name)
			}
		}
	}
	if err != nil || len(unlisted) > 0 {
		return false, err
	}
	_, isWritten, err := tableClaimer(e).inspectRetiredTables(rootOID)
	return !isWritten && err == nil, err
}

// selectUnsharedColumns removes from missed the columns that a former parent shares, or another table of the slice, whose own changes maintain them.
func (e columnEditor) selectUnsharedColumns(missed *missedChange, table *ddl.Table) (_ *schema.TableChange, err error) {
	isShared := map[pg.OID]bool{}
	if missed.IsPartitioned && table.PartitionStrategy != 0 { // it receives the rows of all its partitions
		isShared[table.OID] = false
	}
	selected := table.SelectColumns(missed.TableChange, func(column *ddl.Column) bool {
		if _, isKnown := isShared[column.OwnerOID]; !isKnown {
			names, listErr := e.Store.ListWrittenTables(e.SessionContext, column.Owner)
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
