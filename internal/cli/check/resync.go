package check

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
)

// checkResyncConfirmations names the tables at which a resync, as after a lost slot, can stop unless it gets a flag.
func (c *checker) checkResyncConfirmations(ctx context.Context, conn *pgx.Conn, s *subscriber, targets []publication.Target) error {
	const query = `SELECT EXISTS (SELECT FROM pg_catalog.pg_attribute
		WHERE attrelid = (SELECT oid FROM pg_catalog.pg_class WHERE relname = $2 AND relnamespace = (SELECT oid FROM pg_catalog.pg_namespace WHERE nspname = $1))
			AND attnum > 0 AND NOT attisdropped AND attgenerated = '' AND attname::text <> ALL ($3))`
	var pairedTables, keepingTables []schema.TableName
	batch := &pgx.Batch{}
	for _, target := range targets {
		name, columnNames := target.Table.Name, []string{}
		for _, column := range target.Table.Columns {
			columnNames = append(columnNames, column.Name)
		}
		batch.Queue(query, name.Namespace, name.Name, columnNames).QueryRow(func(row pgx.Row) error {
			var hasOwnColumn bool
			err := row.Scan(&hasOwnColumn)
			if hasOwnColumn {
				pairedTables = append(pairedTables, name)
			}
			return err
		})
		if target.Actions&schema.ActionDelete == 0 || target.IsPartitioned && s.KeepsPartitions() {
			keepingTables = append(keepingTables, name)
		}
	}
	if err := conn.SendBatch(ctx, batch).Close(); err != nil {
		return err
	}
	if pairedTables != nil {
		c.addEncodedFinding(SeverityWarning, "a resync would stop at the values of subscriber-only columns, or move retired values to pgfanout.saved_rows, in "+describeTables(pairedTables),
			fmt.Sprintf("if the publisher never changes or reuses a key of those tables, run a resync as `pgfanout resync %s --pair-by-key`", s.Name))
	}
	if keepingTables != nil {
		c.addEncodedFinding(SeverityWarning, "a resync would stop at the rows that only the subscriber has kept in "+describeTables(keepingTables),
			fmt.Sprintf("before a resync, move those rows to other tables, or run it as `pgfanout resync %s --remove-kept-rows`", s.Name))
	}
	return nil
}

// describeTables names the first few of tables.
func describeTables(tables []schema.TableName) string {
	const maxNameCount = 5
	if len(tables) > maxNameCount {
		return fmt.Sprintf("the tables %v and %d others", tables[:maxNameCount], len(tables)-maxNameCount)
	}
	return fmt.Sprintf("the tables %v", tables)
}
