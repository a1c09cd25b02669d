package alter

import (
	"fmt"
	"slices"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// A member that the publisher removes is emptied and retired, but stays attached, and receives the later rows of its range.
// Once the partitions are published under their own names, those rows belong to another one.

// detachRemovedMembers detaches such members from a parent that enters the slice, if another partition may need their ranges.
func (e partitionEditor) detachRemovedMembers(parent *parentTable, table *ddl.Table) error {
	if table.PartitionStrategy == 0 || e.keepsPartitions() {
		return nil
	}
	descendants, err := e.readDescendants(table.OID)
	needsRange := slices.ContainsFunc(parent.partitions, func(partition schema.Partition) bool {
		return partition.Values.IsDefault || descendants[partition.Name].OID == 0
	})
	if err != nil || !needsRange {
		return err
	}
	ownerships, err := tableClaimer(e).readOwnerships(descendants)
	var oids []pg.OID
	for name, descendant := range descendants {
		ownership := ownerships[descendant.OID]
		if descendant.IsDirect && ownership.State == store.ObjectRetired && !e.schema.isListedPartition(name) &&
			e.schema.findUnlistedParent(ownership.PublisherOID) != parent.change.GetTableOID() {
			oids = append(oids, descendant.OID)
		}
	}
	slices.Sort(oids)
	for index := 0; err == nil && index < len(oids); index++ {
		err = e.detachRemovedMember(parent, table, oids[index])
	}
	return err
}

// detachRemovedMember omits a retired partition that has received no rows through an ancestor, or that must keep its rows.
func (e partitionEditor) detachRemovedMember(parent *parentTable, table *ddl.Table, oid pg.OID) error {
	member, err := tableDetacher(e).readTableByOID(oid)
	if member == nil {
		return err
	}
	if mayGetRows, err := e.mayGetRowsThroughRoot(parent, table, member); mayGetRows || err != nil {
		return err
	}
	if isMember, err := tableClaimer(e).isMember(member); !isMember {
		return err
	}
	if guard, err := tableClaimer(e).findTableGuard(member); guard != nil || err != nil {
		return err
	}
	if isDeparted, err := e.isDepartedMember(parent, member); isDeparted || err != nil {
		return err
	}
	names, err := rowRemover(e).listFilledLocalColumns(parent.change, table, fmt.Sprintf("tableoid IN (SELECT relid FROM pg_catalog.pg_partition_tree(%d::oid))", oid))
	if err != nil {
		return err
	} else if names != nil {
		return e.addDetachRepair(failure.New(failure.CodeSubscriberSchema, "the publisher has removed it from %s, and the rows that it has received since would lose the values of "+
			"the subscriber-only columns %s when they are copied to another partition; the detached table keeps those", table.Name, ddl.JoinIdentifiers(names)).
			WithTable(member.Name), member)
	}
	if err = e.trackDetachedMember(parent, table, member); err != nil {
		return err
	}
	// The rows of the entry may already need the range, so the statement cannot follow them.
	if err = e.detachFormerPartition(member, false); err != nil || !slices.Contains(e.schema.referencedPartitions, oid) {
		return err
	}
	return failure.New(failure.CodeSubscriberSchema, "the publisher has removed it from %s, and a foreign key of the subscriber references rows that must be copied to "+
		"another partition; drop that key until the copy has ended", table.Name).WithTable(member.Name)
}

// isDepartedMember reports whether a retired member has only left the slice: it was not emptied, and has received no row since.
func (e partitionEditor) isDepartedMember(parent *parentTable, member *ddl.Table) (bool, error) {
	if parent.change.Parent.IsPublished {
		return false, nil
	}
	if hasLaterRows, err := tableClaimer(e).hasLaterRows(member.OID); hasLaterRows || err != nil {
		return false, err
	}
	return e.hasMatchingRows(member, "true")
}

// detachedMember is a table with rows that detachRemovedMember has detached.
type detachedMember struct {
	table, parent *ddl.Table
	// unmatchedRowsSQL selects the rows of table whose published values parent lacks.
	unmatchedRowsSQL string
}

// trackDetachedMember precedes the detachment of member from table.
func (e partitionEditor) trackDetachedMember(parent *parentTable, table, member *ddl.Table) error {
	var hasRows bool
	var bound string
	err := e.Store.Conn.QueryRow(e.SessionContext, "SELECT pgfanout.has_partition_rows($1::oid, $2::oid, 'true') OR EXISTS (SELECT FROM pgfanout.list_descendants($2::oid) "+
		"WHERE pgfanout.has_partition_rows($1::oid, member, 'true')), coalesce(pg_get_partition_constraintdef($2::oid), 'true')", table.OID, member.OID).Scan(&hasRows, &bound)
	if !hasRows {
		return err
	}
	var names []string
	for _, column := range parent.change.After.Table.Columns {
		names = append(names, column.Name)
	}
	e.schema.detachedMembers = append(e.schema.detachedMembers, detachedMember{member, table,
		fmt.Sprintf("SELECT pg_catalog.concat(ROW(%s)) FROM %s EXCEPT ALL SELECT pg_catalog.concat(ROW(%[1]s)) FROM %[3]s WHERE %s",
			ddl.JoinIdentifiers(names), member.Name.Quote(), table.Name.Quote(), bound)})
	return err
}

// requireCopiedMembers follows the entry's rows and attachments. Only the copy of a row proves that the subscriber has not written it.
func (e partitionEditor) requireCopiedMembers() error {
	for _, member := range e.schema.detachedMembers {
		var mayHaveLocalRows bool
		err := e.Store.Conn.QueryRow(e.SessionContext, "SELECT pgfanout.may_have_matching_rows($1::oid, $2)", member.parent.OID, member.unmatchedRowsSQL).Scan(&mayHaveLocalRows)
		if err != nil {
			return err
		} else if mayHaveLocalRows {
			return e.addDetachRepair(failure.New(failure.CodeSubscriberSchema, "the publisher has removed it from %s, where another partition needs its range, and it has rows "+
				"that may be the subscriber's own; the detached table keeps those", member.parent.Name).WithTable(member.table.Name), member.table)
		}
	}
	return nil
}

// isRestrictiveSQL selects whether the partition $1 is beside a default partition, and can reject a row that its parent accepts.
const isRestrictiveSQL = `SELECT EXISTS (SELECT FROM pg_inherits JOIN pg_partitioned_table ON partrelid = inhparent WHERE inhrelid = $1 AND partdefid NOT IN (0, $1) AND EXISTS (
	SELECT FROM pg_class WHERE oid = $1 AND relkind = 'p'
	UNION ALL SELECT FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = $1 AND (indisunique OR indisexclusion) AND NOT indisprimary AND NOT relispartition
	UNION ALL SELECT FROM pg_constraint WHERE conrelid = $1 AND contype = 'c' AND coninhcount = 0))`

// detachRestrictiveMember detaches an emptied member whose own partitions or constraints could reject the rows that the publisher's
// default partition now takes. A missing privilege or a foreign key leaves it attached.
func (e partitionEditor) detachRestrictiveMember(member *ddl.Table, removal schema.Removal) error {
	// A member that may return must follow the column changes of its root meanwhile.
	if e.mode == config.SchemaChangesNone || removal.Kind != schema.RemovalDropped || removal.IsWithdrawn {
		return nil
	}
	var isRestrictive bool
	if err := e.Store.Conn.QueryRow(e.SessionContext, isRestrictiveSQL, member.OID).Scan(&isRestrictive); !isRestrictive {
		return err
	}
	if hasRows, err := e.hasMatchingRows(member, "true"); hasRows || err != nil {
		return err
	}
	return e.runSQL(member.GetDetachSQL(), sqlconn.CodeInsufficientPrivilege, codeForeignKeyViolation)
}
