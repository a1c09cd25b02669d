package slots

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher"
	"pgfanout/internal/publisher/slot"
	"pgfanout/internal/relay/pgoutput/changestream"
	"pgfanout/internal/relay/pgoutput/wire"
	"pgfanout/internal/relay/prepares"
)

// Stream records the progress of one stream. Its methods, other than EnterTimeline and SetPrepareRefused, are safe for concurrent use.
type Stream struct {
	// StartLSN is the higher of the requested and the confirmed position.
	StartLSN pg.LSN

	lease  *Lease
	record *streamRecord // guarded by the manager's mutex, as are the fields below
	// progress describes the messages that the client may have received.
	progress changestream.Progress
	// pendingRestart is the oldest restart point that the client has not confirmed. It does not move while the client lags.
	pendingRestart changestream.RestartPoint
}

// StartRequest describes a START_REPLICATION command.
type StartRequest struct {
	LSN          pg.LSN
	IsTwoPhase   bool
	OmitsOrigins bool
	// Log ends below LSN only if the publisher's WAL did so after the command had arrived. It may end below the confirmed position.
	// If the stream is the first that omits origins, Log has all that the earlier ones have sent.
	Log *changelog.Log
}

// StartStream admits a client's position, or marks the slot as lost if that position is not part of the publisher's history.
func (l *Lease) StartStream(ctx context.Context, request StartRequest) (*Stream, error) {
	m := l.manager
	if err := m.checkSentAnchor(ctx, l.name, request.Log); err != nil {
		return nil, err
	}
	s := &Stream{lease: l}
	err := l.updateRow(ctx, func(current slot.Slot) (slot.Slot, error) {
		history, err := m.getHistory(request.Log)
		if err = cmp.Or(err, l.checkHolder(current)); err != nil {
			return current, err
		}
		current = l.addProgress(current)
		s.StartLSN = max(request.LSN, current.ConfirmedLSN)
		state := &current.Consumer
		// Some clients request one byte more than a position that they have received, and records are aligned.
		const alignmentMask = 7
		if !history.Contains(pg.Position{Timeline: state.Timeline, LSN: s.StartLSN &^ alignmentMask}) || request.LSN&^alignmentMask > request.Log.GetEnd().LSN {
			return current.MarkLost(fmt.Sprintf("the client requested LSN %s of timeline %d, which is not part of the publisher's history", s.StartLSN, state.Timeline), s.StartLSN), nil
		}
		state.Timeline = history.GetTimeline()
		if state.IsTwoPhase = state.IsTwoPhase || request.IsTwoPhase; state.IsTwoPhase && state.TwoPhaseLSN == 0 {
			state.TwoPhaseLSN = s.StartLSN
		}
		if state.IsTwoPhase {
			state.Origins = state.Origins.AddStream(s.StartLSN, request.Log.GetEnd().LSN, current.RestartLSN, request.OmitsOrigins)
		}
		return current, nil
	})
	if err == nil {
		err = l.checkHolder(l.slot)
	}
	if err != nil {
		return nil, err
	}
	s.progress.SentLSN = s.StartLSN
	s.record = &streamRecord{log: request.Log, report: protocol.Report{
		Subscription: l.name, Generation: protocol.Generation(l.slot.Generation), State: protocol.StateStreaming,
		SessionID: protocol.SessionID(l.holder.LeaseID), ConfirmedLSN: l.slot.ConfirmedLSN, AppliedLSN: l.slot.ConfirmedLSN,
	}}
	m.store.AdmitSession(l.name, s.record.report.SessionID, request.Log)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if earlier := m.streams[l.name]; earlier != nil && earlier.report.Generation == s.record.report.Generation {
		s.record.anchor, s.record.sentAt = earlier.anchor, earlier.sentAt
	}
	m.streams[l.name] = s.record
	m.store.RecordReport(s.record.report)
	return s, nil
}

// getHistory returns the timelines of log, if that is current. Call it after reading a slot's row, which may come from a successor of the log's primary.
func (m *Manager) getHistory(log *changelog.Log) (publisher.History, error) {
	history := m.relay.GetHistory()
	current, err := m.relay.GetCurrentLog()
	if err == nil && (current != log || history.GetTimeline() != m.relay.GetHistory().GetTimeline()) {
		err = changelog.ErrClosed
	}
	return history, err
}

// Advance durably confirms lsn, which log has reached. It refuses a position beyond the slot's timeline, because that may be an erased one.
func (l *Lease) Advance(ctx context.Context, log *changelog.Log, lsn pg.LSN) (err error) {
	var restartLSN pg.LSN
	if err = l.manager.checkSentAnchor(ctx, l.name, log); err == nil && lsn > log.GetFloor() {
		restartLSN, err = prepares.FindOldestUnresolvedLSN(ctx, log, lsn)
	}
	if err != nil {
		return err
	}
	return l.updateRow(ctx, func(current slot.Slot) (slot.Slot, error) {
		history, err := l.manager.getHistory(log)
		if err = cmp.Or(err, l.checkHolder(current)); err != nil {
			return current, err
		}
		switch current = l.addProgress(current); {
		case lsn < current.ConfirmedLSN:
			return current, wire.NewError(wire.CodeNotInRequiredState, "cannot advance replication slot to %s, minimum is %s", lsn, current.ConfirmedLSN)
		case !history.Contains(pg.Position{Timeline: current.Consumer.Timeline, LSN: lsn}):
			err := wire.NewError(wire.CodeNotInRequiredState, "cannot advance replication slot to %s, which is beyond the end of the slot's timeline %d", lsn, current.Consumer.Timeline)
			err.Hint = "If that LSN is from after the failover, first start a stream of the slot at 0/0. Otherwise the failover has erased it, so drop the slot."
			return current, err
		}
		return current.Advance(current.Generation, restartLSN, pg.Position{LSN: lsn})
	})
}

// addProgress returns the slot with the positions that the lease's latest stream has confirmed.
func (l *Lease) addProgress(current slot.Slot) slot.Slot {
	// The store omits the positions if the log has been opened again, because they may be of an erased history.
	if report := l.manager.store.GetReport(l.name); report.SessionID == protocol.SessionID(l.holder.LeaseID) {
		current, _ = current.Advance(int64(report.Generation), report.RestartLSN, pg.Position{LSN: report.ConfirmedLSN}) // a refused report changes nothing
	}
	return current
}

// EnterTimeline durably records that the stream continues on a later timeline.
func (s *Stream) EnterTimeline(ctx context.Context, timeline pg.TimelineID) error {
	return s.lease.changeSlot(ctx, func(current *slot.Slot) { current.Consumer.Timeline = timeline })
}

// SetPrepareRefused durably adds a PREPARE to slot.ConsumerState.RefusedPrepareLSNs, or removes it.
func (s *Stream) SetPrepareRefused(ctx context.Context, prepareLSN pg.LSN, isRefused bool) error {
	return s.lease.changeSlot(ctx, func(current *slot.Slot) {
		// The client has confirmed the verdict of each PREPARE below RestartLSN.
		lsns := slices.DeleteFunc(slices.Clone(current.Consumer.RefusedPrepareLSNs), func(lsn pg.LSN) bool { return lsn == prepareLSN || lsn < current.RestartLSN })
		if isRefused {
			lsns = append(lsns, prepareLSN)
		}
		current.Consumer.RefusedPrepareLSNs = lsns
	})
}

// RecordProgress precedes the transmission of the messages that progress describes.
func (s *Stream) RecordProgress(progress changestream.Progress) {
	s.lease.manager.mutex.Lock()
	defer s.lease.manager.mutex.Unlock()
	if progress.Anchor.LSN > s.record.anchor.LSN {
		s.record.anchor, s.record.sentAt = progress.Anchor, time.Now()
	}
	s.progress, s.record.report.TransactionCount = progress, progress.TransactionCount
	s.advanceRestartLSN()
}

// Confirm takes a client's positions. A client cannot confirm a transaction of which it lacks a part.
func (s *Stream) Confirm(flushedLSN, appliedLSN pg.LSN) {
	s.lease.manager.mutex.Lock()
	defer s.lease.manager.mutex.Unlock()
	report := &s.record.report
	report.ConfirmedLSN = max(report.ConfirmedLSN, min(flushedLSN, s.progress.SentLSN))
	report.AppliedLSN = max(report.AppliedLSN, report.ConfirmedLSN, min(appliedLSN, s.progress.SentLSN))
	s.advanceRestartLSN()
}

func (s *Stream) advanceRestartLSN() {
	report := &s.record.report
	for _, point := range [...]changestream.RestartPoint{s.pendingRestart, s.progress.Restart} {
		if point.ConfirmedLSN <= report.ConfirmedLSN {
			report.RestartLSN = max(report.RestartLSN, point.RestartLSN)
			s.pendingRestart = s.progress.Restart
		}
	}
}

// Finish ends the stream. Unless cause is nil, the slot's status shows it until a stream starts or the slot passes cause.LSN.
func (s *Stream) Finish(cause *failure.Error) {
	m := s.lease.manager
	m.mutex.Lock()
	defer m.mutex.Unlock()
	report := &s.record.report
	if report.State = protocol.StateDisconnected; cause != nil {
		report.State, report.Error, report.ErrorLSN, report.Failure = protocol.StateBlocked, cause.Error(), cause.LSN, cause
	}
	m.store.RecordReport(*report)
}

// MarkLost durably marks the slot as lost, and returns the error for the client.
func (l *Lease) MarkLost(ctx context.Context, reason string, lsn pg.LSN) error {
	if err := l.changeSlot(ctx, func(current *slot.Slot) { *current = current.MarkLost(reason, lsn) }); err != nil {
		return err
	}
	return newLostError(l.slot)
}
