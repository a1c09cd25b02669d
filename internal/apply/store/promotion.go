package store

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/failure"
)

// SetPromoted records that the subscriber takes writes of its own after lsn. No applier starts afterwards.
func (s *Store) SetPromoted(ctx context.Context, lsn pg.LSN) error {
	_, err := s.Conn.Exec(ctx, `WITH dropped AS (UPDATE pgfanout.subscriptions SET is_dropped = true WHERE id = $1)
		INSERT INTO pgfanout.promotions VALUES ($1, $2::text::pg_lsn) ON CONFLICT DO NOTHING`, s.ID, lsn.String())
	return err
}

// ClearPromoted lets a promoted subscriber be copied or adopted again.
func (s *Store) ClearPromoted(ctx context.Context) error {
	_, err := s.Conn.Exec(ctx, "DELETE FROM pgfanout.promotions WHERE subscription_id = $1", s.ID)
	return err
}

// RequireUnpromoted returns a failure with failure.CodePromoted after SetPromoted.
func (s *Store) RequireUnpromoted(ctx context.Context) error {
	return s.requireNoPromotion(ctx, "subscription_id = $1")
}

// RequireUnpromotedTables is RequireUnpromoted that also covers a promoted subscription of another name, if it had one
// of this subscription's tables or those are not yet known.
func (s *Store) RequireUnpromotedTables(ctx context.Context) error {
	return s.requireNoPromotion(ctx, `subscription_id = $1 OR coalesce((SELECT bool_or(oid IN (
		SELECT table_oid FROM pgfanout.replicated_tables WHERE subscription_id = p.subscription_id)) FROM `+ReplicatedTablesSQL+"), true)")
}

func (s *Store) requireNoPromotion(ctx context.Context, condition string) error {
	lsn, err := s.queryLSN(ctx, "SELECT lsn::text FROM pgfanout.promotions p WHERE "+condition)
	if errors.Is(err, pgx.ErrNoRows) || sqlconn.HasErrorCode(err, sqlconn.CodeUndefinedTable) {
		return nil
	} else if err != nil {
		return err
	}
	return failure.New(failure.CodePromoted, "the subscriber was promoted at %s, and may have writes that exist nowhere else", lsn)
}

// ReplicatedTablesSQL is a FROM item "t" with the column "oid" for the tables of the subscription whose ID is $1.
const ReplicatedTablesSQL = "(SELECT table_oid::oid FROM pgfanout.replicated_tables WHERE subscription_id = $1) t (oid)"

// ListCreatedTables returns the replicated tables that the subscription has created.
func (s *Store) ListCreatedTables(ctx context.Context) ([]pg.OID, error) {
	var oids []pg.OID
	if err := s.Conn.QueryRow(ctx, "SELECT ARRAY(SELECT oid FROM "+ReplicatedTablesSQL+")", s.ID).Scan(&oids); err != nil {
		return nil, err
	}
	ownerships, err := s.ReadOwnerships(ctx, ClassRelation, oids...)
	return slices.DeleteFunc(oids, func(oid pg.OID) bool { return ownerships[oid].State != ObjectCreated }), err
}
