package copier

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// requireRepairable returns mappingErr unless DDL before or in the Copy entry may let the subscriber's table receive source.
// The copy then stops before it transfers a row.
func (l *loader) requireRepairable(ctx context.Context, source *schema.Table, mappingErr error) error {
	if !l.Policy.IsInitial {
		return nil
	}
	if !l.FollowsSchema {
		return mappingErr
	}
	names := make([]string, len(source.Columns))
	for index, column := range source.Columns {
		names[index] = column.Name
	}
	mayReconcile, err := store.MayReconcileTable(ctx, l.Conn, source.Name, names)
	if err != nil || mayReconcile {
		return err
	}
	return mappingErr
}

// ListDefinitions returns a SchemaChange message for each table that Load could not map, or for every table.
func (r *Result) ListDefinitions(includesMapped bool) (messages []entry.Message) {
	for _, table := range r.tables {
		if includesMapped || table.destination == nil {
			messages = append(messages, table.plan.Definition)
		}
	}
	return messages
}

// GetExpressionHashes returns the publisher's hashes for a table, and whether the subscription has missed its schema changes,
// by a resync or outside the slice. It follows GetClaimSQL.
func (r *Result) GetExpressionHashes(name schema.TableName) (_ sqlconn.ExpressionHashes, hasMissedChanges bool) {
	index, _ := r.FindSource(name)
	table := r.tables[index]
	return table.plan.ExpressionHashes, table.history.IsReplicated && (r.policy.IsInitial || table.history.IsRetired)
}

// GetLockSQL returns the statement that locks the tables which lack a published column, and with addsPartitions the
// default partitions of the copied tables. The DDL for ListDefinitions would lock them one after another, and so
// could deadlock with a frequent reader at every attempt.
func (r *Result) GetLockSQL(addsPartitions bool) string {
	rows := []string{"(NULL::regclass, NULL::text[])"}
	for _, table := range r.tables {
		var names []string
		for index := 0; table.destination == nil && index < len(table.source.Columns); index++ {
			names = append(names, pg.QuoteLiteral(table.source.Columns[index].Name))
		}
		if r.policy.IsInitial && (len(names) > 0 || addsPartitions) {
			rows = append(rows, "(to_regclass("+pg.QuoteLiteral(table.source.Name.Quote())+"), ARRAY["+strings.Join(names, ", ")+"]::text[])")
		}
	}
	return fmt.Sprintf(`WITH copied (table_oid, names) AS (VALUES %s) SELECT pgfanout.lock_tables(ARRAY(
		SELECT table_oid FROM copied WHERE table_oid IS NOT NULL AND NOT names <@ ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = table_oid)
		UNION ALL SELECT partdefid::regclass FROM copied JOIN pg_partitioned_table ON partrelid = table_oid WHERE %t AND partdefid <> 0))`,
		strings.Join(rows, ", "), addsPartitions)
}

// maxPrefetchCount is the number of tables whose definitions are read, and locked, in one transaction.
const maxPrefetchCount = 500

// modelCache holds the models of many tables, which cost much less to read together.
type modelCache struct {
	conn   *pgx.Conn
	models map[schema.TableID]*target.Table
}

func prefetchModels(ctx context.Context, conn *pgx.Conn, descriptors []*schema.Table) (*modelCache, error) {
	cache := &modelCache{conn: conn, models: map[schema.TableID]*target.Table{}}
	for chunk := range slices.Chunk(descriptors, maxPrefetchCount) {
		tables, err := target.Prefetch(ctx, conn, chunk)
		if err != nil {
			return nil, err
		}
		for _, table := range tables {
			cache.models[table.Source.ID] = table
		}
	}
	return cache, nil
}

// loadModel reads a table again that target.Prefetch has omitted, which yields the cause.
func (c *modelCache) loadModel(ctx context.Context, descriptor *schema.Table) (*target.Table, error) {
	if model := c.models[descriptor.ID]; model != nil {
		return model, nil
	}
	return target.Load(ctx, c.conn, descriptor)
}
