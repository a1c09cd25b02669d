package store

import (
	"context"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// RecordExpression stores the publisher's expression for a generated column of table, and reports whether an earlier record has another.
func (s *Store) RecordExpression(ctx context.Context, table, publisherOID pg.OID, source schema.GeneratedColumn) (hasChanged bool, err error) {
	err = s.Conn.QueryRow(ctx, `WITH latest AS (
			SELECT * FROM pgfanout.generated_expressions WHERE subscription_id = $1 AND table_oid = $2::oid AND name = $3 ORDER BY id + 0 DESC LIMIT 1),
		added AS (INSERT INTO pgfanout.generated_expressions (subscription_id, table_oid, name, publisher_oid, digest, structure_digest)
			SELECT $1, $2, $3, $4::oid, $5::int8, $6::int8 WHERE NOT EXISTS (SELECT FROM latest WHERE publisher_oid = $4 AND digest = $5))
		SELECT EXISTS (SELECT FROM latest WHERE structure_digest <> $6 OR publisher_oid = $4 AND digest <> $5)`,
		s.ID, table, source.Name, publisherOID, source.ExpressionDigest, source.StructureDigest).Scan(&hasChanged)
	return hasChanged, err
}

// HasExpression reports whether RecordExpression has stored an expression for a column of table.
func (s *Store) HasExpression(ctx context.Context, table pg.OID, columnName string) (isRecorded bool, err error) {
	err = s.Conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pgfanout.generated_expressions WHERE subscription_id = $1 AND table_oid = $2::oid AND name = $3)",
		s.ID, table, columnName).Scan(&isRecorded)
	return isRecorded, err
}
