package publication

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// A held stream omits the changes of an excluded target, because its snapshot has them. No snapshot has a target that leaves the
// slice before the copy's position. The filter therefore passes its changes, for the rows and columns that both the subscriber's table
// and the slice have. If they do not fit that table, the target is incomplete, and an operator decides.

var (
	errOutdatedRows  = errors.New("the change needs rows that only a copy can deliver")
	errUnknownOldRow = failure.New(failure.CodeCopyRequired, "it left the publication while it awaited a copy, and a prepared transaction "+
		"moves a row into its last row filter; a resync continues without that transaction's rows of it")
)

// canceledCopy describes the subscriber's rows of an excluded target that the copy lacks. For the zero value, they equal its slice.
type canceledCopy struct {
	target     *Target // the part of the slice that the subscriber has
	storedLSN  pg.LSN  // the last position at which that was all of it, if target is set
	isOutdated bool    // no change fits them
	isAbsent   bool    // the target has entered the slice since its last copy, so it is in no prefix that readers see
}

// canceledCopies is the zero value unless the filter reads the entries that a held stream skips.
type canceledCopies struct {
	copyState        *schema.State
	canceledByOID    map[pg.OID]canceledCopy
	isRequested      map[schema.TableName]bool // see entry.PendingCopy
	isRefused        map[schema.TableName]bool // see entry.CopyModeExclude
	incompleteTables []*schema.Table
	attachedOIDs     []pg.OID // see ListAttachedTables
	unwrittenOIDs    []pg.OID
}

// SetCopyState precedes the entries that a held stream skips. copyState is in force at their end. unwrittenOIDs has tables that have never had a row.
func (f *Filter) SetCopyState(copyState *schema.State, unwrittenOIDs []pg.OID) {
	f.canceledCopies = canceledCopies{
		copyState: copyState, unwrittenOIDs: unwrittenOIDs,
		canceledByOID: map[pg.OID]canceledCopy{}, isRequested: map[schema.TableName]bool{}, isRefused: map[schema.TableName]bool{},
	}
}

// SetPendingCopies follows SetCopyState. readState returns the state before the entry at an LSN, or nil if the log no longer has it.
func (f *Filter) SetPendingCopies(pendingCopies []entry.PendingCopy, position pg.LSN, readState func(pg.LSN) (*schema.State, error)) error {
	byName := map[schema.TableName]entry.PendingCopy{}
	for _, pending := range pendingCopies {
		byName[pending.Table], f.isRequested[pending.Table] = pending, pending.IsRequested
		f.isRefused[pending.Table] = pending.Mode == entry.CopyModeExclude
	}
	for oid, relation := range f.state.Relations.All() {
		pending, isPending := byName[relation.Table.Name]
		if !isPending || !f.isCopyCanceled(f.slice.findTarget(oid)) {
			continue
		}
		canceled := canceledCopy{isAbsent: pending.Mode == entry.CopyModeOmit, isOutdated: pending.LSN == 0}
		if pending.LSN != 0 && pending.LSN < position && !canceled.isAbsent {
			state, err := readState(pending.LSN)
			if err != nil {
				return err
			}
			var earlier *Target // a slot retains the log for entry.CopyModeWiden
			if state != nil {
				earlier = newLazySlice(state, f.publications).findTarget(oid)
			}
			if target := f.slice.findTarget(oid); earlier == nil {
				canceled.isAbsent = true
			} else {
				canceled.target, canceled.storedLSN = intersectTargets(earlier, target), pending.LSN
				canceled.isOutdated = canceled.isOutdated || earlier.relation.ID != target.relation.ID
			}
		}
		f.canceledByOID[oid] = canceled
	}
	return nil
}

// GetIncompleteTable returns the first target with a change that neither the output nor the copy has, or the zero value.
func (c *canceledCopies) GetIncompleteTable() schema.TableName {
	if len(c.incompleteTables) == 0 {
		return schema.TableName{}
	}
	return c.incompleteTables[0].Name
}

// ListAttachedTables returns the existing tables that were attached below a target whose copy is canceled.
func (c *canceledCopies) ListAttachedTables() []pg.OID { return c.attachedOIDs }

// ListIntersectedTables returns the targets of which the output has only the changes that all their versions select.
func (c *canceledCopies) ListIntersectedTables() (oids []pg.OID) {
	for oid, canceled := range c.canceledByOID {
		if canceled.target != nil {
			oids = append(oids, oid)
		}
	}
	return oids
}

// isInCopySlice is true for a filter that has no copy's state.
func (f *Filter) isInCopySlice(oid pg.OID) bool {
	return f.copyState == nil || resolveRules(f.copyState, f.publications, oid) != nil
}

// isCopyCanceled accepts nil.
func (f *Filter) isCopyCanceled(target *Target) bool {
	return target != nil && f.excluded[target.Table.Name] && !f.isInCopySlice(target.Table.OID)
}

// recordCanceledCopy follows a target through the open entry's change, after its copy was required. predecessor may be nil or another table.
func (f *Filter) recordCanceledCopy(predecessor, target *Target) {
	oid := target.Table.OID
	if !f.isCopyCanceled(target) {
		return
	}
	if predecessor == nil {
		f.canceledByOID[oid] = canceledCopy{target: f.canceledByOID[oid].target, isAbsent: true}
		return
	}
	change := new(*f.details.change)
	for _, sourceOID := range listExistingOIDs(target, change) {
		if predecessor.Table.OID != oid || predecessor.members[sourceOID].Table != nil {
			continue
		}
		if f.attachedOIDs = append(f.attachedOIDs, sourceOID); slices.Contains(f.unwrittenOIDs, sourceOID) {
			change.Created = append(slices.Clip(change.Created), sourceOID)
		}
	}
	canceled := f.canceledByOID[predecessor.Table.OID]
	canceled.isAbsent = canceled.isAbsent || f.isRequested[predecessor.Table.Name] // also under a new name
	if canceled.isOutdated = canceled.isOutdated || !hasOnlyOtherRules(f.omitRemovedSources(predecessor, target), target, change); !canceled.isOutdated {
		canceled.target = intersectTargets(cmp.Or(canceled.target, predecessor), target)
		canceled.storedLSN = cmp.Or(canceled.storedLSN, f.getHeader().LSN)
	}
	f.canceledByOID[oid] = canceled
	if !canceled.isAbsent && !f.isRequested[target.Table.Name] && predecessor.Table.OID == oid && f.changesRowsByCopy(predecessor, target, change) &&
		!slices.ContainsFunc(target.GetSourceOIDs(), f.isInCopySlice) {
		f.markIncomplete(target)
	}
}

// changesRowsByCopy reports whether the open entry's change adds, alters or removes rows of a target for which it has no message.
func (f *Filter) changesRowsByCopy(previous, target *Target, change *schema.Change) bool {
	hasUnknownRows := slices.ContainsFunc(listExistingOIDs(target, change), func(oid pg.OID) bool {
		_, isRewritten := findTableRewrite(change, oid)
		return previous.members[oid].Table == nil || slices.Contains(change.Rewritten, oid) && !isRewritten
	})
	return hasUnknownRows || hasReattachedPartition(target, change) || !f.KeepsPartitions && !f.losesLastPartition(previous, target) &&
		slices.ContainsFunc(f.listRemovedPartitions(previous, target), isUnboundedRemoval)
}

func isUnboundedRemoval(removal schema.Removal) bool {
	return removal.Bound == nil && !removal.IsUnpublished
}

// losesLastPartition reports whether the open entry empties a root whose copy is canceled.
func (f *Filter) losesLastPartition(previous, target *Target) bool {
	return len(target.Sources) == 0 && previous != nil && previous.IsFullyPublished && !f.KeepsPartitions && f.isCopyCanceled(target) &&
		!f.canceledByOID[target.Table.OID].isAbsent
}

// completeLastRemovals makes removals select all rows if losesLastPartition holds. The root then needs none of its earlier changes.
func (f *Filter) completeLastRemovals(previous, target *Target, removals []schema.Removal) {
	if !slices.ContainsFunc(removals, isUnboundedRemoval) || !f.losesLastPartition(previous, target) {
		return
	}
	removals[len(removals)-1].Bound = &schema.Bound{} // the guards of the other ones must still find their rows
	f.incompleteTables = slices.DeleteFunc(f.incompleteTables, func(table *schema.Table) bool { return table.OID == target.Table.OID })
}

// omitRemovedSources returns previous without the partitions whose rows the open entry's message deletes by their bounds.
func (f *Filter) omitRemovedSources(previous, target *Target) *Target {
	if previous.Table.OID != target.Table.OID || f.KeepsPartitions {
		return previous
	}
	isDeleted := map[pg.OID]bool{}
	for _, removal := range f.listRemovedPartitions(previous, target) {
		isDeleted[removal.OID] = removal.Bound != nil && !removal.IsUnpublished
	}
	remaining := *previous
	remaining.Sources = slices.DeleteFunc(slices.Clone(previous.Sources), func(source Source) bool { return isDeleted[source.Table.OID] })
	return &remaining
}

// hasOnlyOtherRules reports whether change leaves each row that both versions of a target select as the subscriber has it.
func hasOnlyOtherRules(previous, target *Target, change *schema.Change) bool {
	earlier := previous.relation
	hasNewColumn := slices.ContainsFunc(target.Table.Columns, func(column schema.Column) bool { return earlier.FindColumnByNumber(column.Number) < 0 })
	return keepsStoredValues(previous, target, change) && !hasNewColumn && target.findNonHeapSource() == nil &&
		slices.Equal(previous.GetSourceOIDs(), listExistingOIDs(target, change)) && (previous.IsFullyPublished || !target.IsFullyPublished)
}

// intersectTargets returns later with only the rows and columns that earlier, another version of it, has too.
func intersectTargets(earlier, later *Target) *Target {
	common := *later
	columns := slices.DeleteFunc(slices.Clone(later.Table.Columns), func(column schema.Column) bool { return earlier.Table.FindColumnByNumber(column.Number) < 0 })
	if len(columns) < len(later.Table.Columns) {
		common.Table = later.newDescriptor(columns, later.Table)
	}
	if common.hasOtherRows, common.storedFilters = earlier.hasOtherRows, earlier.storedFilters; !earlier.hasOtherRows {
		common.hasOtherRows, common.storedFilters = !coversRows(later, earlier), earlier.actionFilters[schema.ActionUpdate]
	}
	common.actionFilters = map[schema.Action][]RowFilter{}
	for _, action := range rowActions {
		common.actionFilters[action] = intersectFilters(earlier.actionFilters[action], later.actionFilters[action])
	}
	return &common
}

// mayStoreRejectedRow takes the old tuple of an UPDATE that moves a row into the route's filter.
func (r *route) mayStoreRejectedRow(tuple entry.Tuple) bool {
	if !r.target.hasOtherRows || r.target.storedFilters == nil {
		return r.target.hasOtherRows
	}
	if r.storedPredicate == nil {
		var err error
		if r.storedPredicate, err = r.compileFilters(r.target.storedFilters); err != nil {
			return true
		}
	}
	isMatch, err := r.storedPredicate.Evaluate(tuple)
	return isMatch || err != nil
}

func intersectFilters(earlier, later []RowFilter) []RowFilter {
	formatJunction := func(operator string, trees ...string) string {
		return "{BOOLEXPR :boolop " + operator + " :args (" + strings.Join(trees, " ") + ")}"
	}
	switch {
	case coversFilters(earlier, later):
		return later
	case coversFilters(later, earlier):
		return earlier
	}
	return []RowFilter{{Tree: formatJunction("and", formatJunction("or", getDistinctTrees(earlier)...), formatJunction("or", getDistinctTrees(later)...))}}
}

// newCanceledRoute returns the route of a source whose target is excluded, or nil if its changes are omitted.
func (f *Filter) newCanceledRoute(current member, input *schema.Table, canceled canceledCopy) *route {
	if !f.isCopyCanceled(current.target) || canceled.isAbsent || f.isRequested[current.target.Table.Name] {
		return nil
	}
	if f.isInCopySlice(input.OID) && !f.needsLeafChanges(current.target, input.OID) {
		return nil
	}
	if !canceled.isOutdated && !f.isRefused[current.target.Table.Name] {
		return cmp.Or(canceled.target, current.target).newRoute(current.source, input, false)
	}
	r := current.target.newRoute(current.source, input, false)
	r.rejectChanges(errOutdatedRows)
	return r
}

// rejectChanges makes every published change of the route fail.
func (r *route) rejectChanges(cause error) {
	r.columnErr, r.insert.err, r.update.err, r.delete.err = cause, cause, cause, cause
}

// markIncomplete takes a target with a change that cannot be delivered, and reports whether isCopyCanceled holds. Nothing needs the
// last rows of a fully published table that the publisher drops before the copy's position.
func (f *Filter) markIncomplete(target *Target) bool {
	if !f.isCopyCanceled(target) {
		return false
	}
	oid := target.Table.OID
	if canceled := f.canceledByOID[oid]; !canceled.isOutdated { // later changes can depend on this one
		canceled.isOutdated = true
		f.canceledByOID[oid] = canceled
		f.discardRoutes()
	}
	if _, exists := f.copyState.Relations.Find(oid); (exists || !target.IsFullyPublished) &&
		!slices.ContainsFunc(f.incompleteTables, func(table *schema.Table) bool { return table.OID == oid }) {
		f.incompleteTables = append(f.incompleteTables, target.Table)
	}
	return true
}
