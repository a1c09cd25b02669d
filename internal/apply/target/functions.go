package target

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/format/schema"
)

// CallsFunctions reports whether a write of the table name can call a function that must run as its owner, once the table also has
// columns of typeNames, which are SQL. Unlike LoadOwner, it needs no privilege of that owner.
func CallsFunctions(ctx context.Context, conn *pgx.Conn, name schema.TableName, typeNames []string) (bool, error) {
	d, err := readDefinition(ctx, conn, name)
	if err != nil {
		return false, err
	}
	code, err := readTypeCode(ctx, conn, d.relation.OID, typeNames)
	return len(d.ownerCode)+len(code) > 0, err
}
