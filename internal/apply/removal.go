package apply

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

var removalVerbs = map[schema.RemovalKind]string{
	schema.RemovalDropped: "dropped", schema.RemovalDetached: "detached", schema.RemovalTruncated: "truncated", schema.RemovalRewritten: "rewritten",
}

// removeRows applies the removals of a change, and reports whether it has emptied the table.
func (e *schemaEditor) removeRows(change *schema.TableChange, changed *changedTable) (isEmpty bool, err error) {
	table, err := e.readTable(change)
	if err != nil {
		return false, err
	}
	if err = e.executeSQL("SELECT pgfanout.accept_table($1::oid)", table.OID); err != nil {
		return false, err
	}
	var mergedConditions []string
	for _, removal := range change.Removals {
		condition := "true"
		if removal.Bound != nil {
			condition = removal.Bound.FormatCondition("")
		}
		isPartitionGone := removal.Kind == schema.RemovalDropped || removal.Kind == schema.RemovalDetached
		if removal.IsUnpublished || isPartitionGone && e.schema.subscription.GetRemovedPartitions() == config.RemovedPartitionsKeep {
			if err = e.retainRows(table, condition); err != nil {
				return false, err
			}
			continue
		}
		if err = e.requireRemovable(change, table, removal, condition); err != nil {
			return false, err
		}
		// ALTER COLUMN TYPE validates the foreign keys to the table, so it must find the rows.
		if removal.Kind == schema.RemovalRewritten && (table.HasLocalValues(change) || table.IsReferenced) {
			mergedConditions = append(mergedConditions, condition)
			continue
		}
		isEmpty = isEmpty || removal.Bound == nil || len(removal.Bound.Terms) == 0
		err = e.executeSQL("DELETE FROM " + table.GetSQLName() + " WHERE " + condition)
		if err == nil && isPartitionGone && e.mode == config.SchemaChangesAll {
			err = e.dropEmptyPartition(table, removal.Partition)
		}
		if err != nil {
			return false, err
		}
	}
	if len(mergedConditions) > 0 {
		changed.refill = &refill{condition: strings.Join(mergedConditions, " OR "), tableSQL: table.GetSQLName()}
	}
	return isEmpty, nil
}

// requireRemovable succeeds if condition selects no rows but those of the removal.
func (e *schemaEditor) requireRemovable(change *schema.TableChange, table *ddl.Table, removal schema.Removal, condition string) error {
	reason := fmt.Sprintf("%s was %s", removal.Partition, removalVerbs[removal.Kind])
	if guard, err := e.findTableGuard(table); err != nil {
		return err
	} else if guard != nil && guard.Failure.Code == failure.CodeRoutedRows {
		return guard.Failure
	}
	if removal.Bound == nil {
		if hasRows, err := e.hasMatchingRows(table, condition); !hasRows {
			return err
		}
		return e.requestCopy(change, reason+", and no condition on the published columns selects exactly its rows")
	}
	retained, err := e.listRetainedConditions(table)
	if len(retained) == 0 {
		return err
	}
	// A condition is invalid after one of its columns was renamed.
	hasRetainedRows, err := e.hasMatchingRows(table, condition+" AND ("+strings.Join(retained, " OR ")+")")
	if !hasRetainedRows && !sqlconn.HasErrorCode(err, sqlconn.CodeUndefinedColumn) {
		return err
	}
	return failure.New(failure.CodeRetainedRows, "%s, and its rows cannot be told from those that the table has kept of removed partitions", reason).
		WithTable(table.Name).
		WithRepairSQL(fmt.Sprintf("DELETE FROM pgfanout.retained_rows WHERE subscription_id = %d AND table_oid = %d", e.store.ID, table.OID))
}

func (e *schemaEditor) listRetainedConditions(table *ddl.Table) ([]string, error) {
	rows, _ := e.store.Conn.Query(e.sessionContext, "SELECT condition FROM pgfanout.retained_rows WHERE subscription_id = $1 AND table_oid = $2::oid", e.store.ID, table.OID)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

// retainRows protects the rows that satisfy condition from automatic copies and later removals.
func (e *schemaEditor) retainRows(table *ddl.Table, condition string) error {
	if hasRows, err := e.hasMatchingRows(table, condition); !hasRows {
		return err
	}
	return e.store.RetainRows(e.sessionContext, table.Name, condition)
}

// dropEmptyPartition drops the subscriber's partition of the same name as a removed one.
func (e *schemaEditor) dropEmptyPartition(root *ddl.Table, name schema.TableName) error {
	if err := e.readCatalog(); err != nil {
		return err
	}
	partition := e.catalog.Tables[name]
	if partition == nil || !partition.IsPartitionOf(root) {
		return nil
	}
	if hasRows, err := e.hasMatchingRows(partition, "true"); hasRows || err != nil {
		return err
	}
	return e.runOptional(func(g *ddl.Generator) { g.DropPartition(partition) })
}

// avoidBlockedDetach frees the name of a partition whose parent a prepared transaction has locked, so that a new
// table takes its rows. DETACH would wait for that transaction, unlike the publisher's DETACH CONCURRENTLY.
// It returns the table that has the name afterwards, or nil.
func (e *schemaEditor) avoidBlockedDetach(change *schema.TableChange, partition *ddl.Table) (*ddl.Table, error) {
	var isLocked bool
	err := e.store.Conn.QueryRow(e.sessionContext, `SELECT EXISTS (SELECT FROM pg_locks WHERE pid IS NULL AND relation = ANY ($1)
		AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))`, partition.AncestorOIDs).Scan(&isLocked)
	if isLocked {
		err = e.runRequired(func(g *ddl.Generator) { g.VacatePartitionName(partition) })
	}
	if err != nil {
		return nil, err
	}
	return e.readTable(change)
}

// moveDetachedRows fills a table that was a partition of another published one.
func (e *schemaEditor) moveDetachedRows(change *schema.TableChange, allChanges []*schema.TableChange) error {
	name := change.After.Table.Name
	for _, former := range allChanges {
		index := slices.IndexFunc(former.Removals, func(removal schema.Removal) bool {
			return removal.Kind == schema.RemovalDetached && removal.Partition == name && removal.Bound != nil
		})
		if index >= 0 {
			return e.selectChanges(change, former).moveRows(former, change, former.Removals[index].Bound.FormatCondition(""))
		}
	}
	return newSequenceError("the detached table %s without its former root", name)
}

func (e *schemaEditor) moveRows(former, change *schema.TableChange, condition string) error {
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
	var names []string
	for _, column := range change.After.Table.Columns {
		names = append(names, column.Name)
	}
	insertFormat := "INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %[2]s FROM %s"
	if table.IsPartition {
		if !table.IsPartitionOf(root) {
			return e.requestCopy(change, "it was detached, and is a partition of another table on the subscriber")
		}
		if err = e.runRequired(func(g *ddl.Generator) { g.DetachPartition(table) }); err != nil {
			return err
		}
		// The subscriber's partition may have other bounds than the publisher's.
		err = e.executeSQL(fmt.Sprintf("WITH outside AS (DELETE FROM %s WHERE %s IS NOT TRUE RETURNING *) ", table.GetSQLName(), condition) +
			fmt.Sprintf(insertFormat, root.Name.Quote(), ddl.JoinIdentifiers(names), "outside"))
		if err != nil {
			return err
		}
	}
	return e.executeSQL(fmt.Sprintf(insertFormat, table.Name.Quote(), ddl.JoinIdentifiers(names), root.GetSQLName()+" WHERE "+condition))
}

// replicatedAncestorSQL returns the name of the table among $2 that the subscription writes.
const replicatedAncestorSQL = `SELECT (SELECT nspname::text FROM pg_namespace WHERE oid = relnamespace), relname::text FROM pg_class
	WHERE oid = ANY ($2) AND EXISTS (SELECT FROM pgfanout.replicated_tables WHERE subscription_id = $1 AND table_oid = oid)`

// detachFormerPartitions detaches the tables that are copied under their own names after the publisher has
// detached them. Their rows would otherwise appear in the former root.
func (e *schemaEditor) detachFormerPartitions() error {
	e.changes = slices.DeleteFunc(slices.Clone(e.changes), func(change *schema.TableChange) bool {
		isPartition := slices.ContainsFunc(change.Partitions, func(partition schema.Partition) bool { return partition.Name == change.After.Table.Name })
		return change.Before != nil || change.Rows != schema.RowsCopied || isPartition || e.getSettings().Generation == 0
	})
	for _, change := range e.changes {
		table, err := e.readTable(change)
		if err == nil && table != nil && table.IsPartition {
			err = e.detachFormerPartition(change, table)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *schemaEditor) detachFormerPartition(change *schema.TableChange, table *ddl.Table) error {
	var root schema.TableName
	err := e.store.Conn.QueryRow(e.sessionContext, replicatedAncestorSQL, e.store.ID, table.AncestorOIDs).Scan(&root.Namespace, &root.Name)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil
	} else if err != nil {
		return err
	}
	hasRows, err := e.hasMatchingRows(table, "true")
	if err != nil {
		return err
	}
	isRootCopied := slices.ContainsFunc(e.getSettings().CopyTables, func(pending entry.PendingCopy) bool { return pending.Table == root })
	if hasRows && !isRootCopied {
		return e.recordPendingCopy(entry.CopyRequired{Table: root, Reason: "a detached partition still has rows of it", Mode: entry.CopyModeHold})
	}
	// The copy of the root refuses to delete rows that it has kept, and so must this.
	if guard, err := e.findTableGuard(&ddl.Table{Name: root}); err != nil {
		return err
	} else if hasRows && guard != nil {
		return guard.Failure
	}
	e.discardModels(change)
	e.schema.trackChange(change)
	if err = e.runRequired(func(g *ddl.Generator) { g.DetachPartition(table) }); err != nil {
		return err
	}
	if err = e.executeSQL("SELECT pgfanout.accept_table($1::text::regclass)", root.Quote()); err != nil {
		return err
	}
	return e.executeSQL("DELETE FROM " + table.GetSQLName())
}
