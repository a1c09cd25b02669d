package apply

import (
	"context"

	"pgfanout/internal/protocol"
)

// requestStream opens a stream of the current relay, and stores its epoch. The control connection must be idle.
func (s *session) requestStream(request protocol.StreamRequest) (*protocol.Stream, error) {
	request.FollowedEpoch = s.statusTracker.GetFollowedEpoch()
	stream, err := s.awaitAdmission(s.group.Ctx, request)
	if err != nil || stream.Info.FollowedEpoch == request.FollowedEpoch {
		return stream, err
	}
	err = s.control.RunWithTimeout(func(ctx context.Context) error {
		return s.control.Store.RecordFollowedEpoch(ctx, stream.Info.FollowedEpoch)
	})
	if err == nil {
		s.statusTracker.SetFollowedEpoch(stream.Info.FollowedEpoch)
	}
	return stream, err
}
