package store

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// RecordFormerName is RecordOwnership for a table that is about to lose name.
func (s *Store) RecordFormerName(ctx context.Context, table pg.OID, ownership Ownership, name schema.TableName) error {
	_, err := s.Conn.Exec(ctx, "INSERT INTO pgfanout.owned_objects (subscription_id, table_oid, state, publisher_oid, former_name) VALUES ($1, $2::oid, $3, $4, $5)",
		s.ID, table, ownership.State, ownership.PublisherOID, name.Quote())
	return err
}

// ListFormerHolders returns the existing tables for which RecordFormerName has recorded name, except the counterpart of publisherOID.
func (s *Store) ListFormerHolders(ctx context.Context, name schema.TableName, publisherOID pg.OID) ([]pg.OID, error) {
	rows, _ := s.Conn.Query(ctx, `SELECT table_oid::oid FROM pgfanout.owned_objects WHERE subscription_id = $1 AND former_name = $2 AND publisher_oid <> $3
		AND (SELECT true FROM pg_class WHERE oid = table_oid)`, s.ID, name.Quote(), publisherOID) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowTo[pg.OID])
}

// GetFormerNameResetSQL returns the statement with which an operator accepts that views read the former holders of name.
func (id ID) GetFormerNameResetSQL(name schema.TableName) string {
	return fmt.Sprintf("UPDATE pgfanout.owned_objects SET former_name = NULL WHERE subscription_id = %d AND former_name = %s", id, pg.QuoteLiteral(name.Quote()))
}
