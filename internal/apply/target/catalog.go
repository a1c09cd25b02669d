package target

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/pg"
	"pgfanout/internal/schema"
)

// treeSQL selects the table $1 and its partitions.
const treeSQL = `(SELECT $1::oid UNION SELECT relid::oid FROM pg_catalog.pg_partition_tree($1::oid))`

type relationRow struct {
	OID            pg.OID
	IsPartitioned  bool
	IsWritable     bool
	HasRowSecurity bool
	HasTriggers    bool
	HasActiveRules bool
	HasRules       bool
}

const relationSQL = `
SELECT c.oid, c.relkind = 'p',
  (SELECT bool_and(pg_catalog.has_table_privilege(c.oid, p)) FROM unnest('{SELECT,INSERT,UPDATE,DELETE}'::text[]) p),
  pg_catalog.row_security_active(c.oid),
  EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgenabled IN ('R', 'A')
    AND (tgrelid = c.oid OR tgrelid IN (SELECT relid FROM pg_catalog.pg_partition_tree(c.oid)))),
  c.relhasrules AND EXISTS (SELECT FROM pg_catalog.pg_rewrite WHERE ev_class = c.oid AND ev_enabled IN ('R', 'A')),
  c.relhasrules
FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
WHERE n.nspname = $1 AND c.relname = $2 AND c.relkind IN ('r', 'p')`

type columnRow struct {
	Number                        int16
	Name, DeclaredType            string
	TypeOID                       pg.OID // of the base type
	TypeNamespace, TypeName       string
	TypeKind                      string
	TypeModifier                  int32
	ElementOID                    pg.OID // 0 unless the base type is an array
	Labels                        []string
	HasConstrainedDomain          bool
	IsNotNull, HasDefault         bool
	IsIdentityAlways, IsGenerated bool
	// IsComputedFrom is true if a partition key, a generated column, an index expression or a
	// constraint of a single partition reads the column.
	IsComputedFrom bool

	columnType *typeNode // of TypeOID
	isUTF8     bool      // a character of the column is one of UTF-8 on the connection
}

const columnsSQL = `
WITH RECURSIVE typed AS (
  SELECT attnum, atttypid AS type, atttypmod AS modifier, false AS is_constrained
  FROM pg_catalog.pg_attribute WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped
  UNION ALL
  SELECT attnum, typbasetype, typtypmod,
    is_constrained OR typnotnull OR EXISTS (SELECT FROM pg_catalog.pg_constraint WHERE contypid = t.oid)
  FROM typed JOIN pg_catalog.pg_type t ON t.oid = type AND typtype = 'd'
), computed AS (
  SELECT attname FROM pg_catalog.pg_attribute p WHERE attrelid IN ` + treeSQL + ` AND attnum > 0 AND (
    EXISTS (SELECT FROM pg_catalog.pg_depend WHERE classid = 'pg_catalog.pg_class'::regclass
      AND objid = attrelid AND objsubid = attnum AND refobjid = attrelid)
    OR EXISTS (SELECT FROM pg_catalog.pg_depend d WHERE refclassid = 'pg_catalog.pg_class'::regclass
      AND refobjid = attrelid AND refobjsubid = attnum AND (
        classid = 'pg_catalog.pg_attrdef'::regclass AND deptype = 'n'
        OR classid = 'pg_catalog.pg_class'::regclass AND EXISTS (SELECT FROM pg_catalog.pg_index
          WHERE indexrelid = d.objid AND (indexprs IS NOT NULL OR indpred IS NOT NULL) AND NOT attnum = ANY (indkey))))
    OR attrelid <> $1 AND EXISTS (SELECT FROM pg_catalog.pg_constraint
      WHERE conrelid = attrelid AND contype = 'c' AND coninhcount = 0 AND attnum = ANY (conkey)))
)
SELECT a.attnum, a.attname::text, pg_catalog.format_type(t.oid, typed.modifier), t.oid, n.nspname::text, t.typname::text,
  t.typtype::text, typed.modifier, CASE WHEN t.typcategory = 'A' THEN t.typelem ELSE 0 END,
  ARRAY(SELECT enumlabel::text FROM pg_catalog.pg_enum WHERE enumtypid = t.oid), typed.is_constrained,
  EXISTS (SELECT FROM pg_catalog.pg_attribute WHERE attrelid IN ` + treeSQL + ` AND attname = a.attname AND attnotnull),
  a.atthasdef OR a.attidentity <> '' OR a.atttypid <> t.oid, a.attidentity = 'a', a.attgenerated <> '',
  a.attname IN (SELECT attname FROM computed)
FROM typed JOIN pg_catalog.pg_attribute a ON a.attrelid = $1 AND a.attnum = typed.attnum
JOIN pg_catalog.pg_type t ON t.oid = typed.type AND t.typtype <> 'd'
JOIN pg_catalog.pg_namespace n ON n.oid = t.typnamespace`

type indexRow struct {
	Name                    string
	IsUnique, IsExclusion   bool
	IsImmediate             bool
	AreNullsDistinct        bool
	IsPlain                 bool // a valid B-tree on columns of the whole table, with default operators and collations
	KeyColumns, ReadColumns []string
	StoredColumns           []string // the key columns and those of INCLUDE
}

// indexesSQL omits the indexes of partitions that are attached to an index of their parent.
const indexesSQL = `
SELECT c.relname::text, i.indisunique, i.indisexclusion, i.indimmediate, NOT i.indnullsnotdistinct,
  i.indrelid = $1 AND i.indisvalid AND i.indexprs IS NULL AND i.indpred IS NULL
    AND c.relam = (SELECT oid FROM pg_catalog.pg_am WHERE amname = 'btree')
    AND NOT EXISTS (SELECT FROM generate_series(0, i.indnkeyatts - 1) k
      JOIN pg_catalog.pg_attribute a ON a.attrelid = i.indrelid AND a.attnum = i.indkey[k]
      JOIN pg_catalog.pg_opclass o ON o.oid = i.indclass[k]
      WHERE NOT o.opcdefault OR a.attcollation <> i.indcollation[k]),
  ARRAY(SELECT attname::text FROM pg_catalog.pg_attribute
    WHERE attrelid = i.indrelid AND attnum = ANY (i.indkey[0:i.indnkeyatts - 1])
    ORDER BY pg_catalog.array_position(i.indkey::int2[], attnum)),
  ARRAY(SELECT attname::text FROM pg_catalog.pg_attribute WHERE attrelid = i.indrelid AND attnum > 0
    AND (attnum = ANY (i.indkey[0:i.indnkeyatts - 1]) OR (i.indexprs IS NOT NULL OR i.indpred IS NOT NULL)
      AND EXISTS (SELECT FROM pg_catalog.pg_depend WHERE classid = 'pg_catalog.pg_class'::regclass
        AND objid = i.indexrelid AND refobjid = i.indrelid AND refobjsubid IN (0, attnum)))),
  ARRAY(SELECT attname::text FROM pg_catalog.pg_attribute WHERE attrelid = i.indrelid AND attnum = ANY (i.indkey))
FROM pg_catalog.pg_index i JOIN pg_catalog.pg_class c ON c.oid = i.indexrelid
WHERE i.indrelid IN ` + treeSQL + ` AND (i.indrelid = $1 OR NOT c.relispartition)
ORDER BY i.indisprimary DESC, i.indisreplident DESC, i.indexrelid`

type checkRow struct {
	Expression string
	Columns    []string // has an empty name if the expression reads the whole row or a system column
}

const checksSQL = `
SELECT pg_catalog.pg_get_expr(conbin, conrelid), ARRAY(SELECT coalesce(attname::text, '') FROM unnest(conkey) k
  LEFT JOIN pg_catalog.pg_attribute ON attrelid = conrelid AND attnum = k AND attnum > 0)
FROM pg_catalog.pg_constraint WHERE conrelid = $1 AND contype = 'c'`

// definition holds the subscriber's catalog rows for one table.
type definition struct {
	relation relationRow
	columns  []columnRow
	indexes  []indexRow
	checks   []checkRow
}

func queryRows[T any](ctx context.Context, conn *pgx.Conn, sql string, oid pg.OID) ([]T, error) {
	rows, _ := conn.Query(ctx, sql, oid)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[T])
}

// queryRelation returns pgx.ErrNoRows if the table does not exist.
func queryRelation(ctx context.Context, conn *pgx.Conn, name schema.TableName) (relationRow, error) {
	rows, _ := conn.Query(ctx, relationSQL, name.Namespace, name.Name)
	return pgx.CollectOneRow(rows, pgx.RowToStructByPos[relationRow])
}

// Load reads the subscriber's table for source. The connection's client_encoding must be that of
// the names in source. A table that cannot receive the rows yields a *SchemaError.
func Load(ctx context.Context, conn *pgx.Conn, source *schema.Table) (*Table, error) {
	var d definition
	var err error
	d.relation, err = queryRelation(ctx, conn, source.Name)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, newSchemaError("table %s does not exist on the subscriber; create it there", source.Name)
	}
	if err == nil {
		d.columns, err = queryRows[columnRow](ctx, conn, columnsSQL, d.relation.OID)
	}
	if err == nil {
		err = loadColumnTypes(ctx, conn, d.columns)
	}
	if err == nil {
		d.indexes, err = queryRows[indexRow](ctx, conn, indexesSQL, d.relation.OID)
	}
	if err == nil {
		d.checks, err = queryRows[checkRow](ctx, conn, checksSQL, d.relation.OID)
	}
	if err != nil {
		return nil, fmt.Errorf("read the definition of table %s: %w", source.Name, err)
	}
	return buildTable(source, &d)
}
