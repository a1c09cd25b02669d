// Package stream produces what one subscription receives: the change log, filtered by its publications. Package
// copysource adds the copies of the tables that join it, from the cursors and message handlers of this package.
package stream

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publication"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/erasedlog"
	"pgfanout/internal/relay/router"
	"pgfanout/internal/relay/toast"
)

// Relay is what a stream needs from its relay.
type Relay interface {
	// GetPrimary returns the publisher's host that accepts writes.
	GetPrimary() (*publisher.Host, error)
	// GetCopyDSN returns the current value of publisher.copy_dsn.
	GetCopyDSN() string
	// FlushWAL returns when the publisher has flushed the WAL that existed at the call.
	FlushWAL(ctx context.Context) error
	// PinOldestActiveLSN durably retains the log from the oldest active LSN of a timeline, and returns that LSN.
	PinOldestActiveLSN(ctx context.Context, timeline pg.TimelineID) (pg.LSN, error)
	// HandleLogError marks the slot as lost if err shows that no relay can serve it.
	HandleLogError(ctx context.Context, err error) error
	// MayPeerHave reports whether the change log of another relay can start at or below lsn.
	MayPeerHave(lsn pg.LSN) bool
	// GetForeignPrepareFloor returns the LSN below which a slot retains no Prepare entry outside its slice. It retains
	// later ones, because a table that joins the slice at their verdict would otherwise need a copy.
	GetForeignPrepareFloor() pg.LSN
}

// Sender describes one stream, and sends it.
type Sender struct {
	Log              *changelog.Log
	Relay            Relay
	Router           *router.Router  // may be nil
	Previews         *PreviewHistory // may be nil
	ErasedLogs       *erasedlog.Set
	ToastValues      *toast.Values
	Logger           *slog.Logger
	Publications     []string // in the server encoding
	IsTwoPhase       bool
	MarksAllResolved bool // see protocol.StreamRequest
	KeepsPartitions  bool // see protocol.StreamRequest
	Generation       protocol.Generation
	// Send transmits whole messages, which are valid only during the call.
	Send func(messages []byte) error
	// BeginLargeRow may be nil.
	BeginLargeRow LargeRowHook
	// OnCorruption receives each error that reports a corrupt log.
	OnCorruption func(error)

	// Position is the LSN after which the stream starts, or 0 before the initial copy.
	Position         pg.LSN
	PreparesToResend []pg.LSN // ascending, below Position
	PreparedLSNs     []pg.LSN // of the Prepare entries below Position whose verdicts are sent
	TablePositions   []protocol.TablePosition
	PendingCopies    []entry.PendingCopy
	RewoundTables    []entry.RewoundTable // PendingCopies has each whose method is not entry.RewindRevert
	Staged           []protocol.StagedTables
	SkippedLSNs      []pg.LSN
	SeparateLeaves   []entry.RemainingLeaf
	CopyableLSNs     []pg.LSN // the result of ListCopyablePrepares, if the slot has given up a Prepare entry that is needed

	switches switchList // see SetSwitches
}

// IsPaused reports whether the next entry must be the Copy entry.
func (s *Sender) IsPaused() bool {
	return s.Position == 0 || slices.ContainsFunc(s.PendingCopies, entry.PendingCopy.IsPaused)
}

// Run sends the stream until ctx is done or an error occurs. A paused stream sends nothing.
// A *ReadError or *GapError means that the subscriber cannot continue from this log; a *protocol.Error
// names a remedy.
func Run(ctx context.Context, sender Sender) error {
	if sender.IsPaused() {
		<-ctx.Done() // the applier disconnects once it has staged the copy
		return ctx.Err()
	}
	err := sender.SendEntries(ctx, NoLimit)
	sender.ReportCorruption(err)
	return err
}

func (s *Sender) ReportCorruption(err error) {
	if errors.Is(err, changelog.ErrCorrupt) {
		s.OnCorruption(err)
	}
}

// SendEntries sends PreparesToResend, and then the entries after the position up to limit.
func (s *Sender) SendEntries(ctx context.Context, limit pg.LSN) error {
	if len(s.PreparesToResend) > 0 && s.PreparesToResend[0] < s.Log.GetFloor() {
		return s.holdForDeletedPrepare(ctx, s.PreparesToResend[0])
	}
	log := s.GetLogSource()
	log.keepsRowBlocks, log.previews = true, s.Previews
	source, err := OpenCursor(ctx, log, s.Position)
	if err != nil {
		return err
	}
	follower := &logFollower{router: s.Router, log: log, source: source, output: &routedBatch{next: s.Send}}
	defer func() { follower.source.Close() }()
	filter, err := s.newFilter(ctx, s.ViewState(source.Reader.GetState()))
	if err != nil {
		return err
	}
	newHandler := s.newOnePhaseHandler
	if s.IsTwoPhase {
		follower.output.next, newHandler = s.newTwoPhaseHandler(s.Send), newSkippingFilterHandler
	}
	output := newHandler(ctx, log, filter, follower.output.write)
	s.ConnectFilter(ctx, filter, follower.output.write)
	filter.OffersAlternatives = true
	filter.ReadEarlierState = func(lsn pg.LSN) (*schema.State, error) { return s.ReadState(ctx, lsn) }
	filter.SetDeliveryHistory(s.NewDeliveryHistory(ctx, s.Position))
	if err := ReadPrepares(ctx, log, s.PreparesToResend, output); err != nil {
		return err
	}
	filter.ReadEarlierState = nil
	filter.SetDeliveryHistory(nil)
	filter.VisitStates = s.newStateVisitor(ctx)
	if limit != NoLimit {
		return source.ReadUntil(ctx, limit, output)
	}
	follower.filter, follower.guard, follower.input = filter, s.newPublicationGuard(filter), output
	return follower.followLog(ctx)
}

// holdForDeletedPrepare replaces a Prepare entry that the log no longer has with one that holds the stream. The copy
// names no table: it has those of the transaction if that commits (see findExcluded), and none if it rolls back.
func (s *Sender) holdForDeletedPrepare(ctx context.Context, lsn pg.LSN) error {
	messages := entry.AppendBegin(nil, &entry.Header{Kind: entry.Prepare, LSN: lsn, EndLSN: lsn + 1})
	required := entry.CopyRequired{Reason: "the change log no longer has the transaction that was prepared at LSN " + lsn.String(), Mode: entry.CopyModePause}
	if err := s.Send(entry.AppendEnd(entry.AppendCopyRequired(messages, required))); err != nil {
		return err
	}
	<-ctx.Done()
	return ctx.Err()
}

// newFilter returns a filter for the slice that is in force at the position of a stream that is not held.
func (s *Sender) newFilter(ctx context.Context, state *schema.State) (*publication.Filter, error) {
	filter := publication.NewFilter(s.Publications, state, nil)
	var omitted []schema.TableName
	earlierStates := map[pg.LSN]*schema.State{0: state}
	for _, pending := range s.PendingCopies {
		if pending.Mode == entry.CopyModeOmit {
			omitted = append(omitted, pending.Table)
			continue
		}
		if earlierStates[pending.LSN] == nil {
			earlierState, err := s.ReadState(ctx, pending.LSN)
			if err != nil {
				return nil, err
			}
			earlierStates[pending.LSN] = earlierState
		}
		filter.KeepEarlierTarget(pending.Table, earlierStates[pending.LSN], pending.LSN)
	}
	filter.SetExcluded(omitted)
	return filter, nil
}

// ViewState converts a state of the log to the subscription's. Every filter and slice of a stream starts from its result.
func (s *Sender) ViewState(state *schema.State) *schema.State {
	return publication.ViewState(state, s.Publications, s.KeepsPartitions)
}

// ReadState returns the subscription's schema after the entries that end at or below lsn.
func (s *Sender) ReadState(ctx context.Context, lsn pg.LSN) (*schema.State, error) {
	source, err := OpenCursor(ctx, s.getInternalSource(false), lsn)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	return s.ViewState(source.Reader.GetState()), nil
}
