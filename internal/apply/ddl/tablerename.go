package ddl

import (
	"fmt"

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

// GetRetiredName returns a name for the retired rows of the table name.
func GetRetiredName(name schema.TableName, number pg.OID) schema.TableName {
	const maxPrefixLength = 38 // leaves room for the suffixes within NAMEDATALEN
	if len(name.Name) > maxPrefixLength {
		return schema.TableName{Namespace: name.Namespace, Name: fmt.Sprintf("retired_%d", number)}
	}
	return schema.TableName{Namespace: name.Namespace, Name: fmt.Sprintf("%s_retired_%d", name.Name, number)}
}
