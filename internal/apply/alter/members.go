package alter

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/format/schema"
)

// A member is a partition below a table that is published with publish_via_partition_root. The subscriber routes
// that table's rows itself, so a member whose range is occupied is omitted: a row finds another partition, or is a conflict.

// followMembers gives the publisher's partitions to the subscriber's tables that have the publisher's partition key.
func (e partitionEditor) followMembers(change *schema.TableChange) error {
	if len(change.Partitions) == 0 || e.mode == config.SchemaChangesNone {
		return nil
	}
	root, err := e.readTable(change)
	if err != nil {
		return err
	}
	// A table that has none of the publisher's existing partitions may be partitioned in its owner's way.
	var ignoredStates []string
	tables := e.catalog.Tables
	if change.Before == nil && !slices.ContainsFunc(change.Partitions, func(partition schema.Partition) bool { return tables[partition.Name] != nil }) {
		ignoredStates = []string{sqlconn.CodeInsufficientPrivilege}
	}
	if root.PartitionStrategy == 0 || ignoredStates != nil && root.HasDefaultPartition {
		return nil
	}
	if err = e.renameMembers(change, root); err != nil {
		return err
	}
	return e.recordFileChanges(root.OID, func() error {
		omitted, err := e.attachMembers(change, root, change.Partitions, ignoredStates)
		if err == nil && len(omitted) > 1 && change.Rows == schema.RowsCopied {
			err = e.exchangeRanges(change, root, omitted)
		}
		return err
	})
}

// exchangeRanges attaches members that need each other's ranges: all of them, or none.
func (e partitionEditor) exchangeRanges(change *schema.TableChange, root *ddl.Table, partitions []schema.Partition) error {
	tables, err := e.readPartitions(partitions)
	isMoved := func(partition schema.Partition) bool {
		return partition.HasNewBound && tables[partition.Name] != nil && tables[partition.Name].IsPartitionOf(root)
	}
	if !slices.ContainsFunc(partitions, isMoved) {
		return err
	}
	err = e.executeSQL("SAVEPOINT exchange")
	for _, partition := range partitions {
		if err == nil && isMoved(partition) {
			err = cmp.Or(tableClaimer(e).recordClaim(tables[partition.Name], partition.OID), e.runSQL(tables[partition.Name].GetDetachSQL()))
		}
	}
	if err != nil {
		return err
	}
	omitted, err := e.attachMembers(change, root, partitions, nil)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(omitted, isMoved) {
		return e.executeSQL("ROLLBACK TO exchange; RELEASE exchange")
	}
	return e.executeSQL("RELEASE exchange")
}

// attachMembers returns those of partitions whose ranges are occupied.
func (e partitionEditor) attachMembers(change *schema.TableChange, root *ddl.Table, partitions []schema.Partition, ignoredStates []string) ([]schema.Partition, error) {
	tables, err := e.readPartitions(partitions)
	// A member that leaves a range can precede or follow the one that takes it.
	omitted := slices.Clone(partitions)
	for previousCount := -1; err == nil && len(omitted) != previousCount; {
		previousCount = len(omitted)
		omitted = slices.DeleteFunc(omitted, func(partition schema.Partition) (isDone bool) {
			parent := tables[partition.Parent]
			if err != nil || !parent.HasKeyOf(partition) || parent.OID != root.OID && !parent.IsPartitionOf(root) {
				return true
			}
			attacher := &memberAttacher{editor: e, change: change, parent: parent, partition: partition, ignoredStates: ignoredStates}
			isDone, err = attacher.attachMember(tables)
			return isDone
		})
	}
	return omitted, err
}

// renameMembers frees the names that retired tables have, and gives the members of root their new names.
func (e partitionEditor) renameMembers(change *schema.TableChange, root *ddl.Table) error {
	tables := e.catalog.Tables
	for _, partition := range change.Partitions {
		occupant, renamed := tables[partition.Name], tables[partition.FormerName]
		isRenamed := renamed != nil && renamed.IsPartitionOf(root)
		var err error
		switch {
		case occupant != nil && occupant.Ownership.State == store.ObjectRetired && (isRenamed || occupant.Ownership.PublisherOID != partition.OID):
			err = tableNamer(e).releaseName(occupant)
		case !isRenamed || occupant != nil && occupant.IsPartitionOf(root):
		case occupant != nil && occupant.Ownership.State != store.ObjectLocal:
			err = tableNamer(e).releaseName(occupant)
		default:
			err = tableNamer(e).requireFreeName(partition.Name)
		}
		if err != nil {
			return err
		}
	}
	return e.runRequired(func(g *ddl.Generator) { g.RenameMembers(change) })
}

// memberAttacher adds one member to its parent.
type memberAttacher struct {
	editor        partitionEditor
	change        *schema.TableChange // of the table that publishes the member's rows
	parent        *ddl.Table
	partition     schema.Partition
	ignoredStates []string
	scriptSQL     map[string]string // the form of each confined statement for an operator
}

// attachMember creates the member, or attaches the one of tables that has its name. isDone is false if the range is occupied.
func (a *memberAttacher) attachMember(tables map[schema.TableName]*ddl.Table) (isDone bool, err error) {
	e, existing := a.editor, tables[a.partition.Name]
	if existing == nil {
		return a.createMember()
	}
	if existing, err = a.followMemberRenames(existing); err != nil {
		return false, err
	}
	tables[existing.Name] = existing
	isAttached := existing.IsPartition && existing.AncestorOIDs[0] == a.parent.OID
	if isAttached && !a.partition.HasNewBound && existing.Ownership.State != store.ObjectRetired {
		return true, nil
	}
	if isAttached || existing.Follows(a.partition.OID) && len(existing.Ancestors) == 0 && a.change.Rows == schema.RowsCopied {
		if isDone, err = a.attachExisting(existing); (isDone || isAttached) && err == nil {
			e.schema.omitConstraints(existing.Name)
			err = tableClaimer(e).recordClaim(existing, a.partition.OID)
		}
		if isDone || isAttached || err != nil {
			return isDone, err
		}
	}
	isOwned := existing.Ownership.State != store.ObjectLocal
	if !isOwned {
		isOwned, err = tableClaimer(e).isMember(existing)
	}
	if isOwned {
		delete(tables, existing.Name)
		err = tableNamer(e).releaseName(existing)
	}
	if err != nil {
		return false, err
	}
	return a.createMember()
}

// followMemberRenames gives the columns of a separate table the names that they have in the member, and returns the table after that.
// No change of the table has the renames that its attachment accompanies, or those while it was outside the slice.
func (a *memberAttacher) followMemberRenames(table *ddl.Table) (*ddl.Table, error) {
	index := slices.IndexFunc(a.change.Members, func(member schema.TableChange) bool {
		return member.Rows == schema.RowsCopied && member.GetTableOID() == a.partition.OID
	})
	if index < 0 || !table.Follows(a.partition.OID) || len(table.Ancestors) > 0 {
		return table, nil
	}
	missed := table.InferMissedRenames(&a.change.Members[index])
	if !ddl.HasMissedColumnChange(&missed) {
		return table, nil
	}
	e := a.editor.selectChanges(&missed)
	// Only a change of the root follows, so the table counts as one of the message.
	e.schema.messageTables[table.Name] = true
	if err := e.runRequired(func(g *ddl.Generator) { g.RenameColumns(&missed) }); err != nil {
		return nil, err
	}
	return e.readTable(&missed)
}

// attachExisting attaches a table with rows. The copy of the root, which that requires, corrects them.
func (a *memberAttacher) attachExisting(table *ddl.Table) (isAttached bool, err error) {
	alignment, statements, isLossy, err := a.editor.listAlignment(table, a.parent)
	if isLossy || err != nil {
		return false, err
	}
	a.scriptSQL = map[string]string{}
	for index, sql := range alignment {
		a.scriptSQL[statements[index]] = sql
	}
	for _, column := range table.Columns {
		// Later changes consider only the constraints of the root.
		isKey := slices.ContainsFunc(table.Indexes, func(index ddl.Index) bool {
			return (index.IsPrimary || index.IsIdentity) && slices.Contains(index.Columns, column.Name)
		})
		if inherited := a.parent.FindColumn(column.Name); column.IsNotNull && !isKey && !column.IsIdentity && (inherited == nil || !inherited.IsNotNull) {
			statements = append(statements, "ALTER TABLE "+table.Name.Quote()+" ALTER COLUMN "+pg.QuoteIdentifier(column.Name)+" DROP NOT NULL")
		}
	}
	if table.IsPartition {
		statements = slices.Insert(statements, 0, table.GetDetachSQL())
	}
	if table.IsPartition && !a.partition.HasNewBound { // it returns to the slice, most often with the same bound
		a.ignoredStates = []string{sqlconn.CodeInsufficientPrivilege}
	}
	if a.change.IsFullyPublished && a.change.Rows == schema.RowsCopied && a.partition.Bound != nil {
		deletion, err := a.editor.formatWrite(table, "DELETE FROM "+table.GetSQLName()+" WHERE "+a.partition.Bound.FormatCondition("")+" IS NOT TRUE")
		if err != nil {
			return false, err
		}
		statements = append(statements, deletion)
	}
	if isAttached, err = a.runAttach(statements); isAttached && !table.IsPartition {
		err = a.editor.protectPartition(a.parent, table.Name)
	}
	return isAttached, err
}

// createMember needs the member's name only if its range is free.
func (a *memberAttacher) createMember() (isAttached bool, err error) {
	e, name := a.editor, a.partition.Name
	occupant, err := tableNamer(e).findNameOccupant(name)
	if err == nil {
		err = e.runRequired(func(g *ddl.Generator) { g.CreateSchema(name) })
	}
	if err != nil {
		return false, err
	}
	if occupant != "" {
		a.partition.Name.Name = fmt.Sprintf("pgfanout_partition_%d", a.partition.OID)
	}
	transfer, err := e.listOwnerTransfer(a.parent, a.partition.Name)
	if err != nil {
		return false, err
	}
	if isAttached, err = a.runAttach(slices.Insert(transfer, 0, a.parent.GetChildCreationSQL(a.partition.Name))); !isAttached {
		return false, err
	} else if occupant != "" {
		return true, tableNamer(e).requireFreeName(name)
	}
	if err = e.Store.AcceptPartition(e.SessionContext, name); err != nil {
		return true, err
	}
	return true, e.protectPartition(a.parent, name)
}

// runAttach runs statements, moves the member's rows out of the default partition, and attaches it: all or none.
func (a *memberAttacher) runAttach(statements []string) (isAttached bool, err error) {
	e := a.editor
	if a.parent.HasDefaultPartition && !a.partition.Values.IsDefault && a.partition.Bound != nil {
		// A trigger or a foreign key would observe the move.
		var defaultSQL string
		err = e.Store.Conn.QueryRow(e.SessionContext, `SELECT coalesce((SELECT oid::regclass::text FROM pg_class
			WHERE oid = (SELECT partdefid FROM pg_partitioned_table WHERE partrelid = $1) AND NOT relhastriggers), '')`, a.parent.OID).Scan(&defaultSQL)
		if err != nil {
			return false, err
		}
		if defaultSQL != "" {
			owned, err := target.LoadOwner(e.SessionContext, e.Store.Conn, a.parent.Name)
			if owned == nil {
				return false, err
			}
			statements = append(statements, store.GetExecutionWithIdentitySQL(a.parent.OID, owned.ConfineTransfer(defaultSQL, a.partition.Name,
				fmt.Sprintf("WITH moved AS (DELETE FROM %s WHERE %s RETURNING *) ", defaultSQL, a.partition.Bound.FormatCondition(""))+
					getTransferSQL(a.parent, &ddl.Table{Name: a.partition.Name, Columns: a.parent.Columns}, "moved"))))
		}
	}
	statements = append(statements, a.parent.GetAttachSQL(a.partition))
	rangeErr, _, err := e.attachOverRetired(a.parent, a.partition.Name, statements, a.ignoredStates...)
	for index, sql := range statements {
		statements[index] = cmp.Or(a.scriptSQL[sql], sql)
	}
	script := strings.Join(statements, "; ")
	if rangeErr != nil {
		e.logStatement(script, rangeErr)
	} else if sqlconn.HasErrorCode(err, sqlconn.CodeInsufficientPrivilege) {
		detachments, listErr := a.listRetiredDetachments()
		if listErr != nil {
			return false, listErr
		}
		if len(detachments) > 0 {
			ownership := store.Ownership{State: store.ObjectProvided, PublisherOID: a.partition.OID}
			script = strings.Join(append(detachments, script, e.Store.ID.GetOwnershipSQL(store.ClassRelation, a.partition.Name.Quote(), ownership)), "; ")
		}
	}
	return rangeErr == nil && err == nil, e.addTableToRefusal(describeRefusal(err, []ddl.Statement{{SQL: script}}))
}

// listRetiredDetachments returns the statements that detach the parent's retired and empty partitions. A missing privilege
// hides which of them occupies the range. It leaves the savepoint of the failed statement.
func (a *memberAttacher) listRetiredDetachments() (statements []string, err error) {
	e := a.editor
	if err = e.executeSQL("ROLLBACK TO pgfanout_optional"); err != nil {
		return nil, err
	}
	descendants, err := e.readDescendants(a.parent.OID)
	if err != nil {
		return nil, err
	}
	ownerships, err := tableClaimer(e).readOwnerships(descendants)
	for name, descendant := range descendants {
		// Earlier repair SQL has renamed a partition without a record.
		if !descendant.IsDirect || ownerships[descendant.OID].State != store.ObjectRetired && name != ddl.GetRetiredName(a.partition.Name, descendant.OID) {
			continue
		}
		partition, err := tableDetacher(e).readTableByOID(descendant.OID)
		if partition == nil {
			return nil, err
		}
		if hasRows, err := e.hasMatchingRows(partition, "true"); err != nil {
			return nil, err
		} else if !hasRows {
			statements = append(statements, partition.GetDetachSQL())
		}
	}
	slices.Sort(statements)
	return statements, err
}
