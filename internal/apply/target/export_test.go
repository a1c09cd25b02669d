package target

import (
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/format/schema"
)

func (n *typeNode) describeType() *schema.Type {
	described := &schema.Type{OID: n.OID, Namespace: n.Namespace, Name: n.Name, Kind: n.Kind}
	// Only the storage of extension types is read.
	described.Storage = schema.Storage{Length: -1, Alignment: 4}
	if slices.Contains([]string{"cube", "geometry", "geography"}, n.Name) {
		described.Storage.Alignment = 8
	}
	for index, part := range n.parts {
		if n.Kind == schema.KindComposite {
			described.Fields = append(described.Fields, schema.Field{Name: n.PartNames[index], Type: part.describeType(), TypeModifier: n.PartModifiers[index]})
		} else {
			described.Element = part.describeType()
			described.BaseModifier = n.PartModifiers[index]
		}
	}
	return described
}

// LoadWithOwnTypes returns the model of a table for a publisher that has the same table, with REPLICA IDENTITY FULL.
func LoadWithOwnTypes(t testing.TB, conn *pgx.Conn, name schema.TableName) *Table {
	t.Helper()
	definitions, err := readDefinitions(t.Context(), conn, []schema.TableName{name}, 0)
	if err != nil {
		t.Fatal(err)
	}
	source := &schema.Table{Name: name, Identity: schema.IdentityFull}
	for _, row := range definitions[0].columns {
		source.Columns = append(source.Columns, schema.Column{Name: row.Name, Type: row.columnType.describeType(), TypeModifier: row.TypeModifier, IsKey: true})
	}
	if err = definitions[0].provideWriteExecutors(t.Context(), conn, source); err != nil {
		t.Fatal(err)
	}
	table, err := buildTable(source, definitions[0])
	if err != nil {
		t.Fatal(err)
	}
	return table
}

// ItemSource describes the table item, with the column id.
var ItemSource = itemSource

// ListTriggerGuards returns the statements that check the proofs of the table's triggers.
func (t *Table) ListTriggerGuards() []string { return t.triggerGuards }
