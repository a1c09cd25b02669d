package publication

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// TestUpdatedSliceEqualsResolvedSlice creates, renames, attaches, detaches and drops random tables.
func TestUpdatedSliceEqualsResolvedSlice(t *testing.T) {
	const partitionedCount, tableCount, stepCount = 5, 14, 5000
	random := rand.New(rand.NewPCG(1, 2))
	publications := []string{"roots", "leaves"}
	s := newScript()
	runCommands(s, "publication roots 2 4 7 /via_root; publication leaves 9 /namespace=1; start roots")
	filter := NewFilter(publications, s.state, nil)
	for step := range stepCount {
		for _, index := range random.Perm(tableCount)[:1+random.IntN(2)] {
			oid := index + 1
			if oid > partitionedCount && random.IntN(4) == 0 {
				runCommands(s, fmt.Sprintf("drop_table %d", oid))
				continue
			}
			line := fmt.Sprintf("table t%d_%d %d id* /namespace=%d", oid, random.IntN(2), oid, random.IntN(2))
			if oid <= partitionedCount {
				line += " /partitioned"
			}
			parent := random.IntN(min(oid, partitionedCount+1))
			if _, exists := s.state.Relations.Find(pg.OID(parent)); exists {
				line += fmt.Sprintf(" /parent=%d", parent)
			}
			runCommands(s, line)
		}
		if random.IntN(4) == 0 {
			runCommands(s, fmt.Sprintf("publication leaves %d %d /namespace=%d", 1+random.IntN(7), 8+random.IntN(7), random.IntN(8)/7+1))
		}
		if _, _, err := filter.applySchema(entry.AppendSchema(nil, s.takeChange(command{}))); err != nil {
			t.Fatal(err)
		}
		expected := newSlice()
		expected.addTargets(s.state, publications)
		expected.setState(s.state, publications)
		actual := filter.slice.cloneIndexes()
		actual.loadTargets()
		filter.slice.evictTargets(random.IntN(tableCount))
		if !reflect.DeepEqual(actual, expected) {
			t.Fatalf("step %d: expected %v, actual %v", step, listSources(expected), listSources(actual))
		}
	}
}

func listSources(s *slice) map[schema.TableName][]pg.OID {
	sources := map[schema.TableName][]pg.OID{}
	for name, target := range s.byName {
		sources[name] = target.GetSourceOIDs()
	}
	return sources
}
