package ddl

import (
	"cmp"
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/schema"
)

// CreatePartitions adds new partitions to the subscriber's tables that have the publisher's partition key.
func (g *Generator) CreatePartitions(change *schema.TableChange) {
	// A table that has none of the publisher's existing partitions may be partitioned in its owner's way.
	isPresent := func(partition schema.Partition) bool { return g.Catalog.Tables[partition.Name] != nil }
	isOptional := change.Before == nil && !slices.ContainsFunc(change.Partitions, isPresent)
	if isOptional && g.Catalog.Tables[change.After.Table.Name].HasDefaultPartition {
		return
	}
	firstIndex := len(g.Statements)
	for _, partition := range change.Partitions {
		isBelowTable := func(parent *Table) bool { return parent.Name == change.After.Table.Name || parent.IsPartition }
		if parent := g.Catalog.Tables[partition.Parent]; parent != nil && isBelowTable(parent) && partition.Name != change.After.Table.Name {
			g.createPartition(partition)
		}
	}
	for index := firstIndex; isOptional && index < len(g.Statements); index++ {
		g.Statements[index].IgnoredStates = append(g.Statements[index].IgnoredStates, sqlconn.CodeInsufficientPrivilege)
	}
}

// createPartition does nothing if other partitions hold part of the range. Unlike PARTITION OF, ATTACH PARTITION
// does not wait for a prepared transaction that has written to the parent.
func (g *Generator) createPartition(partition schema.Partition) {
	parent := g.Catalog.Tables[partition.Parent]
	if parent == nil || g.Catalog.Tables[partition.Name] != nil ||
		parent.PartitionStrategy != partition.Values.Strategy || !slices.Equal(parent.PartitionColumns, partition.KeyColumns) {
		return
	}
	g.createNamespace(partition.Name.Namespace)
	statement := g.addStatement("CREATE TABLE %s (LIKE %s INCLUDING DEFAULTS INCLUDING CONSTRAINTS INCLUDING GENERATED INCLUDING STORAGE); "+
		"ALTER TABLE %[2]s ATTACH PARTITION %[1]s %[3]s", partition.Name.Quote(), parent.Name.Quote(), formatPartitionValues(partition.Values))
	statement.IgnoredStates = []string{stateOverlappingBounds, classIntegrityViolation}
	if g.LocksParents {
		g.addStatement("SELECT pgfanout.lock_partition_parent(%s)", pg.QuoteLiteral(parent.Name.Quote()))
	}
}

func formatPartitionValues(values schema.PartitionValues) string {
	keywords := map[schema.BoundValueKind]string{schema.BoundNull: "NULL", schema.BoundMinimum: "MINVALUE", schema.BoundMaximum: "MAXVALUE"}
	formatList := func(list []schema.BoundValue) string {
		return joinFormatted(list, ", ", func(value schema.BoundValue) string { return cmp.Or(keywords[value.Kind], pg.QuoteLiteral(value.Text)) })
	}
	switch {
	case values.IsDefault:
		return "DEFAULT"
	case values.Strategy == schema.PartitionByHash:
		return fmt.Sprintf("FOR VALUES WITH (MODULUS %d, REMAINDER %d)", values.Modulus, values.Remainder)
	case values.Strategy == schema.PartitionByList:
		return fmt.Sprintf("FOR VALUES IN (%s)", formatList(values.List))
	}
	return fmt.Sprintf("FOR VALUES FROM (%s) TO (%s)", formatList(values.Lower), formatList(values.Upper))
}

// DetachPartition detaches a partition of the subscriber.
func (g *Generator) DetachPartition(partition *Table) {
	g.addStatement("ALTER TABLE %s DETACH PARTITION %s", partition.Ancestors[0], partition.Name.Quote())
}

// DropPartition drops an empty partition, unless that has to wait: DETACH CONCURRENTLY on the publisher does not.
func (g *Generator) DropPartition(partition *Table) {
	statement := g.addStatement("LOCK ONLY %s, %s NOWAIT; DROP TABLE %[2]s", partition.Ancestors[0], partition.Name.Quote())
	statement.IgnoredStates = []string{stateLockNotAvailable, stateDependentObjects}
}

// VacatePartitionName renames a partition, which does not lock its parent.
func (g *Generator) VacatePartitionName(partition *Table) {
	g.addStatement("ALTER TABLE %s RENAME TO pgfanout_detached_%d", partition.Name.Quote(), partition.OID)
}
