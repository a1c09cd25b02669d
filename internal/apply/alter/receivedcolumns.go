package alter

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/config"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// A copy matches columns by name, and no stream has delivered the DDL before a resync or the return of a table. The records
// show which names have since got another meaning: a column without a record is the subscriber's own, and a view reads a column by its number.

// checkResyncedColumns precedes ReconcileTables, which records the published columns.
func (b *tableBinder) checkResyncedColumns() error {
	var sources []*schema.Table
	for _, change := range b.copied {
		sources = append(sources, change.After.Table)
	}
	slices.SortFunc(sources, func(left, right *schema.Table) int { return cmp.Compare(left.OID, right.OID) })
	tables, err := b.Store.ListReceivedColumns(b.SessionContext, sources...)
	// A restore in the same cluster keeps the system identifier. A table that has kept its OID rules it out.
	mayBeRestored := !slices.ContainsFunc(tables, func(table store.ReceivedColumns) bool { return len(table.SourceNumbers)+len(table.UnboundNumbers) > 0 })
	if err == nil && mayBeRestored {
		err = b.outerConnection.Store.UnbindSourceTypes(b.SessionContext, ddl.ListTypeOIDs(slices.Collect(maps.Values(b.copied))))
	}
	for index := 0; err == nil && index < len(tables); index++ {
		received, change := tables[index], b.copied[tables[index].TableName]
		if mayBeRestored && len(received.FormerOrder) == 0 {
			received.FormerOrder = received.PredecessorOrder
		}
		err = columnEditor{b.selectChanges(change)}.checkResyncedTable(change, received)
	}
	return err
}

func (e columnEditor) checkResyncedTable(change *schema.TableChange, received store.ReceivedColumns) error {
	if err := e.checkMissedRenames(change, received); err != nil {
		return err
	}
	// The confirmation of an unproven column deletes the records, so the check of the other columns precedes that stop.
	err := e.checkUnprovenColumns(change, received)
	if refusal, isRefusal := errors.AsType[*failure.Error](err); isRefusal {
		received.ReceivedNames = append(received.ReceivedNames, refusal.Column)
	} else if err != nil {
		return err
	}
	if err = cmp.Or(e.checkOwnColumns(change, received), err); err != nil {
		return err
	}
	if err = e.checkTreeColumns(change, received); err != nil {
		return err
	}
	return e.checkResyncedRelatives(change, received)
}

// requireNoOverwrittenColumn is checkOwnColumns for a table that returns to the slice.
func (e columnEditor) requireNoOverwrittenColumn(change *schema.TableChange) error {
	tables, err := e.Store.ListReceivedColumns(e.SessionContext, change.After.Table)
	if len(tables) == 0 {
		return err
	}
	return e.checkOwnColumns(change, tables[0])
}

// requireNoRenameInTree is checkTreeColumns for a table that enters the slice. table is its counterpart, or nil.
func (e columnEditor) requireNoRenameInTree(change *schema.TableChange, table *ddl.Table) error {
	if table == nil || !table.IsPartition && table.PartitionStrategy == 0 {
		return nil
	}
	tables, err := e.Store.ListReceivedColumns(e.SessionContext, change.After.Table)
	if len(tables) == 0 {
		return err
	}
	return e.checkTreeColumns(change, tables[0])
}

// checkTreeColumns refuses a column that an object reads, and that may have a new name, if only another table of the partition tree has records.
// The attnums of that table on the publisher need not be those of the table of change.
func (e columnEditor) checkTreeColumns(change *schema.TableChange, received store.ReceivedColumns) error {
	source := change.After.Table
	formerNames := slices.DeleteFunc(slices.Clone(received.ReceivedNames), func(name string) bool { return source.FindColumn(name) >= 0 })
	hasNewName := slices.ContainsFunc(source.Columns, func(column schema.Column) bool { return !slices.Contains(received.ReceivedNames, column.Name) })
	if len(formerNames) == 0 || !hasNewName || len(received.SourceNumbers)+len(received.FormerOrder)+len(received.PredecessorOrder) > 0 {
		return nil
	}
	table, err := e.readTable(change)
	if table == nil || !table.IsPartition && table.PartitionStrategy == 0 {
		return err
	}
	name, readers, err := e.findReadColumn(table, formerNames)
	if name == "" {
		return err
	}
	return failure.New(failure.CodeSubscriberSchema, "the publisher has renamed it or no longer publishes it, which the records of its partition tree cannot distinguish, "+
		"and these objects read it: %s; give the column the publisher's new name, or if it has none, run: %s",
		strings.Join(readers, ", "), store.GetReaderConfirmationSQL(table.FindColumn(name).GetOwnerColumnID())).WithTable(table.Name).WithColumn(name)
}

// checkOwnColumns refuses a subscriber-only column with values whose name has become that of a published column.
func (e columnEditor) checkOwnColumns(change *schema.TableChange, received store.ReceivedColumns) error {
	columns := change.After.Table.Columns
	isReceived := func(column schema.Column) bool {
		return slices.Contains(received.ReceivedNames, column.Name) || slices.Contains(received.UnboundNumbers, column.Number)
	}
	unrecorded := slices.DeleteFunc(slices.Clone(columns), func(column schema.Column) bool {
		return isReceived(column) || !slices.Contains(received.Names, column.Name)
	})
	if len(unrecorded) == 0 {
		return nil
	}
	// A copy or a row change records all columns. Without either, an earlier release has recorded only those that it has added.
	if !slices.Contains(received.ReceivedNames, received.Names[0]) && !slices.ContainsFunc(columns, func(column schema.Column) bool {
		return (column.IsKey || column.Number == columns[0].Number) && (isReceived(column) || slices.Contains(received.SourceNumbers, column.Number))
	}) {
		return nil
	}
	table, err := e.readTable(change)
	// The rows of a retired table are saved before another table of the publisher takes its name.
	if table == nil || table.Ownership.State == store.ObjectRetired && !table.Follows(change.GetTableOID()) {
		return err
	}
	for _, column := range unrecorded {
		if _, err = e.checkExistingColumn(change, table, column, true, nil); err != nil {
			return err
		}
	}
	return nil
}

// checkMissedRenames refuses a skipped rename of a column that an object reads, unless ReconcileTables can follow it.
func (e columnEditor) checkMissedRenames(change *schema.TableChange, received store.ReceivedColumns) error {
	var formerNames []string
	for index, number := range received.SourceNumbers {
		if published := change.After.Table.FindColumnByNumber(number); published >= 0 && change.After.Table.Columns[published].Name != received.CounterpartNames[index] {
			formerNames = append(formerNames, received.CounterpartNames[index])
		}
	}
	if len(formerNames) == 0 {
		return nil
	}
	table, err := e.readTable(change)
	if table == nil {
		return err
	}
	if err = requireNoShiftedColumn(table, change.After.Table); err != nil {
		return err
	}
	if name, _, err := e.findReadColumn(table, formerNames); name == "" {
		return err
	}
	missed := table.InferMissedRenames(change)
	if err = e.requireNoRepeatedRename(&missed, table); err != nil {
		return err
	}
	if err = e.requireNoFormerColumnReaders(&missed, nil); err != nil || e.mode != config.SchemaChangesNone {
		return err
	}
	return e.runRequired(func(g *ddl.Generator) { g.RenameColumns(&missed) })
}

// checkUnprovenColumns refuses a column that an object reads, and that the publisher may have renamed. No attnum can prove the
// contrary after a restore of the publisher, or after a restore that has left the subscriber's table unbound.
func (e columnEditor) checkUnprovenColumns(change *schema.TableChange, received store.ReceivedColumns) error {
	source, formerOrder, isExact := change.After.Table, received.FormerOrder, len(received.UnboundNumbers) == 0
	switch count := len(received.UnboundNumbers); {
	case received.HasUnboundPrefix && count > 0 && count <= len(received.Names):
		names := map[int16]string{}
		for index, number := range received.UnboundNumbers {
			names[number] = received.Names[index]
		}
		for _, number := range slices.Sorted(maps.Keys(names)) {
			formerOrder = append(formerOrder, names[number])
		}
	case count > 0:
		formerOrder = received.Names
	}
	if len(ddl.ListUnprovenColumns(formerOrder, isExact, source)) == 0 {
		return nil
	}
	table, err := e.readTable(change)
	if table == nil {
		return err
	}
	formerOrder = slices.DeleteFunc(slices.Clone(formerOrder), func(name string) bool {
		column := table.FindColumn(name)
		return column.IsDropped || (column.IsGenerated || column.WasUnlisted) && source.FindColumn(name) < 0
	})
	var movedNames []string
	if len(change.Inheritance) > 0 { // a restore moves the inherited columns of an inheritance child before its own
		if isExact {
			movedNames = table.ListMovedOwnColumns(formerOrder, source)
		}
		formerOrder = slices.DeleteFunc(formerOrder, func(name string) bool { return source.FindColumn(name) >= 0 })
	}
	name, readers, err := e.findReadColumn(table, append(movedNames, ddl.ListUnprovenColumns(formerOrder, isExact, source)...))
	if name == "" {
		return err
	}
	return failure.New(failure.CodeSubscriberSchema, "the publisher may have renamed it, which cannot be proved after a dump and restore, and these objects read it: %s; "+
		"give the columns the publisher's new names, or if it has renamed none, run: %s", strings.Join(readers, ", "), e.Store.ID.GetColumnResetSQL(table.OID)).
		WithTable(table.Name).WithColumn(name)
}

// findReadColumn returns the first of names whose column of table an object reads, or "".
func (e columnEditor) findReadColumn(table *ddl.Table, names []string) (_ string, readers []string, err error) {
	for _, name := range names {
		column := table.FindColumn(name)
		if column == nil {
			continue
		}
		if _, readers, err = e.Store.ListColumnReaders(e.SessionContext, column.GetOwnerColumnID()); err != nil {
			return "", nil, err
		} else if len(readers) > 0 {
			return name, readers, nil
		}
	}
	return "", nil, nil
}
