package store

import (
	"context"
	"crypto/sha256"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/schema"
)

// MessageDigest is the SHA-256 of a message.
type MessageDigest = [sha256.Size]byte

// Omission tells the applier to omit the first Update or Delete message with a certain digest in a transaction.
type Omission struct {
	XID    pg.XID
	EndLSN pg.LSN // the end of the transaction's commit; release 0.3 stored a later LSN
	// Replacement is the Insert message that takes the place of an Update, and nil for a Delete.
	Replacement []byte
	// CopyRequest, unless nil, is the CopyRequired message that supplies the row if a failover erases the transaction.
	CopyRequest []byte
	// These identify the missing row. KeyColumns is nil if the key has a type that is not built in.
	Table                 schema.TableName
	KeyColumns, KeyValues []string
}

// Omissions holds omissions by the digests of their messages.
type Omissions map[MessageDigest]Omission

// AddOmissions stores omissions.
func (id ID) AddOmissions(ctx context.Context, conn *pgx.Conn, omissions Omissions) error {
	batch := &pgx.Batch{}
	for digest, omission := range omissions {
		batch.Queue("INSERT INTO pgfanout.omitted_deletes VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9, $10) "+
			"ON CONFLICT (subscription_id, xid, digest) DO UPDATE SET end_lsn = $4, replacement = $5, copy_request = $6",
			id, omission.XID, digest[:], int64(omission.EndLSN), omission.Replacement, omission.CopyRequest,
			omission.Table.Namespace, omission.Table.Name, omission.KeyColumns, omission.KeyValues)
	}
	return conn.SendBatch(ctx, batch).Close()
}

// LoadOmissions deletes the omissions that position has passed, and returns the others whose rows are still absent.
func (s *Store) LoadOmissions(ctx context.Context, position pg.LSN) (Omissions, error) {
	rows, _ := s.Conn.Query(ctx, `WITH passed AS (DELETE FROM pgfanout.omitted_deletes WHERE subscription_id = $1 AND end_lsn <= $2)
		SELECT xid, digest, end_lsn, replacement, copy_request, coalesce(namespace, ''), coalesce(table_name, ''), key_columns, key_values
		FROM pgfanout.omitted_deletes WHERE subscription_id = $1 AND end_lsn > $2 ORDER BY end_lsn`, s.ID, int64(position))
	omissions := Omissions{}
	var omission Omission
	var digest []byte
	fields := []any{
		&omission.XID, &digest, &omission.EndLSN, &omission.Replacement, &omission.CopyRequest,
		&omission.Table.Namespace, &omission.Table.Name, &omission.KeyColumns, &omission.KeyValues,
	}
	_, err := pgx.ForEachRow(rows, fields, func() error {
		var key MessageDigest
		copy(key[:], digest)
		omissions[key] = omission
		return nil
	})
	if err != nil {
		return nil, err
	}
	return omissions, s.discardObsolete(ctx, omissions)
}

// maxKeyLookupCount limits the rows that one query of discardRestored looks for.
const maxKeyLookupCount = 500

// discardObsolete deletes the omissions whose rows an operator has restored.
func (s *Store) discardObsolete(ctx context.Context, omissions Omissions) error {
	digestsByTable := map[schema.TableName][]MessageDigest{}
	for digest, omission := range omissions {
		if len(omission.KeyColumns) > 0 {
			digestsByTable[omission.Table] = append(digestsByTable[omission.Table], digest)
		}
	}
	for name, digests := range digestsByTable {
		table, err := target.LoadOwner(ctx, s.Conn, name)
		for chunk := range slices.Chunk(digests, maxKeyLookupCount) {
			if table != nil && err == nil {
				err = discardRestored(ctx, s.Conn, table, omissions, chunk)
			}
		}
		// A table may be altered, or locked by a prepared transaction whose verdict needs this session.
		if err != nil && (s.Conn.IsClosed() || ctx.Err() != nil) {
			return err
		}
	}
	return nil
}

// discardRestored deletes from omissions those of digests whose rows table has.
func discardRestored(ctx context.Context, conn *pgx.Conn, table *target.Table, omissions Omissions, digests []MessageDigest) error {
	var conditions []string
	for _, digest := range digests {
		var terms []string
		for index, column := range omissions[digest].KeyColumns {
			terms = append(terms, pg.QuoteIdentifier(column)+" OPERATOR(pg_catalog.=) "+pg.QuoteLiteral(omissions[digest].KeyValues[index]))
		}
		conditions = append(conditions, strings.Join(terms, " AND "))
	}
	var hasRows bool
	query := "SELECT " + table.ConfineCondition("EXISTS (SELECT FROM "+table.GetSQLName()+" WHERE "+strings.Join(conditions, " OR ")+")")
	err := sqlconn.RunInTransaction(ctx, conn, "SET LOCAL lock_timeout = '2s'", func() error {
		return conn.QueryRow(ctx, query, pgx.QueryExecModeExec).Scan(&hasRows)
	})
	if err != nil || !hasRows {
		return err
	}
	if len(digests) == 1 {
		delete(omissions, digests[0])
		return nil
	}
	if err := discardRestored(ctx, conn, table, omissions, digests[:len(digests)/2]); err != nil {
		return err
	}
	return discardRestored(ctx, conn, table, omissions, digests[len(digests)/2:])
}
