package ddl

import (
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// GetTableRenameSQL returns the script with which an operator gives the table oid a new name and schema.
func GetTableRenameSQL(name, newName schema.TableName, oid pg.OID) string {
	g := &Generator{Catalog: NewCatalog()}
	if name.Namespace != newName.Namespace {
		g.Catalog.Namespaces[newName.Namespace] = 0
		g.addStatement("CREATE SCHEMA IF NOT EXISTS %s", pg.QuoteIdentifier(newName.Namespace))
	}
	g.renameObject("TABLE", name, newName, oid)
	return FormatScript(g.Statements)
}
