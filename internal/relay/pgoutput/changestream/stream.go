// Package changestream converts the change log to the pgoutput messages of one client.
//
// An entry is sent if its record starts at or above the start position, so a client may resume at the end of its last commit,
// or one byte above that commit's start. A transaction without a published change is omitted, unless it is sent at its PREPARE.
//
// A Prepare entry from TwoPhaseLSN on is sent at once, and so is its verdict, because a client may change its publications between them.
// Only a client that has skipped the entry after an EntryError, or has excluded its origin, receives neither. The rows of any
// other Prepare entry are sent as an ordinary transaction at its COMMIT PREPARED. A verdict whose Prepare entry precedes the
// stream reads that entry from the log, so starting a stream costs nothing, however old the oldest prepared transaction is.
package changestream

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
	"pgfanout/internal/publisher/slot"
	"pgfanout/internal/relay/pgoutput/message"
	"pgfanout/internal/relay/toast"
)

// Options describes a stream.
type Options struct {
	Log          *changelog.Log
	ToastValues  *toast.Values
	Publications []string // in the server encoding
	// MessagePrefixes is config.Consumer.MessagePrefixes in the server encoding, or empty unless the client has requested messages.
	MessagePrefixes []string
	OmitsOrigins    bool // the option origin is none
	Format          message.Format
	StartLSN        pg.LSN
	TwoPhaseLSN     pg.LSN        // 0 without two-phase commit
	Timeline        pg.TimelineID // the latest that the client is known to follow
	// RefusedPrepareLSNs and Origins are those of slot.ConsumerState.
	RefusedPrepareLSNs []pg.LSN
	Origins            slot.OriginHistory
	// SpoolDirectory holds the message of a large row while the client receives it.
	SpoolDirectory string
}

// Progress describes a stream after some of its messages.
type Progress struct {
	// SentLSN is a position below which every transaction has been sent completely.
	SentLSN pg.LSN
	// Anchor identifies the last transaction of which any message has been sent, or is zero.
	Anchor pg.Anchor
	// Restart is that of the last heartbeat, or zero.
	Restart          RestartPoint
	TransactionCount int64
}

// RestartPoint tells that a stream which starts at or above ConfirmedLSN needs no log below RestartLSN.
type RestartPoint struct{ ConfirmedLSN, RestartLSN pg.LSN }

// EntryError reports a transaction that the stream cannot pass.
type EntryError struct {
	Header entry.Header
	Cause  *failure.Error // in the server encoding
}

func (e *EntryError) Error() string {
	return fmt.Sprintf("the transaction at LSN %s cannot be sent: %v", e.Header.LSN, e.Cause)
}

// stream reads the entries in order.
type stream struct {
	Options
	*output
	transaction *transactionWriter
	prepares    prepareTracker

	header entry.Header // of the open entry
	// state follows the committed entries so far, and previous precedes the open entry.
	previous, state *schema.State
	isSending       bool  // the changes of the open entry go to transaction
	missingErr      error // names the publications that state lacks
}

// Run sends the stream until ctx is done or an error occurs.
func Run(ctx context.Context, options Options, client Client) error {
	reader, err := options.Log.NewReader(ctx, options.StartLSN)
	if err != nil {
		return err
	}
	defer reader.Close()
	s := &stream{Options: options, output: newOutput(client, options), prepares: newPrepareTracker()}
	defer s.reservation.Release()
	s.transaction = newTransactionWriter(&s.Options, s.output)
	if err = s.setState(publication.ViewDetached(reader.GetState())); err == nil {
		err = s.readMessages(ctx, reader, func(message entry.Message) error { return s.processMessage(ctx, message) })
	}
	if cause, isFailure := errors.AsType[*failure.Error](err); isFailure {
		s.reservation.Release()
		if s.header.Kind == entry.Prepare {
			if err := client.SetPrepareRefused(s.header.LSN, true); err != nil {
				return err
			}
		}
		return errors.Join(&EntryError{Header: s.header, Cause: cause}, s.flushMessages()) // the client still gets the earlier transactions
	}
	return err
}

// setState warns the client when a publication ceases to exist.
func (s *stream) setState(state *schema.State) error {
	wasComplete := s.missingErr == nil
	s.state, s.missingErr = state, publication.CheckPublications(state, s.Publications)
	if wasComplete && s.missingErr != nil {
		return s.client.SendWarning(fmt.Errorf("at LSN %s, %w, so the stream omits its tables", max(s.header.LSN, s.StartLSN), s.missingErr))
	}
	return nil
}

func (s *stream) processMessage(ctx context.Context, message entry.Message) (err error) {
	switch kind := message.GetKind(); {
	case kind == entry.MessageTable:
		return s.transaction.projector.DefineTable(message)
	case kind == entry.MessageBegin:
		return s.beginEntry(message)
	case kind == entry.MessageEnd:
		return s.endEntry(ctx)
	case kind == entry.MessageSchema:
		return s.applySchema(message)
	case s.isSending:
		return s.transaction.writeMessage(ctx, message)
	case s.header.Kind == entry.Prepare:
		s.prepares.bufferMessage(message)
	case kind == entry.MessageOrigin:
		s.transaction.origin, err = entry.ParseOrigin(message)
	}
	return err
}

func (s *stream) beginEntry(message entry.Message) error {
	header := &s.header
	if err := entry.ParseBegin(message, header); err != nil {
		return err
	}
	if header.Timeline > s.Timeline {
		if err := s.client.EnterTimeline(header.Timeline); err != nil {
			return err
		}
		s.Timeline = header.Timeline
	}
	if header.Kind == entry.Gap && header.LSN >= s.StartLSN {
		return &GapError{LSN: header.LSN}
	}
	s.previous = s.state
	s.transaction.startTransaction(header, s.previous, s.state)
	s.isSending = header.LSN >= s.StartLSN && (header.Kind == entry.Commit || header.Kind == entry.Prepare && s.isSentAtPrepare(header.LSN))
	if header.Kind == entry.Prepare {
		s.prepares.startBuffer()
	}
	return nil
}

// GapError reports that the publisher's WAL lacks changes at LSN, so that no slot can pass it.
type GapError struct{ LSN pg.LSN }

func (e *GapError) Error() string {
	return fmt.Sprintf("the publisher's WAL does not describe the changes at %s", e.LSN)
}

func (s *stream) isSentAtPrepare(prepareLSN pg.LSN) bool {
	return s.TwoPhaseLSN != 0 && prepareLSN >= s.TwoPhaseLSN
}

func (s *stream) applySchema(message entry.Message) error {
	next, err := entry.ApplySchema(s.state, message)
	if err == nil {
		err = s.setState(next)
	}
	if err != nil {
		return err
	}
	projector := s.transaction.projector
	projector.DiscardTables()
	projector.SetStates(s.previous, s.state)
	s.prepares.discardBuffers()
	change, err := entry.ParseSharedSchema(message)
	if err != nil || s.header.LSN < s.StartLSN || s.header.Kind == entry.CommitPrepared && s.isSentAtPrepare(s.header.PrepareLSN) {
		return err
	}
	// A client can have taken its snapshot of such a table while the transaction was open.
	missingRows, isUpgrade := "the transaction wrote before the table was published", s.header.XID == entry.MajorUpgradeXID
	if isUpgrade {
		missingRows = "the upgraded publisher may have written before `upgrade-publisher finish`"
	}
	if index := slices.IndexFunc(change.Discarded, func(oid pg.OID) bool { return (isUpgrade || projector.WasPublished(oid)) && projector.IsPublished(oid) }); index >= 0 {
		return failure.New(failure.CodeCopyRequired, "the change log lacks the rows that %s, so the client must copy the table again", missingRows).
			WithTable(s.state.Relations.Get(change.Discarded[index]).Table.Name)
	}
	return nil
}

func (s *stream) endEntry(ctx context.Context) (err error) {
	header := &s.header
	switch {
	case header.Kind == entry.Heartbeat:
		s.progress.Restart = RestartPoint{ConfirmedLSN: header.EndLSN, RestartLSN: header.EndLSN}
		if header.PrepareLSN != 0 {
			s.progress.Restart.RestartLSN = header.PrepareLSN
		}
	case header.LSN < s.StartLSN:
	case header.Kind == entry.Commit:
		err = s.transaction.finishTransaction()
	case header.Kind == entry.Prepare && s.isSending:
		err = s.finishPrepare()
	case header.Kind == entry.Prepare:
		s.prepares.finishBuffer(header.LSN)
	case header.IsVerdict():
		err = s.sendVerdict(ctx)
	}
	if err == nil && s.missingErr != nil && publication.CheckPublications(s.Log.GetState(), s.Publications) != nil {
		return &MissingPublicationError{Cause: s.missingErr.Error()}
	}
	if err == nil {
		s.progress.SentLSN = max(s.progress.SentLSN, header.EndLSN)
	}
	return err
}

// MissingPublicationError ends a stream while one of its publications does not exist at the end of the log.
type MissingPublicationError struct{ Cause string }

func (e *MissingPublicationError) Error() string { return e.Cause }

// readMessages passes the messages of reader to visit, and sends the output whenever the reader may have to wait.
func (o *output) readMessages(ctx context.Context, reader *changelog.Reader, visit func(entry.Message) error) error {
	reader.SetLargeBlockHook(func(size int) error { return o.reserveMemory(ctx, size) })
	for ctx.Err() == nil {
		messages, err := reader.Next(ctx)
		if err != nil {
			return err
		}
		o.encoder.SetSendTime(time.Now())
		err = entry.ForEachMessage(messages, visit)
		if reader.ReleaseResult(); err == nil {
			err = o.flushMessages()
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}
