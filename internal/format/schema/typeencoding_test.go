package schema

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
)

// newEnumTable returns a table whose 100 columns each have their own copy of one large enum type.
func newEnumTable(oid pg.OID, labelPrefix string) *Table {
	table := &Table{OID: oid, Identity: IdentityNone}
	for number := range int16(100) {
		enum := &Type{OID: 20000, Name: "code", Kind: KindEnum}
		for label := range pg.OID(1000) {
			enum.Labels = append(enum.Labels, EnumLabel{OID: label, Name: fmt.Sprint(labelPrefix, label)})
		}
		table.Columns = append(table.Columns, Column{Number: number + 1, Type: &Type{OID: 20001, Kind: KindArray, Element: enum}})
	}
	return table.Seal()
}

func TestChangeHasEachVersionOfTypeOnce(t *testing.T) {
	change := &Change{}
	for index, labelPrefix := range []string{"old", "old", "old", "new", "new"} {
		change.Relations = append(change.Relations, Relation{Table: newEnumTable(pg.OID(index), labelPrefix)})
	}
	encoded := AppendChange(nil, change)
	if tableSize := len(AppendTable(nil, change.Relations[0].Table)); tableSize > 15_000 || len(encoded) > 30_000 {
		t.Errorf("expected at most 15000 bytes for a table and 30000 for the change, actual %d and %d", tableSize, len(encoded))
	}
	if parsed := ReadChange(codec.NewReader(encoded)); !reflect.DeepEqual(parsed.Relations, change.Relations) {
		t.Error("the parsed relations differ")
	}
}

// Stored rows refer to a descriptor by the hash of the encoding that their release wrote.
func TestDescriptorWithRepeatedTypesKeepsItsID(t *testing.T) {
	stored := newTypeEncoder(sharesNoTypes).appendTable(nil, newEnumTable(1, "label"))
	table := ReadTable(codec.NewReader(stored))
	if table.ID != computeTableID(stored) || !bytes.Equal(AppendTable(nil, table), stored) {
		t.Errorf("expected ID %x and the stored encoding, actual ID %x", computeTableID(stored), table.ID)
	}
}
