package store

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

// MarkLocalKeys records of the index of each primary key whether the publisher's table lacks that key.
func (s *Store) MarkLocalKeys(ctx context.Context, isLocal map[pg.OID]bool) error {
	batch := &pgx.Batch{}
	for index := range isLocal {
		batch.Queue(`WITH outdated AS (DELETE FROM pgfanout.owned_objects WHERE subscription_id = $1 AND table_oid = $2::oid)
			INSERT INTO pgfanout.owned_objects (subscription_id, table_oid, state, publisher_oid) SELECT $1, $2, $3, 0 WHERE $4`, s.ID, index, ObjectRetired, isLocal[index])
	}
	return s.Conn.SendBatch(ctx, batch).Close()
}

// BuildLocalKeyRemoval returns the statement that replaces the primary key with the index sqlName by a non-unique index.
// It returns "" unless MarkLocalKeys has marked that index, or one from which it descends.
func (s *Store) BuildLocalKeyRemoval(ctx context.Context, sqlName string) (sql string, err error) {
	err = s.Conn.QueryRow(ctx, `SELECT coalesce(min(format('ALTER TABLE %s DROP CONSTRAINT %I; CREATE INDEX ON %1$s (%3$s)', conrelid::regclass, conname,
			(SELECT string_agg(quote_ident(attname), ', ' ORDER BY array_position(conkey, attnum)) FROM pg_attribute WHERE attrelid = conrelid AND attnum = ANY (conkey)))), '')
		FROM to_regclass($2) violated JOIN pg_constraint ON conindid = coalesce(pg_partition_root(violated), violated) AND contype = 'p'
		WHERE EXISTS (SELECT FROM unnest(violated || ARRAY(SELECT pg_partition_ancestors(violated))) member WHERE (pgfanout.get_ownership($1, member)).state = 'retired')`,
		s.ID, sqlName).Scan(&sql)
	return sql, err
}
