package ddl

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// RangeConflictStates are the SQLSTATEs of an ATTACH PARTITION whose range overlaps another one, or disagrees with rows.
var RangeConflictStates = []string{stateOverlappingBounds, classIntegrityViolation}

// HasKeyOf reports whether the table, which may be nil, is partitioned like the publisher's parent of partition.
func (t *Table) HasKeyOf(partition schema.Partition) bool {
	return t != nil && t.PartitionStrategy != 0 && t.PartitionStrategy == partition.Values.Strategy && slices.Equal(t.PartitionColumns, partition.KeyColumns)
}

// CanAttach reports whether GetAttachSQL is defined for partition.
func (t *Table) CanAttach(partition schema.Partition) bool {
	return t.HasKeyOf(partition) || t != nil && t.PartitionStrategy == 0 && !t.IsPartition
}

// GetAttachSQL returns the statement that adds the rows of partition to those of the table. An ordinary table
// becomes its inheritance parent.
func (t *Table) GetAttachSQL(partition schema.Partition) string {
	if t.PartitionStrategy == 0 {
		return fmt.Sprintf("ALTER TABLE %s INHERIT %s", partition.Name.Quote(), t.Name.Quote())
	}
	return t.FormatAttachment(partition.Name, formatPartitionValues(partition.Values))
}

// FormatAttachment returns the statement that makes the table child a partition with the bound boundSQL.
func (t *Table) FormatAttachment(child schema.TableName, boundSQL string) string {
	return fmt.Sprintf("ALTER TABLE %s ATTACH PARTITION %s %s", t.Name.Quote(), child.Quote(), boundSQL)
}

// GetDetachSQL returns the statement that separates the table from its parent.
func (t *Table) GetDetachSQL() string {
	if !t.IsPartition {
		// NO INHERIT does not wait for a query that is being planned, whose cached plan would keep reading the table.
		return fmt.Sprintf("SELECT pgfanout.lock_partition_parent(%s::pg_catalog.regclass); ALTER TABLE %s NO INHERIT %s",
			pg.QuoteLiteral(t.Ancestors[0]), t.Name.Quote(), t.Ancestors[0])
	}
	return fmt.Sprintf("ALTER TABLE %s DETACH PARTITION %s", t.Ancestors[0], t.Name.Quote())
}

// ReadDetachSQL is GetDetachSQL for a partition, with the names that conn sees if it sees the partition as attached.
func (t *Table) ReadDetachSQL(ctx context.Context, conn *pgx.Conn) (sql string, err error) {
	err = conn.QueryRow(ctx, `SELECT coalesce(min(format('ALTER TABLE %s DETACH PARTITION %s', inhparent::regclass, inhrelid::regclass)), $2)
		FROM pg_inherits WHERE inhrelid = $1`, t.OID, t.GetDetachSQL()).Scan(&sql)
	return sql, err
}

// DropInheritedForeignKeys follows the DETACH PARTITION of a table. A key's constraints for the partitions that it
// references cannot be dropped separately, and go with it.
func (g *Generator) DropInheritedForeignKeys(table *Table) {
	for _, constraint := range table.Constraints {
		if constraint.Kind == schema.ConstraintForeignKey && constraint.IsInherited {
			g.addStatement("ALTER TABLE %s DROP CONSTRAINT IF EXISTS %s", table.Name.Quote(), pg.QuoteIdentifier(constraint.Name)).
				IgnoredStates = []string{classAccessRuleViolation}
		}
	}
}

// GetChildCreationSQL returns the statement that creates a table which can be attached to this one.
func (t *Table) GetChildCreationSQL(name schema.TableName) string {
	return t.formatChildCreation(name, "")
}

func (t *Table) formatChildCreation(name schema.TableName, partitioningClause string) string {
	sql := fmt.Sprintf("CREATE TABLE %s (LIKE %s INCLUDING DEFAULTS INCLUDING CONSTRAINTS INCLUDING GENERATED INCLUDING STORAGE)%s", name.Quote(), t.Name.Quote(), partitioningClause)
	if t.HasRowSecurity {
		sql += "; " + GetInheritedRowSecuritySQL(name)
	}
	return sql
}

// GetInheritedRowSecuritySQL returns the statements that keep a query on a partition from bypassing its parent's policies.
func GetInheritedRowSecuritySQL(name schema.TableName) string {
	return fmt.Sprintf("ALTER TABLE %s ENABLE ROW LEVEL SECURITY; DROP POLICY IF EXISTS %s ON %[1]s; CREATE POLICY %[2]s ON %[1]s USING (false)", name.Quote(), InheritedPolicyName)
}

// InheritedPolicyName names the policy, without an effect, that marks the row security which a partition has from its parent.
const InheritedPolicyName = "pgfanout_parent_only"

// CreateChild is CreateTable with the columns of parent, which may differ from the publisher's.
func (g *Generator) CreateChild(parent *Table, name schema.TableName) {
	g.createNamespace(name.Namespace)
	g.addStatement("%s", parent.GetChildCreationSQL(name))
}

// CreateSchema creates the schema of a table, if it is missing.
func (g *Generator) CreateSchema(name schema.TableName) { g.createNamespace(name.Namespace) }

// CreateParent creates the table of a change that has a Parent, with the columns of ancestor unless that is nil.
// Without isPartitioned it is an inheritance parent.
func (g *Generator) CreateParent(change *schema.TableChange, ancestor *Table, isPartitioned bool) {
	after := change.After.Table
	clause := ""
	if isPartitioned {
		clause = " PARTITION BY " + change.Parent.KeySQL
	}
	if ancestor != nil {
		g.createNamespace(after.Name.Namespace)
		statement := g.addStatement("%s", ancestor.formatChildCreation(after.Name, clause))
		statement.CreatedTable, statement.Ancestor = change, ancestor.OID
	} else if g.CreateTable(change); isPartitioned {
		g.Statements[len(g.Statements)-1].SQL += clause
	}
}

// RetireParentConstraints drops the constraints that the partitions of a parent inherit, and that the publisher has dropped.
func (g *Generator) RetireParentConstraints(change *schema.TableChange) {
	if change.Before != nil {
		g.dropIndexes(change, g.Catalog.Tables[change.After.Table.Name])
	}
}

// AddInheritedColumns gives an inheritance parent the columns that its children have gained.
func (g *Generator) AddInheritedColumns(change *schema.TableChange) {
	table := g.Catalog.Tables[change.After.Table.Name]
	for _, column := range change.After.Table.Columns {
		if table.FindColumn(column.Name) == nil {
			g.addColumnStatement(table.Name.Quote(), table.OID, column)
		}
	}
}

// RenameMembers gives the partitions below a table that receives their rows their new names.
func (g *Generator) RenameMembers(change *schema.TableChange) {
	tables := g.Catalog.Tables
	var moves []move[schema.TableName]
	for _, partition := range change.Partitions {
		if table := tables[partition.FormerName]; table != nil && table.IsPartitionOf(tables[change.After.Table.Name]) {
			moves = append(moves, g.newTableMove(table, partition.Name, func() {}))
		}
	}
	firstIndex := len(g.Statements)
	performMoves(moves, func(name schema.TableName) bool { return tables[name] != nil })
	for index := firstIndex; index < len(g.Statements); index++ {
		g.Statements[index].IgnoredStates = []string{classAccessRuleViolation}
	}
}

// CanReproduceKey reports whether the subscriber would assign every row to the same partition as the publisher.
func CanReproduceKey(ctx context.Context, conn *pgx.Conn, parent *schema.Parent) (canReproduce bool, err error) {
	// PostgreSQL 17 renamed daticulocale to datlocale.
	err = conn.QueryRow(ctx, `SELECT $1 IN ('', pg_encoding_to_char(encoding)::text) AND $2 IN ('', datlocprovider::text
		|| coalesce(to_jsonb(d) ->> 'datlocale', to_jsonb(d) ->> 'daticulocale', datcollate)) FROM pg_database d WHERE datname = current_database()`,
		parent.RequiredEncoding, parent.RequiredCollation).Scan(&canReproduce)
	return canReproduce && parent.KeySQL != "", err
}

// columnTypeSQL is the type and the collation of a pg_attribute row, as SQL.
const columnTypeSQL = "format_type(atttypid, atttypmod) || coalesce(' COLLATE ' || nullif(attcollation, 0)::regcollation, '')"

// baseTypesSQL selects the type and the modifier of the column c, and those that it has without its domains. The owner
// of a domain can define a cast for its array, which then has no base type.
const baseTypesSQL = `WITH RECURSIVE base (type_oid, modifier) AS (SELECT c.atttypid, c.atttypmod UNION ALL
	SELECT CASE WHEN d.oid = type_oid THEN d.typbasetype ELSE (SELECT typarray FROM pg_type WHERE oid = d.typbasetype) END, d.typtypmod
	FROM base, LATERAL (SELECT * FROM pg_type WHERE typtype = 'd' AND NOT EXISTS (SELECT FROM pg_cast WHERE castsource = type_oid)
		AND oid = (SELECT CASE typtype WHEN 'd' THEN oid ELSE typelem END FROM pg_type WHERE oid = type_oid) OFFSET 0) d) TABLE base`

// alignmentSQL selects the statements that give the tables $1 and $2 the same columns, and $1 the constraints of $2.
const alignmentSQL = `
WITH columns AS (
	SELECT attrelid, attnum, attname, atttypid, atttypmod, attnotnull, attidentity, attgenerated,
		` + columnTypeSQL + ` AS type_sql,
		(SELECT format(CASE attgenerated WHEN 's' THEN ' GENERATED ALWAYS AS (%s) STORED' WHEN 'v' THEN ' GENERATED ALWAYS AS (%s)' ELSE ' DEFAULT %s' END,
			pg_get_expr(adbin, adrelid)) FROM pg_attrdef WHERE (adrelid, adnum) = (attrelid, attnum)) AS value_sql
	FROM pg_attribute WHERE attrelid IN ($1, $2) AND attnum > 0 AND NOT attisdropped)
SELECT statement, is_lossy FROM (
	SELECT step, p.attnum, statement, is_lossy
	FROM (SELECT * FROM columns WHERE attrelid = $1) c FULL JOIN (SELECT * FROM columns WHERE attrelid = $2) p USING (attname), LATERAL (VALUES
		(1, c.type_sql <> p.type_sql, format('ALTER TABLE %s ALTER COLUMN %I TYPE %s', $1::regclass, attname, p.type_sql),
			(p.atttypid, p.atttypmod) NOT IN (` + baseTypesSQL + `) AND NOT (p.atttypmod < 0 AND (p.atttypid = c.atttypid
				OR p.atttypid IN ('text'::regtype, 'varchar'::regtype) AND c.atttypid IN ('text'::regtype, 'varchar'::regtype, 'uuid'::regtype)
				OR p.atttypid IN ('int4'::regtype, 'int8'::regtype, 'numeric'::regtype) AND c.atttypid IN ('int2'::regtype, 'int4'::regtype, 'int8'::regtype)))),
		(2, c.attnum IS NULL, format('ALTER TABLE %s ADD COLUMN %I %s%s', $1::regclass, attname, p.type_sql, CASE WHEN p.attidentity <> '' AND pg_partition_root($2) IS NULL
			THEN format(' DEFAULT pg_catalog.nextval(%L)', pg_get_serial_sequence($2::regclass::text, attname)) ELSE p.value_sql END), false),
		(3, p.attnum IS NULL AND pg_partition_root($2) IS NOT NULL, format('ALTER TABLE %s ADD COLUMN %I %s%s', pg_partition_root($2), attname, c.type_sql,
			CASE WHEN c.attgenerated <> '' THEN c.value_sql END), false),
		(4, c.attidentity <> '' AND p.attnum IS NOT NULL AND pg_partition_root($2) IS NOT NULL AND current_setting('server_version_num')::int >= 170000,
			format('ALTER TABLE %s ALTER COLUMN %I DROP IDENTITY IF EXISTS', $1::regclass, attname), false),
		(4, p.attnotnull AND c.attnotnull IS NOT TRUE, format('ALTER TABLE %s ALTER COLUMN %I SET NOT NULL', $1::regclass, attname), false)
	) steps (step, is_needed, statement, is_lossy) WHERE is_needed
	UNION ALL
	SELECT 5, 0, format('ALTER TABLE %s ADD CONSTRAINT %I %s', $1::regclass, conname, pg_get_constraintdef(oid)), false FROM pg_constraint p
	WHERE conrelid = $2 AND contype = 'c' AND NOT connoinherit AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = $1 AND conname = p.conname)
) statements ORDER BY step, attnum`

// ListAlignmentStatements returns the statements after which child can be attached to parent. isLossy reports that
// one of them may change values, so that only an operator may run them.
func ListAlignmentStatements(ctx context.Context, conn *pgx.Conn, child, parent *Table) (statements []string, isLossy bool, err error) {
	rows, _ := conn.Query(ctx, alignmentSQL, child.OID, parent.OID) // ForEachRow returns the error
	var statement string
	var isStatementLossy bool
	_, err = pgx.ForEachRow(rows, []any{&statement, &isStatementLossy}, func() error {
		statements = append(statements, statement)
		isLossy = isLossy || isStatementLossy
		return nil
	})
	return statements, isLossy, err
}

// ReadColumnAddition returns the statement that gives destination the named columns of source, without defaults and constraints.
func ReadColumnAddition(ctx context.Context, conn *pgx.Conn, source, destination *Table, names []string) (Statement, error) {
	statement := Statement{AlteredTable: destination.OID}
	err := conn.QueryRow(ctx, "SELECT string_agg(format('ADD COLUMN %I %s', attname, "+columnTypeSQL+"), ', ' ORDER BY attnum), "+
		"array_agg(format_type(atttypid, NULL)) FILTER (WHERE atttypid >= 16384) FROM pg_attribute WHERE attrelid = $1 AND attname = ANY ($2::text[])",
		source.OID, names).Scan(&statement.SQL, &statement.NewTypes)
	statement.SQL, statement.AddsCode = "ALTER TABLE "+destination.Name.Quote()+" "+statement.SQL, statement.NewTypes != nil
	return statement, err
}

// Descendant is a partition or an inheritance child, at any level.
type Descendant struct {
	OID         pg.OID
	IsDirect    bool
	IsPartition bool // false for an inheritance child
}

// descendantsSQL defines tree as the table $1, at depth 0, and its descendants. It takes no lock.
const descendantsSQL = `WITH RECURSIVE tree AS (SELECT oid, relnamespace, relname, relkind, relhassubclass, 0 AS depth FROM pg_class WHERE oid = $1
	UNION ALL SELECT child.*, depth + 1 FROM tree, LATERAL (SELECT inhrelid FROM pg_inherits WHERE inhparent = tree.oid OFFSET 0) link,
		LATERAL (SELECT oid, relnamespace, relname, relkind, relhassubclass FROM pg_class WHERE oid = inhrelid OFFSET 0) child WHERE tree.relhassubclass) `

// HasLeaf reports whether a table has a descendant that stores rows.
func HasLeaf(ctx context.Context, conn *pgx.Conn, table pg.OID) (hasLeaf bool, err error) {
	err = conn.QueryRow(ctx, descendantsSQL+"SELECT EXISTS (SELECT FROM tree WHERE depth > 0 AND relkind <> 'p')", table).Scan(&hasLeaf)
	return hasLeaf, err
}

// ReadDescendants returns the descendants of a table.
func ReadDescendants(ctx context.Context, conn *pgx.Conn, table pg.OID) (map[schema.TableName]Descendant, error) {
	rows, _ := conn.Query(ctx, descendantsSQL+`SELECT (SELECT nspname::text FROM pg_namespace WHERE oid = relnamespace), relname::text, oid, depth = 1,
		(SELECT relkind = 'p' FROM pg_class WHERE oid = $1)
		FROM tree WHERE depth > 0`, table) // ForEachRow returns the error
	descendants := map[schema.TableName]Descendant{}
	var name schema.TableName
	var descendant Descendant
	_, err := pgx.ForEachRow(rows, []any{&name.Namespace, &name.Name, &descendant.OID, &descendant.IsDirect, &descendant.IsPartition}, func() error {
		descendants[name] = descendant
		return nil
	})
	return descendants, err
}

func formatPartitionValues(values schema.PartitionValues) string {
	keywords := map[schema.BoundValueKind]string{schema.BoundNull: "NULL", schema.BoundMinimum: "MINVALUE", schema.BoundMaximum: "MAXVALUE"}
	formatList := func(list []schema.BoundValue) string {
		return joinFormatted(list, ", ", func(value schema.BoundValue) string { return cmp.Or(keywords[value.Kind], pg.QuoteLiteral(value.Text)) })
	}
	switch {
	case values.IsDefault:
		return "DEFAULT"
	case values.Strategy == schema.PartitionByHash:
		return fmt.Sprintf("FOR VALUES WITH (MODULUS %d, REMAINDER %d)", values.Modulus, values.Remainder)
	case values.Strategy == schema.PartitionByList:
		return fmt.Sprintf("FOR VALUES IN (%s)", formatList(values.List))
	}
	return fmt.Sprintf("FOR VALUES FROM (%s) TO (%s)", formatList(values.Lower), formatList(values.Upper))
}

// DropPartition drops an empty partition, unless an object of the subscriber depends on it.
func (g *Generator) DropPartition(partition *Table) {
	g.addStatement("DROP TABLE %s", partition.Name.Quote()).IgnoredStates = []string{stateDependentObjects}
}
