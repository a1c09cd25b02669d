package check

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
)

// checkHypertables reports the hypertables that a publication names. It has only the chunks that existed then,
// unless TimescaleDB adds the later ones.
func (c *checker) checkHypertables(ctx context.Context, s *subscriber) error {
	oids := make([]pg.OID, len(s.targets))
	for index := range s.targets {
		oids[index] = s.targets[index].Table.OID
	}
	rows, _ := c.publisher.Conn.Query(ctx, `SELECT c.oid::regclass::text FROM pg_class c
		WHERE c.oid = ANY ($1) AND c.oid IN (SELECT prrelid FROM pg_publication_rel) AND `+sqlconn.IsHypertableSQL+`
			AND (current_setting('timescaledb.enable_chunk_auto_publication', true) IS DISTINCT FROM 'on'
				OR NOT ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = c.oid) <@ $1) ORDER BY 1`, oids) // CollectRows returns the error
	names, err := pgx.CollectRows(rows, pgx.RowTo[string])
	for _, name := range names {
		c.addEncodedFinding(SeverityWarning, fmt.Sprintf("hypertable %s has or will have chunks that are not published, whose rows are not replicated", name),
			"on the publisher: set timescaledb.enable_chunk_auto_publication = on, and add the missing chunks with ALTER PUBLICATION NAME ADD TABLE CHUNK_NAME;")
	}
	return err
}
