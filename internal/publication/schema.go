package publication

import (
	"cmp"
	"maps"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// firstUnvalidatedNotNullVersion is the major version from which a NOT NULL column can hold NULL.
const firstUnvalidatedNotNullVersion = 18

// transition is the effect of a Schema message on the slice.
type transition struct {
	previousState *schema.State
	replaced      *slice                  // the earlier versions of targets, and the targets that left the slice
	targets       []Target                // those that the message may affect, sorted by name
	parents       map[pg.OID]*parentTable // those of the partition trees of targets
}

func (f *Filter) applySchema(message entry.Message) (change *schema.Change, effect transition, err error) {
	if change, err = entry.ParseSharedSchema(message); err != nil {
		return nil, effect, err
	}
	clear(f.tables)
	f.discardRoutes()
	if f.isFixed {
		return change, effect, nil
	}
	next, err := entry.ApplySchema(f.state, message)
	if err != nil {
		return nil, effect, err
	}
	if change.IsComplete { // a major upgrade of the publisher has described the same schema anew
		f.state, f.slice = next, newLazySlice(next, f.publications)
		return change, transition{replaced: newSlice()}, nil
	}
	return change, f.applyChange(change, next), nil
}

// applyChange puts next, the state after change, in force.
func (s *sliceState) applyChange(change *schema.Change, next *schema.State) transition {
	previous := s.state
	s.state = next
	return s.slice.applyChange(previous, s.state, change, s.publications)
}

func (f *Filter) processSchema(dst []byte, message entry.Message) ([]byte, error) {
	change, effect, err := f.applySchema(message)
	if err != nil || f.isFixed || change.IsComplete {
		return dst, err
	}
	f.details.previousStableLSN = f.stableLSN
	if f.VisitStates != nil && MayAffectOtherTables(effect.previousState, change, f.publications) {
		f.stableLSN = f.getHeader().EndLSN
	}
	return f.appendTransition(dst, change, effect)
}

// processPreparedSchema puts a prepared transaction's schema in force until the end of its Prepare entry.
// If the transaction is delivered at its commit, the verdict's Schema message has preceded.
func (f *Filter) processPreparedSchema(dst []byte, message entry.Message) ([]byte, error) {
	change, err := entry.ParseSchema(message)
	if err != nil || f.getEntryKind() != entry.Prepare {
		return dst, err
	}
	if f.isFixed {
		return f.startEntry(dst), nil
	}
	if err = f.rebaseChange(change); err != nil {
		return dst, err
	}
	change.Publications = f.state.Publications
	f.details.committedState = f.state
	f.details.committedSlice = f.slice
	f.slice = f.slice.cloneIndexes()
	f.discardRoutes()
	return f.appendTransition(dst, change, f.applyChange(change, f.state.Apply(change)))
}

// rebaseChange adapts the change of a Prepare entry that is sent again to the DDL that has committed since.
func (f *Filter) rebaseChange(change *schema.Change) error {
	var header entry.Header
	if err := entry.ParseBegin(f.begin, &header); err != nil || f.ReadEarlierState == nil {
		return err
	}
	base, err := f.ReadEarlierState(header.LSN)
	if err == nil {
		change.Rebase(base, f.state)
	}
	return err
}

// appendTransition appends the SchemaChange message of a transition, and requires the copies that remain.
func (f *Filter) appendTransition(dst []byte, change *schema.Change, effect transition) ([]byte, error) {
	f.details.isUsed = true
	f.details.change = change
	f.details.replaced = effect.replaced
	f.details.previousState = effect.previousState
	dst, err := f.appendKeptChanges(f.checkTransientLinks(dst))
	if err != nil {
		return dst, err
	}
	changes := f.listDepartedTables(change, effect.replaced)
	f.recordHeldSliceRemovals(changes)
	changes = append(changes, f.describeParentChanges(effect)...)
	if f.getEntryKind() == entry.CommitPrepared && f.VisitStates != nil && !f.LacksPublication() && slices.ContainsFunc(changes, f.isUnpublishedByEntry) {
		dst = f.appendHold(dst, schema.TableName{}, "a prepared transaction has removed a table from a publication")
	}
	var requireCopies []func([]byte) []byte
	for index := range effect.targets {
		target := &effect.targets[index]
		previous := effect.replaced.findPredecessor(target)
		reason := cmp.Or(findCopyReason(previous, target, change), f.findWideningConflict(previous, target, change), f.findPendingRename(previous, target))
		tableChange := f.describeTableChange(previous, target, reason != "")
		f.markUnsentRows(tableChange.Removals)
		f.completeLastRemovals(previous, target, tableChange.Removals)
		if conflict := f.findOmissionConflict(target); conflict != "" && f.getEntryKind() != entry.Prepare {
			dst = f.appendHold(dst, target.Table.Name, conflict)
		}
		// The subscriber records a table that ceases to be fully published.
		if tableChange.HasEffect() || previous != nil && previous.IsFullyPublished && !target.IsFullyPublished {
			changes = append(changes, tableChange)
		}
		switch isSafe := previous == nil || previous.IsFullyPublished && target.IsFullyPublished; {
		case reason == "" || tableChange.Rows != schema.RowsCopied:
		case f.getEntryKind() == entry.Prepare:
			// No snapshot has the transaction's rows before its verdict, which requires the copy.
			f.omitRows(target)
			dst = f.startEntry(dst) // the subscriber prepares the GID even if it receives no change
		default:
			mode := f.chooseCopyMode(previous, target, change)
			if mode == entry.CopyModeWiden {
				f.wideningLSN = f.getHeader().LSN
			}
			require := func(dst []byte) []byte { return f.requireCopyInMode(dst, target, reason, isSafe, mode) }
			if removedRows := f.listNarrowedRows(previous, target, change); removedRows != nil && !tableChange.HasEffect() {
				require = func(dst []byte) []byte {
					return f.appendAlternative(dst, target.Table, entry.CopyRequired{Reason: reason, Alternative: entry.AlternativeRemoveRows, RemovedRows: removedRows})
				}
			}
			requireCopies = append(requireCopies, require)
		}
	}
	if dst, err = f.checkVersion2Prepare(dst, changes); err != nil {
		return dst, err
	}
	if len(changes) > 0 {
		dst = entry.AppendSchemaChange(f.startEntry(dst), changes)
	}
	for _, requireCopy := range requireCopies {
		dst = requireCopy(dst)
	}
	for index := range effect.targets {
		f.recordCanceledCopy(effect.replaced.findPredecessor(&effect.targets[index]), &effect.targets[index])
	}
	return dst, nil
}

// isUnpublishedByEntry reports whether change retires a table because the open entry alters a publication. A Prepare entry lacks that change.
func (d *changeDescriber) isUnpublishedByEntry(change schema.TableChange) bool {
	state := *d.state
	state.Publications = d.details.previousState.Publications
	return change.After == nil && resolveRules(&state, d.publications, change.GetTableOID()) != nil
}

// findPendingRename returns the reason for a copy of a target that awaited one under another name, or "".
func (s *sliceState) findPendingRename(previous, target *Target) string {
	if previous != nil && previous.Table.Name != target.Table.Name && s.isAwaitingCopy(previous) {
		return "it was renamed while it awaited a copy"
	}
	return ""
}

// ListAwaitingCopy is like GetExcluded, and includes the targets whose earlier version is in force.
func (s *sliceState) ListAwaitingCopy() []schema.TableName {
	return slices.AppendSeq(s.GetExcluded(), maps.Keys(s.earlierTargets))
}

func (s *sliceState) isAwaitingCopy(target *Target) bool {
	return s.excluded[target.Table.Name] || s.earlierTargets[target.Table.Name] != nil
}

// listDepartedTables returns a change for each target and published parent that was dropped, or whose rows are no
// longer published under any name. A target that becomes a parent under another name departs too, and conversely.
func (d *changeDescriber) listDepartedTables(change *schema.Change, replaced *slice) (changes []schema.TableChange) {
	findEarlierTarget := func(oid pg.OID) *Target { return cmp.Or(replaced.byOID[oid], d.slice.byOID[oid]) }
	addChange := func(sliceRemoval schema.TableChange) {
		oid := sliceRemoval.GetTableOID()
		sliceRemoval.StillExists = d.state.Relations.Get(oid).Table != nil || slices.Contains(change.Withdrawn, oid)
		if target := replaced.byOID[oid]; target != nil {
			// The parents have their earlier names when the table is retired.
			sliceRemoval.Inheritance = slices.DeleteFunc(target.listInheritance(findEarlierTarget, schema.LinkRemoved), func(link schema.Inheritance) bool {
				definition := d.state.Relations.Get(oid).Definition
				return d.slice.byOID[link.ParentOID] == nil || definition != nil && slices.Contains(definition.InheritedOIDs, link.ParentOID)
			})
		}
		changes = append(changes, sliceRemoval)
	}
	isPresent := func(oid pg.OID) bool {
		relation, exists := d.state.Relations.Find(oid)
		return exists && (d.slice.parents[oid] != nil ||
			slices.ContainsFunc(listAncestors(d.state, relation), func(ancestor schema.Relation) bool { return d.slice.byOID[ancestor.Table.OID] != nil }))
	}
	for _, oid := range slices.Sorted(maps.Keys(replaced.byOID)) {
		target, parent := replaced.byOID[oid], d.slice.parents[oid]
		if !isPresent(oid) || parent != nil && parent.relation.Table.Name != target.Table.Name {
			addChange(schema.TableChange{Before: target.Describe(), IsFullyPublished: target.IsFullyPublished, Partitions: listChangedPartitions(nil, target)})
		}
	}
	for _, oid := range slices.Sorted(maps.Keys(replaced.parents)) {
		parent, target := replaced.parents[oid], d.slice.byOID[oid]
		if !isPresent(oid) || target != nil && parent.relation.Table.Name != target.Table.Name {
			addChange(schema.TableChange{Before: parent.describe(), Rows: schema.RowsInPartitions, Parent: &schema.Parent{IsPublished: parent.isPublished}})
		}
	}
	return changes
}

// describeTableChange returns what the entry's Schema message does to a target. predecessor may be nil or another table.
func (d *changeDescriber) describeTableChange(predecessor, target *Target, needsCopy bool) schema.TableChange {
	previous := d.details.replaced.byOID[target.Table.OID]
	result := newTableChange(previous, target)
	result.Inheritance = d.compareInheritance(previous, target)
	result.Partitions = listChangedPartitions(previous, target)
	result.Members = listMemberChanges(previous, target)
	result.Rewrite = describeRewrite(target, d.details.change)
	for index, partition := range result.Partitions {
		// It may have been published under its own name so far.
		member := target.members[partition.OID]
		if parent := d.details.replaced.parents[member.Parent]; parent != nil && parent.children[partition.OID].Table != nil {
			earlier := parent.children[partition.OID]
			result.Partitions[index].HasNewBound = !hasSameBound(earlier, member)
			if earlier.Table.Name != partition.Name {
				result.Partitions[index].FormerName = earlier.Table.Name
			}
		}
	}
	switch {
	case previous == nil && d.isMovable(predecessor, target):
		result.Rows = schema.RowsDetached
	case needsCopy || d.excluded[target.Table.Name]:
		result.Rows = schema.RowsCopied
		// The copy neither frees the range of a removed partition, nor tells which rows a subscriber must keep.
		if previous != nil {
			result.Removals = d.listRemovedPartitions(previous, target)
			result.Members = append(result.Members, listAttachedMembers(previous, target, result.Partitions)...)
		} else {
			result.DescribeDroppedColumns(target.relation)
			result.Relatives = listRelatives(d.state, target, result.Partitions)
		}
		if previous == nil && result.After.Definition != nil && d.state.Database.MajorVersion >= firstUnvalidatedNotNullVersion {
			result.After.Definition.HideNotNullColumns()
		}
	case previous == nil:
		result.Rows = schema.RowsCreated
		d.awaitTableRewrites(target)
	default:
		rewrittenOIDs := d.awaitTableRewrites(target)
		result.Removals = d.listRemovedPartitions(previous, target)
		result.Removals = append(result.Removals, d.listRemovals(schema.RemovalRewritten, target, rewrittenOIDs)...)
		if result.HasRemoval(schema.RemovalRewritten) {
			d.details.rewrittenTargets = append(d.details.rewrittenTargets, target)
		}
		if len(rewrittenOIDs) < len(listExistingOIDs(target, d.details.change)) {
			result.After.Table = removeAddedColumns(previous, target)
			d.awaitFills(target, result.After.Table)
		}
	}
	return result
}

func (d *changeDescriber) isMovable(former, target *Target) bool {
	return former != nil && !d.isAwaitingCopy(former) && !d.isAwaitingCopy(target) &&
		canMoveRows(former, d.slice.byOID[former.Table.OID], target, d.details.change)
}

// listRemovals returns the removals of all rows that some sources of a target have at this point of the entry.
func (d *changeDescriber) listRemovals(kind schema.RemovalKind, target *Target, sourceOIDs []pg.OID) (removals []schema.Removal) {
	// The entry's earlier rows may have been routed by other bounds than the final ones.
	hasStableBounds := d.details.change == nil || !slices.Contains(d.details.change.Created, target.Table.OID)
	if d.details.replaced != nil && d.details.replaced.byOID[target.Table.OID] != nil {
		hasStableBounds = haveSamePartitions(d.details.replaced.byOID[target.Table.OID], target)
	}
	for _, oid := range slices.DeleteFunc(slices.Clone(sourceOIDs), func(oid pg.OID) bool { return hasStableBounds && target.isOutsideSlice(oid) }) {
		removal := schema.Removal{Kind: kind, Partition: d.state.Relations.Get(oid).Table.Name}
		if hasStableBounds {
			removal.Bound = target.findBound(oid)
		}
		removals = append(removals, removal)
	}
	lacksBound := slices.ContainsFunc(removals, func(removal schema.Removal) bool { return removal.Bound == nil })
	if len(sourceOIDs) > 0 && len(sourceOIDs) == len(target.Sources) && (lacksBound || kind == schema.RemovalRewritten) {
		return []schema.Removal{{Kind: kind, Partition: target.Table.Name, Bound: &schema.Bound{}}}
	}
	return removals
}

// hasDroppedKey reports whether the route's rows precede the removal of their key by the open Commit entry.
func (f *Filter) hasDroppedKey(r *route) bool {
	return f.details.change != nil && f.getEntryKind() == entry.Commit && r.target != nil && r.target.IsFullyPublished &&
		slices.ContainsFunc(r.input.ListKeyNumbers(), func(number int16) bool { return r.source.Table.FindColumnByNumber(number) < 0 })
}

// finishDetails ends an entry that has entryDetails.
func (f *Filter) finishDetails(dst []byte) (_ []byte, err error) {
	for dst = f.requireMissingTableRewrites(dst); len(f.details.rewrittenTargets) > 0; {
		dst = f.appendTableRewriteEnd(dst, f.details.rewrittenTargets[0])
	}
	dst, err = f.appendDeferredRows(dst)
	if err == nil && f.getEntryKind() == entry.CommitPrepared && f.details.change != nil && f.VisitStates != nil {
		dst, err = f.checkVerdict(dst)
	}
	if err == nil && f.getEntryKind() == entry.CommitPrepared && f.VisitStates != nil {
		dst, err = f.checkDetachedWrites(dst)
	}
	if err == nil && f.getEntryKind() == entry.CommitPrepared && f.EntryReader != nil {
		dst, err = f.checkPreparedCrossings(dst)
	}
	if f.details.committedState != nil {
		f.state = f.details.committedState
		f.slice = f.details.committedSlice
	}
	for _, name := range f.details.preparedCopies {
		delete(f.excluded, name)
	}
	if f.details.change != nil || f.details.preparedCopies != nil || f.details.hasOwnRoutes {
		f.discardRoutes()
	}
	f.details = entryDetails{}
	return dst, err
}
