// Package stream produces what one subscription receives: the filtered change log, and the copies of
// the tables that join it.
//
// A copy has these steps. Every transaction below the oldest active LSN has ended.
//
//  1. Snapshot (snapshot.go). Retain the log from the oldest active LSN, and export a snapshot S. Its end L is
//     the end of the log once that holds all WAL that existed when S was taken.
//  2. Ranges (ranges.go). The applier reads block ranges of S in parallel and stages them.
//  3. Refresh (changes.go). After an interruption, the remaining ranges are read in a later snapshot.
//     A row that nobody has modified is still in its block, and the log has the keys of all others,
//     which are read again. The staged rows then equal the later snapshot.
//  4. Switch (copy.go). The stream has a Copy entry at L, in which the applier installs the staged
//     rows. It continues with the tables' changes from the commits up to L that S lacks. A snapshot
//     corresponds to no LSN, so those are selected by XID.
//
// Until the switch, the stream follows each table's entry.CopyMode. No step waits for an open or
// prepared transaction, unless that holds an exclusive lock.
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

// Run sends the stream until ctx is done or an error occurs. With Staged, its last entry is a Copy entry.
// A *ReadError or *GapError means that the subscriber cannot continue from this log; a *protocol.Error
// names a remedy.
func Run(ctx context.Context, options Options) (err error) {
	switch {
	case len(options.Staged) > 0:
		err = options.sendSwitch(ctx)
	case options.IsPaused():
	default:
		err = options.sendEntries(ctx, noLimit)
	}
	if err == nil {
		<-ctx.Done() // the applier disconnects once it has staged or committed the copy
		return ctx.Err()
	}
	options.reportCorruption(err)
	return err
}

func (o *Options) reportCorruption(err error) {
	if errors.Is(err, changelog.ErrCorrupt) {
		o.OnCorruption(err)
	}
}

// sendEntries sends PreparesToResend, and then the entries after the position up to limit.
func (o *Options) sendEntries(ctx context.Context, limit pg.LSN) error {
	if len(o.PreparesToResend) > 0 && o.PreparesToResend[0] < o.Log.GetFloor() {
		return o.holdForDeletedPrepare(ctx, o.PreparesToResend[0])
	}
	log := o.getLogSource()
	log.keepsRowBlocks = true
	source, err := openCursor(ctx, log, o.Position)
	if err != nil {
		return err
	}
	defer source.close()
	filter, err := o.newFilter(ctx, o.viewState(source.reader.GetState()))
	if err != nil {
		return err
	}
	send := o.newTwoPhaseHandler(o.Send)
	output := newSkippingFilterHandler(ctx, log, filter, send)
	if !o.IsTwoPhase {
		send, output = o.Send, o.newOnePhaseHandler(ctx, log, filter, o.Send)
	}
	o.connectFilter(ctx, filter, send)
	filter.ReadEarlierState = func(lsn pg.LSN) (*schema.State, error) { return o.readState(ctx, lsn) }
	filter.SetDeliveryHistory(o.newDeliveryHistory(ctx, o.Position))
	if err := readPrepares(ctx, log, o.PreparesToResend, output); err != nil {
		return err
	}
	filter.ReadEarlierState = nil
	filter.SetDeliveryHistory(nil)
	filter.VisitStates = o.newStateVisitor(ctx)
	if limit != noLimit {
		return source.readUntil(ctx, limit, output)
	}
	guard := o.newPublicationGuard(filter)
	return source.readUntil(ctx, limit, func(messages []byte) error {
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
			earlierState, err := o.readState(ctx, pending.LSN)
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

// viewState converts a state of the log to the subscription's. Every filter and slice of a stream starts from its result.
func (o *Options) viewState(state *schema.State) *schema.State {
	return publication.ViewState(state, o.Publications, o.KeepsPartitions)
}

// readState returns the subscription's schema after the entries that end at or below lsn.
func (o *Options) readState(ctx context.Context, lsn pg.LSN) (*schema.State, error) {
	source, err := openCursor(ctx, logSource{Log: o.Log}, lsn)
	if err != nil {
		return nil, err
	}
	defer source.close()
	return o.viewState(source.reader.GetState()), nil
}
