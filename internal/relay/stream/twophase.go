package stream

import (
	"context"
	"errors"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
)

// newStateVisitor returns a visitor that reads the log only if the slice may have changed since the PREPARE.
func (s *Sender) newStateVisitor(ctx context.Context) publication.StateVisitor {
	return func(prepareLSN, stableLSN pg.LSN, visit func(*schema.State)) (isComplete bool, err error) {
		if stableLSN = max(stableLSN, s.Position); prepareLSN < stableLSN {
			err = s.visitStates(ctx, prepareLSN, stableLSN, visit)
		}
		if errors.Is(err, changelog.ErrBelowFloor) {
			return false, nil
		}
		return true, err
	}
}

// visitStates visits the state at startLSN, and each up to endLSN for which publication.MayAffectOtherTables holds.
func (s *Sender) visitStates(ctx context.Context, startLSN, endLSN pg.LSN, visit func(*schema.State)) error {
	return s.visitSelectedStates(ctx, startLSN, endLSN, visit, func(previous *schema.State, change *schema.Change) bool {
		return publication.MayAffectOtherTables(previous, change, s.Publications)
	})
}

func (s *Sender) visitSelectedStates(ctx context.Context, startLSN, endLSN pg.LSN, visit func(*schema.State), isSelected func(*schema.State, *schema.Change) bool) error {
	source, err := OpenCursor(ctx, s.getInternalSource(true), startLSN)
	if err != nil {
		return err
	}
	defer source.Close()
	state := s.ViewState(source.Reader.GetState())
	visit(state)
	visitMessage := func(message entry.Message) error {
		if message.GetKind() != entry.MessageSchema {
			return nil
		}
		change, err := entry.ParseSharedSchema(message)
		if err != nil {
			return err
		}
		previous := state
		if state = state.Apply(change); isSelected(previous, change) {
			visit(state)
		}
		return nil
	}
	return source.ReadUntil(ctx, endLSN, func(messages []byte) error { return entry.ForEachMessage(messages, visitMessage) })
}

// twoPhaseEditor edits the output of a filter in place. It removes the empty verdicts of transactions that the
// subscriber has not received, which would otherwise tie it to a part of the history that is outside its slice. It
// sets entry.Header.IsResolved unless the verdict is in the same buffer, where deferring the PREPARE gains nothing.
type twoPhaseEditor struct {
	isResolved func(prepareLSN pg.LSN) bool
	// marksAllResolved also marks a PREPARE whose verdict is in the same buffer.
	marksAllResolved bool
	isAwaited        map[pg.LSN]bool          // by prepare LSN
	unmarkedBegins   map[pg.LSN]entry.Message // of the Prepare entries in the current buffer
	heldBegin        []byte                   // of a verdict that is not awaited, if the last buffer ended with it
}

func (s *Sender) newTwoPhaseHandler(next MessageHandler) MessageHandler {
	editor := &twoPhaseEditor{
		isResolved: s.Log.HasVerdict, marksAllResolved: s.MarksAllResolved, isAwaited: map[pg.LSN]bool{}, unmarkedBegins: map[pg.LSN]entry.Message{},
	}
	for _, lsn := range s.PreparedLSNs {
		editor.isAwaited[lsn] = true
	}
	for _, lsn := range s.PreparesToResend { // the filter may omit them
		delete(editor.isAwaited, lsn)
	}
	return func(messages []byte) error {
		messages, err := editor.editMessages(messages)
		if err != nil || len(messages) == 0 {
			return err
		}
		return next(messages)
	}
}

func (e *twoPhaseEditor) editMessages(messages []byte) ([]byte, error) {
	if e.heldBegin != nil {
		messages = append(e.heldBegin, messages...)
		e.heldBegin = nil
	}
	output := messages[:0]
	for len(messages) > 0 {
		message, rest, err := entry.CutMessage(messages)
		if err != nil {
			return nil, err
		}
		messages = rest
		start := len(output)
		output = append(output, message...)
		message = output[start:]
		if message.GetKind() != entry.MessageBegin {
			continue
		}
		isNeeded, err := e.observeBegin(message)
		switch {
		case err != nil:
			return nil, err
		case isNeeded:
		case len(messages) == 0:
			e.heldBegin = slices.Clone(message)
			output = output[:start]
		case entry.Message(messages).GetKind() == entry.MessageEnd:
			messages = messages[entry.MessageHeaderSize:]
			output = output[:start]
		}
	}
	for lsn, begin := range e.unmarkedBegins {
		if e.isResolved(lsn) {
			entry.MarkResolved(begin)
		}
	}
	clear(e.unmarkedBegins)
	return output, nil
}

// observeBegin reports whether the subscriber needs the entry even if that is empty.
func (e *twoPhaseEditor) observeBegin(begin entry.Message) (isNeeded bool, err error) {
	var header entry.Header
	if err = entry.ParseBegin(begin, &header); err != nil {
		return false, err
	}
	switch header.Kind {
	case entry.Prepare:
		e.isAwaited[header.LSN] = true
		e.unmarkedBegins[header.LSN] = begin
	case entry.CommitPrepared, entry.RollbackPrepared:
		isNeeded = e.isAwaited[header.PrepareLSN]
		delete(e.isAwaited, header.PrepareLSN)
		if !e.marksAllResolved {
			delete(e.unmarkedBegins, header.PrepareLSN)
		}
		return isNeeded, nil
	default:
	}
	return true, nil
}
