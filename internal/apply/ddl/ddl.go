// Package ddl generates the statements that make a subscriber's tables follow those of a slice.
//
// A Generator is a pure function of table changes and of a Catalog, which holds the subscriber's objects of
// the same names. It omits what the subscriber already has, so an operator may run any change first. Its
// statements contain names, types and constants, and never an expression of the publisher.
//
// A table receives its published columns, NOT NULL constraints, primary key and replica identity index,
// preceded by the schemas and types that it needs. Defaults, collations, other constraints and privileges
// are left to the subscriber's owner.
package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/schema"
)

// Statement is one SQL command, in the publisher's encoding.
type Statement struct {
	SQL string
	// ScriptSQL, unless empty, replaces SQL in an operator's script, which runs before the whole transaction.
	ScriptSQL string
	// IgnoredStates lists the SQLSTATEs, or their classes, with which the statement may fail, because
	// replication does not depend on it.
	IgnoredStates []string
	// ConcurrentIndex names, as SQL, the index of a statement that must run outside any transaction, after the current one.
	ConcurrentIndex string
	// HierarchyRoot names, as SQL, a table in which the statement drops, renames or converts a column, as in all tables below it.
	HierarchyRoot string
	// RetiredColumn names that column if it is retired, and so matters only to the tables that still receive it.
	RetiredColumn string
	RemovedColumn *ColumnRemoval // nil unless the statement drops a column or its expression, or renames a retired one
	RenamedColumn *ColumnRename  // nil unless the statement renames a column
	Subject       Subject
	IsConversion  bool // it changes the types of the columns of Subject
	// ScannedTable is a table whose expressions the statement evaluates, or 0.
	ScannedTable pg.OID
	// ConvertedColumns holds the numbers of the columns of ScannedTable whose types the statement changes.
	ConvertedColumns []int16
	// DeparsedTable is the table whose constraint or index the statement creates again from its text, or 0.
	DeparsedTable pg.OID
	// AddsCode reports that the statement adds an expression whose meaning can depend on search_path or the role.
	AddsCode bool
	// NewTypes lists, as SQL, the user-defined types that the statement gives columns of AlteredTable. It evaluates their constraints.
	NewTypes     []string
	AlteredTable pg.OID
	// InheritedColumn is nil unless the statement adds a column to an inheritance parent.
	InheritedColumn *ColumnAddition
	// WithoutDomains adds the same column with the base type of its domain, or is nil.
	WithoutDomains *Statement
	// CreatedTable is the change whose table the statement creates, or nil.
	CreatedTable *schema.TableChange
	// Ancestor is the table whose constraints CreatedTable takes, or 0.
	Ancestor pg.OID
	// CreationSQL is "" unless the statement creates a schema or a type. It does the same, and also records a type.
	CreationSQL string
	// NeedsNewRows marks a conversion whose USING clause on the publisher may have changed the values.
	NeedsNewRows bool
	// DroppedTables lists the tables of a DROP TABLE.
	DroppedTables []pg.OID
	// IsInternal marks a statement on the subscription's own records, which no script or log shows.
	IsInternal bool
}

// addNewType records that the statement gives a column of table the type of column.
func (s *Statement) addNewType(table pg.OID, column schema.Column) {
	if column.Type.OID >= pg.FirstNormalOID {
		s.AlteredTable, s.NewTypes = table, append(s.NewTypes, FormatType(column.Type, -1))
	}
}

// CopyReason is a reason why DDL cannot give a table the publisher's values.
type CopyReason struct {
	Change *schema.TableChange
	Text   string
	// LocalColumn is a column of the subscriber's own whose values a copy would overwrite, or "".
	LocalColumn string
}

// Extension names the extension that owns a type.
type Extension struct{ Name, Namespace string }

// Generator accumulates statements. It adds the schemas and types that they create to its Catalog; after
// any other statement the caller must read a new one.
type Generator struct {
	Catalog *Catalog
	// FollowsAll also drops tables and columns, and follows plain indexes.
	FollowsAll bool
	// Extensions holds the extensions to create, by the publisher's OID of their types. Only an operator's
	// command sets it.
	Extensions map[pg.OID]Extension

	// Checks must succeed before Statements run, or are shown to an operator.
	Checks      []Statement
	Statements  []Statement
	CopyReasons []CopyReason
	// PendingCopyReasons is CopyReasons for the tables that already await a copy.
	PendingCopyReasons []CopyReason
	// RetiredColumns lists the columns that Statements retire.
	RetiredColumns []store.ColumnID
	// FormerGeneratedColumns lists the published columns whose expressions Statements drop.
	FormerGeneratedColumns []store.ColumnID
	// LocalTypes lists the types that would have to change, and that the subscription does not own.
	LocalTypes []*Type
	// These list the types of which Statements rename a label, rename a field or drop a field.
	RelabeledTypes, TypesWithRenamedFields, ReducedTypes []*Type
	// ConflictingTypes lists the local types that have the name of a different type of the publisher.
	ConflictingTypes []*Type
}

func (g *Generator) addInternalStatement(sql string) *Statement {
	statement := g.addStatement("%s", sql)
	statement.IsInternal = true
	return statement
}

// permitMissingPrivilege lets a role that does not own their objects omit the statements from firstIndex on.
// A row that needs one of them is then a conflict.
func (g *Generator) permitMissingPrivilege(firstIndex int) {
	for index := firstIndex; index < len(g.Statements); index++ {
		g.Statements[index].IgnoredStates = append(g.Statements[index].IgnoredStates, sqlconn.CodeInsufficientPrivilege)
	}
}

func (g *Generator) addStatement(format string, arguments ...any) *Statement {
	g.Statements = append(g.Statements, Statement{SQL: fmt.Sprintf(format, arguments...)})
	return &g.Statements[len(g.Statements)-1]
}

func (g *Generator) addCopyReason(copyReason CopyReason) {
	switch copyReason.Change.Rows {
	case schema.RowsKept:
		g.CopyReasons = append(g.CopyReasons, copyReason)
	case schema.RowsCopied:
		g.PendingCopyReasons = append(g.PendingCopyReasons, copyReason)
	default:
	}
}

func (g *Generator) createNamespace(name string) {
	if _, exists := g.Catalog.Namespaces[name]; !exists {
		g.Catalog.Namespaces[name] = 0
		statement := g.addStatement("CREATE SCHEMA %s", pg.QuoteIdentifier(name))
		statement.CreationSQL = statement.SQL
	}
}

// FormatScript returns statements as one script for an operator.
func FormatScript(statements []Statement) string {
	statements = slices.DeleteFunc(slices.Clone(statements), func(statement Statement) bool { return statement.IsInternal })
	return joinFormatted(statements, "; ", func(statement Statement) string { return cmp.Or(statement.ScriptSQL, statement.SQL) })
}

func joinFormatted[T any](values []T, separator string, format func(T) string) string {
	formatted := make([]string, len(values))
	for index, value := range values {
		formatted[index] = format(value)
	}
	return strings.Join(formatted, separator)
}

// JoinIdentifiers returns a list of quoted names.
func JoinIdentifiers(names []string) string {
	return joinFormatted(names, ", ", func(name string) string { return pg.QuoteIdentifier(name) })
}
