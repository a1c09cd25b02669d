package relay

import (
	"context"

	"pgfanout/internal/base/largerow"
	"pgfanout/internal/protocol"
)

// largeRowSpooler lets a stream filter a large row within the relay's memory budget. The result waits
// in a file, so a slow subscriber holds no memory and delays no other.
type largeRowSpooler struct {
	output      *protocol.Sender
	directory   string
	reservation largerow.Reservation
}

// beginRow is a stream.LargeRowHook.
func (s *largeRowSpooler) beginRow(ctx context.Context, size int) (end func() error, err error) {
	if s.reservation.IsPaused() { // by an enclosing cursor of the same stream
		return func() error { return nil }, nil
	}
	if err := s.reservation.Acquire(ctx, size); err != nil {
		return nil, err
	}
	if err := s.output.StartSpooling(s.directory); err != nil {
		s.reservation.Release()
		return nil, err
	}
	return s.endRow, nil
}

func (s *largeRowSpooler) endRow() error {
	s.reservation.Release()
	return s.output.FinishSpooling()
}
