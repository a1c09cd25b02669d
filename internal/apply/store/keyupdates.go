package store

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

// HasLocalColumns reports whether TableHistory.HasLocalColumns holds for a table of the subscription.
func (s *Store) HasLocalColumns(ctx context.Context) (hasLocalColumns bool, err error) {
	err = s.Conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pgfanout.replicated_tables replicated WHERE subscription_id = $1 AND (SELECT "+
		formatLocalColumnCondition("replicated.table_oid")+"))", s.ID).Scan(&hasLocalColumns)
	return hasLocalColumns, err
}

// ReadKeyScanLSN returns the scannedLSN of the last AddKeyUpdates, or 0 if a copy has committed since.
func (id ID) ReadKeyScanLSN(ctx context.Context, conn *pgx.Conn) (pg.LSN, error) {
	return (&Store{Conn: conn, ID: id}).queryLSN(ctx, "SELECT coalesce(max(scanned_lsn), '0/0')::text FROM pgfanout.skipped_key_updates WHERE subscription_id = $1")
}

// AddKeyUpdates adds publisherOIDs to TableHistory.UpdatedKeyOIDs.
func (id ID) AddKeyUpdates(ctx context.Context, conn *pgx.Conn, scannedLSN pg.LSN, publisherOIDs []pg.OID) error {
	_, err := conn.Exec(ctx, `INSERT INTO pgfanout.skipped_key_updates AS stored VALUES ($1, $2::text::pg_lsn, coalesce($3::oid[], '{}'))
		ON CONFLICT (subscription_id) DO UPDATE SET scanned_lsn = excluded.scanned_lsn, publisher_oids = ARRAY(SELECT DISTINCT unnest(stored.publisher_oids || $3))`,
		id, scannedLSN.String(), publisherOIDs)
	return err
}
