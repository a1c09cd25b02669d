package publication

import (
	"cmp"
	"errors"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication/nodetree"
)

// hasSameRows reports whether change has left a target as it was, apart from new empty partitions.
func hasSameRows(previous, target *Target, change *schema.Change) bool {
	if previous == nil || previous.Table.ID != target.Table.ID || previous.Actions != target.Actions || previous.IsFullyPublished != target.IsFullyPublished ||
		previous.findNonHeapSource() != nil || target.findNonHeapSource() != nil || hasReattachedPartition(target, change) {
		return false
	}
	existingOIDs := slices.DeleteFunc(target.GetSourceOIDs(), func(oid pg.OID) bool { return slices.Contains(change.Created, oid) })
	isRewritten := slices.ContainsFunc(change.Rewritten, func(oid pg.OID) bool { return slices.Contains(existingOIDs, oid) })
	return !isRewritten && slices.Equal(previous.GetSourceOIDs(), existingOIDs) && coversRows(previous, target) && coversRows(target, previous)
}

// isWidened reports whether target provably has every row, column and action of previous, an earlier
// version of the same relation.
func isWidened(previous, target *Target) bool {
	lacksColumn := slices.ContainsFunc(previous.Table.Columns, func(column schema.Column) bool { return target.Table.FindColumn(column.Name) < 0 })
	hasSameSources := slices.EqualFunc(previous.Sources, target.Sources, func(earlier, later Source) bool {
		return earlier.Table.ID == later.Table.ID && earlier.Actions&^later.Actions == 0 && !earlier.isNonHeap && !later.isNonHeap
	})
	return previous.relation.ID == target.relation.ID && hasSameSources && !lacksColumn && coversRows(target, previous)
}

// coversRows reports whether each filter of outer passes every row that the same filter of inner passes.
func coversRows(outer, inner *Target) bool {
	return coversFilters(outer.CopyFilters, inner.CopyFilters) && !slices.ContainsFunc(rowActions, func(action schema.Action) bool {
		return inner.Actions&action != 0 && !coversFilters(outer.actionFilters[action], inner.actionFilters[action])
	})
}

func coversFilters(outer, inner []RowFilter) bool {
	if outer == nil || inner == nil {
		return outer == nil
	}
	outerTrees := getDistinctTrees(outer)
	return !slices.ContainsFunc(getDistinctTrees(inner), func(tree string) bool {
		return !slices.ContainsFunc(outerTrees, func(outerTree string) bool { return isImplied(tree, outerTree) })
	})
}

func isImplied(innerTree, outerTree string) bool {
	if innerTree == outerTree {
		return true
	}
	inner, innerErr := nodetree.Parse(innerTree)
	outer, outerErr := nodetree.Parse(outerTree)
	return innerErr == nil && outerErr == nil && nodetree.Implies(inner, outer)
}

// chooseCopyMode returns what the stream can do while it awaits the copy that change requires. For
// entry.CopyModeWiden, it keeps previous in force.
func (d *changeDescriber) chooseCopyMode(previous, target *Target, change *schema.Change) entry.CopyMode {
	isRewritten := slices.ContainsFunc(target.Sources, func(source Source) bool { return slices.Contains(change.Rewritten, source.Table.OID) })
	switch {
	case d.findWideningConflict(previous, target, change) != "":
		return entry.CopyModePause
	case previous == nil && (isRewritten || d.isVisibleBeforeCopy(target, change)):
		return entry.CopyModePause
	case previous == nil:
		return entry.CopyModeOmit
	case hasReattachedPartition(target, change):
		return entry.CopyModePause
	case previous.IsFullyPublished && !isRewritten && isWidened(previous, target):
		d.earlierTargets[target.Table.Name] = previous
		return entry.CopyModeWiden
	default:
		return entry.CopyModePause
	}
}

// isVisibleBeforeCopy reports whether readers of the slice would notice that a target which enters it lacks its
// rows: it takes the name of another table, or is attached to a parent that was already published.
func (d *changeDescriber) isVisibleBeforeCopy(target *Target, change *schema.Change) bool {
	replaced := d.details.replaced
	isMoved := false
	for _, ancestor := range listAncestors(d.state, target.members[target.Table.OID]) {
		name := ancestor.Table.Name
		isMoved = isMoved || slices.ContainsFunc(change.Relations, func(changed schema.Relation) bool { return changed.Table.OID == ancestor.Table.OID })
		if replaced.byName[name] != nil {
			return true
		}
		for _, parent := range replaced.parents {
			if isMoved && parent.isPublished && parent.relation.Table.Name == name {
				return true
			}
		}
	}
	return false
}

// findWideningConflict tells why the earlier version of a target cannot stay in force after change, or returns "".
func (s *sliceState) findWideningConflict(previous, target *Target, change *schema.Change) string {
	isWidening := s.earlierTargets[target.Table.Name] != nil || previous != nil && s.earlierTargets[previous.Table.Name] != nil
	if isWidening && (!hasSameRows(previous, target, change) || !isWidened(previous, target)) {
		return "it changed again before its copy had committed"
	}
	return ""
}

// hasEarlierFilter reports whether a route has row filters that entry.CopyModeWiden keeps in force.
func (s *sliceState) hasEarlierFilter(r *route) bool {
	if len(s.earlierTargets) == 0 || r.target == nil || s.earlierTargets[r.target.Table.Name] != r.target {
		return false
	}
	if r.widened == nil {
		r.widened = r
		if later, _ := s.slice.findMember(r.input.OID); !later.target.HasSameFilters(r.target) {
			r.widened = later.target.newRoute(later.source, r.input, false)
		}
	}
	return r.widened != r
}

// mayMatchLaterFilter requires that hasEarlierFilter holds, and takes the new tuple of an UPDATE. If that matches,
// the row stays in the slice, and a DELETE would remove its subscriber-only values.
func (r *route) mayMatchLaterFilter(tuple entry.Tuple) bool {
	isMatch, err := r.matchesLaterFilter(tuple)
	return isMatch || err != nil
}

func (r *route) matchesLaterFilter(tuple entry.Tuple) (bool, error) {
	if r.widened.update.predicate == nil {
		return true, nil
	}
	return r.widened.update.predicate.Evaluate(tuple)
}

// holdForWidening replaces a change that is wrong, or fails, only under the earlier row filters.
func (f *Filter) holdForWidening(dst []byte, r *route) []byte {
	if f.details.isHeld {
		return dst
	}
	f.details.isUsed, f.details.isHeld = true, true
	return f.appendHold(dst, r.target.Table.Name, "a change cannot be delivered under its earlier row filter")
}

// checkPreparedCrossings ends a CommitPrepared entry. It calls offerDeletion if the subscriber may have prepared an UPDATE as a
// DELETE before a widening, for which processIdentityUpdate would have called hideRow afterwards.
func (f *Filter) checkPreparedCrossings(dst []byte) ([]byte, error) {
	var widened *route
	routes := map[schema.TableID]*route{}
	selectWidened := func(table *schema.Table) bool {
		member, isPublished := f.slice.findMember(table.OID)
		if !isPublished || f.earlierTargets[member.target.Table.Name] == nil {
			return false
		}
		if routes[table.ID] == nil {
			routes[table.ID] = f.getMemberInForce(member).target.newRoute(member.source, table, false)
		}
		widened = routes[table.ID]
		return f.hasEarlierFilter(widened)
	}
	if f.getHeader().PrepareLSN > f.wideningLSN || !slices.ContainsFunc(f.details.changedTables, func(oid pg.OID) bool {
		table := f.state.Relations.Get(oid).Table
		return table != nil && selectWidened(table)
	}) {
		return dst, nil
	}
	var crossed []*route
	err := f.visitEntry(func(message entry.Message, table *schema.Table) error {
		if message.GetKind() != entry.MessageUpdate || !selectWidened(table) || widened.update.predicate == nil || slices.Contains(crossed, widened) {
			return nil
		}
		row, err := entry.ParseRow(message)
		if err != nil || len(row.Old) == 0 {
			return err
		}
		wasMatch, _ := widened.update.predicate.Evaluate(row.Old) // the Prepare entry has reported an error
		if isMatch, err := widened.update.predicate.Evaluate(row.New); wasMatch && (err != nil || !isMatch) && widened.mayMatchLaterFilter(row.New) {
			crossed = append(crossed, widened)
		}
		return nil
	})
	if errors.Is(err, ErrMissingRows) {
		return f.holdForWidening(dst, widened), nil
	}
	for _, r := range crossed {
		dst = f.offerDeletion(dst, r)
	}
	return dst, err
}

// findOmissionConflict tells why readers would notice, after the open entry's change, that the changes of an excluded
// target are omitted. It returns "" if they would not.
func (d *changeDescriber) findOmissionConflict(target *Target) string {
	name, oid := target.Table.Name, target.Table.OID
	earlier := d.details.replaced.byName[name]
	wasReplicated := func(source Source) bool {
		member, wasPublished := d.details.replaced.bySource[source.Table.OID]
		return wasPublished && member.target != earlier
	}
	listParents := func(state *schema.State) (names []schema.TableName) {
		relation := state.Relations.Get(oid)
		parents := listAncestors(state, relation)
		for _, inherited := range cmp.Or(relation.Definition, &schema.Definition{}).InheritedOIDs {
			parents = append(parents, state.Relations.Get(inherited))
		}
		for _, parent := range parents[1:] {
			if parent.Table != nil {
				names = append(names, parent.Table.Name)
			}
		}
		return names
	}
	switch {
	case !d.excluded[name]:
		return ""
	case earlier == nil || earlier.Table.OID != oid || slices.ContainsFunc(target.Sources, wasReplicated):
		return "another table took its place while it awaited a copy"
	case slices.ContainsFunc(listParents(d.state), func(parent schema.TableName) bool {
		return !slices.Contains(listParents(d.details.previousState), parent)
	}):
		return "it got a parent while it awaited a copy"
	}
	return ""
}

// KeepEarlierTarget resumes entry.CopyModeWiden: the filter passes the rows and columns that the named
// target had in earlierState, which precedes the entry at lsn. Call it between entries.
func (f *Filter) KeepEarlierTarget(name schema.TableName, earlierState *schema.State, lsn pg.LSN) {
	f.wideningLSN = max(f.wideningLSN, lsn)
	earlier := newSlice()
	earlier.addTargets(earlierState, f.publications)
	f.earlierTargets[name] = earlier.byName[name]
	f.discardRoutes()
}

// MessageRejected precedes a row message that the row filters reject, in the output of a filter after ReportRejectedChanges.
const MessageRejected entry.MessageKind = 'n'

// ReportRejectedChanges makes a fixed filter also output each UPDATE and DELETE whose old tuple a target rejects, if that target
// had further rows in earlierState.
func (f *Filter) ReportRejectedChanges(earlierState *schema.State) {
	f.slice.loadTargets()
	f.isNarrowed = map[pg.OID]bool{}
	for oid, target := range f.slice.byOID {
		if !f.excluded[target.Table.Name] && target.CopyFilters != nil {
			earlier := resolveRules(earlierState, f.publications, oid)
			f.isNarrowed[oid] = earlier != nil && !coversRows(target, earlier)
		}
	}
}

// WereRowsPublished reports whether the row filters of publications in earlierState pass every row that those of the table pass.
func (t *Target) WereRowsPublished(earlierState *schema.State, publications []string) bool {
	earlier := resolveRules(earlierState, publications, t.Table.OID)
	return earlier != nil && coversFilters(earlier.CopyFilters, t.CopyFilters)
}

// reportRejectedChange takes a change whose old tuple does not match the row filters.
func (f *Filter) reportRejectedChange(dst []byte, r *route, message entry.Message) ([]byte, error) {
	if !f.isNarrowed[r.target.Table.OID] {
		return dst, nil
	}
	return f.passRow(entry.StartMessage(f.defineOutput(dst, r), MessageRejected), r, message)
}

// getMemberInForce returns the version of a source and its target that the stream follows.
func (s *sliceState) getMemberInForce(current member) member {
	if earlier := s.earlierTargets[current.target.Table.Name]; earlier != nil {
		current.target = earlier
	}
	return current
}

// DescribeCopy returns the change that gives a subscriber what it lacks of the table.
func (t *Target) DescribeCopy() schema.TableChange {
	change := newTableChange(nil, t)
	change.Rows = schema.RowsCopied
	change.Inheritance = t.inheritance
	change.Partitions = listChangedPartitions(nil, t)
	change.Relatives = listRelatives(t.state, t, change.Partitions)
	return change
}
