package order

import (
	"slices"

	"pgfanout/internal/base/pg"
)

// GetContinuationRequest returns the request for a stream that replaces the one whose failure has ended Run. That
// stream starts at the position of GetState, which is applied. isPossible is false if the session must end, because
// the failure has left a part of an entry or of the PREPAREs to resend.
func (s *Sequencer) GetContinuationRequest() (request Request, isPossible bool) {
	isIncomplete := func(t *transaction) bool { return t.recorded == released || t.isCoalesced }
	if s.isAborted || !s.hasSeenNewEntry || s.settings.IsPaused() || len(s.table.listLSNs(isIncomplete)) > 0 {
		return Request{}, false
	}
	request = s.GetRequest()
	request.AwaitedLSNs = append(request.AwaitedLSNs, s.table.listLSNs((*transaction).isDeferred)...)
	request.ContendedLSNs = s.listAssumedResolved()
	return request, true
}

// listAssumedResolved returns the transactions that the session leaves unprepared because a relay had their verdicts.
func (s *Sequencer) listAssumedResolved() []pg.LSN {
	return append(s.table.listLSNs((*transaction).isDeferred), s.resolvedLSNs...)
}

// AcceptContinuation must precede a further Run. resolvedLSNs is the new relay's Session.ResolvedLSNs. It returns
// a Restart if that relay lacks a verdict, since a failover may have left the transaction in doubt.
func (s *Sequencer) AcceptContinuation(resolvedLSNs []pg.LSN) error {
	if !slices.Equal(resolvedLSNs, s.listAssumedResolved()) {
		return NewRestart("the next relay lacks a verdict that the previous relay had")
	}
	s.session.ResolvedLSNs = resolvedLSNs
	return nil
}
