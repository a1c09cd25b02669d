package store

import (
	"context"
	"crypto/sha256"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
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
}

// Omissions holds omissions by the digests of their messages.
type Omissions map[MessageDigest]Omission

// AddOmissions stores omissions.
func (id ID) AddOmissions(ctx context.Context, conn *pgx.Conn, omissions Omissions) error {
	batch := &pgx.Batch{}
	for digest, omission := range omissions {
		batch.Queue("INSERT INTO pgfanout.omitted_deletes VALUES ($1, $2, $3, $4, $5, $6) "+
			"ON CONFLICT (subscription_id, xid, digest) DO UPDATE SET end_lsn = $4, replacement = $5, copy_request = $6",
			id, omission.XID, digest[:], int64(omission.EndLSN), omission.Replacement, omission.CopyRequest)
	}
	return conn.SendBatch(ctx, batch).Close()
}

// LoadOmissions deletes the omissions that position has passed, and returns the others.
func (s *Store) LoadOmissions(ctx context.Context, position pg.LSN) (Omissions, error) {
	rows, _ := s.Conn.Query(ctx, `WITH passed AS (DELETE FROM pgfanout.omitted_deletes WHERE subscription_id = $1 AND end_lsn <= $2)
		SELECT xid, digest, end_lsn, replacement, copy_request FROM pgfanout.omitted_deletes WHERE subscription_id = $1 AND end_lsn > $2 ORDER BY end_lsn`, s.ID, int64(position))
	omissions := Omissions{}
	var omission Omission
	var digest []byte
	_, err := pgx.ForEachRow(rows, []any{&omission.XID, &digest, &omission.EndLSN, &omission.Replacement, &omission.CopyRequest}, func() error {
		var key MessageDigest
		copy(key[:], digest)
		omissions[key] = omission
		return nil
	})
	return omissions, err
}
