package apply

import (
	"slices"
	"strings"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/format/schema"
)

// A member is a partition below a table that is published with publish_via_partition_root. The subscriber routes
// that table's rows itself, so a member whose range is occupied is omitted: a row finds another partition, or is a conflict.

// followMembers gives the publisher's partitions to the subscriber's tables that have the publisher's partition key.
func (e *schemaEditor) followMembers(change *schema.TableChange) error {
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
	for _, partition := range change.Partitions {
		if occupant := tables[partition.Name]; err == nil && occupant != nil && occupant.Ownership.State == store.ObjectRetired && occupant.Ownership.PublisherOID != partition.OID {
			err = e.vacateName(occupant)
		}
	}
	if err == nil {
		err = e.runRequired(func(g *ddl.Generator) { g.RenameMembers(change) })
	}
	if err == nil {
		tables, err = e.readPartitions(change.Partitions)
	}
	for _, partition := range change.Partitions {
		if parent := tables[partition.Parent]; err == nil && parent.HasKeyOf(partition) && (parent.OID == root.OID || parent.IsPartitionOf(root)) {
			err = e.followMember(parent, partition, tables[partition.Name], ignoredStates)
		}
	}
	if err != nil {
		return err
	}
	return e.store.AcceptTable(e.sessionContext, root.OID)
}

// followMember creates a member, or attaches existing, the table that has its name.
func (e *schemaEditor) followMember(parent *ddl.Table, partition schema.Partition, existing *ddl.Table, ignoredStates []string) error {
	attach := func(statements ...string) (isAttached bool, err error) {
		statements = append(statements, parent.GetAttachSQL(partition))
		rangeErr, _, err := e.attachOverRetired(parent, statements, ignoredStates...)
		script := strings.Join(statements, "; ")
		if rangeErr != nil {
			e.logStatement(script, rangeErr)
		}
		return rangeErr == nil && err == nil, e.addTableToRefusal(describeRefusal(err, []ddl.Statement{{SQL: script}}))
	}
	switch {
	case existing == nil:
	case existing.IsPartition && existing.AncestorOIDs[0] == parent.OID:
		if !partition.HasNewBound && existing.Ownership.State != store.ObjectRetired {
			return nil
		}
		if _, err := attach(existing.GetDetachSQL()); err != nil {
			return err
		}
		return e.recordClaim(existing, partition.OID)
	case existing.Ownership.State == store.ObjectLocal:
		return nil
	case existing.Follows(partition.OID) && len(existing.Ancestors) == 0:
		// The copy of the root, which every attached table requires, corrects its rows.
		statements, isLossy, err := ddl.ListAlignmentStatements(e.sessionContext, e.store.Conn, existing, parent)
		isAttached := false
		if err == nil && !isLossy {
			isAttached, err = attach(statements...)
		}
		if err != nil {
			return err
		} else if isAttached {
			return e.recordClaim(existing, partition.OID)
		}
		fallthrough
	default:
		if err := e.vacateName(existing); err != nil {
			return err
		}
	}
	err := e.runRequired(func(g *ddl.Generator) { g.CreateSchema(partition.Name) })
	if err == nil {
		_, err = attach(parent.GetChildCreationSQL(partition.Name))
	}
	return err
}

// retireMember retires the subscriber's partition that has the name of a removed one. Under schema_changes = "all"
// it drops it if it is empty.
func (e *schemaEditor) retireMember(root *ddl.Table, removal schema.Removal) error {
	if err := e.readCatalog(); err != nil {
		return err
	}
	partition := e.catalog.Tables[removal.Partition]
	if partition == nil || !partition.IsPartitionOf(root) {
		return nil
	}
	if err := e.recordOwnership(partition, store.ObjectRetired, removal.OID); err != nil || e.mode != config.SchemaChangesAll {
		return err
	}
	if hasRows, err := e.hasMatchingRows(partition, "true"); hasRows || err != nil {
		return err
	}
	return e.runOptional(func(g *ddl.Generator) { g.DropPartition(partition) })
}
