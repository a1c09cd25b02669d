package publication

import (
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

// errAwaitsRefill directs the updates that precede a refill to processOmittedUpdate.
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

// awaitRefills omits the changes of the target's sources that the entry refills, and returns those that existed before.
func (f *Filter) awaitRefills(target *Table) (existingOIDs []pg.OID) {
	change := f.details.change
	isReplaced := isRewritten(target, change)
	for _, oid := range target.GetSourceOIDs() {
		refill, isRefilled := findRefill(change, oid)
		isCreated := slices.Contains(change.Created, oid)
		if isRefilled && (isReplaced || isCreated) {
			f.awaitRefill(refill)
			if !isCreated {
				existingOIDs = append(existingOIDs, oid)
			}
		}
	}
	return existingOIDs
}

func (f *Filter) awaitRefill(refill schema.Refill) {
	if f.details.awaitedRefills == nil {
		f.details.awaitedRefills = map[pg.OID]schema.Refill{}
	}
	f.details.awaitedRefills[refill.Table] = refill
}

// omitRows omits the changes of a target until the end of the entry, by awaiting refills that no message has.
func (f *Filter) omitRows(target *Table) {
	for _, oid := range target.GetSourceOIDs() {
		f.awaitRefill(schema.Refill{Table: oid, IsEmpty: true})
	}
}

// lacksRefilledRows reports whether some of the rows that replace those of a target are still to come.
func (f *Filter) lacksRefilledRows(target *Table) bool {
	for oid, refill := range f.details.awaitedRefills {
		if !refill.IsEmpty && target.members[oid].Table != nil && !slices.Contains(f.details.change.Created, oid) {
			return true
		}
	}
	return false
}

// isRowReplacementAnnounced reports whether the awaited refill of a source replaces rows that the subscriber has.
func (f *Filter) isRowReplacementAnnounced(target *Table, source pg.OID) bool {
	return !f.excluded[target.Table.Name] && f.details.awaitedRefills[source].FileNode != 0 && !slices.Contains(f.details.change.Created, source)
}

// processOmittedUpdate reports the first update before a refill that may have changed a key. The applier pairs the
// previous rows with the new ones by their keys.
func (f *Filter) processOmittedUpdate(dst []byte, r *route, message entry.Message) ([]byte, error) {
	row, err := entry.ParseRow(message)
	if err != nil || len(row.Old) == 0 {
		return dst, err
	}
	r.update = rule{}
	target := f.slice.bySource[r.input.OID].target
	change := newTableChange(target, target)
	change.HasUpdatedKeys = true
	return entry.AppendSchemaChange(f.startEntry(dst), []schema.TableChange{change}), nil
}

func (f *Filter) processRefill(message entry.Message) error {
	refill, err := entry.ParseRefill(message)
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
