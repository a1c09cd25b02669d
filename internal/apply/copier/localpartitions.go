package copier

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// listLocalPartitions returns a condition for each partition of destination that only the subscriber has. It selects the
// rows of the alias t that the subscription cannot have written there: all of a partition that is not accepted,
// and those outside all of the publisher's explicit bounds. A requested copy may replace them, and so has no such condition.
func (r *Result) listLocalPartitions(ctx context.Context, conn *pgx.Conn, table *stagedTable, destination *target.Table) (conditions []string, err error) {
	if r.policy.IsRequested(table.source.Name) || !target.NewCopyGenerator(destination).IsPartitioned() {
		return nil, nil
	}
	changes, err := entry.ParseSchemaChange(table.plan.Definition)
	if err != nil {
		return nil, err
	}
	isPublished := map[schema.TableName]bool{}
	publishedRanges := "false"
	for _, change := range changes {
		for _, partition := range change.Partitions {
			isPublished[partition.Name] = true
			if partition.Parent == table.source.Name && !partition.Values.IsDefault {
				publishedRanges += " OR " + cmp.Or(partition.Bound, &schema.Bound{}).FormatCondition("t.")
			}
		}
	}
	leaves, err := r.policy.StoreID.ListLeaves(ctx, conn, destination.OID)
	// A returning table may have the rows of partitions that were removed meanwhile, and a filtered one those of partitions outside the slice.
	followsRanges := !table.history.IsRetired && !table.isSuccessor && !table.plan.HasRowFilter &&
		slices.ContainsFunc(leaves, func(leaf store.Leaf) bool { return isPublished[leaf.TableName] })
	for _, leaf := range leaves {
		if leaf.IsRecorded || isPublished[leaf.TableName] {
			continue
		}
		condition := leaf.LocalRowCondition
		if followsRanges {
			condition += " OR (" + publishedRanges + ") IS NOT TRUE"
		}
		conditions = append(conditions, fmt.Sprintf("t.tableoid = %d::pg_catalog.oid AND (%s)", leaf.OID, condition))
	}
	return conditions, err
}
