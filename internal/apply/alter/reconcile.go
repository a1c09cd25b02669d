package alter

import (
	"slices"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// ReconcileTables gives the tables of a copy without a position what they lack of the publisher's definitions.
// No stream has delivered the schema changes before such a copy. A missing partition or enum label shows only
// when a row is rejected, so the first attempt considers only the tables that could not be mapped.
// A copy with a position needs this only if the relay could not send the entries that its stream skipped.
func (e *Editor) ReconcileTables() error {
	if e.Copy.Settings.Generation != 0 && !e.Copy.HasEntryFailed || e.schema.subscription.GetSchemaChanges() == config.SchemaChangesNone {
		return nil
	}
	e.tx.GetWriter().Conn.ParseUnnamed(e.Copy.Staged.GetLockSQL(e.Copy.MayLackPartition))
	e.tx.GetWriter().Conn.QueueUnnamed()
	e.schema.lackedColumns = map[schema.TableName][]string{}
	var missedChanges []schema.TableChange
	definitions := definitionGroups{indexByRoot: map[pg.OID]int{}}
	for _, message := range e.Copy.Staged.ListDefinitions(e.Copy.HasEntryFailed || e.schema.hasRenamedType) {
		changes, err := entry.ParseSchemaChange(message)
		for index := 0; err == nil && index < len(changes); index++ {
			err = e.tx.RunQueries(func() error {
				table, err := newDDLRunner(e, &changes[index]).readTable(&changes[index])
				definitions.addDefinition(changes[index], table)
				e.schema.recordLackedColumns(&changes[index], table)
				missedChanges = e.appendMissedChange(missedChanges, changes[index], table)
				return err
			})
		}
		if err != nil {
			return err
		}
	}
	// The tables of a hierarchy share their columns, so one message must rename them.
	if missedChanges != nil {
		definitions.groups = slices.Insert(definitions.groups, 0, missedChanges)
	}
	for _, changes := range definitions.groups {
		if err := e.ApplySchemaChange(entry.AppendSchemaChange(nil, changes)); err != nil {
			return err
		}
	}
	return nil
}

// recordLackedColumns takes the subscriber's table of definition, or nil.
func (s *schemaState) recordLackedColumns(definition *schema.TableChange, table *ddl.Table) {
	for _, column := range definition.After.Table.Columns {
		if table != nil && table.LacksColumn(definition, column) {
			s.lackedColumns[table.Name] = append(s.lackedColumns[table.Name], column.Name)
		}
	}
}

// definitionGroups has the changes of each message. One message must convert the replicated partitions of a tree.
type definitionGroups struct {
	groups      [][]schema.TableChange
	indexByRoot map[pg.OID]int
}

// addDefinition takes the subscriber's table of definition, or nil.
func (d *definitionGroups) addDefinition(definition schema.TableChange, table *ddl.Table) {
	if table != nil && table.IsReplicated && table.IsPartition {
		root := table.AncestorOIDs[len(table.AncestorOIDs)-1]
		if index, exists := d.indexByRoot[root]; exists {
			d.groups[index] = append(d.groups[index], definition)
			return
		}
		d.indexByRoot[root] = len(d.groups)
	}
	d.groups = append(d.groups, []schema.TableChange{definition})
}

// appendMissedChange appends the change, if any, that renames the columns which received the publisher's values under other names. If a row
// has found no partition, that also adds the publisher's partitions to a table that has none of them.
func (e *Editor) appendMissedChange(missedChanges []schema.TableChange, change schema.TableChange, table *ddl.Table) []schema.TableChange {
	if table == nil {
		return missedChanges
	}
	change = table.InferMissedRenames(&change)
	if change.Before.Table.ID == change.After.Table.ID && (!e.Copy.MayLackPartition || len(change.Partitions) == 0) {
		return missedChanges
	}
	return append(missedChanges, change)
}
