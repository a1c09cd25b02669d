package store

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// RecordPreparedChanges records the schema changes of a transaction before its PREPARE. With deletesEnded, it first
// deletes the records of the transactions that are not prepared.
func (s *Store) RecordPreparedChanges(ctx context.Context, prepareLSN pg.LSN, gid string, changes []*schema.TableChange, deletesEnded bool) error {
	batch := &pgx.Batch{}
	if deletesEnded {
		batch.Queue("DELETE FROM pgfanout.prepared_changes WHERE subscription_id = $1 AND gid NOT IN (SELECT gid FROM pg_prepared_xacts)", s.ID)
	}
	for _, change := range changes {
		batch.Queue("INSERT INTO pgfanout.prepared_changes VALUES ($1, $2, $3, $4, $5)", s.ID, int64(prepareLSN), gid, change.GetTableOID(), change.Rows)
	}
	return s.Conn.SendBatch(ctx, batch).Close()
}

// HasPreparedChange reports whether RecordPreparedChanges has recorded a change.
func (s *Store) HasPreparedChange(ctx context.Context, prepareLSN pg.LSN, gid string, change *schema.TableChange) (exists bool, err error) {
	err = s.Conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pgfanout.prepared_changes
		WHERE subscription_id = $1 AND prepare_lsn = $2 AND gid = $3 AND publisher_oid = $4 AND row_source = $5)`,
		s.ID, int64(prepareLSN), gid, change.GetTableOID(), change.Rows).Scan(&exists)
	return exists, err
}
