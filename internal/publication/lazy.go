package publication

import (
	"reflect"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// isStandalone reports whether a relation's target depends on no other relation. A lazy slice
// resolves such targets on demand, so that its size does not grow with the number of tables.
func isStandalone(relation schema.Relation) bool {
	return !relation.IsPartitioned && relation.Parent == 0 && (relation.Definition == nil || len(relation.Definition.InheritedOIDs) == 0)
}

// newLazySlice returns a slice whose indexes lack the standalone targets until findTarget or findMember needs them.
func newLazySlice(state *schema.State, publications []string) *slice {
	s := newSlice()
	s.setState(state, publications)
	s.addTargets(selectRelations(state, listDependentOIDs(state)), publications)
	return s
}

func (s *slice) setState(state *schema.State, publications []string) {
	s.state = state
	s.selected, _ = selectPublications(state, publications)
}

// listDependentOIDs returns the relations that are not standalone.
func listDependentOIDs(state *schema.State) (oids []pg.OID) {
	for oid, relation := range state.Relations.All() {
		if !isStandalone(relation) {
			oids = append(oids, oid)
		}
	}
	return oids
}

// selectRelations returns state with only those of its relations that are in oids.
func selectRelations(state *schema.State, oids []pg.OID) *schema.State {
	var relations []schema.Relation
	for _, oid := range oids {
		if relation, exists := state.Relations.Find(oid); exists {
			relations = append(relations, relation)
		}
	}
	return &schema.State{Database: state.Database, Publications: state.Publications, Relations: schema.NewRelationMap(relations...)}
}

// findTarget returns the target with the given OID, or nil.
func (s *slice) findTarget(oid pg.OID) *Target {
	if target := s.byOID[oid]; target != nil || s.state == nil {
		return target
	}
	relation, exists := s.state.Relations.Find(oid)
	if !exists || !isStandalone(relation) {
		return nil
	}
	member := resolveMembership(s.state, s.selected, relation)
	if len(member.publications) == 0 {
		return nil
	}
	target := newTarget(new(s.state.Database), relation, member.publications)
	target.isListed = member.isListed
	target.members = map[pg.OID]schema.Relation{oid: relation}
	target.setSources([]Source{{relation.Table, member.actions, relation.IsNonHeap}})
	s.addTarget(&target)
	return &target
}

// findMember returns the source with the given OID, and whether it is published.
func (s *slice) findMember(oid pg.OID) (member, bool) {
	s.findTarget(oid)
	found, isPublished := s.bySource[oid]
	return found, isPublished
}

// loadTargets completes the indexes.
func (s *slice) loadTargets() {
	for oid := range s.state.Relations.All() {
		s.findTarget(oid)
	}
}

// evictTargets removes the standalone targets from the indexes if there are more than maxCount.
func (s *slice) evictTargets(maxCount int) {
	if s.standaloneCount <= maxCount {
		return
	}
	targets := s.byOID
	s.byName, s.byOID, s.bySource, s.standaloneCount = map[schema.TableName]*Target{}, map[pg.OID]*Target{}, map[pg.OID]member{}, 0
	for _, target := range targets {
		if !target.isStandalone() {
			s.addTarget(target)
		}
	}
}

func (t *Target) isStandalone() bool { return isStandalone(t.members[t.Table.OID]) }

// listRelistedOIDs returns the relations whose rows of pg_publication_rel differ between two versions of
// the same publications. isComplete is false if those differ in anything else.
func listRelistedOIDs(before, after []*schema.Publication) (oids []pg.OID, isComplete bool) {
	isComplete = slices.EqualFunc(before, after, func(earlier, later *schema.Publication) bool {
		left, right := *earlier, *later
		for len(left.Tables) > 0 || len(right.Tables) > 0 {
			if len(left.Tables) == 0 || len(right.Tables) > 0 && right.Tables[0].OID < left.Tables[0].OID {
				left, right = right, left
			}
			first := left.Tables[0]
			left.Tables = left.Tables[1:]
			if len(right.Tables) > 0 && first.OID == right.Tables[0].OID && first.Filter == right.Tables[0].Filter && slices.Equal(first.Columns, right.Tables[0].Columns) {
				right.Tables = right.Tables[1:]
			} else {
				oids = append(oids, first.OID)
			}
		}
		left.Tables, right.Tables = nil, nil
		return reflect.DeepEqual(left, right)
	})
	return oids, isComplete
}
