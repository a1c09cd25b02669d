package store

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

const (
	// retiredTablesSQL selects the table that the subscription $1 has retired last for each of the publisher's. A former
	// root is not retired while tables of the slice are below it. is_parent is false for an inheritance parent, which has rows of its own.
	retiredTablesSQL = `SELECT DISTINCT ON (latest.publisher_oid) latest.publisher_oid, r.table_oid, latest.state <> 'retired' AND kind.is_partitioned AS is_parent
		FROM pgfanout.replicated_tables r, pgfanout.get_ownership($1, r.table_oid) latest
			LEFT JOIN LATERAL (SELECT relkind = 'p' AS is_partitioned, relhassubclass FROM pg_class WHERE oid = r.table_oid OFFSET 0) kind ON true
		WHERE r.subscription_id = $1 AND (latest.state = 'retired' OR kind.is_partitioned OR kind.relhassubclass)
		ORDER BY latest.publisher_oid, latest.id DESC`

	recordSliceRemovalSQL = `INSERT INTO pgfanout.table_positions VALUES ($1::int8, $2::int8::oid, 0, $3::int8, $4::int8)
		ON CONFLICT (subscription_id, publisher_oid) DO UPDATE SET departure_lsn = $3, stored_lsn = $4`
)

// ListTablePositions returns the records that concern a Prepare entry at or above minLSN. It omits the slice removal of a table
// that the subscriber has dropped, or that another subscription writes.
func (s *Store) ListTablePositions(ctx context.Context, minLSN pg.LSN) ([]protocol.TablePosition, error) {
	rows, _ := s.Conn.Query(ctx, `WITH positions AS (SELECT * FROM pgfanout.table_positions WHERE subscription_id = $1 AND greatest(copy_lsn, departure_lsn) > $2),
		retired AS MATERIALIZED (SELECT * FROM (`+retiredTablesSQL+`) tables WHERE EXISTS (SELECT FROM positions WHERE departure_lsn > $2))
		SELECT publisher_oid, copy_lsn, stored_lsn, CASE WHEN relname IS NULL THEN 0 WHEN pgfanout.find_other_writer($1, table_oid) IS NULL THEN departure_lsn ELSE 0 END,
			(SELECT nspname::text FROM pg_namespace WHERE oid = relnamespace), relname::text, is_parent IS TRUE,
			CASE WHEN is_parent THEN ARRAY(SELECT leaf.publisher_oid FROM pgfanout.list_descendants(table_oid), pgfanout.get_ownership($1, member) leaf
				WHERE leaf.state = 'retired' AND leaf.publisher_oid IS NOT NULL) END,
			relname IS NOT NULL, CASE WHEN relkind = 'p' AND departure_lsn > $2 THEN ARRAY(SELECT latest.publisher_oid
				FROM pgfanout.replicated_tables r, pgfanout.get_ownership($1, r.table_oid) latest
				WHERE r.subscription_id = $1 AND r.table_oid <> retired.table_oid AND retired.table_oid IN (SELECT pg_partition_ancestors(r.table_oid)) AND latest.state <> 'retired') END
		FROM positions LEFT JOIN retired USING (publisher_oid) LEFT JOIN pg_class ON oid = table_oid`, s.ID, int64(minLSN)) // CollectRows returns the error
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (position protocol.TablePosition, err error) {
		var copyLSN, storedLSN, sliceRemovalLSN int64
		err = row.Scan(&position.OID, &copyLSN, &storedLSN, &sliceRemovalLSN, &position.RetiredName.Namespace, &position.RetiredName.Name,
			&position.IsParent, &position.RetiredLeaves, &position.HasLayout, &position.AttachedTables)
		position.CopyLSN, position.StoredLSN, position.SliceRemovalLSN = pg.LSN(copyLSN), pg.LSN(storedLSN), pg.LSN(sliceRemovalLSN)
		return position, err
	})
}

// FindRetiredTable returns the table that the subscription has retired last for one of the publisher's, or 0.
func (s *Store) FindRetiredTable(ctx context.Context, publisherOID pg.OID) (table pg.OID, err error) {
	const query = `SELECT coalesce((SELECT table_oid::oid FROM (` + retiredTablesSQL + `) tables WHERE publisher_oid = $2::oid), 0)`
	err = s.Conn.QueryRow(ctx, query, s.ID, publisherOID).Scan(&table)
	return table, err
}

// RecordSliceRemoval stores protocol.TablePosition.SliceRemovalLSN and StoredLSN.
func (s *Store) RecordSliceRemoval(ctx context.Context, sliceRemoval entry.SliceRemoval) error {
	_, err := s.Conn.Exec(ctx, recordSliceRemovalSQL, int64(s.ID), int64(sliceRemoval.Table), int64(sliceRemoval.LSN), int64(sliceRemoval.StoredLSN))
	return err
}

// QueueSliceRemoval queues the statement of RecordSliceRemoval.
func (id ID) QueueSliceRemoval(conn *pipeline.Conn, sliceRemoval entry.SliceRemoval) {
	conn.Queue(recordSliceRemovalSQL, int64(id), int64(sliceRemoval.Table), int64(sliceRemoval.LSN), int64(sliceRemoval.StoredLSN))
}

// FindRetiredName returns protocol.TablePosition.RetiredName, or the zero value.
func (s *Store) FindRetiredName(ctx context.Context, publisherOID pg.OID) (name schema.TableName, err error) {
	err = s.Conn.QueryRow(ctx, `SELECT (SELECT nspname::text FROM pg_namespace WHERE oid = relnamespace), relname::text
		FROM (`+retiredTablesSQL+`) tables JOIN pg_class ON oid = table_oid WHERE publisher_oid = $2`, s.ID, publisherOID).Scan(&name.Namespace, &name.Name)
	if errors.Is(err, pgx.ErrNoRows) {
		err = nil
	}
	return name, err
}

// QueueTableCopy queues the statement that stores protocol.TablePosition.CopyLSN.
func (id ID) QueueTableCopy(conn *pipeline.Conn, publisherOID pg.OID, lsn pg.LSN) {
	conn.Queue(`INSERT INTO pgfanout.table_positions VALUES ($1::int8, $2::int8::oid, $3::int8, 0)
		ON CONFLICT (subscription_id, publisher_oid) DO UPDATE SET copy_lsn = $3, departure_lsn = 0`, int64(id), int64(publisherOID), int64(lsn))
}

// QueueTablePositionReset queues the deletion of the records of an earlier slot.
func (id ID) QueueTablePositionReset(conn *pipeline.Conn) {
	conn.Queue("DELETE FROM pgfanout.table_positions WHERE subscription_id = $1::int8", int64(id))
}

// QueueResentTransaction queues the statement that exempts the current transaction's rows from pgfanout.has_later_rows.
func (id ID) QueueResentTransaction(conn *pipeline.Conn, prepareLSN pg.LSN) {
	conn.Queue("INSERT INTO pgfanout.resent_transactions VALUES ($1::int8, $2::int8)", int64(id), int64(prepareLSN))
}
