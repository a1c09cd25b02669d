package publisher

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
)

const codeUndefinedFunction = "42883"

// isUnresolvedInFunction reports an error for a name that the search_path does not resolve in the body of a function.
func isUnresolvedInFunction(err error) bool {
	serverErr, isServerError := errors.AsType[*pgconn.PgError](err)
	return isServerError && serverErr.InternalQuery != "" &&
		slices.Contains([]string{codeUndefinedFunction, sqlconn.CodeUndefinedObject, sqlconn.CodeUndefinedTable}, serverErr.Code)
}

// searchPathSQL sets a search_path for the functions that the planner runs as the role %[1]s. It has the schemas in which no
// less privileged role owns or can create code. If %[2]t, the query has been parsed and runs as the table's owner, so the path also has
// public, as in that owner's own sessions.
const searchPathSQL = `WITH untrusted AS (
		SELECT oid FROM pg_roles WHERE NOT starts_with(rolname, 'pg_') AND NOT pg_has_role(oid, %[1]s, 'USAGE')
	), code AS (
		SELECT pronamespace AS namespace, proowner AS owner FROM pg_proc UNION SELECT oprnamespace, oprowner FROM pg_operator
		UNION SELECT typnamespace, typowner FROM pg_type
	)
	SELECT set_config('search_path', concat_ws(', ', 'pg_catalog', string_agg(quote_ident(nspname), ', ' ORDER BY oid), 'pg_temp'), true)
	FROM pg_namespace n
	WHERE NOT starts_with(nspname, 'pg_') AND nspname NOT IN ('information_schema', 'pgfanout') AND (%[2]t AND nspname = 'public'
		OR oid NOT IN (SELECT namespace FROM code WHERE owner IN (TABLE untrusted))
			AND NOT EXISTS (SELECT FROM untrusted u WHERE has_schema_privilege(u.oid, n.oid, 'CREATE')))`

func (c Confinement) buildSearchPathSQL() string {
	if c.role == "" {
		return fmt.Sprintf(searchPathSQL, "current_user", false)
	}
	return fmt.Sprintf(searchPathSQL, pg.QuoteLiteral(c.role)+"::regrole::oid", true)
}
