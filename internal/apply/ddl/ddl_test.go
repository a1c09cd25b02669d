package ddl

import (
	"strings"
	"testing"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

var integerType = &schema.Type{OID: 23, Namespace: "pg_catalog", Name: "int4", Kind: schema.KindBase}

// newVersion returns a table of integer columns, in which "-" is a dropped one.
func newVersion(oid pg.OID, name, columns string) *schema.SliceTable {
	table := &schema.Table{OID: oid, Name: schema.TableName{Namespace: "s", Name: name}}
	for index, column := range strings.Fields(columns) {
		if column != "-" {
			table.Columns = append(table.Columns, schema.Column{Name: column, Number: int16(index + 1), Type: integerType, TypeModifier: -1})
		}
	}
	return &schema.SliceTable{Table: table, Definition: &schema.Definition{}}
}

// newGenerator returns a generator for a subscriber that has replicated the given tables, with NOT NULL columns.
func newGenerator(versions ...*schema.SliceTable) *Generator {
	catalog := &Catalog{Namespaces: map[string]int{"s": len(versions)}, Types: map[schema.TableName]*Type{}, Tables: map[schema.TableName]*Table{}}
	for _, version := range versions {
		source := version.Table
		table := &Table{OID: source.OID, Name: source.Name, IsReplicated: true, Records: map[pg.OID]store.ColumnNumbers{source.OID: {}}}
		for _, column := range source.Columns {
			table.Records[source.OID][column.Number] = column.Number
			table.Columns = append(table.Columns, Column{
				Name: column.Name, Number: column.Number, TypeNamespace: "pg_catalog", TypeName: "int4", TypeModifier: -1, IsNotNull: true, Owner: source.Name.Quote(),
				OwnerOID: source.OID,
			})
		}
		catalog.Tables[source.Name] = table
	}
	return &Generator{Catalog: catalog}
}

func requireScript(t *testing.T, g *Generator, expectedCopyReasonCount int, expected string) {
	t.Helper()
	if actual := strings.ReplaceAll(FormatScript(g.Statements), `"`, ""); actual != expected || len(g.CopyReasons) != expectedCopyReasonCount {
		t.Errorf("expected %q and %d copy reasons, actual %q and %+v", expected, expectedCopyReasonCount, actual, g.CopyReasons)
	}
}

func TestRenameTables(t *testing.T) {
	first := &schema.TableChange{Before: newVersion(1, "a", "id"), After: newVersion(1, "b", "id")}
	second := &schema.TableChange{Before: newVersion(2, "b", "id"), After: newVersion(2, "c", "id")}

	g := newGenerator(first.Before, second.Before)
	g.RenameTables(first, second)
	requireScript(t, g, 0, "ALTER TABLE s.a RENAME TO pgfanout_renamed_1; ALTER TABLE s.b RENAME TO c; ALTER TABLE s.pgfanout_renamed_1 RENAME TO b")

	g = newGenerator(first.After, second.After)
	g.RenameTables(first, second)
	requireScript(t, g, 0, "")

	// An occupied name blocks the whole chain.
	g = newGenerator(first.Before, second.Before, newVersion(3, "c", "id"))
	g.RenameTables(first, second)
	requireScript(t, g, 2, "")
}

func TestNamespaceIsRenamedOnlyWithAllItsObjects(t *testing.T) {
	change := &schema.TableChange{Before: newVersion(1, "a", "id"), After: newVersion(1, "a", "id")}
	change.After.Table.Name.Namespace = "new"

	g := newGenerator(change.Before)
	g.RenameNamespaces(change)
	requireScript(t, g, 0, "ALTER SCHEMA s RENAME TO new")

	g = newGenerator(change.Before, newVersion(2, "local", "id"))
	g.RenameNamespaces(change)
	g.RenameTables(change)
	requireScript(t, g, 0, "CREATE SCHEMA new; ALTER TABLE s.a SET SCHEMA new")
}

func TestOnlyDroppedColumnsAreDropped(t *testing.T) {
	change := &schema.TableChange{Before: newVersion(1, "a", "id dropped unlisted"), After: newVersion(1, "a", "id - -"), DroppedColumns: []int16{2}}
	for followsAll, expected := range map[bool]string{false: "ALTER COLUMN dropped DROP NOT NULL", true: "DROP COLUMN dropped"} {
		g := newGenerator(change.Before)
		g.FollowsAll = followsAll
		g.RetireColumns(change)
		requireScript(t, g, 0, "ALTER TABLE s.a "+expected+"; ALTER TABLE s.a ALTER COLUMN unlisted DROP NOT NULL")
	}
}

func TestLostTableIsNotCreated(t *testing.T) {
	g := newGenerator()
	g.CreateTable(&schema.TableChange{Before: newVersion(1, "a", "id"), After: newVersion(1, "a", "id added")})
	requireScript(t, g, 0, "")
}
