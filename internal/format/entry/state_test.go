package entry

import (
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

func TestOnlyEqualHistoriesShareTheirState(t *testing.T) {
	createTables := func(state *schema.State, oids ...pg.OID) *schema.State {
		for _, oid := range oids {
			var err error
			change := &schema.Change{IsComplete: state == nil, Relations: []schema.Relation{{Table: &schema.Table{OID: oid}}}}
			if state, err = ApplySchema(state, AppendSchema(nil, change)); err != nil {
				t.Fatal(err)
			}
		}
		return state
	}
	first := createTables(nil, 1, 2)
	if createTables(nil, 1, 2) != first {
		t.Error("equal histories: expected one state, actual two")
	}
	later := createTables(first, 3)
	modified := *first
	modified.Relations = schema.RelationMap{}
	for expectedCount, state := range map[int]*schema.State{1: createTables(&modified, 3), 2: createTables(nil, 1, 3), 3: later} {
		if state.Relations.Len() != expectedCount {
			t.Errorf("expected %d relations, actual %d", expectedCount, state.Relations.Len())
		}
	}
}
