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
	"pgfanout/internal/relay/toast"
)

// Relay is what a stream needs from its relay.
type Relay interface {
	// GetPrimary returns the publisher's host that accepts writes.
	GetPrimary() (*publisher.Host, error)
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

// Options describes a stream.
type Options struct {
	Log              *changelog.Log
	Relay            Relay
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
	Staged           []protocol.StagedTables
	SkippedLSNs      []pg.LSN
	SeparateLeaves   []entry.RemainingLeaf
	CopyableLSNs     []pg.LSN // the result of ListCopyablePrepares, if the slot has given up a Prepare entry that is needed
}

// IsPaused reports whether the next entry must be the Copy entry.
func (o *Options) IsPaused() bool {
	return o.Position == 0 || slices.ContainsFunc(o.PendingCopies, entry.PendingCopy.IsPaused)
}

// Run sends the stream until ctx is done or an error occurs. A paused stream sends nothing.
// A *ReadError or *GapError means that the subscriber cannot continue from this log; a *protocol.Error
// names a remedy.
func Run(ctx context.Context, options Options) error {
	if options.IsPaused() {
		<-ctx.Done() // the applier disconnects once it has staged the copy
		return ctx.Err()
	}
	err := options.SendEntries(ctx, NoLimit)
	options.ReportCorruption(err)
	return err
}

func (o *Options) ReportCorruption(err error) {
	if errors.Is(err, changelog.ErrCorrupt) {
		o.OnCorruption(err)
	}
}

// SendEntries sends PreparesToResend, and then the entries after the position up to limit.
func (o *Options) SendEntries(ctx context.Context, limit pg.LSN) error {
	if len(o.PreparesToResend) > 0 && o.PreparesToResend[0] < o.Log.GetFloor() {
		return o.holdForDeletedPrepare(ctx, o.PreparesToResend[0])
	}
	log := o.GetLogSource()
	log.keepsRowBlocks = true
	source, err := OpenCursor(ctx, log, o.Position)
	if err != nil {
		return err
	}
	defer source.Close()
	filter, err := o.newFilter(ctx, o.ViewState(source.Reader.GetState()))
	if err != nil {
		return err
	}
	send := o.newTwoPhaseHandler(o.Send)
	output := newSkippingFilterHandler(ctx, log, filter, send)
	if !o.IsTwoPhase {
		send, output = o.Send, o.newOnePhaseHandler(ctx, log, filter, o.Send)
	}
	o.ConnectFilter(ctx, filter, send)
	filter.ReadEarlierState = func(lsn pg.LSN) (*schema.State, error) { return o.ReadState(ctx, lsn) }
	filter.SetDeliveryHistory(o.NewDeliveryHistory(ctx, o.Position))
	if err := ReadPrepares(ctx, log, o.PreparesToResend, output); err != nil {
		return err
	}
	filter.ReadEarlierState = nil
	filter.SetDeliveryHistory(nil)
	filter.VisitStates = o.newStateVisitor(ctx)
	if limit != NoLimit {
		return source.ReadUntil(ctx, limit, output)
	}
	guard := o.newPublicationGuard(filter)
	return source.ReadUntil(ctx, limit, func(messages []byte) error {
		if err := output(messages); err != nil {
			return err
		}
		return guard.checkPosition(ctx, filter, source.position)
	})
}

// holdForDeletedPrepare replaces a Prepare entry that the log no longer has with one that holds the stream. The copy
// names no table: it has those of the transaction if that commits (see findExcluded), and none if it rolls back.
func (o *Options) holdForDeletedPrepare(ctx context.Context, lsn pg.LSN) error {
	messages := entry.AppendBegin(nil, &entry.Header{Kind: entry.Prepare, LSN: lsn, EndLSN: lsn + 1})
	required := entry.CopyRequired{Reason: "the change log no longer has the transaction that was prepared at LSN " + lsn.String(), Mode: entry.CopyModePause}
	if err := o.Send(entry.AppendEnd(entry.AppendCopyRequired(messages, required))); err != nil {
		return err
	}
	<-ctx.Done()
	return ctx.Err()
}

// newFilter returns a filter for the slice that is in force at the position of a stream that is not held.
func (o *Options) newFilter(ctx context.Context, state *schema.State) (*publication.Filter, error) {
	filter := publication.NewFilter(o.Publications, state, nil)
	var omitted []schema.TableName
	earlierStates := map[pg.LSN]*schema.State{0: state}
	for _, pending := range o.PendingCopies {
		if pending.Mode == entry.CopyModeOmit {
			omitted = append(omitted, pending.Table)
			continue
		}
		if earlierStates[pending.LSN] == nil {
			earlierState, err := o.ReadState(ctx, pending.LSN)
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
func (o *Options) ViewState(state *schema.State) *schema.State {
	return publication.ViewState(state, o.Publications, o.KeepsPartitions)
}

// ReadState returns the subscription's schema after the entries that end at or below lsn.
func (o *Options) ReadState(ctx context.Context, lsn pg.LSN) (*schema.State, error) {
	source, err := OpenCursor(ctx, logSource{Log: o.Log}, lsn)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	return o.ViewState(source.Reader.GetState()), nil
}
