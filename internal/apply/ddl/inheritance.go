package ddl

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// ColumnRemoval describes a statement after which a table and its descendants no longer have a column under its name.
type ColumnRemoval struct {
	OwnerOID    pg.OID
	OwnerNumber int16
	OwnerSQL    string
	Name        string
	RetiredName string // "" unless the column is renamed
	// IsExpressionOnly reports that the column stays, and is no longer generated.
	IsExpressionOnly bool
}

func (c *Column) describeRemoval() *ColumnRemoval {
	return &ColumnRemoval{OwnerOID: c.OwnerOID, OwnerNumber: c.OwnerNumber, OwnerSQL: c.Owner, Name: c.Name}
}

// InheritanceLink is a row of pg_inherits between two ordinary tables.
type InheritanceLink struct {
	ChildOID, ParentOID pg.OID
	ChildSQL, ParentSQL string
}

// ReadInheritanceLinks returns the links at any level below root. It returns none for a partitioned table.
func ReadInheritanceLinks(ctx context.Context, conn *pgx.Conn, root pg.OID) ([]InheritanceLink, error) {
	rows, _ := conn.Query(ctx, descendantsSQL+`SELECT inhrelid, inhparent, (pg_identify_object('pg_class'::regclass, inhrelid, 0)).identity,
		(pg_identify_object('pg_class'::regclass, inhparent, 0)).identity FROM pg_inherits
		WHERE (SELECT relkind = 'r' FROM pg_class WHERE oid = $1) AND inhparent = ANY (ARRAY(SELECT oid FROM tree)) ORDER BY inhrelid, inhseqno`, root) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowToStructByPos[InheritanceLink])
}

// SuspendLinks returns statements between the removal and the restoration of links.
func SuspendLinks(links []InheritanceLink, statements ...Statement) []Statement {
	var removals, restorations []Statement
	for _, link := range links {
		// As in GetDetachSQL, the parent is locked first.
		removals = append(removals, Statement{SQL: "LOCK TABLE ONLY " + link.ParentSQL + "; ALTER TABLE " + link.ChildSQL + " NO INHERIT " + link.ParentSQL})
		restorations = append(restorations, Statement{SQL: "ALTER TABLE " + link.ChildSQL + " INHERIT " + link.ParentSQL})
	}
	return slices.Concat(removals, statements, restorations)
}

// ExcludeChildren returns the statements with which statement, which has a RemovedColumn, does not reach the children of links.
func ExcludeChildren(ctx context.Context, conn *pgx.Conn, statement Statement, links []InheritanceLink) ([]Statement, error) {
	statements, removal := []Statement{statement}, statement.RemovedColumn
	if removal.IsExpressionOnly && len(links) > 0 {
		return nil, nil // only a generated column can be inherited by one
	}
	if removal.RetiredName == "" || len(links) == 0 {
		return SuspendLinks(links, statements...), nil
	}
	var typeSQL string
	var newTypes []string
	err := conn.QueryRow(ctx, "SELECT "+columnTypeSQL+", CASE WHEN atttypid >= 16384 THEN ARRAY[format_type(atttypid, NULL)] END FROM pg_attribute WHERE attrelid = $1 AND attnum = $2",
		removal.OwnerOID, removal.OwnerNumber).Scan(&typeSQL, &newTypes)
	for _, link := range links { // a child needs every column of its parent
		statements = append(statements, Statement{
			SQL:          "ALTER TABLE " + link.ChildSQL + " ADD COLUMN IF NOT EXISTS " + pg.QuoteIdentifier(removal.RetiredName) + " " + typeSQL,
			AlteredTable: link.ChildOID, NewTypes: newTypes, AddsCode: newTypes != nil,
		})
	}
	return SuspendLinks(links, statements...), err
}

// ColumnRename describes a RENAME COLUMN.
type ColumnRename struct {
	OwnerOID pg.OID
	From, To string
}

// FormatSQL returns the statement for the table tableSQL.
func (r *ColumnRename) FormatSQL(tableSQL string) string {
	return "ALTER TABLE " + tableSQL + " RENAME COLUMN " + pg.QuoteIdentifier(r.From) + " TO " + pg.QuoteIdentifier(r.To)
}

// IsMadeBy reports whether the publisher has made the same rename in change.
func (r *ColumnRename) IsMadeBy(change *schema.TableChange) bool {
	if change.Before == nil || change.After == nil {
		return false
	}
	return slices.ContainsFunc(change.After.Table.Columns, func(after schema.Column) bool {
		before := findEarlierColumn(change, after)
		return before != nil && before.Name == r.From && after.Name == r.To
	})
}

// OtherParentLink leads from a descendant of a column's owner to a parent outside that tree, from which it also inherits the column.
type OtherParentLink struct {
	InheritanceLink
	ParentName   schema.TableName
	ColumnNumber int16 // in the parent
	IsInherited  bool  // by the parent too
}

// ReadOtherParentLinks returns the links because of which PostgreSQL refuses rename.
func ReadOtherParentLinks(ctx context.Context, conn *pgx.Conn, rename *ColumnRename) ([]OtherParentLink, error) {
	rows, _ := conn.Query(ctx, descendantsSQL+`SELECT inhrelid, inhparent, (pg_identify_object('pg_class'::regclass, inhrelid, 0)).identity,
		(pg_identify_object('pg_class'::regclass, inhparent, 0)).identity, (SELECT nspname::text FROM pg_namespace WHERE oid = relnamespace), relname::text, attnum, attinhcount > 0
		FROM pg_inherits JOIN pg_class ON oid = inhparent JOIN pg_attribute ON attrelid = inhparent AND attname = $2
		WHERE inhrelid = ANY (ARRAY(SELECT oid FROM tree WHERE depth > 0)) AND inhparent NOT IN (SELECT oid FROM tree) ORDER BY inhrelid, inhseqno`,
		rename.OwnerOID, rename.From) // CollectRows returns the error
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (link OtherParentLink, err error) {
		err = row.Scan(&link.ChildOID, &link.ParentOID, &link.ChildSQL, &link.ParentSQL, &link.ParentName.Namespace, &link.ParentName.Name, &link.ColumnNumber, &link.IsInherited)
		return link, err
	})
}

// ColumnAddition is a new column of an inheritance parent.
type ColumnAddition struct {
	ParentOID pg.OID
	Column    schema.Column
}

// MatchChildColumn returns statement, which has an InheritedColumn, in the form that can merge with a child's column of that name.
// That can have a collation, which the applier does not receive, and has lost its domain if the parent has retired it.
func MatchChildColumn(ctx context.Context, conn *pgx.Conn, statement Statement) (Statement, error) {
	addition := statement.InheritedColumn
	var child Column
	err := conn.QueryRow(ctx, descendantsSQL+`SELECT (SELECT nspname::text FROM pg_namespace WHERE oid = typnamespace), typname::text, atttypmod,
		CASE WHEN attcollation = typcollation THEN '' ELSE attcollation::regcollation::text END FROM pg_attribute, LATERAL (SELECT * FROM pg_type WHERE oid = atttypid OFFSET 0) t
		WHERE attrelid = ANY (ARRAY(SELECT oid FROM tree WHERE depth > 0)) AND attname = $2 LIMIT 1`, addition.ParentOID, addition.Column.Name).
		Scan(&child.TypeNamespace, &child.TypeName, &child.TypeModifier, &child.Collation)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return statement, nil
	case statement.WithoutDomains != nil && child.HasTypeOf(removeDomains(addition.Column)):
		statement = *statement.WithoutDomains
	case !child.HasTypeOf(addition.Column):
		return statement, err
	}
	if child.Collation != "" {
		statement.SQL, statement.ScriptSQL = statement.SQL+" COLLATE "+child.Collation, statement.ScriptSQL+" COLLATE "+child.Collation
	}
	return statement, nil
}

// notNullRenamesSQL selects the statements that give the NOT NULL constraints of the columns $2 one name in all
// tables at or below $1. It selects none unless a constraint that is both local and inherited has another.
const notNullRenamesSQL = descendantsSQL + `, constraints AS MATERIALIZED (
	SELECT DISTINCT relnamespace, relname, conname, conislocal AND coninhcount > 0 AS is_merged, first_value(conname) OVER (PARTITION BY attname ORDER BY depth, tree.oid) AS common_name
	FROM tree, LATERAL (SELECT attname, conname, conislocal, coninhcount FROM pg_constraint JOIN pg_attribute ON (attrelid, attnum) = (conrelid, conkey[1])
		WHERE conrelid = tree.oid AND contype = 'n' OFFSET 0) own
	WHERE attname IN (SELECT attname FROM pg_attribute WHERE attrelid = $1 AND attnum = ANY ($2)))
SELECT ARRAY(SELECT format('ALTER TABLE %s.%I RENAME CONSTRAINT %I TO %I', relnamespace::regnamespace, relname, conname, common_name) FROM constraints
	WHERE conname <> common_name AND EXISTS (SELECT FROM constraints WHERE conname <> common_name AND is_merged) ORDER BY 1)`

// AlignNotNullNames returns the statements that must precede a conversion of subject, whose descendants have links. From PostgreSQL 18,
// a conversion fails if a child has had a NOT NULL constraint of another name before it inherited one.
func AlignNotNullNames(ctx context.Context, conn *pgx.Conn, subject Subject, links []InheritanceLink) ([]Statement, error) {
	var renames []string
	if err := conn.QueryRow(ctx, notNullRenamesSQL, subject.Relation, subject.Columns).Scan(&renames); len(renames) == 0 {
		return nil, err
	}
	statements := make([]Statement, len(renames))
	for index, sql := range renames {
		statements[index].SQL = sql
	}
	return SuspendLinks(links, statements...), nil // an inherited constraint cannot be renamed
}

// DropsColumn reports whether the publisher has dropped the named column in change.
func DropsColumn(change *schema.TableChange, name string) bool {
	if change.Before == nil {
		return false
	}
	if index := change.Before.Table.FindColumn(name); index >= 0 {
		return slices.Contains(change.DroppedColumns, change.Before.Table.Columns[index].Number)
	}
	return change.Before.Definition != nil && slices.ContainsFunc(change.Before.Definition.GeneratedColumns, func(column schema.GeneratedColumn) bool {
		return column.Name == name && slices.Contains(change.DroppedColumns, column.Number)
	})
}

// ReleaseInheritedColumns renames the retired columns of an inheritance parent that would prevent the rename or the conversion of
// those which its child has kept. It precedes RenameColumns.
func (g *Generator) ReleaseInheritedColumns(change *schema.TableChange) {
	table := g.Catalog.Tables[change.After.Table.Name]
	if table == nil || table.IsPartition {
		return
	}
	for _, after := range change.After.Table.Columns {
		before := findEarlierColumn(change, after)
		if before == nil || before.Name == after.Name && !hasChangedType(change, after) {
			continue
		}
		if column := table.findCounterpart(change.GetTableOID(), before.Number, before.Name); column != nil && column.IsDropped && column.OwnerOID != table.OID {
			g.releaseColumnName(table, column)
		}
	}
}
