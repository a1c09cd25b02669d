package store

import (
	"context"
	"crypto/sha256"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

// Omission identifies the first Delete message with a given digest in a transaction.
type Omission struct {
	XID    pg.XID
	Digest [sha256.Size]byte
}

// AddOmissions makes the applier omit messages of transactions that commit at or below endLSN.
func (id ID) AddOmissions(ctx context.Context, conn *pgx.Conn, omissions []Omission, endLSN pg.LSN) error {
	batch := &pgx.Batch{}
	for _, omission := range omissions {
		batch.Queue("INSERT INTO pgfanout.omitted_deletes VALUES ($1, $2, $3, $4) ON CONFLICT DO NOTHING", id, omission.XID, omission.Digest[:], int64(endLSN))
	}
	return conn.SendBatch(ctx, batch).Close()
}

// LoadOmissions deletes the omissions that position has passed, and returns the others with their endLSN.
func (s *Store) LoadOmissions(ctx context.Context, position pg.LSN) (map[Omission]pg.LSN, error) {
	rows, _ := s.Conn.Query(ctx, `WITH passed AS (DELETE FROM pgfanout.omitted_deletes WHERE subscription_id = $1 AND end_lsn <= $2)
		SELECT xid, digest, end_lsn FROM pgfanout.omitted_deletes WHERE subscription_id = $1 AND end_lsn > $2`, s.ID, int64(position))
	omissions := map[Omission]pg.LSN{}
	var omission Omission
	var digest []byte
	var endLSN pg.LSN
	_, err := pgx.ForEachRow(rows, []any{&omission.XID, &digest, &endLSN}, func() error {
		copy(omission.Digest[:], digest)
		omissions[omission] = endLSN
		return nil
	})
	return omissions, err
}

// Omissions holds the result of LoadOmissions.
type Omissions = map[Omission]pg.LSN
