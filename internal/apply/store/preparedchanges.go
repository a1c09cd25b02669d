package store

import (
	"context"
	"fmt"
	"hash/fnv"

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
		batch.Queue("INSERT INTO pgfanout.prepared_changes VALUES ($1, $2, $3, $4, $5, $6)",
			s.ID, int64(prepareLSN), gid, change.GetTableOID(), change.Rows, hashSharedObjects(change))
	}
	return s.Conn.SendBatch(ctx, batch).Close()
}

// HasPreparedChange reports whether a prepared transaction has what its commit needs of a change.
func (s *Store) HasPreparedChange(ctx context.Context, prepareLSN pg.LSN, gid string, change *schema.TableChange) (exists bool, err error) {
	err = s.Conn.QueryRow(ctx, `SELECT bool_or(row_source = $5) IS TRUE AND bool_or(shared_digest = $6) IS NOT FALSE
		FROM pgfanout.prepared_changes WHERE subscription_id = $1 AND prepare_lsn = $2 AND gid = $3 AND publisher_oid = $4`,
		s.ID, int64(prepareLSN), gid, change.GetTableOID(), change.Rows, hashSharedObjects(change)).Scan(&exists)
	return exists, err
}

// HasAnyPreparedChange reports whether a transaction was prepared with a schema change.
func (s *Store) HasAnyPreparedChange(ctx context.Context, prepareLSN pg.LSN) (exists bool, err error) {
	err = s.Conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pgfanout.prepared_changes WHERE subscription_id = $1 AND prepare_lsn = $2)", s.ID, int64(prepareLSN)).Scan(&exists)
	return exists, err
}

// hashSharedObjects returns a digest of the schema and the types that a table starts to use. Other transactions can
// alter those while the change is prepared, and the stream omits that DDL unless a committed table of the slice uses them.
func hashSharedObjects(change *schema.TableChange) int64 {
	if change.After == nil {
		return 0
	}
	digest := fnv.New64a()
	var earlierTypes map[pg.OID]*schema.Type
	if change.Before != nil {
		earlierTypes = change.Before.Table.IndexTypes()
	}
	if namespace := change.After.Table.Name.Namespace; change.Before == nil || change.Before.Table.Name.Namespace != namespace {
		_, _ = fmt.Fprintf(digest, "%q", namespace) // never fails
	}
	for _, used := range change.After.Table.ListTypes() {
		if used.OID >= pg.FirstNormalOID && earlierTypes[used.OID] == nil {
			_, _ = fmt.Fprintf(digest, " %q.%q", used.Namespace, used.Name)
			for _, field := range used.Fields {
				_, _ = fmt.Fprintf(digest, ",%q", field.Name)
			}
		}
	}
	return int64(digest.Sum64())
}
