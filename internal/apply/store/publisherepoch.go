package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/protocol"
)

// ReadFollowedEpoch returns the argument of the last RecordFollowedEpoch, or zero.
func (s *Store) ReadFollowedEpoch(ctx context.Context) (followed protocol.FollowedEpoch, err error) {
	err = s.Conn.QueryRow(ctx, "SELECT system_id, epoch FROM pgfanout.publisher_epochs WHERE subscription_id = $1", s.ID).Scan((*uint64)(&followed.SystemID), &followed.Epoch)
	if errors.Is(err, pgx.ErrNoRows) {
		err = nil
	}
	return followed, err
}

// RecordFollowedEpoch must precede the first write from a stream of that epoch.
func (s *Store) RecordFollowedEpoch(ctx context.Context, followed protocol.FollowedEpoch) error {
	_, err := s.Conn.Exec(ctx, "INSERT INTO pgfanout.publisher_epochs VALUES ($1, $2, $3) ON CONFLICT (subscription_id) DO UPDATE SET system_id = $2, epoch = $3",
		s.ID, fmt.Sprint(followed.SystemID), followed.Epoch)
	return err
}
