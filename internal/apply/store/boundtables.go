package store

import (
	"context"

	"pgfanout/internal/base/pg"
)

// ListPresentPublisherOIDs returns the publisher's OIDs of the tables that the subscriber has, under whatever name.
func (s *Store) ListPresentPublisherOIDs(ctx context.Context) (oids []pg.OID, err error) {
	err = s.Conn.QueryRow(ctx, `SELECT ARRAY(SELECT DISTINCT publisher_oid
		FROM pgfanout.replicated_columns JOIN pg_catalog.pg_class c ON c.oid = table_oid::oid WHERE subscription_id = $1)`, s.ID).Scan(&oids)
	return oids, err
}
