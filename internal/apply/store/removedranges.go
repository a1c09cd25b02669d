package store

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

// RemovedPartition is a retired partition that is still attached beside a default partition.
type RemovedPartition struct {
	NameSQL, DetachSQL string
	ColumnsSQL         string // the list of the columns that an INSERT can set
}

// removedPartitionSQL selects the RemovedPartition inhrelid, for the subscription $1.
const removedPartitionSQL = `SELECT inhrelid::regclass::text, format('ALTER TABLE %s DETACH PARTITION %s', inhparent::regclass, inhrelid::regclass),
		(SELECT string_agg(quote_ident(attname), ', ') FROM pg_attribute WHERE attrelid = inhrelid AND attnum > 0 AND NOT attisdropped AND attgenerated = '')
	FROM (SELECT * FROM pg_inherits JOIN pg_partitioned_table ON partrelid = inhparent WHERE inhparent = ANY (ARRAY(SELECT pg_partition_ancestors(to_regclass($2))))
		AND partdefid NOT IN (0, inhrelid) AND (pgfanout.get_ownership($1, inhrelid)).state = 'retired' OFFSET 0) removed WHERE `

// FindRemovedAncestor returns the RemovedPartition below root that is the table sqlName or one of its ancestors, or nil.
// It is also nil if the parent has constraint, which the default partition then has too.
func (s *Store) FindRemovedAncestor(ctx context.Context, sqlName, constraint string, root pg.OID) (*RemovedPartition, error) {
	return s.findRemovedPartition(ctx, removedPartitionSQL+`inhrelid IN (SELECT pg_partition_ancestors(to_regclass($2))) AND $3::oid IN (SELECT pg_partition_ancestors(inhparent))
		AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = inhparent AND conname = $4::text::name)
		AND NOT EXISTS (SELECT FROM pg_class violated, pg_partition_ancestors(violated.oid) JOIN pg_index ON indexrelid = relid WHERE relname = $4::text::name AND indrelid = inhparent)
		ORDER BY (SELECT count(*) FROM pg_partition_ancestors(inhrelid))`, sqlName, root, constraint)
}

// FindRemovedSibling returns the RemovedPartition whose bound keeps the row of the query rowSQL out of the table sqlName, or nil.
func (s *Store) FindRemovedSibling(ctx context.Context, sqlName, rowSQL string) (*RemovedPartition, error) {
	return s.findRemovedPartition(ctx, removedPartitionSQL+`partdefid IN (SELECT pg_partition_ancestors(to_regclass($2)))
		AND pgfanout.has_matching_rows(to_regclass($2), format('SELECT FROM (%s) rejected WHERE %s', $3::text, pg_get_partition_constraintdef(inhrelid)))`, sqlName, rowSQL)
}

// FindRejectingParent returns the intermediate parent of the subscription whose bound keeps the row of the query rowSQL out of the table sqlName,
// or nil. It is the highest ancestor that rejects the row, or the sibling that accepts it if that is a default partition. ColumnsSQL is not set.
func (s *Store) FindRejectingParent(ctx context.Context, sqlName, rowSQL string) (*RemovedPartition, error) {
	const acceptsRowSQL = `pgfanout.has_matching_rows(to_regclass($2), format('SELECT FROM (%s) rejected WHERE %s', $3::text, coalesce(pg_get_partition_constraintdef(inhrelid), 'true')))`
	return s.findRemovedPartition(ctx, `WITH rejecting AS (SELECT partrelid, partdefid, relid
			FROM (SELECT * FROM pg_partition_ancestors(to_regclass($2)) WITH ORDINALITY JOIN pg_inherits ON inhrelid = relid JOIN pg_partitioned_table ON partrelid = inhparent OFFSET 0) ancestors
			WHERE NOT `+acceptsRowSQL+` ORDER BY ordinality DESC LIMIT 1)
		SELECT inhrelid::regclass::text, format('ALTER TABLE %s DETACH PARTITION %s', inhparent::regclass, inhrelid::regclass), ''
		FROM (SELECT * FROM rejecting JOIN pg_inherits ON inhparent = partrelid JOIN pg_class ON oid = inhrelid WHERE relkind = 'p' AND inhrelid <> partdefid
			AND relid IN (inhrelid, partdefid) AND (pgfanout.get_ownership($1, inhrelid)).state IS NOT NULL OFFSET 0) parents
		WHERE relid = inhrelid OR `+acceptsRowSQL, sqlName, rowSQL)
}

func (s *Store) findRemovedPartition(ctx context.Context, query string, arguments ...any) (*RemovedPartition, error) {
	rows, _ := s.Conn.Query(ctx, query, append([]any{s.ID}, arguments...)...) // CollectOneRow returns the error
	partition, err := pgx.CollectOneRow(rows, pgx.RowToAddrOfStructByPos[RemovedPartition])
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, nil
	}
	return partition, err
}
