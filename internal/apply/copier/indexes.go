package copier

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/isolation"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// Concurrent index builds share totalBuildMemory. PostgreSQL gives each process of a build at least
// processMemory. All are in MiB.
const (
	totalBuildMemory = 512
	maxBuildMemory   = 256
	processMemory    = 32
)

// analysisTransferSize is the number of bytes whose transfer outlasts an ANALYZE.
const analysisTransferSize = 128 << 20

// indexer builds the indexes of staging tables. It is safe for concurrent use.
type indexer struct {
	workers *workerPool
	memory  *semaphore.Weighted
	// totalSize is the sum, over all indexes to build, of the size of their tables.
	totalSize int64
	// unreadSize is the size of the tables whose transfer has not ended.
	unreadSize atomic.Int64
}

func newIndexer(workers *workerPool, tables []*stagedTable) *indexer {
	i := &indexer{workers: workers, memory: semaphore.NewWeighted(totalBuildMemory), totalSize: 1}
	for _, table := range tables {
		i.unreadSize.Add(table.getSize())
		i.totalSize += table.getSize() * int64(len(table.indexStatements))
	}
	return i
}

// buildIndex gives a build memory and processes in proportion to its share of all work, in pairs of processes.
func (i *indexer) buildIndex(ctx context.Context, table *stagedTable, sql string) error {
	const step = 2 * processMemory
	memory := min(maxBuildMemory, (totalBuildMemory/step*table.getSize()/i.totalSize+1)*step)
	if err := i.memory.Acquire(ctx, memory); err != nil {
		return err
	}
	defer i.memory.Release(memory)
	return i.workers.useWorker(ctx, func(w *worker) error {
		return w.runStatements(fmt.Sprintf("SET maintenance_work_mem = '%dMB'", memory),
			fmt.Sprint("SET max_parallel_maintenance_workers = ", memory/processMemory-1),
			// With the default of 8 MB, only a table of 6 GB would get all those workers.
			"SET min_parallel_table_scan_size = '1MB'", "SET default_tablespace = ''", sql)
	})
}

// listMissingIndexes returns the statements that give the staging table the indexes that swap_table expects.
func (t *stagedTable) listMissingIndexes(ctx context.Context, conn *pgx.Conn) ([]string, error) {
	rows, _ := conn.Query(ctx, `SELECT format('%s %I ON pgfanout.%I %s', create_command, name, $2::text, definition)
		FROM pgfanout.list_rebuildable_indexes($1, true), concat($2::text, '_', index_oid) name WHERE to_regclass('pgfanout.' || name) IS NULL`,
		t.destination.OID, t.staging.Name)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

func (t *stagedTable) listKeyNames() (names []string) {
	for _, index := range t.keyColumns {
		names = append(names, pg.QuoteIdentifier(t.source.Columns[index].Name))
	}
	return names
}

func (t *stagedTable) listLookupColumns() []string {
	if columns := target.ListLookupColumns(t.source, t.destination); len(columns) > 0 {
		return columns
	}
	return t.listKeyNames()
}

// findKeyIndex sets table.hasKeyIndex. The subscriber's key can be narrower than the replica identity.
func (l *loader) findKeyIndex(ctx context.Context, table *stagedTable) error {
	keyNames := table.listKeyNames()
	isUsable := !slices.ContainsFunc(table.listLookupColumns(), func(name string) bool { return !slices.Contains(keyNames, name) })
	return l.Conn.QueryRow(ctx, "SELECT $1 AND pg_catalog.to_regclass($2) IS NOT NULL", isUsable, "pgfanout."+table.staging.Name+"_lookup").Scan(&table.hasKeyIndex)
}

// listLookupIndexes returns the statement that lets the changes of the Copy entry find their staged rows, if any can.
func (t *stagedTable) listLookupIndexes() []string {
	columns := t.listLookupColumns()
	if len(columns) == 0 || t.model.Key != nil {
		return nil
	}
	return []string{getLookupIndexSQL(t.staging.Name, columns)}
}

// getLookupIndexSQL takes the name of a table in the schema pgfanout, and quoted column names.
func getLookupIndexSQL(tableName string, columns []string) string {
	return "SELECT pgfanout.create_lookup_index(" + pg.QuoteLiteral(tableName) + ", " + pg.QuoteLiteral(strings.Join(columns, ", ")) + ")"
}

func getAnalyzeSQL(name schema.TableName) string {
	return "SELECT pgfanout.analyze_table(" + getRegclassSQL(name) + ")"
}

// finishTable builds a loaded table's indexes concurrently with each other, and collects its statistics. ANALYZE cannot run
// beside a build, and so would delay a swap near the end of the transfers. store.ID.AnalyzeSwappedTables then follows the commit instead.
func (i *indexer) finishTable(ctx context.Context, table *stagedTable) error {
	i.unreadSize.Add(-table.getSize())
	group, groupCtx := errgroup.WithContext(ctx)
	for _, sql := range table.indexStatements {
		group.Go(func() error {
			defer isolation.ContainPanic(ctx)
			return i.buildIndex(groupCtx, table, sql)
		})
	}
	if err := group.Wait(); err != nil || !table.needsStatistics || table.isReplacement && i.unreadSize.Load() < analysisTransferSize {
		return err
	}
	return i.workers.useWorker(ctx, func(w *worker) error { return w.runStatements(getAnalyzeSQL(table.staging.GetTableName())) })
}
