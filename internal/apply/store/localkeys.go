package store

import (
	"context"

	"pgfanout/internal/base/pg"
)

// MarkLocalKeys records which tables have a primary key that the publisher's table lacks.
func (s *Store) MarkLocalKeys(ctx context.Context, tables []pg.OID) error {
	_, err := s.Conn.Exec(ctx, `WITH outdated AS (DELETE FROM pgfanout.local_keys WHERE subscription_id = $1 AND table_oid::oid NOT IN (SELECT unnest($2::oid[])))
		INSERT INTO pgfanout.local_keys SELECT $1, unnest($2::oid[]) ON CONFLICT DO NOTHING`, s.ID, tables)
	return err
}

// BuildLocalKeyRemoval returns the statement that replaces the primary key with the index sqlName by a non-unique index.
// It returns "" unless MarkLocalKeys has marked the table of that index, or an ancestor.
func (s *Store) BuildLocalKeyRemoval(ctx context.Context, sqlName string) (sql string, err error) {
	err = s.Conn.QueryRow(ctx, `SELECT coalesce(min(format('ALTER TABLE %s DROP CONSTRAINT %I; CREATE INDEX ON %1$s (%3$s)', conrelid::regclass, conname,
			(SELECT string_agg(quote_ident(attname), ', ' ORDER BY array_position(conkey, attnum)) FROM pg_attribute WHERE attrelid = conrelid AND attnum = ANY (conkey)))), '')
		FROM to_regclass($2) violated JOIN pg_constraint ON conindid = coalesce(pg_partition_root(violated), violated) AND contype = 'p'
		WHERE EXISTS (SELECT FROM pg_index, pgfanout.local_keys WHERE indexrelid = violated AND subscription_id = $1
			AND table_oid = ANY (indrelid::regclass || ARRAY(SELECT pg_partition_ancestors(indrelid))))`,
		s.ID, sqlName).Scan(&sql)
	return sql, err
}
