package copier

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// publishedPartitions are the publisher's partitions below a root.
type publishedPartitions struct {
	hasName          map[schema.TableName]bool
	outsideCondition string // selects the rows outside all explicit bounds
}

// newPublishedPartitions takes the definition of root. qualifier is as for schema.Bound.FormatCondition.
func newPublishedPartitions(root schema.TableName, changes []schema.TableChange, qualifier string) publishedPartitions {
	hasName := map[schema.TableName]bool{}
	ranges := "false"
	for _, change := range changes {
		for _, partition := range change.Partitions {
			hasName[partition.Name] = true
			if partition.Parent == root && !partition.Values.IsDefault {
				ranges += " OR " + cmp.Or(partition.Bound, &schema.Bound{}).FormatCondition(qualifier)
			}
		}
	}
	return publishedPartitions{hasName, "(" + ranges + ") IS NOT TRUE"}
}

// containsAny is false for the leaves of a subscriber that has its own partitioning.
func (p publishedPartitions) containsAny(leaves []store.Leaf) bool {
	return slices.ContainsFunc(leaves, func(leaf store.Leaf) bool { return p.hasName[leaf.TableName] })
}

// ComparePartitions calls store.ID.ExcludeUnrecordedPartition for each leaf of root that the publisher's table lacks, and then
// store.CompareUnprovenPartitions. definition has the publisher's partitions, and is the zero value if that has none.
func ComparePartitions(ctx context.Context, conn *pgx.Conn, id store.ID, root pg.OID, name schema.TableName, definition schema.TableChange) error {
	published := newPublishedPartitions(name, []schema.TableChange{definition}, "")
	leaves, err := id.ListLeaves(ctx, conn, root)
	followsRanges := published.containsAny(leaves)
	var publishedLeaves []pg.OID
	for _, leaf := range leaves {
		if published.hasName[leaf.TableName] {
			publishedLeaves = append(publishedLeaves, leaf.OID)
		} else if err == nil && followsRanges {
			err = id.ExcludeUnrecordedPartition(ctx, conn, root, leaf.OID, published.outsideCondition)
		}
	}
	if err != nil {
		return err
	}
	return store.CompareUnprovenPartitions(ctx, conn, root, publishedLeaves)
}

// replacesLeaves reports whether an operator's table has been only the parent of replicated tables, and now receives their rows.
// Only a key can prove that a row is one of those.
func (r *Result) replacesLeaves(table *stagedTable, destination *target.Table) bool {
	return r.tracksKeys && !r.policy.IsRequested(table.source.Name) && !table.history.IsReplicated && table.history.PublisherOID == table.source.OID &&
		!table.history.IsRetired && table.plan.IsFullyPublished && destination.Key != nil && table.trackedColumns != nil && target.NewCopyGenerator(destination).IsPartitioned()
}

// selectCopyGuard is Policy.selectGuard. For replacesLeaves it accepts the rows of those leaves, because listLocalPartitions then requires proof for each.
func (r *Result) selectCopyGuard(ctx context.Context, conn *pgx.Conn, table *stagedTable, destination *target.Table) (*Guard, error) {
	history, replacesLeaves := table.history, r.replacesLeaves(table, destination)
	history.IsReplicated = history.IsReplicated || replacesLeaves
	guard, err := r.policy.selectGuard(ctx, conn, destination, history, table.plan.IsFullyPublished)
	if guard == nil && replacesLeaves {
		guard = &Guard{Condition: r.policy.StoreID.GetForeignLeafSQL(destination.OID, table.source.Columns), Failure: r.policy.newForeignRowsError(table.source.Name)}
	}
	return guard, err
}

// newLocalRowError reports that the copy would delete a row that listLocalPartitions selects.
func (r *Result) newLocalRowError(table *stagedTable, destination *target.Table) *failure.Error {
	if r.replacesLeaves(table, destination) {
		return failure.New(failure.CodeForeignRows, "it is not empty on the subscriber, and has rows that the publisher's slice lacks").WithTable(table.source.Name)
	}
	return failure.New(failure.CodeCopyRequired, "a partition that only the subscriber has contains rows that the publisher lacks; "+
		"detach that partition until the copy has committed, or request a copy, which deletes those rows").WithTable(table.source.Name)
}

// listLocalPartitions returns a condition for each partition of destination that only the subscriber has. It selects the
// rows of the alias t that may be the subscriber's own: all of a partition that is not accepted,
// and those outside all of the publisher's explicit bounds. A requested copy may replace them, and so has no such condition.
func (r *Result) listLocalPartitions(ctx context.Context, conn *pgx.Conn, table *stagedTable, destination *target.Table) (local target.LocalRows, err error) {
	if r.policy.IsRequested(table.source.Name) || !target.NewCopyGenerator(destination).IsPartitioned() {
		return local, nil
	}
	if r.replacesLeaves(table, destination) {
		return target.LocalRows{Conditions: []string{"true"}, UnacceptedConditions: []string{"true"}}, nil
	}
	changes, err := entry.ParseSchemaChange(table.plan.Definition)
	if err != nil {
		return local, err
	}
	published := newPublishedPartitions(table.source.Name, changes, "t.")
	leaves, err := r.policy.StoreID.ListLeaves(ctx, conn, destination.OID)
	// A returning table may have the rows of partitions that were removed meanwhile, and a filtered one those of partitions outside the slice.
	followsRanges := !table.history.IsRetired && !table.isSuccessor && !table.plan.HasRowFilter && published.containsAny(leaves)
	for _, leaf := range leaves {
		if published.hasName[leaf.TableName] {
			continue
		}
		condition := leaf.LocalRowCondition
		local.UnacceptedConditions = appendLeafCondition(local.UnacceptedConditions, leaf.OID, condition)
		if followsRanges && !leaf.IsRecorded {
			condition += " OR " + published.outsideCondition
		}
		local.Conditions = appendLeafCondition(local.Conditions, leaf.OID, condition)
	}
	return local, err
}

func appendLeafCondition(conditions []string, leaf pg.OID, condition string) []string {
	if condition == "false" {
		return conditions
	}
	return append(conditions, fmt.Sprintf("t.tableoid = %d::pg_catalog.oid AND (%s)", leaf, condition))
}

// FindTruncationGuard returns the guard that must precede the result of GetKeyChangeSQL, or nil. GetInstallSQL no longer finds the rows that a TRUNCATE deletes.
func (r *Result) FindTruncationGuard(index int, destination *target.Table, change entry.KeyChange) *Guard {
	table := r.tables[index]
	conditions := table.localPartitions.UnacceptedConditions
	if !change.IsTruncation() || conditions == nil || r.replacesLeaves(table, destination) {
		return nil
	}
	condition := fmt.Sprintf("EXISTS (SELECT FROM %s t WHERE (%s) AND %s)", destination.GetSQLName(), strings.Join(conditions, " OR "), change.Bound.FormatCondition("t."))
	return &Guard{Condition: destination.ConfineCondition(condition), Failure: r.newLocalRowError(table, destination)}
}
