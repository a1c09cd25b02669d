package publication

import (
	"maps"
	"reflect"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// slice indexes the result of ResolveSlice.
type slice struct {
	missingErr error // names the publications that do not exist
	byName     map[schema.TableName]*Table
	byOID      map[pg.OID]*Table
	bySource   map[pg.OID]member
	parents    map[pg.OID]*parentTable
}

// member is a source with its target.
type member struct {
	target *Table
	source Source
}

func newSlice() *slice {
	return &slice{byName: map[schema.TableName]*Table{}, byOID: map[pg.OID]*Table{}, bySource: map[pg.OID]member{}, parents: map[pg.OID]*parentTable{}}
}

func (s *slice) cloneIndexes() *slice {
	return &slice{missingErr: s.missingErr, byName: maps.Clone(s.byName), byOID: maps.Clone(s.byOID), bySource: maps.Clone(s.bySource), parents: maps.Clone(s.parents)}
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

func (s *slice) addTarget(target *Table) {
	s.byName[target.Table.Name] = target
	s.byOID[target.Table.OID] = target
	for _, source := range target.Sources {
		s.bySource[source.Table.OID] = member{target, source}
	}
}

func (s *slice) findTarget(oid pg.OID) *Table { return s.byOID[oid] }

func (s *slice) removeTarget(target *Table) {
	delete(s.byName, target.Table.Name)
	delete(s.byOID, target.Table.OID)
	for _, source := range target.Sources {
		delete(s.bySource, source.Table.OID)
	}
}

// applyChange updates the slice from the state previous to the state next. It returns the targets
// that change may affect, in their earlier and their later version. Unless change modifies one of
// the publications, it resolves only the partition trees of the changed relations.
func (s *slice) applyChange(previous, next *schema.State, change *schema.Change, publications []string) transition {
	replaced := newSlice()
	addTargets := func(state *schema.State) transition {
		effect := s.addTargets(state, publications)
		effect.replaced, effect.previousState = replaced, previous
		return effect
	}
	before, _ := selectPublications(previous, publications)
	if after, _ := selectPublications(next, publications); change.IsComplete || !reflect.DeepEqual(before, after) {
		*s, *replaced = *replaced, *s
		return addTargets(next)
	}
	var affected []schema.Relation
	for _, oid := range listAffectedOIDs(previous, next, change) {
		if relation, exists := next.Relations.Find(oid); exists {
			affected = append(affected, relation)
		}
		if parent := s.parents[oid]; parent != nil {
			replaced.parents[oid] = parent
			delete(s.parents, oid)
		}
		if relation, existed := previous.Relations.Find(oid); existed {
			if target := s.byName[relation.Table.Name]; target != nil {
				s.removeTarget(target)
				replaced.addTarget(target)
			}
		}
	}
	return addTargets(&schema.State{Database: next.Database, Publications: next.Publications, Relations: schema.NewRelationMap(affected...)})
}

// listAffectedOIDs returns the relations of change, and all that share a partition tree with one of
// them in either state. It may repeat an OID.
func listAffectedOIDs(previous, next *schema.State, change *schema.Change) []pg.OID {
	oids := slices.Concat(change.Dropped, change.Rewritten)
	for _, relation := range change.Relations {
		oids = append(oids, relation.Table.OID)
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
func (s *slice) findPredecessor(later *Table) *Table {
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
