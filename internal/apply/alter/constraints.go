package alter

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// changedTable is a table whose constraints and indexes follow the entry's rows, as they may have on the publisher.
type changedTable struct {
	awaitsFirstCopy bool // the subscriber's table has none of its rows

	// change has the first Before, or none if the entry has created the table, and the last After.
	change schema.TableChange
	// isEditable is false for a table that the subscriber lacks or that is not the subscription's.
	isEditable bool
	// addedColumns lists the numbers of the columns that the entry has added since its last row.
	addedColumns []int16
	// relaxedColumns lists the numbers of the columns that are nullable until the end of the entry.
	relaxedColumns []int16
	// retiredColumns lists the columns that the entry has dropped, and that the subscriber keeps.
	retiredColumns []store.ColumnID
	// members lists the partitions whose replica identity follows at the end of the entry.
	members []*schema.TableChange
	// needsConversion reports that a column awaits finishConversions.
	needsConversion bool
	// needsIdentity reports that the replica identity follows the last After.
	needsIdentity bool
	tableRewrite  *tableRewrite // nil unless inserts are being staged
}

// setBaseline selects the constraints to add: all for a table that the entry creates, the keys for one that an
// earlier table has left, and none for one that the subscriber's owner has provided.
func (c *changedTable) setBaseline(existing *ddl.Table, change *schema.TableChange) {
	switch {
	case existing == nil:
		c.change.Before = nil
	case change.Before != nil || c.isEditable:
	case existing.IsReplicated && existing.Records[change.GetTableOID()] == nil:
		c.change.Before = &schema.SliceTable{Table: change.After.Table, Definition: &schema.Definition{}}
	default:
		c.change.Before = change.After
	}
}

// trackChange returns the changedTable of a change that has an After.
func (s *schemaState) trackChange(change *schema.TableChange) *changedTable {
	if s.changedTables == nil {
		s.changedTables = map[pg.OID]*changedTable{}
		s.tablesByName = map[schema.TableName]*changedTable{}
	}
	changed := s.changedTables[change.GetTableOID()]
	if changed == nil {
		changed = &changedTable{change: *change}
		s.changedTables[change.GetTableOID()] = changed
	}
	changed.renameMemberColumns(change.After.Table, s.changedTables)
	changed.renameMemberTables(change.Partitions)
	changed.change.After = change.After
	changed.awaitsFirstCopy = changed.awaitsFirstCopy || change.Before == nil && change.Rows == schema.RowsCopied
	return changed
}

// renameMemberColumns gives the columns of members their names in root, the successor of change.After, and removes those that it lacks.
// A partition has the column names of its root, but its own column numbers. One that is editable in targets has left the root; see attachMember.
func (c *changedTable) renameMemberColumns(root *schema.Table, targets map[pg.OID]*changedTable) {
	previous := c.change.After.Table
	for index, member := range c.members {
		if target := targets[member.GetTableOID()]; target != nil && target.isEditable {
			continue
		}
		table := new(*member.After.Table)
		table.Columns = nil
		for _, column := range member.After.Table.Columns {
			if position := previous.FindColumn(column.Name); position >= 0 {
				if position = root.FindColumnByNumber(previous.Columns[position].Number); position < 0 {
					continue
				}
				column.Name = root.Columns[position].Name
			}
			table.Columns = append(table.Columns, column)
		}
		c.members[index] = new(*member)
		c.members[index].After = &schema.SliceTable{Table: table, Definition: member.After.Definition}
	}
}

// addAttachedMembers replaces the entries of any earlier attachment, whose names may have changed since the detachment.
func (c *changedTable) addAttachedMembers(members []*schema.TableChange) {
	isAttached := map[pg.OID]bool{}
	for _, member := range members {
		isAttached[member.GetTableOID()] = true
	}
	c.members = append(slices.DeleteFunc(c.members, func(member *schema.TableChange) bool { return isAttached[member.GetTableOID()] }), members...)
}

// renameMemberTables gives members their names in partitions, which a later change of the root lists.
func (c *changedTable) renameMemberTables(partitions []schema.Partition) {
	for _, partition := range partitions {
		if partition.FormerName == (schema.TableName{}) {
			continue
		}
		for index, member := range c.members {
			if member.GetTableOID() == partition.OID {
				c.members[index] = new(*member)
				c.members[index].After = &schema.SliceTable{Table: new(*member.After.Table), Definition: member.After.Definition}
				c.members[index].After.Table.Name = partition.Name
			}
		}
	}
}

// assignName makes changed the source of the constraints for the subscriber's table of change's new name. In a Copy
// entry, that table can have been created for a publisher's table that was dropped since; it then needs all constraints.
func (s *schemaState) assignName(changed *changedTable, change *schema.TableChange) {
	name := change.After.Table.Name
	if previous := s.tablesByName[name]; previous != nil && previous.change.Before == nil && change.Before == nil {
		changed.change.Before = nil
	}
	s.tablesByName[name] = changed
}

// isNameReused reports whether a later table of the entry has taken the last name of changed.
func (s *schemaState) isNameReused(changed *changedTable) bool {
	last := s.tablesByName[changed.change.After.Table.Name]
	return last != nil && last != changed
}

// FinishSchemaChanges follows the entry's last row.
func (e *Editor) FinishSchemaChanges() error {
	// A view or a foreign key can need the rows and the keys of several tables.
	for _, step := range []func(dependentEditor, *changedTable) error{dependentEditor.addConstraints, dependentEditor.finishDependents} {
		for _, oid := range slices.Sorted(maps.Keys(e.schema.changedTables)) {
			changed := e.schema.changedTables[oid]
			err := e.FinishTableRewrite(changed)
			if err == nil && changed.isEditable && !e.schema.isNameReused(changed) {
				err = e.tx.RunQueries(func() error { return step(dependentEditor{newDDLRunner(e, &changed.change)}, changed) })
			}
			if err != nil {
				return err
			}
			e.discardModels(&changed.change)
		}
	}
	if e.Header.Kind == entry.Copy {
		return nil // FinishCopy calls finishParents
	}
	return e.finishParents()
}

// addConstraints follows the last row of a table.
func (e dependentEditor) addConstraints(changed *changedTable) error {
	err := e.runOptional(func(g *ddl.Generator) { g.AddConstraints(&changed.change, changed.relaxedColumns) })
	if err == nil && (changed.needsIdentity || changed.change.Before == nil) {
		err = e.runOptional(func(g *ddl.Generator) { g.SetIdentity(&changed.change) })
	}
	for _, member := range changed.members {
		editor := e.selectChanges(member)
		for _, generate := range []func(*ddl.Generator, *schema.TableChange){(*ddl.Generator).AddKeys, (*ddl.Generator).SetIdentity} {
			if err == nil {
				err = editor.runOptional(func(g *ddl.Generator) { g.AlterMember(member, generate) })
			}
		}
	}
	return err
}

// addConstraintsToRepair completes the script with which an operator creates a table.
func (e dependentEditor) addConstraintsToRepair(err error, change *schema.TableChange) error {
	refusal, isRefusal := errors.AsType[*failure.Error](err)
	name := change.After.Table.Name
	if !isRefusal || !strings.Contains(refusal.RepairSQL, "CREATE TABLE "+name.Quote()) {
		return err
	}
	generator := &ddl.Generator{Catalog: ddl.NewCatalog()}
	generator.Catalog.Tables[name] = &ddl.Table{Name: name}
	generator.AddConstraints(&schema.TableChange{After: change.After}, nil)
	ownership := ddl.Statement{SQL: fmt.Sprintf("ALTER TABLE %s OWNER TO %s", name.Quote(), pg.QuoteIdentifier(e.Store.Conn.Config().User))}
	return refusal.WithRepairSQL(refusal.RepairSQL + "; " + ddl.FormatScript(append(generator.Statements, ownership)))
}

// requireTrustedTypes refuses a table that creation has just created, if a less privileged role controls code of its types. The stop
// rolls that back, so the repair SQL creates the table for that role.
func (e dependentEditor) requireTrustedTypes(change *schema.TableChange, table *ddl.Table, creation []ddl.Statement) error {
	if !slices.ContainsFunc(table.Columns, func(column ddl.Column) bool { return column.ContainedTypes != nil }) {
		return nil
	}
	_, err := e.loadOwner(table.OID)
	refusal, isRefusal := errors.AsType[*failure.Error](err)
	if !isRefusal || refusal.RepairSQL == "" {
		return err
	}
	generator := &ddl.Generator{Catalog: ddl.NewCatalog()}
	if err = e.outerConnection.RunWithTimeout(func(ctx context.Context) error {
		committed, err := ddl.ReadCatalog(ctx, e.outerConnection.Store.Conn, change)
		if former := committed.Tables[table.Name]; former != nil { // the entry has dropped or renamed it
			generator.ReleaseName(former)
		}
		return err
	}); err != nil {
		return err
	}
	creation = append(generator.Statements, creation...)
	script, _ := errors.AsType[*failure.Error](e.addConstraintsToRepair(refusal.WithRepairSQL(ddl.FormatScript(creation)), change))
	return refusal.WithRepairSQL(script.RepairSQL + "; " + refusal.RepairSQL + "; " + e.Store.ID.GetTableClaimSQL(table.Name, change.GetTableOID()))
}
