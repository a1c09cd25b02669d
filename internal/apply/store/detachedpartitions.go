package store

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

// FormerAttachment is the parent and the bound that a partition had before it was detached.
type FormerAttachment struct {
	ParentOID pg.OID
	BoundSQL  string
}

// RecordAttachment precedes the DETACH PARTITION of table. It waits neither for a lock on table nor for another transaction's records.
// becomesDefault records DEFAULT instead of its bound.
func (s *Store) RecordAttachment(ctx context.Context, table pg.OID, becomesDefault bool) error {
	_, err := s.Conn.Exec(ctx, `WITH attachment AS (SELECT inhrelid::regclass, inhparent::regclass, CASE WHEN $2 THEN 'DEFAULT' ELSE pg_get_expr(relpartbound, 0) END
			FROM pg_inherits JOIN pg_class ON oid = inhrelid WHERE inhrelid = $1 AND relispartition),
		outdated AS (DELETE FROM pgfanout.detached_partitions WHERE ctid = ANY (ARRAY(SELECT ctid FROM pgfanout.detached_partitions
			WHERE table_oid = $1 AND (table_oid, parent_oid, bound) NOT IN (TABLE attachment) AND EXISTS (TABLE attachment) FOR UPDATE SKIP LOCKED)))
		INSERT INTO pgfanout.detached_partitions TABLE attachment EXCEPT SELECT * FROM pgfanout.detached_partitions WHERE table_oid = $1`, table, becomesDefault)
	return err
}

// ReadFormerAttachment returns what RecordAttachment has recorded for table, or the zero value.
func (s *Store) ReadFormerAttachment(ctx context.Context, table pg.OID) (attachment FormerAttachment, err error) {
	err = s.Conn.QueryRow(ctx, "SELECT parent_oid::oid, bound FROM pgfanout.detached_partitions WHERE table_oid = $1::oid", table).Scan(&attachment.ParentOID, &attachment.BoundSQL)
	if errors.Is(err, pgx.ErrNoRows) {
		err = nil
	}
	return attachment, err
}

// DeleteRestoredAttachments deletes the records of the tables that are partitions again.
func (s *Store) DeleteRestoredAttachments(ctx context.Context) error {
	_, err := s.Conn.Exec(ctx, `DELETE FROM pgfanout.detached_partitions WHERE ctid = ANY (ARRAY(SELECT ctid FROM pgfanout.detached_partitions
		WHERE (SELECT relispartition FROM pg_class WHERE oid = table_oid) FOR UPDATE SKIP LOCKED))`)
	return err
}
