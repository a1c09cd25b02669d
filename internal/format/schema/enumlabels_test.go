package schema

import (
	"bytes"
	"slices"
	"testing"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
)

func TestDefinitionsShareEnumLabels(t *testing.T) {
	change := &Change{}
	for index, labels := range [][]string{{"open", "paid"}, {"open", "paid"}, {"open", "sent"}} {
		definition := &Definition{Enums: []Enum{{Type: 1, Labels: labels}, {Type: 2}}}
		change.Relations = append(change.Relations, Relation{Table: (&Table{OID: pg.OID(index)}).Seal(), Definition: definition})
	}
	encoding := AppendChange(nil, change)
	if count := bytes.Count(encoding, []byte("paid")); count != 1 {
		t.Errorf("occurrences of a label: expected 1, actual %d", count)
	}
	decoded := ReadChange(codec.NewReader(encoding))
	for index, relation := range decoded.Relations {
		if expected, actual := change.Relations[index].Definition.Enums, relation.Definition.Enums; !slices.Equal(actual[0].Labels, expected[0].Labels) || actual[1].Labels != nil {
			t.Errorf("enums of relation %d: expected %v, actual %v", index, expected, actual)
		}
	}
	later := ReadChange(codec.NewReader(AppendChange(nil, &Change{Relations: change.Relations[2:]})))
	if &later.Relations[0].Definition.Enums[0].Labels[0] != &decoded.Relations[2].Definition.Enums[0].Labels[0] {
		t.Error("expected two messages to share their labels")
	}
}
