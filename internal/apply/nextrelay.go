package apply

import (
	"context"
	"slices"
	"time"

	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/protocol"
	"pgfanout/internal/protocol/credential"
)

// nextRelayTimeout limits the status request to the next relay, during which the stream is not read.
const nextRelayTimeout = 500 * time.Millisecond

// isNextRelayAhead reports whether switchRelay would find changes that the subscriber lacks. It is false
// during a copy, whose interruption costs more than waiting.
func (a *applier) isNextRelayAhead(ctx context.Context) bool {
	relays := a.config.Relays
	if len(relays) < 2 || a.statusTracker.IsCopying() {
		return false
	}
	client, err := a.clients.GetClient(a.config, &relays[(a.relayIndex+1)%len(relays)])
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, nextRelayTimeout)
	defer cancel()
	status, err := client.GetStatus(ctx)
	applied, _ := a.statusTracker.GetApplied()
	return err == nil && status.Relay.Epoch >= a.statusTracker.GetFollowedEpoch().Epoch && status.Relay.FloorLSN <= applied.LSN && applied.LSN < status.Relay.EndLSN
}

func (a *applier) connectRelay() error {
	relay := &a.config.Relays[a.relayIndex%len(a.config.Relays)]
	client, err := protocol.NewClient(a.config, relay, credential.Identity{Role: credential.RoleSubscription, Name: a.subscription.Name})
	if err == nil {
		a.relay.SetClient(client)
	}
	return err
}

// switchRelay moves to the next relay. It rereads the file, in which relays come and go.
func (a *applier) switchRelay() {
	if cfg, err := a.config.Reload(); err == nil {
		a.config = cfg
	}
	a.relayIndex++
	if err := a.connectRelay(); err != nil {
		a.logger.Error("cannot use the next relay", "error", err)
	}
}

// continueStream replaces the stream that has failed with cause by one of the next relay, which checks the position as
// it does for a new session. The subscriber's connections, their plans and the keys of the prepared transactions
// remain. An error ends the session.
func (s *session) continueStream(cause error) (*protocol.Stream, error) {
	start := time.Now()
	state := s.sequencer.GetState()
	prepares, isPossible := s.sequencer.GetContinuationRequest()
	// Failures without progress are left to retryPolicy.
	if !isPossible || state.Position.LSN == s.streamStartLSN || state.NeedsCopy() || sessionerror.Classify(cause) != protocol.StateDisconnected {
		return nil, cause
	}
	if reloaded, _ := s.reloadSubscription(); !reloaded.HasPublications(s.subscription.Publications) {
		return nil, order.NewRestart("the configured publications have changed")
	}
	s.statusTracker.RenewSessionID()
	s.switchRelay()
	s.streamStartLSN = state.Position.LSN
	defer s.statusTracker.Startup.FinishSteps()
	stream, err := s.requestStream(newStreamRequest(s.subscription, state, prepares, s.statusTracker.GetSessionID()))
	if err != nil && !protocol.HasCode(err, protocol.CodeRewind) {
		return nil, err
	}
	s.hasRelayFailed.Store(false)
	if err != nil {
		return nil, order.NewRestart("the next relay requests a rewind")
	}
	if !slices.Equal(stream.Info.Switches, state.Switches) {
		return nil, order.NewRestart("the next relay has other publications")
	}
	if err = s.sequencer.AcceptContinuation(stream.Info.ResolvedLSNs); err != nil {
		return nil, err
	}
	s.logger.Warn("replaced a failed stream", "lsn", state.Position.LSN, "duration", time.Since(start), "error", cause)
	return stream, nil
}
