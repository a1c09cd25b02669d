package alter

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

var removalVerbs = map[schema.RemovalKind]string{
	schema.RemovalDropped: "dropped", schema.RemovalDetached: "detached", schema.RemovalTruncated: "truncated", schema.RemovalRewritten: "rewritten",
}

// rowRemover deletes or moves the rows that leave a table without a DELETE.
type rowRemover struct{ *ddlRunner }

// removeRows applies the removals of a change.
func (e rowRemover) removeRows(change *schema.TableChange, changed *changedTable) error {
	table, err := e.readTable(change)
	if err != nil {
		return err
	}
	err = e.recordFileChanges(table.OID, func() error { return e.applyRemovals(change, changed, table) })
	for _, removal := range change.Removals {
		if err == nil && !removal.IsUnpublished {
			err = e.Store.RecordRemoval(e.SessionContext, table.OID, removal)
		}
	}
	return err
}

func (e rowRemover) applyRemovals(change *schema.TableChange, changed *changedTable, table *ddl.Table) (err error) {
	var mergedConditions []string
	for _, removal := range change.Removals {
		condition := "true"
		if removal.Bound != nil {
			condition = removal.Bound.FormatCondition("")
		}
		isPartitionGone := removal.Kind == schema.RemovalDropped || removal.Kind == schema.RemovalDetached
		if removal.IsUnpublished || isPartitionGone && e.keepsPartitions() {
			if err = e.retainRows(change, table, removal, condition); err == nil {
				err = tableClaimer(e).retireMember(table, removal)
			}
			if err != nil {
				return err
			}
			continue
		}
		if err = e.requireNoDetachedValues(change, table, removal, condition); err != nil {
			return err
		}
		if change.Rows == schema.RowsCopied && removal.Bound == nil { // the copy removes the rows
			if err = tableClaimer(e).retireMember(table, removal); err != nil {
				return err
			}
			continue
		}
		if err = e.requireRemovable(change, table, removal, condition); err == nil {
			err = e.requireNoLocalPartition(table, removal, condition)
		}
		if err != nil {
			return err
		}
		if removal.Kind == schema.RemovalRewritten {
			if err = e.saveErasedValues(change, table, condition); err != nil {
				return err
			}
			mergedConditions = append(mergedConditions, condition)
			continue
		}
		err = e.executeWrite(table, "DELETE FROM "+table.GetSQLName()+" WHERE "+condition)
		if err == nil && isPartitionGone {
			err = tableClaimer(e).retireMember(table, removal)
		}
		if err != nil {
			return err
		}
	}
	if len(mergedConditions) > 0 {
		changed.tableRewrite = &tableRewrite{condition: strings.Join(mergedConditions, " OR ")}
	}
	return nil
}

// requireNoLocalPartition refuses a removal that would delete rows of the subscriber's own from another partition than its counterpart.
func (e rowRemover) requireNoLocalPartition(root *ddl.Table, removal schema.Removal, condition string) error {
	if root.PartitionStrategy == 0 || e.isCopyRequested(root.Name) {
		return nil
	}
	counterpartName := cmp.Or(removal.FormerName, removal.Partition)
	tables, err := e.readTables(counterpartName)
	if err != nil {
		return err
	}
	var counterpartOID pg.OID
	if counterpart := tables[counterpartName]; counterpart != nil {
		counterpartOID = counterpart.OID
	}
	return target.ConvertRaisedFailure(e.Store.RequireNoLocalPartition(e.SessionContext, root.OID, condition, counterpartOID))
}

// requireNoDetachedValues refuses to delete the subscriber-only values of a partition whose rows a copy or SET LOGGED will restore.
func (e rowRemover) requireNoDetachedValues(change *schema.TableChange, root *ddl.Table, removal schema.Removal, condition string) error {
	isCopied := func(other *schema.TableChange) bool {
		isMember := slices.ContainsFunc(other.Partitions, func(partition schema.Partition) bool { return partition.OID == removal.OID })
		return (other.GetTableOID() == removal.OID || other != change && isMember) && other.Rows == schema.RowsCopied
	}
	var cause string
	switch {
	case e.isOwnershipGranted(root.Name):
		return nil
	case removal.IsWithdrawn:
		cause = "has become unlogged and leaves the slice"
	case removal.Kind == schema.RemovalDetached && slices.ContainsFunc(e.messageChanges, isCopied):
		cause = "was detached from it and must be copied"
	default:
		return nil
	}
	names, err := e.listFilledLocalColumns(change, root, condition)
	if names == nil {
		return err
	}
	return failure.New(failure.CodeCopyRequired, "%s %s, so its rows would lose the values of the subscriber-only columns %s; "+
		"save those first", removal.Partition, cause, ddl.JoinIdentifiers(names)).WithTable(root.Name)
}

// listFilledLocalColumns returns the names of the subscriber-only columns that have a value in a row that satisfies condition.
func (e rowRemover) listFilledLocalColumns(change *schema.TableChange, table *ddl.Table, condition string) (names []string, err error) {
	for _, column := range table.ListKeptColumns(change) {
		if table.IsColumnReplicated(column) {
			continue
		}
		if hasValues, err := e.hasMatchingRows(table, condition+" AND num_nonnulls("+pg.QuoteIdentifier(column.Name)+") > 0"); err != nil {
			return nil, err
		} else if hasValues {
			names = append(names, column.Name)
		}
	}
	return names, nil
}

// addLocalColumns gives a detached table the subscriber-only columns in which its rows in root have values, and returns it.
func (e rowRemover) addLocalColumns(former, change *schema.TableChange, root, table *ddl.Table, condition string) (*ddl.Table, error) {
	names, err := e.listFilledLocalColumns(former, root, condition)
	if names = slices.DeleteFunc(names, func(name string) bool { return table.FindColumn(name) != nil }); len(names) == 0 {
		return table, err
	}
	addition, err := ddl.ReadColumnAddition(e.SessionContext, e.Store.Conn, root, table, names)
	if err != nil {
		return nil, err
	}
	if e.mode == config.SchemaChangesNone {
		return nil, failure.New(failure.CodeSubscriberSchema, "it was detached from %s, where its rows have values in the subscriber-only columns %s, and it lacks those",
			root.Name, ddl.JoinIdentifiers(names)).WithTable(table.Name).WithRepairSQL(addition.SQL)
	}
	if err = e.runRequired(func(g *ddl.Generator) { g.Statements = []ddl.Statement{addition} }); err != nil {
		return nil, err
	}
	return e.readTable(change)
}

// requireRemovable succeeds if condition selects no rows but those of the removal.
func (e rowRemover) requireRemovable(change *schema.TableChange, table *ddl.Table, removal schema.Removal, condition string) error {
	reason := fmt.Sprintf("%s was %s", removal.Partition, removalVerbs[removal.Kind])
	if guard, err := tableClaimer(e).findTableGuard(table); err != nil {
		return err
	} else if guard != nil && guard.Failure.Code == failure.CodeRoutedRows {
		return failure.New(failure.CodeCopyRequired, "%s, and a trigger may have moved its rows to inheritance children; "+
			"first empty the table and its children on the subscriber", reason).WithTable(table.Name)
	} else if guard != nil && guard.HasOtherWriter && removal.Kind != schema.RemovalTruncated && !e.isCopyRequested(table.Name) {
		return guard.Failure
	}
	if removal.Bound == nil {
		if hasRows, err := e.hasMatchingRows(table, condition); !hasRows {
			return err
		}
		return e.requestCopy(change, reason+", and no condition on the published columns selects exactly its rows")
	}
	retained, err := e.Store.ListRetainedConditions(e.SessionContext, table.OID)
	if len(retained) == 0 {
		return err
	}
	// A condition of release 0.3 is invalid if one of its columns was renamed.
	hasRetainedRows, err := e.hasMatchingRows(table, condition+" AND ("+strings.Join(retained, " OR ")+")")
	if !hasRetainedRows && !sqlconn.HasErrorCode(err, sqlconn.CodeUndefinedColumn) {
		return err
	}
	return failure.New(failure.CodeRetainedRows, "%s, and its rows cannot be told from those that the table has kept of removed partitions, "+
		"or that may have been the subscriber's own when it was adopted", reason).
		WithTable(table.Name).
		WithRepairSQL(e.Store.ID.GetRetentionResetSQL(table.OID))
}

// retainRows protects the rows that satisfy condition from automatic copies and later removals.
func (e rowRemover) retainRows(change *schema.TableChange, table *ddl.Table, removal schema.Removal, condition string) error {
	if hasRows, err := e.hasMatchingRows(table, condition); err != nil || !hasRows && !removal.HasUnsentRows {
		return err
	}
	if change.Rows == schema.RowsCopied && !e.isCopyRequested(table.Name) {
		return failure.NewUnsafeCopy("it awaits a copy, and keeps the rows of a partition that was removed meanwhile").WithTable(table.Name)
	}
	return e.Store.RetainRows(e.SessionContext, table.Name, condition)
}

// updateRetention keeps the meaning of the conditions of retainRows through a change.
func (e *ddlRunner) updateRetention(change *schema.TableChange, table *ddl.Table) error {
	if change.Before == nil || change.Before.Table.ID == change.After.Table.ID {
		return nil
	}
	conditions, err := e.Store.ListRetainedConditions(e.SessionContext, table.OID)
	var updated []string
	for _, condition := range conditions {
		updated = append(updated, ddl.TranslateCondition(change, condition))
	}
	if slices.Equal(conditions, updated) {
		return err
	}
	return e.executeSQL(`UPDATE pgfanout.retained_rows SET condition = ($4::text[])[pg_catalog.array_position($3::text[], condition)]
		WHERE subscription_id = $1 AND table_oid = $2::oid`, e.Store.ID, table.OID, conditions, updated)
}

// moveDetachedRows fills a table that was a partition of another published one.
func (e rowRemover) moveDetachedRows(change *schema.TableChange, allChanges []*schema.TableChange) error {
	name := change.After.Table.Name
	for _, former := range allChanges {
		index := slices.IndexFunc(former.Removals, func(removal schema.Removal) bool {
			return removal.Kind == schema.RemovalDetached && removal.OID == change.GetTableOID() && removal.Bound != nil
		})
		if index >= 0 {
			return rowRemover{e.selectChanges(change, former)}.moveRows(former, change, former.Removals[index].Bound.FormatCondition(""))
		}
	}
	return sessionerror.NewUnexpectedMessage("the detached table %s without its former root", name)
}

func (e rowRemover) moveRows(former, change *schema.TableChange, condition string) error {
	root, err := e.readTable(former)
	if err != nil {
		return err
	}
	if root == nil {
		return e.requestCopy(change, "it was detached from a table that the subscriber lacks")
	}
	table := e.catalog.Tables[change.After.Table.Name]
	if err = e.requireRemovable(former, root, schema.Removal{Kind: schema.RemovalDetached, Partition: table.Name, Bound: &schema.Bound{}}, condition); err != nil {
		return err
	}
	for index, column := range change.After.Table.Columns {
		if existing := table.FindColumn(column.Name); existing == nil || !existing.HasTypeOf(column) {
			if err = target.CheckColumnType(e.SessionContext, e.Store.Conn, change.After.Table, index); err != nil {
				return err
			}
		}
	}
	if table.IsPartition {
		if !table.IsPartitionOf(root) {
			return e.requestCopy(change, "it was detached, and is a partition of another table on the subscriber")
		}
		if isDetached, err := tableDetacher(e).tryDetach(table); err != nil {
			return err
		} else if !isDetached {
			return e.requestCopy(change, "it was detached, and a foreign key references its rows on the subscriber")
		}
		// The subscriber's partition may have other bounds than the publisher's.
		err = e.executeWrite(table, fmt.Sprintf("WITH outside AS (DELETE FROM %s WHERE %s IS NOT TRUE RETURNING *) ", table.GetSQLName(), condition)+
			getTransferSQL(table, root, "outside"))
		if err != nil {
			return err
		}
	}
	if table, err = e.addLocalColumns(former, change, root, table, condition); err != nil {
		return err
	}
	return e.executeWrite(table, getTransferSQL(root, table, root.GetSQLName()+" WHERE "+condition))
}

// getTransferSQL returns the statement that inserts rowsSQL, which has the columns of source, into those of
// destination. A value of another type passes through its text. The cast has no modifier, so it never truncates.
func getTransferSQL(source, destination *ddl.Table, rowsSQL string) string {
	var names, values []string
	for _, column := range destination.Columns {
		original := source.FindColumn(column.Name)
		if original == nil || column.IsGenerated {
			continue
		}
		value := pg.QuoteIdentifier(column.Name)
		if original.TypeNamespace != column.TypeNamespace || original.TypeName != column.TypeName {
			value += "::text::" + pg.QuoteIdentifier(column.TypeNamespace, column.TypeName)
		}
		names = append(names, column.Name)
		values = append(values, value)
	}
	return fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM %s",
		destination.Name.Quote(), ddl.JoinIdentifiers(names), strings.Join(values, ", "), rowsSQL)
}
