package stream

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
)

// A stream omits the changes of a table that awaits its copy. The snapshot does not replace those of a kept row: one that was
// inserted meanwhile, and then removed in a way that the subscriber does not follow. The Copy entry repeats the
// changes of such rows. If it cannot identify them, only an operator can request the copy.

// maxTrackedChangeCount limits the memory of a keptRowFinder.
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

// omittedRows has the rows that the omitted inserts have added to one source.
type omittedRows struct {
	target      *publication.Table
	source      publication.Source
	descriptor  schema.TableID
	live        map[uint64][][]changeID // the changes of each row, by the hash of its replica identity
	kept        []changeID
	updatedKeys map[changeID]uint64 // the hash of the old key of each tracked UPDATE that is published
	// isUnknown reports that live is incomplete, or that DDL has outdated the changes.
	isUnknown      bool
	hasRemoval     bool // that the subscriber does not follow
	hasLaterInsert bool // that the snapshot lacks
}

// keptRowFinder reads the resolved log from the first omitted entry on.
type keptRowFinder struct {
	keepsPartitions bool
	snapshot        *protocol.CopySnapshot
	targets         map[pg.OID]*publication.Table
	filter          *publication.Filter // only follows the slice
	descriptors     map[schema.TableID]*schema.Table
	sources         map[pg.OID]*omittedRows
	header          entry.Header
	current         changeID
	changeCount     int
	seed            maphash.Seed
}

// sendKeptRows passes to next the changes of the kept rows of the tables that were staged in one snapshot.
func (w *switchWriter) sendKeptRows(ctx context.Context, selected *selection, snapshot *protocol.CopySnapshot, names []schema.TableName, endLSN pg.LSN, next messageHandler) error {
	finder := &keptRowFinder{
		keepsPartitions: w.KeepsPartitions, snapshot: snapshot, targets: map[pg.OID]*publication.Table{},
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
	state, err := readState(ctx, w.Log, startLSN)
	if errors.Is(err, changelog.ErrBelowFloor) {
		return failure.New(failure.CodeCopyRequired, "the change log no longer has the changes since LSN %s, when the table began to await its copy, "+
			"which can therefore lack rows that the subscriber would keep", startLSN).WithTable(finder.targets[slices.Min(slices.Collect(maps.Keys(finder.targets)))].Table.Name)
	} else if err != nil {
		return err
	}
	finder.filter = publication.NewFilter(w.Publications, state, nil)
	if err = w.readOmittedEntries(ctx, startLSN, endLSN, func(messages []byte) error { return entry.ForEachMessage(messages, finder.observeMessage) }); err != nil {
		return err
	}
	isKept, err := finder.listKeptChanges()
	if err != nil || len(isKept) == 0 {
		return err
	}
	return w.readOmittedEntries(ctx, startLSN, endLSN, newMessageFilter(func(message entry.Message) (bool, error) {
		err := finder.current.observeMessage(message, &finder.header)
		kind := message.GetKind()
		return kind == entry.MessageBegin || kind == entry.MessageEnd || kind == entry.MessageTable || kind.IsRow() && isKept[finder.current], err
	}, newFilterHandler(publication.NewFixedFilter(w.Publications, selected.state, names), newUnwrapper(next))))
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
func (w *switchWriter) readOmittedEntries(ctx context.Context, startLSN, endLSN pg.LSN, next messageHandler) error {
	r := buildResolver(ctx, w.getLogSource(), next)
	r.canCopyAnyTable = true
	return readRange(ctx, w.getLogSource(), startLSN, endLSN, r.processMessages)
}

func newKeptRowsFailure(target *publication.Table) error {
	return failure.New(failure.CodeCopyRequired, "rows that the subscriber would keep were inserted and removed again while it awaited its copy, "+
		"which lacks them; `pgfanout dump` shows them").WithTable(target.Table.Name)
}

func (f *keptRowFinder) listKeptChanges() (map[changeID]bool, error) {
	isKept := map[changeID]bool{}
	for _, rows := range f.sources {
		if rows.isUnknown && rows.hasRemoval {
			return nil, newKeptRowsFailure(rows.target)
		}
		for _, id := range rows.kept {
			// The repeated UPDATE would also match the snapshot's row with that key.
			if hash, isUpdate := rows.updatedKeys[id]; isUpdate && rows.live[hash] != nil {
				return nil, newKeptRowsFailure(rows.target)
			}
			isKept[id] = true
		}
	}
	return isKept, nil
}

func (f *keptRowFinder) observeMessage(message entry.Message) error {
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
		return f.checkSources()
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
func (f *keptRowFinder) observeMissingRows(message entry.Message) error {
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

// checkSources follows a Schema message.
func (f *keptRowFinder) checkSources() error {
	for oid, rows := range f.sources {
		if target, source := f.filter.FindSource(oid); target != nil && target.Table.OID == rows.target.Table.OID {
			rows.isUnknown = rows.isUnknown || source.Table.ID != rows.descriptor && !lacksEntry(f.snapshot, &f.header)
		} else if rows.target.IsPartitioned {
			hasRows := len(rows.live) > 0 || rows.isUnknown || rows.hasLaterInsert
			if len(rows.kept) > 0 || hasRows && (f.keepsPartitions || rows.source.Actions&schema.ActionDelete == 0) {
				return newKeptRowsFailure(rows.target)
			}
			delete(f.sources, oid)
		}
	}
	return nil
}

func (f *keptRowFinder) observeChange(message entry.Message, table *schema.Table) error {
	kind, rows := message.GetKind(), f.sources[table.OID]
	if kind == entry.MessageInsert && table.Origin == 0 {
		target, source := f.filter.FindSource(table.OID)
		if target == nil || f.targets[target.Table.OID] == nil || source.Actions&schema.ActionInsert == 0 {
			return nil
		}
		if rows == nil {
			rows = &omittedRows{target: f.targets[target.Table.OID], source: source, descriptor: table.ID, live: map[uint64][][]changeID{}, updatedKeys: map[changeID]uint64{}}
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

func (r *omittedRows) truncateRows() {
	if r.source.Actions&schema.ActionTruncate != 0 {
		r.kept, r.isUnknown, r.hasRemoval = nil, false, false
	} else {
		r.hasRemoval = true
		for _, duplicates := range r.live {
			r.kept = append(r.kept, slices.Concat(duplicates...)...)
		}
	}
	clear(r.live)
}

func (f *keptRowFinder) trackRow(rows *omittedRows, message entry.Message, table *schema.Table) error {
	kind := message.GetKind()
	isKept := kind == entry.MessageDelete && !rows.target.PublishesAllDeletes(rows.source)
	rows.hasRemoval = rows.hasRemoval || isKept
	if rows.isUnknown = rows.isUnknown || kind != entry.MessageInsert && table.Identity == schema.IdentityNone; rows.isUnknown {
		return nil
	}
	oldHash, newHash, err := f.hashIdentities(message, table)
	var changes []changeID
	if duplicates := rows.live[oldHash]; kind != entry.MessageInsert {
		if len(duplicates) == 0 {
			return err
		}
		if changes, rows.live[oldHash] = duplicates[0], duplicates[1:]; len(duplicates) == 1 {
			delete(rows.live, oldHash)
		}
	}
	if kind == entry.MessageUpdate && table.Identity == schema.IdentityKey && rows.source.Actions&schema.ActionUpdate != 0 {
		rows.updatedKeys[f.current] = oldHash
	}
	if changes = append(changes, f.current); kind != entry.MessageDelete {
		rows.live[newHash] = append(rows.live[newHash], changes)
	} else if isKept {
		rows.kept = append(rows.kept, changes...)
	}
	return err
}

// hashIdentities returns the hashes of the replica identity of a row before and after a change.
func (f *keptRowFinder) hashIdentities(message entry.Message, table *schema.Table) (oldHash, newHash uint64, err error) {
	row, err := entry.ParseRow(message)
	if len(row.Old) == 0 {
		row.Old = row.New
	} else if len(row.New) == 0 {
		row.New = row.Old
	}
	oldValues, newValues := make([]entry.Value, len(table.Columns)), make([]entry.Value, len(table.Columns))
	if err = cmp.Or(err, row.Old.Split(oldValues), row.New.Split(newValues)); err != nil {
		return 0, 0, err
	}
	var oldKey, newKey []byte
	for index, column := range table.Columns {
		if newValues[index].IsUnchanged() {
			newValues[index] = oldValues[index]
		}
		if column.IsKey {
			oldKey, newKey = append(oldKey, oldValues[index]...), append(newKey, newValues[index]...)
		}
	}
	return maphash.Bytes(f.seed, oldKey), maphash.Bytes(f.seed, newKey), nil
}
