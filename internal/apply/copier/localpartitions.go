package copier

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// publishedPartitions are the publisher's partitions below a root.
type publishedPartitions struct {
	hasName          map[schema.TableName]bool
	outsideCondition string // selects the rows outside all explicit bounds
	hasDefault       bool
}

// newPublishedPartitions takes the definition of root. qualifier is as for schema.Bound.FormatCondition.
func newPublishedPartitions(root schema.TableName, changes []schema.TableChange, qualifier string) publishedPartitions {
	hasName := map[schema.TableName]bool{}
	ranges, hasDefault := "false", false
	for _, change := range changes {
		for _, partition := range change.Partitions {
			hasName[partition.Name] = true
			if partition.Parent == root && partition.Values.IsDefault {
				hasDefault = true
			} else if partition.Parent == root {
				ranges += " OR " + cmp.Or(partition.Bound, &schema.Bound{}).FormatCondition(qualifier)
			}
		}
	}
	return publishedPartitions{hasName, "(" + ranges + ") IS NOT TRUE", hasDefault}
}

// containsAny is false for the leaves of a subscriber that has its own partitioning.
func (p publishedPartitions) containsAny(leaves []store.Leaf) bool {
	return slices.ContainsFunc(leaves, func(leaf store.Leaf) bool { return p.hasName[leaf.TableName] })
}

// ExcludeLocalPartitions calls store.ID.ExcludeUnrecordedPartition for each leaf of root that the publisher's definition lacks.
func ExcludeLocalPartitions(ctx context.Context, conn *pgx.Conn, id store.ID, root pg.OID, definition schema.TableChange) error {
	published := newPublishedPartitions(definition.After.Table.Name, []schema.TableChange{definition}, "")
	leaves, err := id.ListLeaves(ctx, conn, root)
	if !published.containsAny(leaves) {
		return err
	}
	for _, leaf := range leaves {
		if err == nil && !published.hasName[leaf.TableName] {
			err = id.ExcludeUnrecordedPartition(ctx, conn, root, leaf.OID, published.outsideCondition)
		}
	}
	return err
}

// listLocalPartitions returns a condition for each partition of destination that only the subscriber has. It selects the
// rows of the alias t that the subscription cannot have written there: all of a partition that is not accepted,
// and those for which the publisher has no partition. A requested copy may replace them, and so has no such condition.
func (r *Result) listLocalPartitions(ctx context.Context, conn *pgx.Conn, table *stagedTable, destination *target.Table) (conditions []string, err error) {
	if r.policy.IsRequested(table.source.Name) || !target.NewCopyGenerator(destination).IsPartitioned() {
		return nil, nil
	}
	changes, err := entry.ParseSchemaChange(table.plan.Definition)
	if err != nil {
		return nil, err
	}
	published := newPublishedPartitions(table.source.Name, changes, "t.")
	leaves, err := r.policy.StoreID.ListLeaves(ctx, conn, destination.OID)
	// A returning table may have the rows of partitions that were removed meanwhile, and a filtered one those of partitions outside the slice.
	followsRanges := !table.history.IsRetired && !table.isSuccessor && !table.plan.HasRowFilter && !published.hasDefault && published.containsAny(leaves)
	for _, leaf := range leaves {
		if published.hasName[leaf.TableName] {
			continue
		}
		condition := leaf.LocalRowCondition
		if followsRanges && !leaf.IsRecorded {
			condition += " OR " + published.outsideCondition
		}
		if condition != "false" {
			conditions = append(conditions, fmt.Sprintf("t.tableoid = %d::pg_catalog.oid AND (%s)", leaf.OID, condition))
		}
	}
	return conditions, err
}
