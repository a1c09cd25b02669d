package publication

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// sendExpressions compute the send format of a column, as bytea, for the types that lack a send function
// in an old version of their extension: ltree before 1.2 and cube before 1.5.
var sendExpressions = map[string]string{
	"ltree": `'\x01'::bytea || textsend(%[1]s::text)`,
	// The header has the number of dimensions, and its highest bit is set if the cube has one corner.
	"cube": `(SELECT int4send(CASE WHEN %[1]s::text LIKE '%%),(%%' THEN count(*) / 2 ELSE count(*) - 2147483648 END::int4)
			|| coalesce(string_agg(float8send(pgfanout_value), '' ORDER BY pgfanout_index), '')
		FROM unnest(string_to_array(translate(%[1]s::text, '()', ''), ',')::float8[]) WITH ORDINALITY coordinates (pgfanout_value, pgfanout_index)
		HAVING %[1]s IS NOT NULL)`,
}

// buildSendableExpression returns an expression for which a binary COPY writes the column's send format.
func buildSendableExpression(ctx context.Context, conn *pgx.Conn, table schema.TableName, column schema.Column) (string, error) {
	name := pg.QuoteIdentifier(column.Name)
	// xml_send omits a leading newline. The send format of text is otherwise the same.
	switch base := column.Type.GetBaseType(); {
	case base.OID == datum.XMLOID:
		return fmt.Sprintf("CASE WHEN %s THEN pg_catalog.textsend(%s::pg_catalog.text) ELSE pg_catalog.xml_send(%[2]s) END", formatNewlineTest(name), name), nil
	case isXMLArray(base):
		return fmt.Sprintf("CASE WHEN EXISTS (SELECT FROM %s pgfanout_element WHERE %s) "+
			"THEN pg_catalog.array_send(%s::pg_catalog.text[]) ELSE %s END", formatUnnest(name, column.Type), formatNewlineTest("pgfanout_element"), name, pg.FormatSendExpression(name)), nil
	}
	typeOIDs := listExtensionTypes(column.Type)
	if len(typeOIDs) == 0 {
		return name, nil
	}
	var typeName string
	err := conn.QueryRow(ctx, "SELECT typname FROM pg_catalog.pg_type WHERE oid = ANY ($1::oid[]) AND typsend::oid = 0", typeOIDs).Scan(&typeName)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return name, nil
	case err != nil:
		return "", err
	case column.Type.GetBaseType().Kind == schema.KindBase && sendExpressions[typeName] != "":
		return fmt.Sprintf(sendExpressions[typeName], name), nil
	default:
		return "", failure.New(failure.CodeOutdatedExtension, "type %s has no binary send function on the publisher, so the table cannot be copied", typeName).
			WithTable(table).WithColumn(column.Name).WithRepairSQL("ALTER EXTENSION " + pg.QuoteIdentifier(typeName) + " UPDATE")
	}
}

// formatUnnest returns a call of unnest. It slices a domain, because in a view the implicit cast can need USAGE on the base type.
func formatUnnest(value string, valueType *schema.Type) string {
	if valueType != valueType.GetBaseType() {
		value = "(" + value + ")[:]"
	}
	return "pg_catalog.unnest(" + value + ")"
}

func isXMLArray(t *schema.Type) bool {
	return t.Kind == schema.KindArray && t.Element.GetBaseType().OID == datum.XMLOID
}

func formatNewlineTest(value string) string {
	return "pg_catalog.starts_with(" + value + `::pg_catalog.text, E'\n')`
}

// listExtensionTypes returns the base types within t that are not built in.
func listExtensionTypes(t *schema.Type) []pg.OID {
	if t == nil || t.OID < pg.FirstNormalOID {
		return nil
	}
	if t.Kind == schema.KindBase {
		return []pg.OID{t.OID}
	}
	oids := listExtensionTypes(t.Element)
	for _, field := range t.Fields {
		oids = append(oids, listExtensionTypes(field.Type)...)
	}
	return oids
}
