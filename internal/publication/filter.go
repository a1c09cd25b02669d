package publication

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// Filter converts the messages of the change log into the messages of one subscription. It is not
// safe for concurrent use, and must be discarded after an error.
type Filter struct {
	// ReadEarlierState returns the state before the entry at an LSN. It must be set while, and only while, the
	// input is Prepare entries that precede the filter's state.
	ReadEarlierState func(pg.LSN) (*schema.State, error)
	// TracksRows makes a fixed filter account for every change. It then describes a TRUNCATE of some partitions by their
	// bounds instead of requiring a copy, passes rows whose columns later DDL has changed, and reports each failure of an entry.
	TracksRows bool
	// OnFilterCrossing, unless nil, is called for each UPDATE that moves a row into or out of the row filter.
	OnFilterCrossing func(target schema.TableName, entryLSN pg.LSN, isEntering bool)
	// CanCopyMissingRows, unless nil, reports whether the filter requires a copy instead of returning ErrMissingRows.
	CanCopyMissingRows func() bool
	// HasOmittedPrepare, unless nil, reports whether a stream has omitted the Prepare entry whose rows are missing.
	HasOmittedPrepare func() bool
	// VisitStates, unless nil, makes a verdict hold the stream if the subscriber may have prepared other rows than it needs.
	VisitStates StateVisitor
	// IsPublicationOverdue, unless nil, makes the filter omit the heartbeats while a publication is missing. If it returns true,
	// each transaction of that time ends with a Failure message, because the log lacks its changes of unpublished tables.
	IsPublicationOverdue func() bool
	// EntryReader, unless nil, lets the filter deliver the rows of a partition at the place in their transaction at which they belong to its root.
	EntryReader EntryReader
	// OffersAlternatives lets a CopyRequired message have an entry.CopyAlternative, by which the filter then continues. It also permits entry.MovedRow.
	OffersAlternatives bool
	// KeepsPartitions reports that the subscriber keeps the rows of removed partitions.
	KeepsPartitions bool
	// GetLatestState, unless nil, returns the state in which an operator would run the remedy of a failure.
	GetLatestState func() *schema.State
	// GetMaxRouteCount, unless nil, limits the tables for which the filter keeps a plan, of about 1.5 KiB each.
	GetMaxRouteCount func() int

	changeDescriber
	routeCache
	openEntry
	resendState
	canceledCopies
	leafLayout

	isFixed   bool   // Schema messages do not change state
	stableLSN pg.LSN // the end of the last entry for which MayAffectOtherTables holds, or 0

	// wideningLSN is at or above the entries that have put earlierTargets in force.
	wideningLSN pg.LSN

	handleRowBlock RowBlockHandler // may be nil
	isNarrowed     map[pg.OID]bool // see ReportRejectedChanges

	mergedTuple entry.Tuple // scratch space
}

// sliceState is what a subscription receives at one position of the log.
type sliceState struct {
	publications []string
	state        *schema.State
	slice        *slice
	excluded     map[schema.TableName]bool
	// earlierTargets has the versions that stay in force until the copies in entry.CopyModeWiden commit.
	earlierTargets map[schema.TableName]*Target
}

// GetState returns the state after the last Schema message.
func (s *sliceState) GetState() *schema.State { return s.state }

// LacksPublication reports whether one of the publications does not exist in that state.
func (s *sliceState) LacksPublication() bool { return s.slice.missingErr != nil }

// GetExcluded returns the sorted names of the targets that the filter omits: those that it was
// given, and those of its CopyRequired messages.
func (s *sliceState) GetExcluded() []schema.TableName {
	return slices.SortedFunc(maps.Keys(s.excluded), compareNames)
}

// changeDescriber derives what an entry's DDL means for the subscriber. It reads and writes no messages.
type changeDescriber struct {
	sliceState
	details entryDetails
}

// entryDetails is the state that few entries need.
type entryDetails struct {
	isUsed    bool // any other field is set
	hasFailed bool // a row was replaced by a Failure message
	isHeld    bool // by holdForWidening
	change    *schema.Change
	replaced  *slice // as in transition, for change
	// unsafeCopies has the targets for which requireCopy has output a failure. preparedCopies has those that it has excluded
	// until the end of a Prepare entry: an applier that reads on has deferred that entry, and has recorded no copy.
	unsafeCopies, preparedCopies []schema.TableName
	// previousState and previousStableLSN precede change.
	previousState     *schema.State
	previousStableLSN pg.LSN
	changedTables     entry.ChangedTables // of a verdict
	// awaitedTableRewrites holds the table rewrite before which the changes of a source are omitted.
	awaitedTableRewrites map[pg.OID]schema.TableRewrite
	omittedChanges       map[pg.OID]*omittedChanges // for each source in awaitedTableRewrites
	// committedState and committedSlice are restored at the end of a Prepare entry that changes the schema.
	committedState *schema.State
	committedSlice *slice
	fills          map[fillKey]string // the values already sent
	awaitedFills   map[fillKey]bool   // the columns that the subscriber adds only at their AddedColumnValue message
	// outdatedRoot keeps a row whose DELETE was rejected, which may be the first half of a move between partitions.
	outdatedRoot pg.OID
	// deferredTargets has the results of orderCreatedRows.
	deferredTargets  map[pg.OID]bool
	keptSources      map[pg.OID]*keptSource
	rewrittenTargets []*Target // until appendTableRewriteEnd
	// insertedTargets has the elements of rewrittenTargets for which appendInsertNotice has run.
	insertedTargets []*Target
	hasOwnRoutes    bool // by restorePreparedRoute
}

// NewFilter returns a filter that starts at an entry boundary where state is in force. It omits the
// excluded targets, which await a copy.
func NewFilter(publications []string, state *schema.State, excluded []schema.TableName) *Filter {
	f := &Filter{}
	f.sliceState = sliceState{publications: publications, state: state, slice: newLazySlice(state, publications), earlierTargets: map[schema.TableName]*Target{}}
	f.SetExcluded(excluded)
	return f
}

// NewFixedFilter returns a filter that passes only the given targets and applies state to every
// entry, ignoring Schema messages. It replays entries that precede a copy.
func NewFixedFilter(publications []string, state *schema.State, tables []schema.TableName) *Filter {
	f := NewFilter(publications, state, nil)
	f.isFixed = true
	f.slice.loadTargets()
	for name := range f.slice.byName {
		f.excluded[name] = true
	}
	for _, name := range tables {
		delete(f.excluded, name)
	}
	f.slice.evictTargets(0)
	return f
}

// SetExcluded replaces the targets that the filter omits. Call it between entries.
func (f *Filter) SetExcluded(names []schema.TableName) {
	f.excluded = map[schema.TableName]bool{}
	for _, name := range names {
		f.excluded[name] = true
	}
	f.discardRoutes()
}

// Process appends the subscription's part of messages to dst. The input holds whole messages and may
// end inside an entry. A Commit or Prepare entry of which nothing remains is omitted.
//
// A change that cannot be replicated becomes a Failure message. An error means malformed input.
func (f *Filter) Process(dst, messages []byte) ([]byte, error) {
	for len(messages) > 0 {
		message, rest, err := entry.CutMessage(messages)
		if err != nil {
			return dst, err
		}
		switch kind := message.GetKind(); {
		case kind == entry.MessageTable:
			err = f.defineTable(message, cmp.Or(f.details.committedState, f.state))
		case (kind == entry.MessageBegin) == f.IsInEntry():
			err = newUnexpectedError(message)
		case kind == entry.MessageInsert || kind == entry.MessageUpdate || kind == entry.MessageDelete:
			dst, err = f.processRow(dst, message)
		case kind == entry.MessageBegin:
			f.isUnproven = f.IsPublicationOverdue != nil && f.LacksPublication()
			if dst, err = f.processBegin(dst, message); err == nil && f.deliveryHistory != nil {
				f.findResentLSN()
			}
		case kind == entry.MessageEnd:
			dst, err = f.processEnd(dst)
		case kind.IsAnnotation():
		case kind == entry.MessageChangedTables:
			dst, err = f.processChangedTables(dst, message)
		default:
			dst, err = f.processControl(dst, message)
		}
		if err != nil {
			return dst, err
		}
		messages = rest
	}
	if f.begin != nil {
		f.beginStorage = append(f.beginStorage[:0], f.begin...)
		f.begin = f.beginStorage
	}
	return dst, nil
}

func newUnexpectedError(message entry.Message) error {
	return fmt.Errorf("unexpected message of kind %q and length %d: %w", message[0], len(message), codec.ErrMalformed)
}

func (f *Filter) processEnd(dst []byte) (_ []byte, err error) {
	if kind := f.getEntryKind(); f.isUnproven && f.isStarted && (kind == entry.Commit || kind == entry.Prepare) && f.LacksPublication() && f.IsPublicationOverdue() {
		dst = f.failChange(dst, &route{}, f.slice.missingErr)
	}
	if f.details.isUsed {
		if dst, err = f.finishDetails(dst); err != nil {
			return dst, err
		}
		f.limitMemory()
	}
	if f.isStarted {
		dst = entry.AppendEnd(dst)
	}
	f.begin = nil
	f.isStarted = false
	return dst, nil
}

// getRoute returns the route of a log descriptor in the open entry.
func (f *Filter) getRoute(id schema.TableID) (*route, error) {
	r := f.routes[id]
	if r == nil {
		table, err := f.getTable(id)
		if err != nil {
			return nil, err
		}
		f.limitMemory()
		if r, err = f.restorePreparedRoute(f.newRoute(table)); err != nil {
			return nil, err
		}
		f.addRoute(r)
	}
	if r.prepared == nil {
		f.recent[uint8(id)] = r
	} else if f.getEntryKind() == entry.Prepare && f.details.change == nil {
		r = r.prepared
	}
	return r, nil
}

func (f *Filter) limitMemory() {
	if f.GetMaxRouteCount == nil {
		return
	}
	maxCount := f.GetMaxRouteCount()
	if len(f.routes) >= maxCount {
		f.evictRoutes(maxCount)
	}
	if !f.details.isUsed {
		f.slice.evictTargets(maxCount)
	}
}

func (f *Filter) newRoute(table *schema.Table) *route {
	if kept := f.details.keptSources[table.OID]; kept != nil && kept.isSent && table.Origin == 0 {
		return &route{id: table.ID, input: table} // a detached table takes those rows from its former root
	}
	member, isPublished := f.slice.findMember(table.OID)
	_, isAwaited := f.details.awaitedTableRewrites[table.OID]
	if isPublished && !f.excluded[member.target.Table.Name] && !isAwaited {
		member = f.getMemberInForce(member)
		r := member.target.newRoute(member.source, table, false)
		if f.details.replaced != nil {
			r.widenBound(f.details.replaced.byOID[member.target.Table.OID])
		}
		if f.TracksRows {
			r.ignoreColumnError()
		}
		if f.lacksRewrittenRows(member.target) {
			r.update.err = errInterleavedTableRewrite
			r.delete.err = errInterleavedTableRewrite
		}
		if f.details.change != nil && member.target.IsPartitioned && slices.Contains(f.details.change.Created, table.OID) {
			f.restrictCreatedSource(r)
		}
		if r.insert.err == nil && f.endsTableRewrite(r) {
			r.insert.err = errEndsTableRewrite
		} else if r.insert.err == nil && f.needsInsertNotice(r.target, table) {
			r.insert.err = errNeedsInsertNotice
		}
		return r
	}
	if isPublished {
		if r := f.newCanceledRoute(member, table, f.canceledByOID[member.target.Table.OID]); r != nil {
			return r
		}
	}
	r := &route{id: table.ID, input: table}
	if f.slice.missingErr != nil && !isPublished && !f.isFixed {
		// The missing publication may be meant to contain this table.
		r.insert = rule{isPublished: true, err: f.slice.missingErr}
		r.update = r.insert
		r.delete = r.insert
	}
	if isPublished && isAwaited && f.isRowReplacementAnnounced(member.target, table.OID) {
		r.values = make([]entry.Value, len(table.Columns))
		r.insert = rule{isPublished: true, err: errAwaitsTableRewrite}
		r.update = r.insert
		r.delete = r.insert
	}
	return r
}

// failChange replaces a change with a Failure message, unless the entry already has one.
func (f *Filter) failChange(dst []byte, r *route, cause error) []byte {
	if f.markIncomplete(r.target) {
		return dst
	}
	if f.hasEarlierFilter(r) {
		return f.holdForWidening(dst, r)
	}
	if errors.Is(cause, errSeparateColumn) {
		return f.requireCopy(dst, r.target, cause.Error(), r.target.IsFullyPublished)
	}
	// A copy would resend a Prepare entry, which would then require the next copy.
	canCopy := r.target != nil && r.target.IsFullyPublished && !f.isFixed && f.getEntryKind() == entry.Commit
	if canCopy && failure.HasCode(cause, failure.CodeOutdatedValue) {
		return f.requireCopy(dst, r.target, errOutdatedValue.Error(), true)
	}
	if canCopy && failure.HasCode(r.columnErr, failure.CodeIncompleteRow) {
		return f.requireCopy(dst, r.target, "a transaction wrote rows before it added a column of the column list", true)
	}
	if canCopy && f.details.change != nil && r.input.ID != r.source.Table.ID && cmp.Or(r.insert.filterErr, r.update.filterErr, r.delete.filterErr) != nil {
		return f.requireCopy(dst, r.target, "a transaction wrote rows before it altered a column of the row filter", true)
	}
	if f.hasDroppedKey(r) {
		return f.requireCopy(dst, r.target, "a transaction changed rows by a key whose column it then dropped", true)
	}
	if errors.Is(cause, errInterleavedTableRewrite) {
		return f.requireCopy(dst, r.target, cause.Error(), true)
	}
	if f.details.hasFailed && !f.TracksRows {
		return dst
	}
	f.details.isUsed = true
	f.details.hasFailed = true
	message := entry.Failure{Error: failure.FromError(cause, failure.CodeUnclassified)}
	if r.target != nil {
		message.Table = r.target.Table.OID
		states := []*schema.State{f.state}
		if f.GetLatestState != nil {
			states = append(states, f.GetLatestState())
		}
		message.Error = removeHarmfulRemedy(message.Error, r.input.OID, states...)
	}
	return entry.AppendFailure(f.startEntry(dst), message)
}
