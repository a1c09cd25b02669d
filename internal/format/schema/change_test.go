package schema

import (
	"testing"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
)

func newTable(oid pg.OID, name string, columnNames ...string) *Table {
	integer := &Type{OID: 23, Namespace: "pg_catalog", Name: "int4", Kind: KindBase, Storage: Storage{Length: 4, Alignment: 4}}
	table := &Table{OID: oid, Name: TableName{Namespace: "public", Name: name}, Identity: IdentityNone}
	for index, columnName := range columnNames {
		table.Columns = append(table.Columns, Column{Name: columnName, Number: int16(index + 1), Type: integer, TypeModifier: -1})
	}
	return table.Seal()
}

func TestEffectOfADecodedTableChange(t *testing.T) {
	newVersion := func(name string, columnNames ...string) *SliceTable {
		return &SliceTable{Table: newTable(1, name, columnNames...)}
	}
	original := newVersion("items", "a", "b")
	for name, test := range map[string]struct {
		change                 TableChange
		hasEffect, affectsRows bool
	}{
		"unchanged":          {TableChange{Before: original, After: newVersion("items", "a", "b")}, false, false},
		"created":            {TableChange{After: original, Rows: RowsCreated}, true, true},
		"dropped":            {TableChange{Before: original}, true, false},
		"added column":       {TableChange{Before: original, After: newVersion("items", "a", "b", "c")}, true, false},
		"exchanged names":    {TableChange{Before: original, After: newVersion("items", "b", "a")}, true, true},
		"renamed table":      {TableChange{Before: original, After: newVersion("goods", "a", "b")}, true, true},
		"detached partition": {TableChange{Before: original, After: original, Removals: []Removal{{Kind: RemovalDetached}}}, true, true},
	} {
		r := codec.NewReader(AppendTableChange(nil, test.change))
		decoded := ReadTableChange(r)
		if err := r.Finish(); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if decoded.HasEffect() != test.hasEffect || decoded.AffectsRows() != test.affectsRows {
			t.Errorf("%s: expected %t and %t, actual %t and %t", name, test.hasEffect, test.affectsRows, decoded.HasEffect(), decoded.AffectsRows())
		}
	}
}

func TestApplyKeepsTheEarlierState(t *testing.T) {
	const relationCount = 1000
	complete := &Change{IsComplete: true, Database: Database{Encoding: "UTF8"}}
	for oid := range pg.OID(relationCount) {
		complete.Relations = append(complete.Relations, Relation{Table: newTable(oid+1, "earlier")})
	}
	earlier := (*State)(nil).Apply(complete)
	later := earlier.Apply(&Change{Dropped: []pg.OID{1}, Relations: []Relation{{Table: newTable(2, "later")}}})

	if _, isFound := earlier.Relations.Find(1); !isFound || earlier.Relations.Len() != relationCount || earlier.Relations.Get(2).Table.Name.Name != "earlier" {
		t.Error("Apply modified its receiver")
	}
	if _, isFound := later.Relations.Find(1); isFound || later.Relations.Len() != relationCount-1 || later.Relations.Get(2).Table.Name.Name != "later" {
		t.Error("the result lacks the change")
	}
	if later.Database != complete.Database {
		t.Errorf("database: expected %+v, actual %+v", complete.Database, later.Database)
	}
}
