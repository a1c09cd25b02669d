package order

import (
	"encoding/binary"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// modelLog is a change log that has the entries from floorLSN up to but excluding endLSN.
type modelLog struct {
	entries          []*streamEntry
	floorLSN, endLSN pg.LSN
	// maxErasedLSN is the highest endLSN that a failover has lowered. The publisher then writes the same entries again.
	maxErasedLSN pg.LSN
}

func (l *modelLog) getEntry(lsn pg.LSN) *streamEntry { return l.entries[lsn-1] }

// listEntries returns the entries between two positions.
func (l *modelLog) listEntries(startLSN, endLSN pg.LSN) []*streamEntry {
	return l.entries[startLSN-1 : endLSN-1]
}

func (l *modelLog) getFinalLSN() pg.LSN { return pg.LSN(len(l.entries) + 1) }

func (l *modelLog) appendEntries(count int) { l.endLSN = min(l.endLSN+pg.LSN(count), l.getFinalLSN()) }

func (l *modelLog) hasVerdict(prepareLSN pg.LSN) bool {
	verdictLSN := l.getEntry(prepareLSN).verdictLSN
	return verdictLSN != 0 && verdictLSN < l.endLSN
}

func (l *modelLog) selectResolved(prepareLSNs []pg.LSN) []pg.LSN {
	return slices.DeleteFunc(prepareLSNs, func(lsn pg.LSN) bool { return !l.hasVerdict(lsn) })
}

// listPending returns the transactions that the publisher has prepared at a position.
func (l *modelLog) listPending(lsn pg.LSN) (pending []*streamEntry) {
	for _, prepare := range l.listEntries(1, lsn) {
		if prepare.Kind == entry.Prepare && (prepare.verdictLSN == 0 || prepare.verdictLSN >= lsn) {
			pending = append(pending, prepare)
		}
	}
	return pending
}

// modelStream is a relay's stream. The body of each of its changes is the LSN of a streamEntry.
type modelStream struct {
	*simulation
	request   Request
	isHeld    bool
	position  pg.LSN
	isAwaited map[pg.LSN]bool

	buffer []byte
	unread [][]byte
}

func (s *simulation) openStream(state *State, request Request) (*modelStream, error) {
	stream := &modelStream{simulation: s, request: request, isHeld: state.IsPaused(), position: state.Position.LSN, isAwaited: map[pg.LSN]bool{}}
	if oldestLSN := slices.Min(append(request.ResentLSNs, stream.position)); oldestLSN < s.log.floorLSN {
		return nil, newViolation("P5", "entry %d is requested, but restart_lsn is %d", oldestLSN, s.log.floorLSN)
	}
	for _, lsn := range request.AwaitedLSNs {
		stream.isAwaited[lsn] = true
	}
	for _, lsn := range request.ResentLSNs {
		if !stream.isHeld {
			stream.appendEntry(s.log.getEntry(lsn))
		}
	}
	return stream, nil
}

func (s *modelStream) ReadMessage() (entry.Message, error) {
	if last := len(s.unread) - 1; last >= 0 {
		message, rest, err := entry.CutMessage(s.unread[last])
		s.unread = s.unread[:last]
		s.UnreadMessages(rest)
		return message, err
	}
	if err := s.runConcurrently(); err != nil {
		return nil, err
	}
	// A buffer can end before any message.
	if s.sequencer.GetOpenBatch() != HasNothing && s.random.Float64() < s.submitShare {
		if err := s.sequencer.SubmitBatch(); err != nil {
			return nil, err
		}
	}
	if s.takeFault(300) {
		return nil, errRelayLost
	}
	for len(s.buffer) == 0 {
		if err := s.receiveBuffer(); err != nil {
			return nil, err
		}
	}
	message, rest, err := entry.CutMessage(s.buffer)
	s.buffer = rest
	return message, err
}

func (s *modelStream) UnreadMessages(messages []byte) {
	if len(messages) > 0 {
		s.unread = append(s.unread, messages)
	}
}

func (s *modelStream) PeekMessages() []byte { return s.buffer }

func (s *modelStream) PeekLaterBuffers() [][]byte { return nil }

func (s *modelStream) receiveBuffer() error {
	if s.position == s.log.endLSN {
		s.log.appendEntries(1 + s.random.IntN(s.maxLag))
	}
	switch {
	case s.isHeld && s.position == 0:
		return NewRestart("simulated")
	case s.isHeld:
		s.buffer = entry.AppendEnd(entry.AppendBegin(nil, &entry.Header{Kind: entry.Copy, Timeline: 1, LSN: s.log.endLSN, EndLSN: s.log.endLSN}))
		s.position = 0
	case s.position == s.log.getFinalLSN():
		return errEndOfStream
	case s.position > 1 && s.log.getEntry(s.position-1).Kind == entry.Commit && s.takeFault(50):
		s.hasSentDuplicate = true
		s.appendEntry(s.log.getEntry(s.position - 1))
	default:
		for count := 1 + s.random.IntN(8); count > 0 && s.position < s.log.endLSN; count-- {
			s.appendEntry(s.log.getEntry(s.position))
			s.position++
		}
	}
	return nil
}

func (s *modelStream) appendEntry(next *streamEntry) {
	header := next.Header
	hasDDL := next.ddlLocks != 0 || next.requiresCopy
	switch {
	case header.Kind == entry.Prepare:
		s.isAwaited[header.LSN] = true
		header.IsResolved = s.log.hasVerdict(header.LSN) && s.random.Float64() < s.deferralShare
	case header.Kind == entry.Heartbeat, header.IsVerdict() && !s.isAwaited[header.PrepareLSN]:
		header = entry.Header{Kind: entry.Heartbeat, Timeline: 1, LSN: header.EndLSN, EndLSN: header.EndLSN}
	case header.Kind == entry.CommitPrepared:
		hasDDL = s.log.getEntry(header.PrepareLSN).ddlLocks != 0
	}
	s.buffer = entry.AppendBegin(s.buffer, &header)
	if hasDDL {
		s.appendChange(entry.MessageSchemaChange, next.LSN)
	}
	if header.Kind == entry.Commit || header.Kind == entry.Prepare {
		s.appendChange(entry.MessageInsert, next.LSN)
	}
	s.buffer = entry.AppendEnd(s.buffer)
}

func (s *modelStream) appendChange(kind entry.MessageKind, lsn pg.LSN) {
	s.buffer = entry.FinishMessage(binary.LittleEndian.AppendUint64(entry.StartMessage(s.buffer, kind), uint64(lsn)), len(s.buffer))
}

func (s *modelStream) parseChange(message entry.Message) *streamEntry {
	return s.log.getEntry(pg.LSN(binary.LittleEndian.Uint64(message.GetBody())))
}

// listUnresolved returns the prepared transactions of a Copy entry that starts at the subscriber's position.
func (s *modelStream) listUnresolved(endLSN pg.LSN) (unresolved []entry.UnresolvedPrepare) {
	for _, pending := range s.log.listPending(endLSN) {
		prepare := entry.UnresolvedPrepare{LSN: pending.LSN}
		switch {
		case s.subscriber.isSkipped[pending.LSN] && !slices.Contains(s.request.ResentLSNs, pending.LSN):
		case pending.LSN >= s.subscriber.position || slices.Contains(s.request.ResentLSNs, pending.LSN):
			prepare.Effect = entry.PrepareChanged
		default:
			prepare.Effect = entry.PrepareEffect(s.random.IntN(3))
		}
		unresolved = append(unresolved, prepare)
	}
	return unresolved
}
