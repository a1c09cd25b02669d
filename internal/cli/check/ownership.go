package check

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/config"
	"pgfanout/internal/format/schema"
)

// missingOwnershipSQL selects the statements after which the current role can alter the tables with the schemas $1 and the names $2,
// their partitions, and the enums and composite types of their columns, and can create objects in their schemas.
// A role that has the current role's privileges, such as a superuser, cannot be granted to it.
const missingOwnershipSQL = `
	WITH RECURSIVE tables (member) AS (
		SELECT c.oid FROM unnest($1::text[], $2::text[]) names (namespace, name)
			JOIN pg_namespace n ON nspname = namespace JOIN pg_class c ON relnamespace = n.oid AND relname = name
		UNION SELECT inhrelid FROM tables JOIN pg_inherits ON inhparent = member JOIN pg_class c ON c.oid = inhrelid AND relispartition),
	objects (kind, namespace, name, owner) AS (
		SELECT 'TABLE', relnamespace, relname, relowner FROM tables JOIN pg_class ON oid = member
		UNION SELECT 'TYPE', t.typnamespace, t.typname, t.typowner
		FROM tables JOIN pg_attribute ON attrelid = member JOIN pg_type declared ON declared.oid = atttypid JOIN pg_type t ON t.oid IN (declared.oid, declared.typelem)
		WHERE (t.typtype = 'e' OR EXISTS (SELECT FROM pg_class WHERE oid = t.typrelid AND relkind = 'c'))
			AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_type'::regclass AND objid = t.oid AND deptype = 'e'))
	SELECT format('GRANT CREATE ON SCHEMA %s TO %I;', namespace::regnamespace, current_user) FROM objects WHERE NOT has_schema_privilege(namespace, 'CREATE')
	UNION SELECT CASE WHEN pg_has_role(owner, current_user, 'MEMBER') THEN format('ALTER %s %s.%I OWNER TO %I;', kind, namespace::regnamespace, name, current_user)
		ELSE format('GRANT %s TO %I;', owner::regrole, current_user) END FROM objects WHERE NOT pg_has_role(owner, 'USAGE')
	ORDER BY 1 DESC`

// checkOwnership reports the privileges that the applier lacks for the publisher's schema changes. Rows replicate without them.
func (c *checker) checkOwnership(ctx context.Context, conn *pgx.Conn, s *subscriber, tables []*schema.Table) error {
	if s.GetSchemaChanges() == config.SchemaChangesNone {
		return nil
	}
	var namespaces, names []string
	for _, table := range tables {
		namespaces, names = append(namespaces, table.Name.Namespace), append(names, table.Name.Name)
	}
	rows, _ := conn.Query(ctx, missingOwnershipSQL, namespaces, names) // CollectRows returns the error
	statements, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if len(statements) > 0 {
		c.addEncodedFinding(SeverityWarning, "role "+s.Role+" cannot alter or create the subscriber's tables and types, so a schema change such as ADD COLUMN will block the subscription",
			"on the subscriber: "+strings.Join(statements, " "))
	}
	return err
}
