package publication

import (
	"errors"
	"maps"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// ErrMissingRows reports a ChangedTables message in a Commit entry, where it stands for rows that the filter needs.
var ErrMissingRows = errors.New("the change log no longer has the rows of a prepared transaction that changed the table")

// ReceivesAny reports whether a change of one of tables can have an effect on the output.
func (f *Filter) ReceivesAny(tables entry.ChangedTables) bool {
	return slices.ContainsFunc(tables, func(oid pg.OID) bool {
		if _, isPublished := f.slice.findMember(oid); isPublished {
			return f.ReceivesTable(oid)
		}
		return oid == 0 || f.slice.missingErr != nil && !f.isFixed
	})
}

// ReceivesTable reports whether a table is a source of a target that awaits no copy.
func (f *Filter) ReceivesTable(oid pg.OID) bool {
	member, isPublished := f.slice.findMember(oid)
	return isPublished && !f.excluded[member.target.Table.Name]
}

// HasSameRules reports whether the filter selects the same changes of tables as one for the earlier state.
func (f *Filter) HasSameRules(earlier *schema.State, tables entry.ChangedTables) bool {
	return !f.LacksPublication() && f.details.change == nil && len(f.earlierTargets) == 0 && !slices.ContainsFunc(tables, func(oid pg.OID) bool {
		return oid == 0 || !areRulesEqual(resolveRules(earlier, f.publications, oid), resolveRules(f.state, f.publications, oid))
	})
}

// FindSource returns the source with the given OID and its target, which is nil if the table is not published.
func (f *Filter) FindSource(oid pg.OID) (*Target, Source) {
	member, _ := f.slice.findMember(oid)
	return member.target, member.source
}

func (f *Filter) processChangedTables(dst []byte, message entry.Message) ([]byte, error) {
	if f.getEntryKind() != entry.Commit && f.details.change == nil && len(f.state.Relations.ListPendingDetaches())+len(f.earlierTargets) == 0 {
		return dst, nil
	}
	tables, err := entry.ParseChangedTables(message)
	if f.getEntryKind() != entry.Commit {
		f.details.isUsed, f.details.changedTables = true, tables
		return dst, err
	}
	if f.HasOmittedPrepare != nil && f.HasOmittedPrepare() {
		// The transaction had no row of the slice. A table whose target another transaction has changed since is copied anyway.
		tables = slices.DeleteFunc(tables, func(oid pg.OID) bool {
			return f.details.change == nil || !f.isAlteredByEntry(oid) && !f.hasOtherRules(f.details.previousState, []pg.OID{oid})
		})
	}
	for _, oid := range tables {
		if source := f.details.keptSources[oid]; source != nil {
			dst = f.failKeptSource(dst, source)
		}
	}
	if !f.ReceivesAny(tables) {
		return dst, err
	}
	if f.CanCopyMissingRows == nil || !f.CanCopyMissingRows() {
		return dst, ErrMissingRows
	}
	if slices.Contains(tables, 0) {
		f.slice.loadTargets()
		tables = slices.Sorted(maps.Keys(f.slice.bySource))
	}
	for _, oid := range tables {
		if member, isPublished := f.slice.findMember(oid); isPublished {
			isCreated := f.details.change != nil && slices.Contains(f.details.change.Created, member.target.Table.OID)
			dst = f.requireCopy(dst, member.target, ErrMissingRows.Error(), isCreated || member.target.IsFullyPublished)
		} else if f.LacksPublication() && !f.isFixed {
			dst = f.failChange(dst, &route{}, f.slice.missingErr)
		}
	}
	return dst, nil
}
