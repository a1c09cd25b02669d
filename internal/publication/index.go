package publication

import (
	"maps"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// slice indexes the result of ResolveSlice.
type slice struct {
	missingErr error // names the publications that do not exist
	byName     map[schema.TableName]*Target
	byOID      map[pg.OID]*Target
	bySource   map[pg.OID]member
	parents    map[pg.OID]*parentTable

	standaloneCount int // of the targets in the indexes
	// These are nil unless the slice is lazy.
	state    *schema.State
	selected []*schema.Publication
}

// member is a source with its target.
type member struct {
	target *Target
	source Source
}

func newSlice() *slice {
	return &slice{byName: map[schema.TableName]*Target{}, byOID: map[pg.OID]*Target{}, bySource: map[pg.OID]member{}, parents: map[pg.OID]*parentTable{}}
}

func (s *slice) cloneIndexes() *slice {
	clone := *s
	clone.byName, clone.byOID, clone.bySource, clone.parents = maps.Clone(s.byName), maps.Clone(s.byOID), maps.Clone(s.bySource), maps.Clone(s.parents)
	return &clone
}

// addTargets adds the targets and the parents of state, and returns them.
func (s *slice) addTargets(state *schema.State, publications []string) (added transition) {
	selected, missingErr := selectPublications(state, publications)
	s.missingErr = missingErr
	added = transition{targets: resolveTargets(state, selected), parents: resolveParents(state, selected)}
	for index := range added.targets {
		s.addTarget(&added.targets[index])
	}
	maps.Copy(s.parents, added.parents)
	return added
}

func (s *slice) addTarget(target *Target) {
	if target.isStandalone() {
		s.standaloneCount++
	}
	s.byName[target.Table.Name] = target
	s.byOID[target.Table.OID] = target
	for _, source := range target.Sources {
		s.bySource[source.Table.OID] = member{target, source}
	}
}

func (s *slice) removeTarget(target *Target) {
	if target.isStandalone() {
		s.standaloneCount--
	}
	delete(s.byName, target.Table.Name)
	delete(s.byOID, target.Table.OID)
	for _, source := range target.Sources {
		delete(s.bySource, source.Table.OID)
	}
}

// applyChange updates a lazy slice to the state next. It returns the targets that change may affect, in their earlier
// and their later version. The indexes then have those targets and their inheritance parents.
func (s *slice) applyChange(previous, next *schema.State, change *schema.Change, publications []string) transition {
	selected, _ := selectPublications(next, publications)
	oids, isComplete := listRelistedOIDs(s.selected, selected)
	isComplete = isComplete && !change.IsComplete
	if len(oids) > 0 || !isComplete {
		for oid, relation := range previous.Relations.All() {
			if !isComplete || !isStandalone(relation) {
				oids = append(oids, oid)
			}
		}
	}
	oids = slices.Compact(slices.Sorted(slices.Values(append(oids, listAffectedOIDs(previous, next, change)...))))
	replaced := newSlice()
	for _, oid := range oids {
		if parent := s.parents[oid]; parent != nil {
			replaced.parents[oid] = parent
			delete(s.parents, oid)
		}
		if target := s.findTarget(oid); target != nil {
			s.removeTarget(target)
			replaced.addTarget(target)
		}
	}
	s.setState(next, publications)
	effect := s.addTargets(selectRelations(next, oids), publications)
	effect.replaced, effect.previousState = replaced, previous
	for _, target := range replaced.byOID {
		target.listInheritance(s.findTarget, schema.LinkKept)
	}
	return effect
}

// listAffectedOIDs returns the relations of change, and all that share a partition tree with one of
// them in either state. It may repeat an OID.
func listAffectedOIDs(previous, next *schema.State, change *schema.Change) []pg.OID {
	oids := slices.Concat(change.Dropped, change.Rewritten)
	for _, relation := range change.Relations {
		oids = append(oids, relation.Table.OID)
	}
	for _, oid := range next.Relations.ListPendingDetaches() {
		if previous.Relations.Get(oid) != next.Relations.Get(oid) { // see ViewState
			oids = append(oids, oid)
		}
	}
	isAffectedRoot := map[pg.OID]bool{}
	for _, oid := range oids {
		for _, state := range []*schema.State{previous, next} {
			if root := findRoot(state, state.Relations.Get(oid)); root.IsPartitioned {
				isAffectedRoot[root.Table.OID] = true
			}
		}
	}
	if len(isAffectedRoot) == 0 {
		return oids
	}
	for oid, relation := range next.Relations.All() {
		if isAffectedRoot[findRoot(next, relation).Table.OID] {
			oids = append(oids, oid)
		}
	}
	return oids
}

// findRoot returns the last element of listAncestors.
func findRoot(state *schema.State, relation schema.Relation) schema.Relation {
	for range state.Relations.Len() {
		parent, exists := state.Relations.Find(relation.Parent)
		if !exists {
			break
		}
		relation = parent
	}
	return relation
}

// findPredecessor returns the earlier version of a later target, or the target that had one of its sources, or
// nil if the later target is new to the slice.
func (s *slice) findPredecessor(later *Target) *Target {
	if target := s.byOID[later.Table.OID]; target != nil {
		return target
	}
	for _, source := range later.Sources {
		if member, exists := s.bySource[source.Table.OID]; exists {
			return member.target
		}
	}
	return nil
}
