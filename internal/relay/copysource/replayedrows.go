package copysource

import (
	"maps"
	"slices"

	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
	"pgfanout/internal/relay/stream"
)

// trackedRow is a row that an omitted INSERT has added.
type trackedRow struct {
	changes              []changeID
	hasUnpublishedUpdate bool
}

// omittedRows has the rows that the omitted inserts have added to one source. Its keys are hashes of the replica identity.
type omittedRows struct {
	target     *publication.Target
	source     publication.Source
	descriptor schema.TableID
	live       map[uint64][]trackedRow
	kept       []changeID // the changes of the rows whose removal the subscriber does not follow
	// matchedKeys has the old key of each tracked UPDATE and DELETE that is published.
	matchedKeys map[changeID]uint64
	// untrackedKeys has the keys that an UPDATE has given to the rows that precede the omitted inserts.
	untrackedKeys map[uint64]bool
	// isUnknown reports that live is incomplete, or that DDL has outdated the changes.
	isUnknown            bool
	hasUnpublishedChange bool
	hasLaterInsert       bool // that the snapshot lacks
}

func newOmittedRows(target *publication.Target, source publication.Source, descriptor schema.TableID) *omittedRows {
	return &omittedRows{
		target: target, source: source, descriptor: descriptor,
		live: map[uint64][]trackedRow{}, matchedKeys: map[changeID]uint64{}, untrackedKeys: map[uint64]bool{},
	}
}

// isUnpublished reports whether the subscriber may not follow an UPDATE or DELETE of a row that it has.
func (r *omittedRows) isUnpublished(kind entry.MessageKind) bool {
	return kind != entry.MessageInsert && !r.target.PublishesAllRows(r.source, publication.GetAction(kind))
}

func (r *omittedRows) addChange(id changeID, kind entry.MessageKind, identity schema.Identity, oldKey, newKey uint64) {
	var row trackedRow
	if duplicates := r.live[oldKey]; kind != entry.MessageInsert {
		if len(duplicates) == 0 {
			if delete(r.untrackedKeys, oldKey); kind == entry.MessageUpdate {
				r.untrackedKeys[newKey] = true
			}
			return
		}
		if row, r.live[oldKey] = duplicates[0], duplicates[1:]; len(duplicates) == 1 {
			delete(r.live, oldKey)
		}
		if identity == schema.IdentityKey && r.source.Actions&publication.GetAction(kind) != 0 {
			r.matchedKeys[id] = oldKey
		}
	}
	if row.changes = append(row.changes, id); kind != entry.MessageDelete {
		row.hasUnpublishedUpdate = row.hasUnpublishedUpdate || r.isUnpublished(kind)
		r.live[newKey] = append(r.live[newKey], row)
	} else if r.isUnpublished(kind) {
		r.kept = append(r.kept, row.changes...)
	}
}

func (r *omittedRows) truncateRows() {
	if r.source.Actions&schema.ActionTruncate != 0 {
		r.kept, r.isUnknown, r.hasUnpublishedChange = nil, false, false
	} else {
		r.hasUnpublishedChange = true
		for _, row := range r.listLiveRows() {
			r.kept = append(r.kept, row.changes...)
		}
	}
	clear(r.live)
	clear(r.untrackedKeys)
}

func (r *omittedRows) listLiveRows() []trackedRow {
	return slices.Concat(slices.Collect(maps.Values(r.live))...)
}

// replayPlan selects the omitted changes that a Copy entry needs.
type replayPlan struct {
	isRepeated   map[changeID]bool
	isInSnapshot map[changeID]bool // the last change of each repeated row that the snapshot has
}

// addRows fails unless every repeated change is certain to match only its own row.
func (p *replayPlan) addRows(rows *omittedRows) error {
	if rows.isUnknown && rows.hasUnpublishedChange {
		return newKeptRowsFailure(rows.target)
	}
	var matchedKeys []uint64
	addChanges := func(changes []changeID) {
		for _, id := range changes {
			p.isRepeated[id] = true
			if key, isMatching := rows.matchedKeys[id]; isMatching {
				matchedKeys = append(matchedKeys, key)
			}
		}
	}
	addLiveRows := func(hasUnpublishedUpdate bool) {
		for _, row := range rows.listLiveRows() {
			if row.hasUnpublishedUpdate == hasUnpublishedUpdate {
				addChanges(row.changes)
				p.isInSnapshot[row.changes[len(row.changes)-1]] = true
			}
		}
	}
	addChanges(rows.kept)
	addLiveRows(true)
	// A later row with a matched key must arrive after that change, and can have had the key of any other.
	if slices.ContainsFunc(matchedKeys, func(key uint64) bool { return rows.live[key] != nil }) {
		addLiveRows(false)
	}
	if slices.ContainsFunc(matchedKeys, func(key uint64) bool { return rows.untrackedKeys[key] }) {
		return newKeptRowsFailure(rows.target)
	}
	return nil
}

// newVersionDeleter returns a handler for entries of the log. For each INSERT and UPDATE, it passes to next a Delete
// of the new version of the row, if a copy selects that.
func (f *retainedRowFinder) newVersionDeleter(publications []string, state *schema.State, names []schema.TableName, next stream.MessageHandler) stream.MessageHandler {
	// With all actions, the filters of an INSERT are those of the copy, and a descriptor has what a DELETE needs.
	complete := *state
	complete.Publications = slices.Clone(state.Publications)
	for index := range complete.Publications {
		complete.Publications[index].Actions = schema.AllActions
	}
	outputs := map[schema.TableID]*schema.Table{}
	convertOutput := func(dst []byte, message entry.Message) ([]byte, error) {
		switch message.GetKind() {
		case entry.MessageTable:
			table, err := entry.ParseTable(message)
			if err == nil {
				outputs[table.ID] = table
			}
			return append(dst, message...), err
		case entry.MessageFailure:
			failed, err := entry.ParseFailure(message)
			if target := f.targets[failed.Table]; target != nil {
				err = newKeptRowsFailure(target)
			}
			return append(dst, message...), err
		case entry.MessageInsert:
			table := outputs[entry.AppendTableIDs(nil, message)[0]]
			if table.Identity == schema.IdentityNone {
				return dst, newKeptRowsFailure(f.targets[table.OID])
			}
			return appendNewVersion(dst, entry.MessageDelete, message, table)
		default:
			return dst, nil
		}
	}
	return stream.NewMessageConverter(func(dst []byte, message entry.Message) ([]byte, error) {
		if !message.GetKind().IsRow() {
			return append(dst, message...), nil
		}
		return appendNewVersion(dst, entry.MessageInsert, message, f.descriptors[entry.AppendTableIDs(nil, message)[0]])
	}, stream.NewFilterHandler(publication.NewFixedFilter(publications, &complete, names), stream.NewMessageConverter(convertOutput, next)))
}

// appendNewVersion appends an Insert or a Delete of the row that message has written.
func appendNewVersion(dst []byte, kind entry.MessageKind, message entry.Message, table *schema.Table) ([]byte, error) {
	_, values, err := splitVersions(message, table)
	start := len(dst)
	dst = entry.StartRow(dst, kind, table.ID)
	for index, value := range values {
		if kind == entry.MessageDelete && !table.Columns[index].IsKey {
			dst = entry.AppendNull(dst)
		} else {
			dst = append(dst, value...)
		}
	}
	return entry.FinishMessage(dst, start), err
}
