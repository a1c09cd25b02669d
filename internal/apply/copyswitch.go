package apply

import (
	"context"
	"errors"

	"pgfanout/internal/apply/direct"
	"pgfanout/internal/protocol"
)

// The Copy entry needs a stream whose request names the staged rows. A new session would lengthen the pause of the other tables by its
// recovery and its cold connections, so a copy beside the stream replaces only the stream.

// stageTables ends the session, unless applyStreams can switch to the Copy entry.
func (s *session) stageTables(loader *direct.StagingLoader) error {
	err := loader.StageTables(&s.copy)
	if !errors.Is(err, direct.ErrStaged) || !s.copy.Staged.IsPreinstalled() {
		return err
	}
	s.markStaged()
	return nil
}

// requestCopyEntry follows the failure of the stream that markStaged has closed. It returns direct.ErrStaged if the session must end.
func (s *session) requestCopyEntry(hasOmissions bool) (*protocol.Stream, error) {
	s.hasRelayFailed.Store(false)
	prepares, isPossible := s.sequencer.GetContinuationRequest()
	if !isPossible || hasOmissions {
		return nil, direct.ErrStaged
	}
	s.statusTracker.RenewSessionID()
	defer s.statusTracker.Startup.FinishSteps()
	request := newStreamRequest(s.subscription, s.sequencer.GetState(), prepares, s.statusTracker.GetSessionID())
	request.Staged, request.SeparateLeaves = s.copy.Staged.Staged, s.editorAttempts.SeparateLeaves
	err := s.control.RunWithTimeout(func(ctx context.Context) (err error) {
		request.TablePositions, err = s.control.LoadTablePositions(ctx, s.sequencer)
		return err
	})
	if err != nil {
		return nil, err
	}
	stream, err := s.requestStream(request)
	if err != nil || stream.Info.Anchor.LSN != 0 || s.sequencer.AcceptContinuation(stream.Info.ResolvedLSNs) != nil {
		return nil, direct.ErrStaged // the next session handles or reports the cause
	}
	s.attempt = s.copy
	return stream, nil
}
