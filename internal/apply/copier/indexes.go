package copier

import (
	"context"

	"pgfanout/internal/format/schema"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

// maxIndexBuildCount is the number of indexes that are built at once.
const maxIndexBuildCount = 4

// indexer builds the indexes of staging tables. It is safe for concurrent use.
type indexer struct {
	workers *workerPool
	builds  *semaphore.Weighted
}

func newIndexer(workers *workerPool) *indexer {
	return &indexer{workers: workers, builds: semaphore.NewWeighted(maxIndexBuildCount)}
}

// listMissingIndexes returns the statements that give the staging table the indexes that swap_table expects.
func (t *stagedTable) listMissingIndexes(ctx context.Context, conn *pgx.Conn) ([]string, error) {
	rows, _ := conn.Query(ctx, `SELECT format('%s %I ON pgfanout.%I %s', create_command, name, $2::text, definition)
		FROM pgfanout.list_rebuildable_indexes($1), concat($2::text, '_', index_oid) name WHERE to_regclass('pgfanout.' || name) IS NULL`,
		t.destination.OID, t.staging.Name)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

func getAnalyzeSQL(name schema.TableName) string {
	return "SELECT pgfanout.analyze_table(" + getRegclassSQL(name) + ")"
}

// finishTable builds a loaded table's indexes concurrently with each other, and collects its statistics.
func (i *indexer) finishTable(ctx context.Context, table *stagedTable) error {
	group, groupCtx := errgroup.WithContext(ctx)
	for _, sql := range table.indexStatements {
		group.Go(func() error {
			if err := i.builds.Acquire(groupCtx, 1); err != nil {
				return err
			}
			defer i.builds.Release(1)
			return i.workers.useWorker(groupCtx, func(w *worker) error { return w.runStatements(sql) })
		})
	}
	if err := group.Wait(); err != nil || !table.needsStatistics {
		return err
	}
	return i.workers.useWorker(ctx, func(w *worker) error { return w.runStatements(getAnalyzeSQL(table.staging.GetTableName())) })
}
