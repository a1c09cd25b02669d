package schemadiff

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

// ListSuspectObjects describes what may make a subscriber unfit for writes, for use when the publisher is
// unreachable: the tables among createdTables that still have no default, and the sequences that nothing has
// advanced because they belong to no column.
func ListSuspectObjects(ctx context.Context, subscriber *pgx.Conn, createdTables []pg.OID) (descriptions []string, err error) {
	reader := &catalogReader{conn: subscriber}
	for _, row := range queryRows[struct{ Description string }](ctx, reader, `
		SELECT 'table ' || oid::regclass || ' was created by pgfanout, without defaults, sequences or grants' FROM pg_class c
		WHERE oid = ANY ($1) AND NOT EXISTS (SELECT FROM pg_attribute
			WHERE attrelid IN (c.oid, pg_partition_root(c.oid)) AND (atthasdef OR attidentity <> ''))
		UNION ALL SELECT 'sequence ' || name || ' belongs to no column, so it has not followed the publisher'
		FROM (`+sequencesSQL+`) s (oid, name, namespace, type, size, start, increment, min, max, cache, is_cyclic, is_identity, is_used, owner_oid)
		WHERE NOT is_used AND owner_oid = 0`,
		createdTables) {
		descriptions = append(descriptions, row.Description)
	}
	return descriptions, reader.err
}
