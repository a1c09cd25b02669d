package store

import (
	"context"

	"pgfanout/internal/base/pg"
)

// ReadLastCopyLSN returns the position of the last copy that has committed, or 0.
func (s *Store) ReadLastCopyLSN(ctx context.Context) (pg.LSN, error) {
	var lsn int64
	err := s.Conn.QueryRow(ctx, `SELECT coalesce((SELECT (lsn - '0/0')::int8 FROM pgfanout.copies WHERE subscription_id = $1
		ORDER BY installed_at DESC LIMIT 1), 0)`, s.ID).Scan(&lsn)
	return pg.LSN(lsn), err
}
