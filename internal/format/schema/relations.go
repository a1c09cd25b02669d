package schema

import (
	"iter"
	"maps"

	"pgfanout/internal/base/pg"
)

// shardCount is prime, because the OIDs of similar tables are a constant distance apart.
const shardCount = 251

// RelationMap is an immutable map of relations by OID. Every reader of the change log derives a new one
// at each schema change, so versions share the shards that a change does not affect. The zero value is empty.
type RelationMap struct {
	shards [shardCount]map[pg.OID]Relation // nil if empty
	count  int
}

// NewRelationMap returns a map of the given relations.
func NewRelationMap(relations ...Relation) RelationMap {
	return new(RelationMap).applyChange(nil, relations)
}

// Find returns a relation, and whether it exists.
func (m *RelationMap) Find(oid pg.OID) (Relation, bool) {
	relation, exists := m.shards[oid%shardCount][oid]
	return relation, exists
}

// Get returns a relation, or the zero value.
func (m *RelationMap) Get(oid pg.OID) Relation { return m.shards[oid%shardCount][oid] }

// Len returns the number of relations.
func (m *RelationMap) Len() int { return m.count }

// All iterates over the relations in no particular order.
func (m *RelationMap) All() iter.Seq2[pg.OID, Relation] {
	return func(yield func(pg.OID, Relation) bool) {
		for _, shard := range &m.shards {
			for oid, relation := range shard {
				if !yield(oid, relation) {
					return
				}
			}
		}
	}
}

// applyChange returns a map without the dropped relations and with the written ones.
func (m *RelationMap) applyChange(dropped []pg.OID, written []Relation) RelationMap {
	copies := map[pg.OID]map[pg.OID]Relation{} // by shard index
	getCopy := func(oid pg.OID) map[pg.OID]Relation {
		index := oid % shardCount
		if copies[index] == nil {
			copies[index] = make(map[pg.OID]Relation, len(m.shards[index]))
			maps.Copy(copies[index], m.shards[index])
		}
		return copies[index]
	}
	for _, oid := range dropped {
		delete(getCopy(oid), oid)
	}
	for _, relation := range written {
		getCopy(relation.Table.OID)[relation.Table.OID] = relation
	}
	next := *m
	for index, shard := range copies {
		next.count += len(shard) - len(m.shards[index])
		if len(shard) == 0 {
			shard = nil
		}
		next.shards[index] = shard
	}
	return next
}
