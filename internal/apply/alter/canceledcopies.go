package alter

import (
	"maps"
	"slices"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// The applier leaves a change that DDL cannot make to the table's pending copy. That copy lacks the table if it leaves
// the slice in the entries that the held stream skips. The relay cannot tell, because the need depends on the subscriber's schema.

// unappliedChange is such a change in the current Copy entry.
type unappliedChange struct {
	reason      string
	retiredName schema.TableName // the zero value until the table has left the slice with rows
}

// deferToCopy takes the reasons for the copy of a table that already awaits one.
func (e *ddlRunner) deferToCopy(copyReasons ...ddl.CopyReason) error {
	for _, copyReason := range copyReasons {
		change := copyReason.Change
		if after := change.After.Table; copyReason.LocalColumn != "" {
			editor := columnEditor{e.selectChanges(change)}
			table, err := editor.readTable(change)
			if err == nil {
				_, err = editor.checkExistingColumn(change, table, after.Columns[after.FindColumn(copyReason.LocalColumn)], true, nil)
			}
			if err != nil {
				return err
			}
		}
		if e.header.Kind == entry.Copy {
			if e.schema.unappliedChanges == nil {
				e.schema.unappliedChanges = map[pg.OID]*unappliedChange{}
			}
			if e.schema.unappliedChanges[change.GetTableOID()] == nil {
				e.schema.unappliedChanges[change.GetTableOID()] = &unappliedChange{reason: copyReason.Text}
			}
		}
	}
	return nil
}

// trackUnappliedChange takes a table that leaves the slice, and that the publisher still has.
func (e tableClaimer) trackUnappliedChange(table *ddl.Table, publisherOID pg.OID) error {
	unapplied := e.schema.unappliedChanges[publisherOID]
	if unapplied == nil || e.isOwnershipGranted(table.Name) {
		return nil
	}
	hasRows, err := e.hasMatchingRows(table, "true")
	if hasRows {
		unapplied.retiredName = table.Name
	}
	return err
}

// requireNoUnappliedChange refuses a copy that lacks a table of trackUnappliedChange.
func (b *tableBinder) requireNoUnappliedChange() error {
	for _, oid := range slices.Sorted(maps.Keys(b.schema.unappliedChanges)) {
		unapplied := b.schema.unappliedChanges[oid]
		if _, hasReturned := b.expectedNames[oid]; !hasReturned && unapplied.retiredName != (schema.TableName{}) {
			return failure.New(failure.CodeCopyRequired, "it left the publication while it awaited a copy, which it needed because %s; a resync continues without that change",
				unapplied.reason).WithTable(unapplied.retiredName)
		}
	}
	return nil
}

// checkRemainingLeaves ends the Copy entry if it omits changes that a retired root needs, or repeats those that the root gets through a
// partition. The next attempt requests the right ones.
func (b *tableBinder) checkRemainingLeaves(omittedLeaves []entry.RemainingLeaf) error {
	var restart error
	var separateLeaves []entry.RemainingLeaf
	for _, leaf := range slices.Concat(omittedLeaves, *b.schema.separateLeaves) {
		name, isCopied := b.expectedNames[leaf.Target]
		if !isCopied {
			continue
		}
		root, err := b.Store.FindRetiredTable(b.SessionContext, leaf.Root)
		if err != nil {
			return err
		}
		descendants, err := b.readDescendants(root)
		if err != nil {
			return err
		}
		isSeparate := root != 0 && !descendants[name].IsPartition
		if isSeparate {
			separateLeaves = append(separateLeaves, leaf)
		}
		if isSeparate != slices.Contains(*b.schema.separateLeaves, leaf) {
			restart = order.NewRestart("the relay must know whether table %s is below its former root", name)
		}
	}
	*b.schema.separateLeaves = separateLeaves
	return restart
}
