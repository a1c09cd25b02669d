package order

import (
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

const (
	// maxBufferedSize bounds the memory of the deferred PREPAREs. One that does not fit is prepared at its position.
	maxBufferedSize = 32 << 20
	// bufferedEntryOverhead estimates the memory of a deferred PREPARE apart from its rows.
	bufferedEntryOverhead = 300
)

// bufferedEntry is a Prepare entry whose verdict the relay already has. It is deferred because a transaction that
// is prepared keeps the subscriber from pruning, which halves its rate (journal/decisions/late-prepare.md).
//
// It is returned to the stream, and then applied like any other:
//   - before its verdict. The publisher has kept its rows locked until then, so no entry in between depends on it.
//   - before an entry that does more than change rows, since it was written under the earlier schema.
//
// A contended transaction is deferred without a bufferedEntry. Its verdict ends the session, and the relay sends it again,
// unless that verdict is a rollback and the transaction is preempted.
type bufferedEntry struct {
	header entry.Header
	rows   []byte
}

func (e *bufferedEntry) getSize() int { return len(e.rows) + bufferedEntryOverhead }

func (s *Sequencer) findBuffered(lsn pg.LSN) *bufferedEntry {
	if t := s.table.byLSN[lsn]; t != nil {
		return t.buffered
	}
	return nil
}

func (s *Sequencer) takeBuffered(lsn pg.LSN) *bufferedEntry {
	t := s.table.byLSN[lsn]
	buffered := t.buffered
	t.buffered = nil
	s.bufferedSize -= buffered.getSize()
	return buffered
}

// takeMessages removes buffered entries and returns their messages, in a form that is not deferred again.
func (s *Sequencer) takeMessages(lsns []pg.LSN) (messages []byte) {
	for _, lsn := range lsns {
		prepare := s.takeBuffered(lsn)
		prepare.header.IsResolved = false
		messages = entry.AppendEnd(append(entry.AppendBegin(messages, &prepare.header), prepare.rows...))
	}
	return messages
}

func isRowChange(message entry.Message) bool {
	kind := message.GetKind()
	return kind == entry.MessageInsert || kind == entry.MessageUpdate || kind == entry.MessageDelete || kind == entry.MessageTruncate
}

// deferPrepare consumes the current Prepare entry if it can be deferred.
func (s *Sequencer) deferPrepare() (isDeferred bool, err error) {
	_, isContended := slices.BinarySearch(s.resolvedLSNs, s.header.LSN)
	isContended = isContended && !slices.Contains(s.memory.lockTableLSNs, s.header.LSN)
	isRolledBack := s.isStopRolledBack()
	if !isRolledBack && (!s.header.IsResolved && !isContended || s.isSkipped() || s.isDue(s.header.LSN)) {
		return false, nil
	}
	t := s.table.getTransaction(s.header.LSN)
	switch {
	case isContended, isRolledBack:
		err = s.discardChanges()
	case t.recorded == released || t.actual != absent || s.settings.NeedsCopy():
		return false, nil
	case s.header.LSN == s.options.StopLSN && !s.options.IsCoalescing: // no commit may pass a stop that has been reported
		return false, nil
	default:
		if t.buffered, err = s.bufferEntry(); t.buffered == nil {
			return false, err
		}
		s.bufferedSize += t.buffered.getSize()
	}
	if err == nil {
		err = s.submitVerdicts()
	}
	if err != nil {
		return false, err
	}
	s.hasChanges = s.hasChanges || t.recorded == released
	if isRolledBack {
		s.table.setRecorded(t, preempted)
		s.hasChanges = true
	} else if !t.isDeferred() {
		s.table.setRecorded(t, deferred)
	}
	s.advancePosition(&s.header)
	return true, nil
}

func (s *Sequencer) discardChanges() error {
	for {
		if message, err := s.session.Stream.ReadMessage(); err != nil || message.GetKind() == entry.MessageEnd {
			return err
		}
	}
}

// bufferEntry returns nil, and consumes nothing, if the current entry is too large or does more than change rows.
func (s *Sequencer) bufferEntry() (*bufferedEntry, error) {
	stream := s.session.Stream
	var rows []byte
	for {
		switch message, err := stream.ReadMessage(); {
		case err != nil:
			return nil, err
		case message.GetKind() == entry.MessageEnd:
			return &bufferedEntry{header: s.header, rows: rows}, nil
		case !isRowChange(message) || s.bufferedSize+len(rows)+len(message) > maxBufferedSize:
			stream.UnreadMessages(message)
			stream.UnreadMessages(rows)
			return nil, nil
		default:
			rows = append(rows, message...)
		}
	}
}

// peekMessage returns the next message without consuming it.
func (s *Sequencer) peekMessage() (entry.Message, error) {
	message, err := s.session.Stream.ReadMessage()
	if err == nil {
		s.session.Stream.UnreadMessages(message)
	}
	return message, err
}

// restoreDuePrepares returns to the stream the buffered entries that must precede the current one, and then the
// current one's Begin message. isRestored is false if there are none.
func (s *Sequencer) restoreDuePrepares(begin entry.Message) (isRestored bool, err error) {
	header := &s.header
	stream := s.session.Stream
	first, err := s.peekMessage()
	if err != nil {
		return false, err
	}
	var lsns []pg.LSN
	switch {
	case !isRowChange(first) && first.GetKind() != entry.MessageEnd:
		lsns = s.table.listLSNs(func(t *transaction) bool { return t.buffered != nil })
	case !header.IsVerdict() || s.findBuffered(header.PrepareLSN) == nil:
		return false, nil
	case s.hasFailedBefore(header) || !s.isBatchable(header.PrepareLSN):
		lsns = []pg.LSN{header.PrepareLSN}
	case !s.options.IsCoalescing:
		lsns = s.appendAdjacentPrepares([]pg.LSN{header.PrepareLSN})
	default:
		s.table.byLSN[header.PrepareLSN].isCoalesced = true
		if prepare := s.takeBuffered(header.PrepareLSN); header.Kind == entry.CommitPrepared {
			header.Kind = entry.Commit
			stream.UnreadMessages(prepare.rows)
		}
		return false, nil
	}
	stream.UnreadMessages(begin)
	stream.UnreadMessages(s.takeMessages(lsns))
	return true, nil
}

// isBatchable reports whether a PREPARE is buffered, and will not be applied alone.
func (s *Sequencer) isBatchable(lsn pg.LSN) bool {
	prepare := s.findBuffered(lsn)
	return prepare != nil && !s.hasFailedBefore(&prepare.header)
}

// appendAdjacentPrepares appends the buffered PREPAREs of the verdicts that directly follow the current one, so
// that those verdicts can share its batch.
func (s *Sequencer) appendAdjacentPrepares(lsns []pg.LSN) []pg.LSN {
	var header entry.Header
	for rest := s.session.Stream.PeekMessages(); len(lsns) < maxVerdictCount && !s.memory.hasSeenContention(); {
		message, next, err := entry.CutMessage(rest)
		rest = next
		switch {
		case err == nil && message.GetKind() == entry.MessageEnd:
		case err != nil || message.GetKind() != entry.MessageBegin || entry.ParseBegin(message, &header) != nil,
			!header.IsVerdict() || !s.isBatchable(header.PrepareLSN):
			return lsns
		default:
			lsns = append(lsns, header.PrepareLSN)
		}
	}
	return lsns
}
