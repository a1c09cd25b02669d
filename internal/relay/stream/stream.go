// Package stream produces the messages of one subscription: the filtered change log, and the copies
// of tables that join it.
//
// A copy, whether of all tables or of those that the stream omits, works as follows. The horizon is
// an LSN below which every transaction has ended.
//
//  1. Retain the log from the horizon.
//  2. Lock the tables and take a snapshot S. L is the end of the log once it holds all WAL that
//     existed when S was taken.
//  3. Stream the other tables up to L.
//  4. Send a Copy entry: the rows of S, then the tables' changes from the commits up to L that S
//     lacks. A snapshot corresponds to no LSN, so those are selected by XID. The tables then equal
//     their state at L.
//  5. Send the Prepare entries that are unresolved at L and change the tables.
//  6. Continue after L with all tables.
//
// No step waits for an open or prepared transaction, unless that holds an exclusive lock.
package stream

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
	"pgfanout/internal/publisher"
)

// copyRetryInterval is the time for which the other tables are streamed after a copy could not start.
const copyRetryInterval = 2 * time.Second

// Relay is what a copy needs from its relay.
type Relay interface {
	// GetPrimary returns the publisher's host that accepts writes.
	GetPrimary() (*publisher.Host, error)
	// FlushWAL returns when the publisher has flushed the WAL that existed at the call.
	FlushWAL(ctx context.Context) error
	// PinHorizon durably retains the log from the horizon of a timeline, and returns that horizon.
	PinHorizon(ctx context.Context, timeline pg.TimelineID) (pg.LSN, error)
	// ReleaseHorizon ends the pin once the applier reports a restart position of at least lsn.
	ReleaseHorizon(lsn pg.LSN)
}

// Options describes a stream.
type Options struct {
	Log          *changelog.Log
	Relay        Relay
	Logger       *slog.Logger
	Publications []string // in the server encoding
	IsTwoPhase   bool
	// Send transmits whole messages, which are valid only during the call.
	Send func(messages []byte) error
	// OnCorruption receives each error that reports a corrupt log.
	OnCorruption func(error)

	// Position is the LSN after which the stream starts; 0 requests a copy of all tables.
	Position     pg.LSN
	OwedPrepares []pg.LSN // ascending, below Position
	CopyTables   []schema.TableName
}

type session struct {
	Options
	cursor *cursor // nil until the initial copy has a position
	filter *publication.Filter
	output stage // from log messages to Send
}

// Run sends the stream until ctx is done or an error occurs. A *ReadError or *GapError means that
// the subscriber cannot continue from this log; a *protocol.Error names a remedy.
func Run(ctx context.Context, options Options) error {
	s := &session{Options: options}
	defer func() {
		if s.cursor != nil {
			s.cursor.close()
		}
	}()
	var err error
	if s.Position == 0 {
		err = s.copyTables(ctx)
	} else if err = s.startAt(ctx, s.Position, s.CopyTables); err == nil {
		err = readPrepares(ctx, s.Log, s.OwedPrepares, s.output)
	}
	for err == nil {
		if len(s.filter.GetExcluded()) == 0 {
			err = s.forwardBuffer(ctx)
		} else {
			err = s.copyExcludedTables(ctx)
		}
	}
	s.reportCorruption(err)
	return err
}

func (s *session) reportCorruption(err error) {
	if errors.Is(err, changelog.ErrCorrupt) {
		s.OnCorruption(err)
	}
}

func (s *session) startAt(ctx context.Context, position pg.LSN, excluded []schema.TableName) (err error) {
	if s.cursor, err = openCursor(ctx, s.Log, position); err != nil {
		return err
	}
	s.filter = publication.NewFilter(s.Publications, s.cursor.reader.GetState(), excluded)
	s.output = newFilterStage(s.filter, s.Send)
	if !s.IsTwoPhase {
		s.output = newResolver(ctx, s.Log, s.output)
	}
	return nil
}

func (s *session) forwardBuffer(ctx context.Context) error {
	messages, err := s.cursor.read(ctx, noLimit)
	if err != nil {
		return err
	}
	return s.output(messages)
}

// copyExcludedTables catches up first, so that the snapshot and its locks are held briefly. If the
// copy cannot start, the other tables continue.
func (s *session) copyExcludedTables(ctx context.Context) error {
	if err := s.cursor.readUntil(ctx, max(s.Log.GetEnd().LSN, s.cursor.position), s.output); err != nil {
		return err
	}
	err := s.copyTables(ctx)
	if _, isPostponed := errors.AsType[*postponedError](err); !isPostponed || ctx.Err() != nil {
		return err
	}
	s.Logger.Warn("table copy postponed", "tables", s.formatNames(s.filter.GetExcluded()), "error", err)
	retryCtx, cancel := context.WithTimeout(ctx, copyRetryInterval)
	defer cancel()
	for retryCtx.Err() == nil {
		if err := s.forwardBuffer(retryCtx); err != nil && !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
	}
	return ctx.Err()
}

// formatNames returns the first names for a log record.
func (s *session) formatNames(names []schema.TableName) []string {
	const maxNameCount = 20
	if len(names) > maxNameCount {
		return append(s.formatNames(names[:maxNameCount]), fmt.Sprintf("and %d more", len(names)-maxNameCount))
	}
	formatted := make([]string, len(names))
	for index, name := range names {
		formatted[index] = datum.DecodeText(s.Log.GetState(), name.String())
	}
	return formatted
}
