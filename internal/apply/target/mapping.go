package target

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// userDependencySQL tests whether a column, default or constraint of the table $1 uses a function, operator or type to which
// a role can later add code. Enums and the base types of extensions have none, except in a conversion to JSON, which looks for a cast at each call.
const userDependencySQL = `SELECT EXISTS (SELECT FROM (SELECT 'pg_catalog.pg_class'::regclass::oid, $1::oid
		UNION ALL SELECT tableoid, oid FROM pg_catalog.pg_attrdef WHERE adrelid = $1 UNION ALL SELECT tableoid, oid FROM pg_catalog.pg_constraint WHERE conrelid = $1
		UNION ALL SELECT tableoid, oid FROM pg_catalog.pg_statistic_ext WHERE stxrelid = $1) objects (class, id) WHERE pgfanout.has_user_dependency(class, id))
	OR EXISTS (SELECT FROM (SELECT conbin::text FROM pg_catalog.pg_constraint WHERE conrelid = $1 UNION ALL SELECT adbin::text FROM pg_catalog.pg_attrdef WHERE adrelid = $1) expressions (tree)
		WHERE tree ~* ':\w*typ\w* \d{5}' AND (tree ~ '\{JSON' OR EXISTS (SELECT FROM pg_catalog.regexp_matches(tree, 'funcid (\d+)', 'g') called
			JOIN pg_catalog.pg_proc p ON p.oid = called[1]::oid WHERE proname ~ 'json' AND provolatile <> 'i')))`

// isCastFromText reports whether a write converts text to a type whose owner can create a cast for that.
func isCastFromText(column Column) bool {
	return column.isText && column.columnType.OID >= pg.FirstNormalOID && column.columnType.Kind != schema.KindBase
}

// HasOwnerCode reports whether writing the table, or one with the same definition, can come to run code of an ordinary role.
func (t CopyGenerator) HasOwnerCode(ctx context.Context, conn *pgx.Conn) (hasCode bool, err error) {
	if t.hasCode || len(t.definition.ownerCode) > 0 || slices.ContainsFunc(t.Columns, isCastFromText) {
		return true, nil
	}
	err = conn.QueryRow(ctx, userDependencySQL, t.OID).Scan(&hasCode)
	return hasCode, err
}

// anyEnumName is a cast that leaves the value of any enum as it is.
const anyEnumName = "pg_catalog.anyenum"

// avoidEnumName keeps the statements of a staging table, which has no executor, from naming an enum: its owner could give that
// name to a domain. They declare the types of their parameters by OID instead.
func (c *Column) avoidEnumName(arrayType pg.OID) {
	if c.columnType.Kind == schema.KindEnum && !c.isText {
		c.baseType, c.storedType = anyEnumName, anyEnumName
		c.enumArrayType = arrayType
	}
}
