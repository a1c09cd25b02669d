package copier

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// This file has the alternative to the copy for a narrower row filter; see entry.AlternativeRemoveRows.

// minRemovalTableSize is the size from which a table's rows are removed by a condition. The copy of a smaller one takes about as long, and also corrects its rows.
const minRemovalTableSize = 1 << 20

// CanRemoveRows reports whether bounds select the same rows of a large table as on the publisher, and a copy would delete those without a further check.
func (p *Policy) CanRemoveRows(ctx context.Context, conn *pgx.Conn, table *target.Table, bounds []schema.Bound) (bool, error) {
	for _, bound := range bounds {
		if slices.ContainsFunc(bound.Terms, func(term schema.BoundTerm) bool { return !table.HasSourceType(term.Columns[0].Name) }) {
			return false, nil
		}
	}
	var isLarge bool
	err := conn.QueryRow(ctx, `SELECT pg_catalog.sum(pg_catalog.pg_relation_size(member)) >= $2::int8
		FROM (SELECT $1::oid::regclass UNION SELECT relid FROM pg_catalog.pg_partition_tree($1::oid)) members (member)`, table.OID, minRemovalTableSize).Scan(&isLarge)
	if !isLarge || err != nil {
		return false, err
	}
	guard, err := p.FindGuard(ctx, conn, table, true)
	if guard != nil || err != nil {
		if failure.HasCode(err, failure.CodeSharedTable) {
			err = nil // the copy reports it
		}
		return false, err
	}
	if !target.NewCopyGenerator(table).IsPartitioned() {
		return true, nil
	}
	leaves, err := p.StoreID.ListLeaves(ctx, conn, table.OID)
	return err == nil && !slices.ContainsFunc(leaves, func(leaf store.Leaf) bool { return leaf.LocalRowCondition != "false" }), err
}

// GetRemovalSQL returns the statement that deletes and saves the rows of a table within any of bounds.
func (p *Policy) GetRemovalSQL(table *target.Table, bounds []schema.Bound) string {
	return getBlockSQL(formatExecutions(table, target.NewCopyGenerator(table).ListRemovalStatements(bounds, target.Saver{SubscriptionID: int64(p.StoreID)})))
}
