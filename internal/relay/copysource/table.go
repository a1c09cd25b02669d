package copysource

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publication"
	"pgfanout/internal/publisher"
)

// copiedTable is a target with the queries that read its rows.
type copiedTable struct {
	target            *publication.Target
	scans             []tableScan
	estimatedRowCount int64
	unstagedSize      int64               // that of its files if all must be read, and otherwise 0
	staged            *snapshotComparison // nil unless the subscriber has staged rows that it can keep
	erasedAnchor      pg.Anchor           // zero unless protocol.TablePlan.IsKeyed
	isPreinstalled    bool                // see protocol.StagedTable
	// confinements and standby are set only with publisher.copy_dsn.
	confinements []publisher.Confinement
	standby      standbyTable
}

type tableScan struct {
	publisher.Scan
	id    protocol.ScanID
	leaf  pg.OID // the only source of a scan through the root, or 0
	query string // ends in a WHERE clause, to which AND and a condition can be appended
}

// buildScans reads each source by its own name if the role may, which neither locks a partitioned table
// nor scans its foreign partitions.
func (t *copiedTable) buildScans(ctx context.Context, conn *pgx.Conn) error {
	canReadSources, err := publisher.CanReadDirectly(ctx, conn, t.target.GetSourceOIDs())
	if err != nil {
		return err
	}
	if t.target.IsPartitioned && !canReadSources {
		return cmp.Or(t.buildRootScans(ctx, conn), publisher.RequireAttached(ctx, conn, t.target.GetSourceOIDs()))
	}
	queries, err := t.target.BuildSourceQueries(ctx, conn)
	for index, query := range queries {
		source := t.target.Sources[index].Table
		scan := publisher.Scan{Table: source, LeafOIDs: []pg.OID{source.OID}}
		// No lock keeps a schema from being renamed between the check of the name and the query.
		isSameTable, err := scan.ChooseAccess(ctx, conn)
		if err != nil {
			return err
		}
		t.scans = append(t.scans, tableScan{Scan: scan, query: query + " AND " + isSameTable})
	}
	return err
}

// maxRootScanCount limits the scans through one root, each of which locks all of its partitions.
const maxRootScanCount = 1000

// buildRootScans gives each source a scan of its own if the planner can prune the others. The removal of one then
// leaves the staged rows of the others valid.
func (t *copiedTable) buildRootScans(ctx context.Context, conn *pgx.Conn) error {
	visible, err := omitLaterSources(ctx, conn, *t.target)
	if err != nil {
		return err
	}
	oids := t.target.GetSourceOIDs()
	query, err := visible.BuildQuery(ctx, conn)
	if err != nil || len(oids) > maxRootScanCount || !t.target.HasExactBounds() {
		t.scans = []tableScan{{Scan: publisher.Scan{Table: t.target.Table, IsPartitioned: true, LeafOIDs: oids}, query: query}}
		return err
	}
	rows, _ := conn.Query(ctx, "SELECT coalesce(pg_catalog.pg_get_partition_constraintdef(leaf), 'true') FROM pg_catalog.unnest($1::pg_catalog.oid[]) leaf", oids)
	bounds, err := pgx.CollectRows(rows, pgx.RowTo[string])
	for index, bound := range bounds {
		if t.target.IsInDefaultPartition(oids[index]) { // its bound may have been wider in the snapshot
			bound = "true"
		}
		t.scans = append(t.scans, tableScan{
			Scan: publisher.Scan{Table: t.target.Table, IsPartitioned: true, LeafOIDs: oids[index : index+1]},
			leaf: oids[index], query: fmt.Sprintf("%s AND tableoid = '%d' AND (%s)", query, oids[index], bound),
		})
	}
	return err
}

// omitLaterSources returns target without the sources that were created after conn's snapshot. COPY FREEZE makes their rows visible in it.
func omitLaterSources(ctx context.Context, conn *pgx.Conn, target publication.Target) (*publication.Target, error) {
	rows, _ := conn.Query(ctx, "SELECT pg_catalog.unnest($1::pg_catalog.oid[]) EXCEPT SELECT oid FROM pg_catalog.pg_class", target.GetSourceOIDs())
	laterOIDs, err := pgx.CollectRows(rows, pgx.RowTo[pg.OID])
	target.Sources = slices.DeleteFunc(slices.Clone(target.Sources), func(source publication.Source) bool { return slices.Contains(laterOIDs, source.Table.OID) })
	return &target, err
}

// planScans sets scans, and describes them.
func (t *copiedTable) planScans(ctx context.Context, conn *pgx.Conn) (scans []protocol.Scan, err error) {
	if err := publisher.RunAndUnlock(ctx, conn, func() error { return t.buildScans(ctx, conn) }); err != nil {
		return nil, err
	}
	for index := range t.scans {
		scan := &t.scans[index]
		storage, rowCount, err := publisher.PlanScan(ctx, conn, scan.Scan, scan.query)
		if err != nil {
			return nil, err
		}
		scan.id = protocol.NewScanID(cmp.Or(scan.leaf, scan.Table.OID), storage.FileID)
		t.estimatedRowCount += rowCount
		scans = append(scans, protocol.Scan{ID: scan.id, BlockCount: storage.BlockCount, Size: storage.Size, EstimatedRowCount: rowCount})
	}
	return scans, nil
}

// listIdentityColumns returns the columns whose old values the stream has for every change of the table.
func (t *copiedTable) listIdentityColumns() (indexes []int) {
	for index, column := range t.target.Table.Columns {
		isMissing := slices.ContainsFunc(t.target.Sources, func(source publication.Source) bool {
			sourceIndex := source.Table.FindColumn(column.Name)
			return sourceIndex < 0 || !source.Table.Columns[sourceIndex].IsKey
		})
		if t.target.IsFullyPublished && !isMissing && findEqualityOperator(column.Type.GetBaseType()) != "" {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// describeError names the table, and the holders of a lock that was not available. conn must accept queries.
func (t *copiedTable) describeError(ctx context.Context, conn *pgx.Conn, err error) error {
	if cause := t.target.FindPathFailure(err); cause != nil {
		return cause
	}
	name := t.target.Table.Name
	if sqlconn.HasErrorCode(err, sqlconn.CodeLockNotAvailable) {
		if holders, _ := publisher.DescribeLockHolders(ctx, conn, append(t.target.GetSourceOIDs(), t.target.Table.OID)); holders != "" {
			return fmt.Errorf("table %s is locked on the publisher by %s", name, holders)
		}
	}
	return fmt.Errorf("read table %s on the publisher: %w", name, err)
}
