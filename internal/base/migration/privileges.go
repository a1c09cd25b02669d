package migration

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// formatIsTrusted returns the condition that a role has the connection's privileges, or those that only a superuser can
// give to a relay's or an applier's role.
func formatIsTrusted(role string) string {
	return fmt.Sprintf(`((SELECT pg_catalog.pg_has_role(oid, current_user, 'USAGE') OR rolreplication
		OR pg_catalog.has_parameter_privilege(oid, 'session_replication_role', 'SET') FROM pg_catalog.pg_roles WHERE oid = %s) IS TRUE)`, role)
}

// requireTrustedOwner refuses a schema whose owner could make pgfanout run its triggers and functions.
func requireTrustedOwner(ctx context.Context, conn *pgx.Conn) error {
	var owner *string
	err := conn.QueryRow(ctx, `SELECT (SELECT nspowner::pg_catalog.regrole::pg_catalog.text FROM pg_catalog.pg_namespace
		WHERE nspname = 'pgfanout' AND NOT `+formatIsTrusted("nspowner")+")").Scan(&owner)
	if err == nil && owner != nil {
		return fmt.Errorf("the schema pgfanout belongs to role %s, which has neither REPLICATION nor SET on session_replication_role; "+
			"grant that if it is pgfanout's role, and otherwise rename the schema", *owner)
	}
	return err
}

// revokeUntrustedWrites revokes what lets an untrusted role change the schema's tables or add to it, as default privileges do.
func revokeUntrustedWrites(ctx context.Context, conn *pgx.Conn) error {
	var script string
	err := conn.QueryRow(ctx, `SELECT coalesce(pg_catalog.string_agg(pg_catalog.format('REVOKE %s ON %s FROM %s CASCADE', privilege_type, name,
			coalesce(nullif(grantee, 0::oid)::regrole::text, 'PUBLIC')), ';'), '')
		FROM pg_catalog.pg_namespace n, LATERAL (SELECT 'SCHEMA pgfanout', nspowner, nspacl
			UNION ALL SELECT pg_catalog.format('pgfanout.%I', relname), relowner, relacl FROM pg_catalog.pg_class WHERE relnamespace = n.oid AND relkind = 'r'
		) objects (name, owner, acl), pg_catalog.aclexplode(acl)
		WHERE nspname = 'pgfanout' AND privilege_type NOT IN ('USAGE', 'SELECT', 'MAINTAIN') AND grantor = owner AND grantee <> owner
			AND pg_catalog.pg_has_role(owner, 'USAGE') AND NOT `+formatIsTrusted("grantee")).Scan(&script)
	if err == nil && script != "" {
		_, err = conn.Exec(ctx, script)
	}
	return err
}
