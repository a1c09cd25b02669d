package publication

import (
	"reflect"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// A Prepare entry is filtered by the committed publications of its time, and a Commit entry by those after its commit. If a
// committed table's target changes in between, its copy prepares the transaction again. Nothing does that for the
// changes of publications that the transaction itself makes, or for the tables that it creates or moves. If those give
// another result, the verdict holds the stream for a copy of no table. That copy rolls the prepared transaction
// back, and delivers it as an ordinary one.

// StateVisitor passes to visit each state that was in force between prepareLSN and the open verdict. It may omit those
// from stableLSN on, as far as the filter has seen them. isComplete is false if the log no longer has all.
type StateVisitor func(prepareLSN, stableLSN pg.LSN, visit func(*schema.State)) (isComplete bool, err error)

// MayAffectOtherTables reports whether a change can alter the target of a table that it does not contain.
func MayAffectOtherTables(previous *schema.State, change *schema.Change, publications []string) bool {
	before, _ := selectPublications(previous, publications)
	after, _ := selectPublications(&schema.State{Publications: change.Publications}, publications)
	return !reflect.DeepEqual(before, after) || slices.ContainsFunc(change.Relations, func(relation schema.Relation) bool {
		earlier := previous.Relations.Get(relation.Table.OID)
		return relation.IsDetachPending || earlier.IsPartitioned && (earlier.Parent != relation.Parent || earlier.Namespace != relation.Namespace)
	})
}

// checkVerdict ends a CommitPrepared entry that has a Schema message.
func (f *Filter) checkVerdict(dst []byte) ([]byte, error) {
	if f.details.hasFailed {
		return dst, nil
	}
	oids := slices.Clone(f.details.changedTables)
	for _, relation := range f.details.change.Relations {
		oids = append(oids, relation.Table.OID)
	}
	isOutdated := f.hasOtherRules(f.details.previousState, oids)
	if oids = slices.DeleteFunc(oids, func(oid pg.OID) bool { return !f.isAlteredByEntry(oid) }); !isOutdated && len(oids) > 0 {
		isComplete, err := f.VisitStates(f.getHeader().PrepareLSN, f.details.previousStableLSN, func(state *schema.State) {
			isOutdated = isOutdated || f.hasOtherRules(state, oids)
		})
		if err != nil {
			return dst, err
		}
		isOutdated = isOutdated || !isComplete && slices.ContainsFunc(oids, f.ReceivesTable)
	}
	if isOutdated {
		dst = f.appendHold(dst, schema.TableName{}, "the slice at the commit of a transaction differs from that at its PREPARE")
	}
	return dst, nil
}

// checkVersion2Prepare holds the stream at a verdict whose changes link or separate tables, if its PREPARE is in a version 2 change log.
// The subscriber has then prepared the transaction without that DDL.
func (f *Filter) checkVersion2Prepare(dst []byte, changes []schema.TableChange) ([]byte, error) {
	if f.getEntryKind() != entry.CommitPrepared || f.VisitStates == nil {
		return dst, nil
	}
	var parentOIDs []pg.OID
	for _, change := range changes {
		if change.Parent != nil && len(change.Parent.FormerPartitions) > 0 {
			parentOIDs = append(parentOIDs, change.GetTableOID())
		}
		for _, link := range change.Inheritance {
			if link.State == schema.LinkAdded || link.State == schema.LinkRemoved {
				parentOIDs = append(parentOIDs, link.ParentOID)
			}
		}
	}
	if len(parentOIDs) == 0 {
		return dst, nil
	}
	isVersion2, prepareLSN := false, f.getHeader().PrepareLSN
	_, err := f.VisitStates(prepareLSN, prepareLSN+1, func(state *schema.State) {
		isVersion2 = isVersion2 || slices.ContainsFunc(parentOIDs, func(oid pg.OID) bool {
			definition := state.Relations.Get(oid).Definition
			return definition != nil && definition.IsVersion2
		})
	})
	if isVersion2 {
		dst = f.appendHold(dst, schema.TableName{}, "an earlier release has prepared a transaction without its changes of partitions and inheritance")
	}
	return dst, err
}

// isAlteredByEntry reports whether the open entry's change contains a table or one of its ancestors.
func (d *changeDescriber) isAlteredByEntry(oid pg.OID) bool {
	relation, exists := d.state.Relations.Find(oid)
	return exists && slices.ContainsFunc(listAncestors(d.state, relation), func(ancestor schema.Relation) bool {
		return ancestor != d.details.previousState.Relations.Get(ancestor.Table.OID)
	})
}

// hasOtherRules reports whether the open entry's transaction, if it is prepared under the earlier state, delivers other
// changes of one of the tables than at its commit.
func (d *changeDescriber) hasOtherRules(earlier *schema.State, oids []pg.OID) bool {
	change := *d.details.change
	change.Publications = earlier.Publications
	prepared := earlier.Apply(&change)
	return slices.ContainsFunc(oids, func(oid pg.OID) bool {
		before, after := resolveRules(prepared, d.publications, oid), resolveRules(d.state, d.publications, oid)
		if before == nil {
			return after != nil && !d.excluded[after.Table.Name]
		}
		return !areRulesEqual(before, after)
	})
}

// areRulesEqual compares two results of resolveRules.
func areRulesEqual(before, after *Target) bool {
	if before == nil || after == nil {
		return before == after
	}
	return before.Table.ID == after.Table.ID && before.Actions == after.Actions && !slices.ContainsFunc(rowActions, func(action schema.Action) bool {
		return !areFiltersEqual(before.actionFilters[action], after.actionFilters[action])
	})
}

// resolveRules returns the target of a relation, without members and with that relation's actions, or nil.
func resolveRules(state *schema.State, publications []string, oid pg.OID) *Target {
	relation, exists := state.Relations.Find(oid)
	if !exists {
		return nil
	}
	selected, _ := selectPublications(state, publications)
	member := resolveMembership(state, selected, relation)
	if len(member.publications) == 0 {
		return nil
	}
	target := newTarget(&state.Database, state.Relations.Get(member.target), member.publications)
	target.Actions = member.actions
	return &target
}
