package schema

import (
	"cmp"
	"iter"
	"slices"

	"pgfanout/internal/base/pg"
)

// shardCount is prime, because the OIDs of similar tables are a constant distance apart.
const shardCount = 251

// RelationMap is an immutable map of relations by OID. Every reader of the change log derives a new one
// at each schema change, so versions share the shards that a change does not affect. The zero value is empty.
type RelationMap struct {
	shards [shardCount][]*Relation // each sorted by OID, or nil if empty
	count  int
	// pendingDetaches has the OIDs of the relations with IsDetachPending.
	pendingDetaches []pg.OID
}

// NewRelationMap returns a map of the given relations.
func NewRelationMap(relations ...Relation) RelationMap {
	return new(RelationMap).applyChange(nil, relations)
}

// Find returns a relation, and whether it exists.
func (m *RelationMap) Find(oid pg.OID) (Relation, bool) {
	shard := m.shards[oid%shardCount]
	if index, exists := searchShard(shard, oid); exists {
		return *shard[index], true
	}
	return Relation{}, false
}

func searchShard(shard []*Relation, oid pg.OID) (int, bool) {
	return slices.BinarySearchFunc(shard, oid, func(relation *Relation, oid pg.OID) int { return cmp.Compare(relation.Table.OID, oid) })
}

// Get returns a relation, or the zero value.
func (m *RelationMap) Get(oid pg.OID) Relation {
	relation, _ := m.Find(oid)
	return relation
}

// Len returns the number of relations.
func (m *RelationMap) Len() int { return m.count }

// ListPendingDetaches returns the OIDs of the relations with IsDetachPending, in ascending order.
func (m *RelationMap) ListPendingDetaches() []pg.OID { return m.pendingDetaches }

// All iterates over the relations in no particular order.
func (m *RelationMap) All() iter.Seq2[pg.OID, Relation] {
	return func(yield func(pg.OID, Relation) bool) {
		for _, shard := range &m.shards {
			for _, relation := range shard {
				if !yield(relation.Table.OID, *relation) {
					return
				}
			}
		}
	}
}

// applyChange returns a map without the dropped relations and with the written ones.
func (m *RelationMap) applyChange(dropped []pg.OID, written []Relation) RelationMap {
	next := *m
	var isCopied [shardCount]bool
	replaceRelation := func(oid pg.OID, replacement ...*Relation) {
		shard := next.shards[oid%shardCount]
		if !isCopied[oid%shardCount] {
			isCopied[oid%shardCount] = true
			shard = append(make([]*Relation, 0, len(shard)+1), shard...)
		}
		start, exists := searchShard(shard, oid)
		end := start
		if exists {
			end++
		}
		next.count += len(replacement) - (end - start)
		if shard = slices.Replace(shard, start, end, replacement...); len(shard) == 0 {
			shard = nil
		}
		next.shards[oid%shardCount] = shard
	}
	for _, oid := range dropped {
		replaceRelation(oid)
	}
	candidates := slices.Clone(m.pendingDetaches)
	for _, relation := range written {
		if replaceRelation(relation.Table.OID, &relation); relation.IsDetachPending {
			candidates = append(candidates, relation.Table.OID)
		}
	}
	candidates = slices.DeleteFunc(candidates, func(oid pg.OID) bool { return !next.Get(oid).IsDetachPending })
	next.pendingDetaches = slices.Compact(slices.Sorted(slices.Values(candidates)))
	return next
}
