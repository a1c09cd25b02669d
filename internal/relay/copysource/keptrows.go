package copysource

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"maps"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publication"
	"pgfanout/internal/relay/stream"
)

// A stream omits the changes of a table that awaits its copy. The snapshot does not replace those of a kept row: one that was
// inserted meanwhile, and then updated or removed in a way that the subscriber does not follow. The Copy entry deletes the
// snapshot's version of such rows, and repeats their changes. If it cannot identify them, only an operator can request the copy.

// maxTrackedChangeCount limits the memory of a retainedRowFinder.
const maxTrackedChangeCount = 500_000

// changeID identifies a row message by its entry and its index among that entry's rows.
type changeID struct {
	lsn   pg.LSN
	index int
}

// observeMessage advances the ID to that of message, if it is a row.
func (id *changeID) observeMessage(message entry.Message, header *entry.Header) (err error) {
	if kind := message.GetKind(); kind == entry.MessageBegin {
		err = entry.ParseBegin(message, header)
		*id = changeID{lsn: header.LSN}
	} else if kind.IsRow() {
		id.index++
	}
	return err
}

// retainedRowFinder reads the resolved log from the first omitted entry on.
type retainedRowFinder struct {
	snapshot    *protocol.CopySnapshot
	targets     map[pg.OID]*publication.Target
	filter      *publication.Filter // only follows the slice
	descriptors map[schema.TableID]*schema.Table
	sources     map[pg.OID]*omittedRows
	header      entry.Header
	current     changeID
	changeCount int
	seed        maphash.Seed
}

// sendKeptRows passes to next the changes of the kept rows of the tables that were staged in one snapshot.
func (w *switchWriter) sendKeptRows(ctx context.Context, selected *selection, snapshot *protocol.CopySnapshot, names []schema.TableName, endLSN pg.LSN, next stream.MessageHandler) error {
	finder := &retainedRowFinder{
		snapshot: snapshot, targets: map[pg.OID]*publication.Target{},
		descriptors: map[schema.TableID]*schema.Table{}, sources: map[pg.OID]*omittedRows{}, seed: maphash.MakeSeed(),
	}
	startLSN := w.getOmissionLSN()
	isRequested := nameSet{}
	for _, pending := range w.PendingCopies {
		isRequested[pending.Table] = pending.IsRequested
	}
	for index, target := range selected.targets {
		if name := target.Table.Name; (!target.IsFullyPublished || target.IsPartitioned && w.KeepsPartitions) && !isRequested[name] && slices.Contains(names, name) {
			finder.targets[target.Table.OID] = &selected.targets[index]
		}
	}
	if startLSN == 0 || len(finder.targets) == 0 {
		return nil
	}
	state, err := w.ReadState(ctx, startLSN)
	if errors.Is(err, changelog.ErrBelowFloor) {
		return failure.New(failure.CodeCopyRequired, "the change log no longer has the changes since LSN %s, when the table began to await its copy, "+
			"which can therefore lack rows that the subscriber would keep", startLSN).WithTable(finder.targets[slices.Min(slices.Collect(maps.Keys(finder.targets)))].Table.Name)
	} else if err != nil {
		return err
	}
	finder.filter = publication.NewFilter(w.Publications, state, nil)
	finder.filter.KeepsPartitions = w.KeepsPartitions
	if err = w.readOmittedEntries(ctx, startLSN, endLSN, func(messages []byte) error { return entry.ForEachMessage(messages, finder.observeMessage) }); err != nil {
		return err
	}
	plan := replayPlan{isRepeated: map[changeID]bool{}, isInSnapshot: map[changeID]bool{}}
	for _, oid := range slices.Sorted(maps.Keys(finder.sources)) {
		if err = plan.addRows(finder.sources[oid]); err != nil {
			return err
		}
	}
	sendChanges := func(isSelected map[changeID]bool, next stream.MessageHandler) error {
		if len(isSelected) == 0 {
			return nil
		}
		return w.readOmittedEntries(ctx, startLSN, endLSN, stream.NewMessageFilter(func(message entry.Message) (bool, error) {
			err := finder.current.observeMessage(message, &finder.header)
			kind := message.GetKind()
			return kind == entry.MessageBegin || kind == entry.MessageEnd || kind == entry.MessageTable || kind.IsRow() && isSelected[finder.current], err
		}, next))
	}
	if err = sendChanges(plan.isInSnapshot, finder.newVersionDeleter(w.Publications, selected.state, names, next)); err != nil {
		return err
	}
	filter := publication.NewFixedFilter(w.Publications, selected.state, names)
	filter.EntryReader = w.NewEntryReader(ctx, stream.NewUnwrapper(next))
	err = sendChanges(plan.isRepeated, stream.NewFilterHandler(filter, stream.NewUnwrapper(next)))
	if errors.Is(err, publication.ErrMissingValue) { // no later snapshot has a kept row either
		return failure.New(failure.CodeCopyRequired, "%v", err)
	}
	return err
}

// getOmissionLSN returns the LSN from which the stream has omitted changes for the pending copies.
func (w *switchWriter) getOmissionLSN() pg.LSN {
	lsn := w.Position
	for _, pending := range w.PendingCopies {
		lsn = min(lsn, cmp.Or(pending.LSN, lsn))
	}
	return lsn
}

// readOmittedEntries passes the resolved log to next. A ChangedTables message replaces the rows of a deleted Prepare entry.
func (w *switchWriter) readOmittedEntries(ctx context.Context, startLSN, endLSN pg.LSN, next stream.MessageHandler) error {
	r := stream.BuildResolver(ctx, w.GetLogSource(), next)
	r.CanCopyAnyTable = true
	return stream.ReadRange(ctx, w.GetLogSource(), startLSN, endLSN, r.ProcessMessages)
}

func newKeptRowsFailure(target *publication.Target) error {
	return failure.New(failure.CodeCopyRequired, "rows that the subscriber would keep were inserted and then updated or removed while it awaited its copy, "+
		"which lacks their inserted versions; `pgfanout dump` shows them").WithTable(target.Table.Name)
}

func (f *retainedRowFinder) observeMessage(message entry.Message) error {
	if err := f.current.observeMessage(message, &f.header); err != nil {
		return err
	}
	switch message.GetKind() {
	case entry.MessageTable:
		table, err := entry.ParseSharedTable(message)
		if err == nil {
			f.descriptors[table.ID] = table
		}
		return err
	case entry.MessageSchema:
		if _, err := f.filter.ListTargetChanges(message); err != nil {
			return err
		}
		return cmp.Or(f.checkTransientLinks(message), f.checkSources())
	case entry.MessageChangedTables:
		return f.observeMissingRows(message)
	default:
	}
	for _, id := range entry.AppendTableIDs(make([]schema.TableID, 0, 1), message) {
		if err := f.observeChange(message, f.descriptors[id]); err != nil {
			return err
		}
	}
	return nil
}

// observeMissingRows takes the ChangedTables message that replaces the rows of a deleted Prepare entry.
func (f *retainedRowFinder) observeMissingRows(message entry.Message) error {
	oids, err := entry.ParseChangedTables(message)
	for _, target := range f.targets {
		for _, source := range target.Sources {
			if !target.IsFullyPublished && (slices.Contains(oids, source.Table.OID) || slices.Contains(oids, 0)) {
				return failure.NewUnsafeCopy(publication.ErrMissingRows.Error()).WithTable(target.Table.Name)
			}
		}
	}
	return err
}

// checkTransientLinks follows a Schema message.
func (f *retainedRowFinder) checkTransientLinks(message entry.Message) error {
	change, err := entry.ParseSharedSchema(message)
	if err != nil {
		return err
	}
	for _, cause := range f.filter.ListTransientLosses(change) {
		for _, target := range f.targets {
			if target.Table.Name == cause.Table {
				return cause
			}
		}
	}
	return nil
}

// checkSources follows a Schema message.
func (f *retainedRowFinder) checkSources() error {
	for oid, rows := range f.sources {
		if target, source := f.filter.FindSource(oid); target != nil && target.Table.OID == rows.target.Table.OID {
			rows.isUnknown = rows.isUnknown || source.Table.ID != rows.descriptor && !lacksEntry(f.snapshot, &f.header)
		} else if rows.target.IsPartitioned {
			hasRows := len(rows.live) > 0 || rows.isUnknown || rows.hasLaterInsert
			if len(rows.kept) > 0 || hasRows && (f.filter.KeepsPartitions || rows.source.Actions&schema.ActionDelete == 0) {
				return newKeptRowsFailure(rows.target)
			}
			delete(f.sources, oid)
		}
	}
	return nil
}

func (f *retainedRowFinder) observeChange(message entry.Message, table *schema.Table) error {
	kind, rows := message.GetKind(), f.sources[table.OID]
	if kind == entry.MessageInsert && table.Origin == 0 {
		target, source := f.filter.FindSource(table.OID)
		if target == nil || f.targets[target.Table.OID] == nil || source.Actions&schema.ActionInsert == 0 {
			return nil
		}
		if rows == nil {
			rows = newOmittedRows(f.targets[target.Table.OID], source, table.ID)
			f.sources[table.OID] = rows
		}
	}
	switch {
	case rows == nil:
	case lacksEntry(f.snapshot, &f.header):
		rows.hasLaterInsert = rows.hasLaterInsert || kind == entry.MessageInsert
	case kind == entry.MessageTruncate:
		rows.truncateRows()
	case kind.IsRow():
		f.changeCount++
		rows.isUnknown = rows.isUnknown || table.ID != rows.descriptor || f.changeCount > maxTrackedChangeCount
		return f.trackRow(rows, message, table)
	}
	return nil
}

func (f *retainedRowFinder) trackRow(rows *omittedRows, message entry.Message, table *schema.Table) error {
	kind := message.GetKind()
	rows.hasUnpublishedChange = rows.hasUnpublishedChange || rows.isUnpublished(kind)
	if rows.isUnknown = rows.isUnknown || kind != entry.MessageInsert && table.Identity == schema.IdentityNone; rows.isUnknown {
		return nil
	}
	oldValues, newValues, err := splitVersions(message, table)
	if err == nil {
		rows.addChange(f.current, kind, table.Identity, f.hashIdentity(oldValues, table), f.hashIdentity(newValues, table))
	}
	return err
}

// splitVersions returns the values of a row before and after a change. The replica identity is complete in both.
func splitVersions(message entry.Message, table *schema.Table) (oldValues, newValues []entry.Value, err error) {
	row, err := entry.ParseRow(message)
	if len(row.Old) == 0 {
		row.Old = row.New
	} else if len(row.New) == 0 {
		row.New = row.Old
	}
	oldValues, newValues = make([]entry.Value, len(table.Columns)), make([]entry.Value, len(table.Columns))
	if err = cmp.Or(err, row.Old.Split(oldValues), row.New.Split(newValues)); err != nil {
		return nil, nil, err
	}
	for index, column := range table.Columns {
		if column.IsKey && newValues[index].IsUnchanged() {
			newValues[index] = oldValues[index]
		}
	}
	return oldValues, newValues, nil
}

func (f *retainedRowFinder) hashIdentity(values []entry.Value, table *schema.Table) uint64 {
	var key []byte
	for index, column := range table.Columns {
		if column.IsKey {
			key = append(key, values[index]...)
		}
	}
	return maphash.Bytes(f.seed, key)
}
