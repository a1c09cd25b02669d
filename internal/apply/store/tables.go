package store

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/schema"
)

// MarkPartiallyPublished records that a table may have rows that the publisher lacks.
func (s *Store) MarkPartiallyPublished(ctx context.Context, table pg.OID) error {
	_, err := s.Conn.Exec(ctx, "INSERT INTO pgfanout.partially_published_tables VALUES ($1, $2::oid) ON CONFLICT DO NOTHING", s.ID, table)
	return err
}

// ListRetainedConditions returns the conditions that RetainRows has recorded for a table.
func (s *Store) ListRetainedConditions(ctx context.Context, table pg.OID) ([]string, error) {
	rows, _ := s.Conn.Query(ctx, "SELECT condition FROM pgfanout.retained_rows WHERE subscription_id = $1 AND table_oid = $2::oid", s.ID, table)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

// GetRetentionResetSQL returns the statement with which an operator permits the removal of a table's retained rows.
func (id ID) GetRetentionResetSQL(table pg.OID) string {
	return fmt.Sprintf("DELETE FROM pgfanout.retained_rows WHERE subscription_id = %d AND table_oid = %d", id, table)
}

// GetExtensionSQL returns the statement with which an operator creates an extension whose tables may already be replicated.
func GetExtensionSQL(name, namespace string) string {
	return fmt.Sprintf("SELECT pgfanout.create_extension(%s, %s)", pg.QuoteLiteral(name), pg.QuoteLiteral(namespace))
}

// IsOwnerTrusted reports whether the owner of a table has consented to replication: the applier's role is or belongs
// to that owner, has a grant on the table, or replicates another table of that owner. The server enforces the
// first two unless the role is a superuser.
func (s *Store) IsOwnerTrusted(ctx context.Context, table pg.OID) (isTrusted bool, err error) {
	err = s.Conn.QueryRow(ctx, `SELECT NOT r.rolsuper OR t.relowner = r.oid OR r.oid IN (SELECT grantee FROM aclexplode(t.relacl))
			OR EXISTS (SELECT FROM pg_auth_members WHERE (roleid, member) = (t.relowner, r.oid))
			OR EXISTS (SELECT FROM pgfanout.replicated_tables WHERE subscription_id = $1 AND (SELECT relowner FROM pg_class WHERE oid = table_oid) = t.relowner)
		FROM pg_class t, pg_roles r WHERE t.oid = $2 AND r.rolname = current_user`, s.ID, table).Scan(&isTrusted)
	return isTrusted, err
}

// GetLaterRowsSQL returns the condition that a table is retired, and that the subscriber has written rows of it since.
func (id ID) GetLaterRowsSQL(table pg.OID) string {
	return fmt.Sprintf("pgfanout.has_later_rows(%d, %d::oid)", id, table)
}

// ListWrittenTables returns the replicated tables among rootSQL and its partitions or inheritance children,
// without those that are retired, and without a partitioned root.
func (s *Store) ListWrittenTables(ctx context.Context, rootSQL string) ([]schema.TableName, error) {
	rows, _ := s.Conn.Query(ctx, sqlconn.FormatTreeClause("$2::text::regclass::oid")+`
		SELECT (SELECT nspname FROM pg_namespace WHERE oid = relnamespace), relname FROM pg_class WHERE (relkind = 'r' OR relispartition) AND oid = ANY (ARRAY(
			SELECT table_oid::oid FROM pgfanout.replicated_tables WHERE subscription_id = $1 AND table_oid = ANY (ARRAY(TABLE tree))
				AND (pgfanout.get_ownership($1, table_oid)).state IS DISTINCT FROM 'retired'))`, s.ID, rootSQL) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowToStructByPos[schema.TableName])
}

// LockParent waits for the readers of a table that has gained a partition, so that none of them misses its rows.
func (s *Store) LockParent(ctx context.Context, parent pg.OID) error {
	_, err := s.Conn.Exec(ctx, "SELECT pgfanout.lock_partition_parent($1::oid)", parent)
	return err
}

// IsTableReplaced reports whether the rows of the publisher's table went to another table than the given one,
// which the subscription has never written.
func (s *Store) IsTableReplaced(ctx context.Context, table, publisherOID pg.OID) (isReplaced bool, err error) {
	err = s.Conn.QueryRow(ctx, `SELECT NOT EXISTS (SELECT FROM pgfanout.replicated_tables WHERE subscription_id = $1 AND table_oid = $2::oid)
		AND EXISTS (SELECT FROM pgfanout.replicated_columns WHERE subscription_id = $1 AND publisher_oid = $3 AND table_oid <> $2::oid)`,
		s.ID, table, publisherOID).Scan(&isReplaced)
	return isReplaced, err
}

// HasLocalPartition reports whether a partition of a partitioned table may have rows of the subscriber's own.
func (s *Store) HasLocalPartition(ctx context.Context, root pg.OID) (exists bool, err error) {
	err = s.Conn.QueryRow(ctx, "SELECT pgfanout.find_local_partition($1::oid) IS NOT NULL", root).Scan(&exists)
	return exists, err
}

// RequireNoLocalPartition raises a failure if HasLocalPartition would report true for the rows that satisfy condition, which
// must be removed next. It ignores the partition counterpart, which may be 0.
func (s *Store) RequireNoLocalPartition(ctx context.Context, root pg.OID, condition string, counterpart pg.OID) error {
	_, err := s.Conn.Exec(ctx, "SELECT pgfanout.require_no_local_partition($1::oid, $2, $3::oid)", root, condition, counterpart)
	return err
}

// AcceptPartition excludes a table that has only replicated rows from HasLocalPartition.
func (s *Store) AcceptPartition(ctx context.Context, name schema.TableName) error {
	_, err := s.Conn.Exec(ctx, "SELECT pgfanout.accept_partition($1::text::pg_catalog.regclass)", name.Quote())
	return err
}
