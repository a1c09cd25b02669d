package hint

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

// An INSERT reports no TIDs. Its rows are found in the blocks by which their table has grown. Those in reused blocks get no hint
// bits, which costs VACUUM one search of the prepared transactions for each block and batch, instead of one for each row.

const (
	// minGrowthInterval is the time in which the writers fill the blocks that they have added.
	minGrowthInterval = 250 * time.Millisecond
	// growthPauseFactor keeps the work for many partitions at a small share of the time.
	growthPauseFactor = 20
	// minReadBlockCount justifies a query, and maxReadBlockCount excludes most of a bulk load, whose rows have one XID.
	minReadBlockCount = 16
	maxReadBlockCount = 8192
)

const blockCountsSQL = `SELECT leaf, coalesce(pg_catalog.pg_relation_size(leaf), 0) / pg_catalog.current_setting('block_size')::int
	FROM pg_catalog.unnest($1::pg_catalog.oid[]) root, LATERAL (SELECT root UNION SELECT relid FROM pg_catalog.pg_partition_tree(root)) leaves (leaf)`

// RecordInsert reports that a table, or one of its partitions, gets rows.
func (t *Tracker) RecordInsert(table pg.OID) {
	if !t.NeedsBits.Load() {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.grownTables == nil {
		t.grownTables = map[uint32]bool{}
	}
	t.grownTables[uint32(table)] = true
}

func (t *Tracker) takeGrownTables() []uint32 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	tables := slices.Collect(maps.Keys(t.grownTables))
	clear(t.grownTables)
	return tables
}

// blockRange has the blocks of one relation that have yet to be read.
type blockRange struct{ start, end int64 }

// growthReader reads the blocks that the tables had at its previous pass.
type growthReader struct {
	unread   map[uint32]blockRange // by relation
	nextTime time.Time
}

func (r *growthReader) runPass(ctx context.Context, conn *pgx.Conn, tracker *Tracker) error {
	if time.Now().Before(r.nextTime) {
		return nil
	}
	for relation, blocks := range r.unread {
		if blocks.end-blocks.start < minReadBlockCount {
			continue
		}
		r.unread[relation] = blockRange{start: blocks.end, end: blocks.end}
		_, err := conn.Exec(ctx, "SELECT pgfanout.read_blocks($1::pg_catalog.oid, $2, $3)", queryMode, relation, max(blocks.start, blocks.end-maxReadBlockCount), blocks.end)
		if err = ignoreRejection(conn, err); err != nil {
			return err
		}
	}
	tables := tracker.takeGrownTables()
	if len(tables) == 0 {
		return nil
	}
	start := time.Now()
	var relation uint32
	var blockCount int64
	rows, _ := conn.Query(ctx, blockCountsSQL, queryMode, tables) // ForEachRow returns the error
	_, err := pgx.ForEachRow(rows, []any{&relation, &blockCount}, func() error {
		blocks, isKnown := r.unread[relation]
		if !isKnown || blockCount < blocks.start {
			blocks.start = blockCount
		}
		r.unread[relation] = blockRange{start: blocks.start, end: blockCount}
		return nil
	})
	r.nextTime = time.Now().Add(max(minGrowthInterval, growthPauseFactor*time.Since(start)))
	return ignoreRejection(conn, err)
}
