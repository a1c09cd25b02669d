package publication

import (
	"errors"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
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

func (f *Filter) processChangedTables(dst []byte, message entry.Message) ([]byte, error) {
	if f.getEntryKind() != entry.Commit {
		return dst, nil
	}
	tables, err := entry.ParseChangedTables(message)
	for index, oid := range tables {
		if !f.ReceivesAny(tables[index : index+1]) {
			continue
		}
		target := f.slice.bySource[oid].target
		if target == nil || f.CanCopyMissingRows == nil || !f.CanCopyMissingRows() {
			return dst, ErrMissingRows
		}
		isCreated := f.details.change != nil && slices.Contains(f.details.change.Created, target.Table.OID)
		dst = f.requireCopy(dst, target, ErrMissingRows.Error(), isCreated || target.IsFullyPublished)
	}
	return dst, err
}
