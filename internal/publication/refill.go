package publication

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// A refill replaces all rows of a source, so the filter announces the replacement at the start of the entry
// and omits the source's changes until its last refill. The applier takes the inserts that follow, up to the
// first other change of the target, as the new rows.

var errInterleavedRefill = errors.New("its rows were changed between the rewrites of two of its partitions")

// errAwaitsRefill directs the changes that precede a refill to processOmittedChange.
var errAwaitsRefill = errors.New("a refill replaces the row")

func isRewritten(target *Table, change *schema.Change) bool {
	return slices.ContainsFunc(listExistingOIDs(target, change), func(oid pg.OID) bool { return slices.Contains(change.Rewritten, oid) })
}

func findRefill(change *schema.Change, table pg.OID) (schema.Refill, bool) {
	index := slices.IndexFunc(change.Refills, func(refill schema.Refill) bool { return refill.Table == table })
	if index < 0 {
		return schema.Refill{}, false
	}
	return change.Refills[index], true
}

func describeRewrite(target *Table, change *schema.Change) (rewrite schema.Rewrite) {
	for _, refill := range change.Refills {
		if target.members[refill.Table].Table != nil && !target.isOutsideSlice(refill.Table) {
			rewrite.FileNode = max(rewrite.FileNode, refill.FileNode)
			rewrite.WasUnlogged = rewrite.WasUnlogged || slices.Contains(change.Relogged, refill.Table)
			rewrite.MayLackConversions = change.MayLackConversions
		}
	}
	for _, conversion := range change.Conversions {
		if rewrite.FileNode != 0 && conversion.Table == target.Table.OID && target.Table.FindColumnByNumber(conversion.Column) >= 0 {
			rewrite.ConvertedColumns = append(rewrite.ConvertedColumns, conversion.Column)
		}
	}
	return rewrite
}

// awaitRefills omits the changes of the target's sources that the entry refills, and returns those that existed before.
func (d *changeDescriber) awaitRefills(target *Table) (existingOIDs []pg.OID) {
	change := d.details.change
	isReplaced := isRewritten(target, change)
	for _, oid := range target.GetSourceOIDs() {
		refill, isRefilled := findRefill(change, oid)
		isCreated := slices.Contains(change.Created, oid)
		if isRefilled && (isReplaced || isCreated) {
			d.awaitRefill(refill)
			if !isCreated {
				existingOIDs = append(existingOIDs, oid)
			}
		}
	}
	return existingOIDs
}

func (d *changeDescriber) awaitRefill(refill schema.Refill) {
	if d.details.awaitedRefills == nil {
		d.details.awaitedRefills = map[pg.OID]schema.Refill{}
		d.details.omittedChanges = map[pg.OID]*omittedChanges{}
	}
	d.details.awaitedRefills[refill.Table] = refill
	d.details.omittedChanges[refill.Table] = &omittedChanges{isUpdated: map[int16]bool{}}
}

// omitRows omits the changes of a target until the end of the entry, by awaiting refills that no message has.
func (d *changeDescriber) omitRows(target *Table) {
	for _, oid := range target.GetSourceOIDs() {
		d.awaitRefill(schema.Refill{Table: oid, IsEmpty: true})
	}
}

// lacksRefilledRows reports whether some of the rows that replace those of a target are still to come.
func (d *changeDescriber) lacksRefilledRows(target *Table) bool {
	for oid, refill := range d.details.awaitedRefills {
		if !refill.IsEmpty && target.members[oid].Table != nil && !slices.Contains(d.details.change.Created, oid) {
			return true
		}
	}
	return false
}

// isRowReplacementAnnounced reports whether the awaited refill of a source replaces rows that the subscriber has.
func (d *changeDescriber) isRowReplacementAnnounced(target *Table, source pg.OID) bool {
	return !d.excluded[target.Table.Name] && d.details.awaitedRefills[source].FileNode != 0 && !slices.Contains(d.details.change.Created, source)
}

// omittedChanges summarizes the changes of a source that precede its last refill.
type omittedChanges struct {
	hasRemovedRows bool           // since the last Refill message
	isUpdated      map[int16]bool // by the source's attnum, as in schema.TableChange.UpdatedColumns
}

// processOmittedChange reports the columns that a change before a refill may have updated, because the applier pairs
// the previous rows with the new ones by their keys. An insert after a removal can reuse a key, as when rows move
// between partitions.
func (f *Filter) processOmittedChange(dst []byte, r *route, message entry.Message) ([]byte, error) {
	omitted := f.details.omittedChanges[r.input.OID]
	reportedCount := len(omitted.isUpdated)
	switch kind := message.GetKind(); {
	case kind == entry.MessageDelete:
		omitted.hasRemovedRows = true
	case kind == entry.MessageUpdate:
		if err := omitted.addUpdate(r, message); err != nil {
			return dst, err
		}
	case omitted.hasRemovedRows:
		r.insert.isPublished = false
		for _, column := range r.input.Columns {
			omitted.isUpdated[column.Number] = true
		}
	}
	if len(omitted.isUpdated) == reportedCount {
		return dst, nil
	}
	member := f.slice.bySource[r.input.OID]
	change := newTableChange(member.target, member.target)
	for _, column := range member.target.Table.Columns {
		if index := member.source.Table.FindColumn(column.Name); index >= 0 && omitted.isUpdated[member.source.Table.Columns[index].Number] {
			change.UpdatedColumns = append(change.UpdatedColumns, column.Number)
		}
	}
	if change.UpdatedColumns == nil {
		return dst, nil
	}
	return entry.AppendSchemaChange(f.startEntry(dst), []schema.TableChange{change}), nil
}

// addUpdate marks all columns but those of the replica identity that have kept their values.
func (o *omittedChanges) addUpdate(r *route, message entry.Message) error {
	row, err := entry.ParseRow(message)
	if err == nil && len(row.Old) > 0 {
		err = row.Old.Split(r.values)
	}
	if err != nil {
		return err
	}
	for index, column := range r.input.Columns {
		var value entry.Value
		if value, row.New, err = row.New.CutValue(); err != nil {
			return err
		}
		if !column.IsKey || len(row.Old) > 0 && !value.IsUnchanged() && !bytes.Equal(value, r.values[index]) {
			o.isUpdated[column.Number] = true
		}
	}
	return nil
}

// errEndsRefill directs an insert to appendRefillEnd first.
var errEndsRefill = errors.New("the insert follows the rows of the rewrite")

// endsRefill reports whether an insert of a route is the first that follows the last refill of its target.
func (d *changeDescriber) endsRefill(r *route) bool {
	return slices.Contains(d.details.refilledTargets, r.target) && d.details.change.HasOrigins && r.input.Origin&schema.OriginRefill == 0 && !d.lacksRefilledRows(r.target)
}

func (f *Filter) appendRefillEnd(dst []byte, target *Table) []byte {
	f.details.refilledTargets = slices.DeleteFunc(f.details.refilledTargets, func(other *Table) bool { return other == target })
	f.discardRoutes()
	if f.excluded[target.Table.Name] || f.getEntryKind() == entry.CommitPrepared {
		return dst
	}
	change := newTableChange(target, target)
	change.EndsRefill = true
	return entry.AppendSchemaChange(f.startEntry(dst), []schema.TableChange{change})
}

func (f *Filter) processRefill(message entry.Message) error {
	refill, err := entry.ParseRefill(message)
	if omitted := f.details.omittedChanges[refill.Table]; omitted != nil {
		omitted.hasRemovedRows = false // the inserts that follow are the rows that remain
	}
	if err == nil && f.details.awaitedRefills[refill.Table] == refill {
		delete(f.details.awaitedRefills, refill.Table)
		f.discardRoutes()
	}
	return err
}

// requireMissingRefills handles a transaction whose Prepare entry was written by version 1, without refills.
func (f *Filter) requireMissingRefills(dst []byte) []byte {
	for _, oid := range slices.Sorted(maps.Keys(f.details.awaitedRefills)) {
		if target := f.slice.bySource[oid].target; f.details.awaitedRefills[oid].FileNode != 0 && f.getEntryKind() == entry.Commit {
			dst = f.requireCopy(dst, target, "the change log lacks the rows of its rewrite", target.IsFullyPublished)
		}
	}
	return dst
}
