package target

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"
	"unicode"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
)

// A confinement role runs the statements of a table whose owner cannot: because of FORCE ROW LEVEL SECURITY, because it lacks
// a privilege or has the applier's, or because the applier's role cannot become it. There is one such role for each set of
// controlling roles, and it may write only the tables that have exactly this set. So code gains access only to tables to
// which its author can add code anyway.

// confinementRolePrefix is also in pgfanout.is_confinement_role.
const confinementRolePrefix = "pgfanout_confined_"

// maxRoleNameLength is in bytes. The length of a name that is not ASCII depends on the server's encoding.
const maxRoleNameLength = 63

// confinementRole is a row of confinementRoleSQL. Each SQL field is empty if nothing is missing.
type confinementRole struct {
	Name string
	// CreationSQL creates the role, and GrantSQL gives it privileges. The connection's role may run both.
	CreationSQL, GrantSQL string
	// OperatorSQL has the necessary statements that the connection's role may not run.
	OperatorSQL string
	// CanWritePartitions reports that a statement can name any partition after GrantSQL.
	CanWritePartitions bool
	// RevocationSQL removes the privileges of the table's other confinement roles, and OwnRevocationSQL those of this one.
	RevocationSQL, OwnRevocationSQL string
}

// confinementRoleSQL takes the table, its MemberOIDs, the role's name and the functions that a write calls. The schemas are those of
// the objects that a statement names. A missing role will have the privileges of PUBLIC.
const confinementRoleSQL = `
WITH RECURSIVE members AS (
  SELECT oid, relnamespace, relrowsecurity, relacl, pg_has_role(relowner, 'USAGE') AS is_owned FROM pg_class WHERE oid = ANY ($2::oid[])
), ` + dependenciesSQL + `, statements (step, is_required, sql, is_possible) AS (
  SELECT 1, true, CASE WHEN role_oid IS NULL THEN format('CREATE ROLE %I', $3::text) || CASE WHEN NOT is_superuser THEN format(' ROLE %I', session_user) ELSE '' END
      WHEN NOT pg_has_role(session_user, role_oid, ` + setRolePrivilegeSQL + `) THEN format('GRANT %I TO %I', $3::text, session_user) END, is_superuser FROM settings
  UNION ALL SELECT 2, true, format('ALTER ROLE %I BYPASSRLS', $3::text), is_superuser FROM settings
    WHERE EXISTS (SELECT FROM members WHERE relrowsecurity) AND (SELECT rolbypassrls FROM pg_roles WHERE oid = role_oid) IS NOT TRUE
  UNION ALL SELECT 3, is_required, format('GRANT USAGE ON SCHEMA %s TO %I', namespace::regnamespace, $3::text),
      has_schema_privilege(namespace, 'USAGE WITH GRANT OPTION')
    FROM settings, (SELECT namespace, bool_or(is_required) FROM (SELECT refobjid, true FROM dependencies WHERE refclassid = 'pg_namespace'::regclass
      UNION ALL SELECT relnamespace, oid = $1 FROM members) listed (namespace, is_required) GROUP BY 1) namespaces (namespace, is_required)
    WHERE NOT has_schema_privilege(grantee, namespace, 'USAGE')
  UNION ALL SELECT 3, oid = $1, format('GRANT SELECT, INSERT, UPDATE, DELETE ON %s TO %I', oid::regclass, $3::text), is_owned FROM settings, members
    WHERE NOT (SELECT bool_and(has_table_privilege(grantee, oid, privilege)) FROM unnest('{SELECT,INSERT,UPDATE,DELETE}'::text[]) privilege)
  UNION ALL SELECT 3, true, format('GRANT USAGE ON SEQUENCE %s TO %I', refobjid::regclass, $3::text), has_sequence_privilege(refobjid, 'USAGE WITH GRANT OPTION') FROM settings, dependencies
    WHERE CASE WHEN refclassid = 'pg_class'::regclass AND (SELECT relkind = 'S' FROM pg_class WHERE oid = refobjid) THEN NOT has_sequence_privilege(grantee, refobjid, 'USAGE, UPDATE') END
  UNION ALL SELECT 3, true, format('GRANT EXECUTE ON FUNCTION %s TO %I', oid::regprocedure, $3::text), has_function_privilege(oid, 'EXECUTE WITH GRANT OPTION') FROM settings, pg_proc
    WHERE oid = ANY ($4::oid[]) AND oid >= 16384 AND prorettype <> 'trigger'::regtype AND NOT has_function_privilege(grantee, oid, 'EXECUTE')
), settings AS (
  SELECT role_oid::oid, CASE WHEN role_oid IS NULL THEN 'public' ELSE $3::text END::name AS grantee, current_setting('is_superuser')::bool AS is_superuser
  FROM to_regrole(quote_ident($3::text)) role_oid
), revocations AS (
  SELECT DISTINCT format('REVOKE ALL ON %s FROM %s', oid::regclass, grantee::regrole) AS sql, pg_get_userbyid(grantee) = $3::text AS is_own FROM members, aclexplode(relacl)
  WHERE is_owned AND starts_with(pg_get_userbyid(grantee), '` + confinementRolePrefix + `')
)
SELECT $3::text, coalesce(string_agg(sql, '; ' ORDER BY step) FILTER (WHERE is_possible AND step < 3), ''),
  coalesce(string_agg(sql, '; ' ORDER BY sql) FILTER (WHERE is_possible AND step = 3), ''),
  coalesce(string_agg(sql, '; ' ORDER BY step, sql) FILTER (WHERE NOT is_possible AND is_required), ''), bool_and(is_possible OR is_required),
  (SELECT coalesce(string_agg(sql, '; '), '') FROM revocations WHERE NOT is_own), (SELECT coalesce(string_agg(sql, '; '), '') FROM revocations WHERE is_own)
FROM statements`

// formatConfinementRoleName returns a name that no other set of controlling roles has.
func formatConfinementRoleName(controllingRoles []string) string {
	name := confinementRolePrefix + strings.Join(controllingRoles, "+")
	isAmbiguous := strings.Count(name, "+") >= len(controllingRoles) || strings.Contains(name, "#")
	if isAmbiguous || len(name) > maxRoleNameLength || strings.ContainsFunc(name, func(character rune) bool { return character > unicode.MaxASCII }) {
		return fmt.Sprintf("%s#%.16x", confinementRolePrefix, sha256.Sum256([]byte(strings.Join(controllingRoles, "\x00"))))
	}
	return name
}

// loadConfinementRoles sets the confinementRole of each definition that can need one, or that has had one.
func loadConfinementRoles(ctx context.Context, conn *pgx.Conn, definitions []*definition) error {
	batch := &pgx.Batch{}
	for _, d := range definitions {
		if d.chooseExecutorRole(nil, accessRows) != roleConfinement && !d.relation.HasConfinementGrants {
			continue
		}
		var functions []pg.OID
		for _, row := range d.ownerCode {
			if d.relation.UnprivilegedOwner == "" { // otherwise the owner runs them
				functions = append(functions, row.FunctionOID)
			}
		}
		batch.Queue(confinementRoleSQL, d.relation.OID, d.relation.MemberOIDs, formatConfinementRoleName(d.controllingRoles), functions).Query(func(rows pgx.Rows) (err error) {
			d.confinementRole, err = pgx.CollectOneRow(rows, pgx.RowToStructByPos[confinementRole])
			return err
		})
	}
	if batch.Len() == 0 {
		return nil
	}
	return conn.SendBatch(ctx, batch).Close()
}

// revokeUnusedGrants ends the access of the table's former confinement roles, now that chosen runs its statements.
func (d *definition) revokeUnusedGrants(ctx context.Context, conn *pgx.Conn, chosen executorRole) error {
	if !d.isInstalled() {
		return nil
	}
	if err := changePrivileges(ctx, conn, d.confinementRole.RevocationSQL); err != nil || chosen == roleConfinement {
		return err
	}
	return changePrivileges(ctx, conn, d.confinementRole.OwnRevocationSQL)
}

// changePrivileges runs sql unless it is empty. Outside a transaction it takes the lock of pgfanout.provide_executor, because
// two concurrent GRANTs on one object would fail. Inside one, that lock could be held until a verdict.
func changePrivileges(ctx context.Context, conn *pgx.Conn, sql string) error {
	if sql == "" {
		return nil
	}
	sql = "DO " + pg.QuoteLiteral("BEGIN EXECUTE "+pg.QuoteLiteral(sql)+"; EXCEPTION WHEN duplicate_object OR unique_violation THEN END") // another connection has created the role
	if conn.PgConn().TxStatus() == 'I' {
		sql = "SELECT pg_catalog.pg_advisory_xact_lock('pgfanout'::pg_catalog.regnamespace::int, 0);" + sqlconn.FormatEventTriggerSuppression(true) + sql
	}
	return conn.PgConn().Exec(ctx, sql).Close()
}
