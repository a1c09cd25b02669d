package publisher

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
)

// Confinement keeps the code of a table's owner from running with the privileges of pgfanout's role. The planner
// evaluates the constant parts of the expressions in indexes, statistics, constraints and partition keys.
//
// A confined query becomes a temporary view, which reads with pgfanout's privileges and so without row security. A
// SECURITY DEFINER function of the owner selects from it. Both are rolled back. The zero value confines nothing.
//
// The owner can add such an expression until the query is planned, so a query that needs confinement never runs without it.
type Confinement struct {
	role string // quoted
	// usesByteaColumns makes the view return each value's binary format, since a view needs USAGE on the types of its columns.
	usesByteaColumns bool
	eventTriggers    eventTriggers
}

// MissingGrantsError refuses a query that the connection's role cannot confine.
type MissingGrantsError struct {
	Cause     string
	RemedySQL string // for a superuser of the queried server
}

func (e *MissingGrantsError) Error() string { return e.Describe("publisher") }

// Describe returns the cause and the remedy. server is "publisher" or "subscriber".
func (e *MissingGrantsError) Describe(server string) string {
	return e.Cause + "; on the " + server + ", run: " + e.RemedySQL
}

// Unwrap makes the error a failure, which blocks a copy until its cause is removed.
func (e *MissingGrantsError) Unwrap() error {
	return failure.New(failure.CodeUnclassified, "%s", e.Error())
}

// confinementSQL selects the role that a query of table $1 runs as, and the statements that the session needs to confine it. Of several owners
// it prefers one whose privileges all the others have, and then that of table $1. pgfanout_confined replaces an owner that the
// session cannot become, unless the table has a function of a less privileged role, which can need that owner's privileges.
// $2 is isCopy of chooseConfinement. Any other query converts text to the columns' types, which runs the code of their owners.
// Without any such role, the owner of a schema counts, because it can give the name of a table or type to its own.
const confinementSQL = `WITH RECURSIVE descendants AS (
		SELECT $1::oid AS oid UNION SELECT inhrelid FROM descendants JOIN pg_class USING (oid) JOIN pg_inherits ON inhparent = oid WHERE relkind = 'p'
	), ancestors AS (
		SELECT oid FROM pg_class WHERE oid = $1 AND relkind = 'p'
		UNION SELECT inhparent FROM ancestors JOIN pg_class USING (oid) JOIN pg_inherits ON inhrelid = oid WHERE relispartition
	), tables AS (
		SELECT ARRAY(TABLE descendants UNION TABLE ancestors) AS oids
	), objects AS (
		SELECT 'pg_class'::regclass::oid AS classid, unnest(oids) AS objid FROM tables
		UNION ALL SELECT 'pg_class'::regclass, indexrelid FROM tables, pg_index WHERE indrelid = ANY (oids)
		UNION ALL SELECT s.tableoid, s.oid FROM tables, pg_statistic_ext s WHERE stxrelid = ANY (oids)
		UNION ALL SELECT d.tableoid, d.oid FROM tables, pg_attrdef d JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
			WHERE adrelid = ANY (oids) AND attgenerated = 'v'
	), functions AS (
		SELECT p.oid, proowner FROM objects JOIN pg_depend USING (classid, objid) JOIN pg_proc p ON p.oid = CASE refclassid
			WHEN 'pg_proc'::regclass THEN refobjid WHEN 'pg_operator'::regclass THEN (SELECT oprcode::oid FROM pg_operator WHERE oid = refobjid) END
		WHERE NOT pg_has_role(proowner, current_user, 'USAGE')
	), table_owners AS (
		SELECT relowner FROM tables, pg_class WHERE oid = ANY (oids) AND NOT pg_has_role(relowner, current_user, 'USAGE')
	), types AS (
		SELECT atttypid AS type FROM pg_attribute WHERE attrelid = $1 AND atttypid >= 16384 AND NOT $2
		UNION SELECT part FROM types JOIN pg_type ON oid = type, LATERAL (SELECT greatest(typelem, typbasetype)
			UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid
			UNION ALL SELECT unnest(ARRAY[rngtypid, rngsubtype]) FROM pg_range WHERE type IN (rngtypid, rngmultitypid)) parts (part) WHERE part >= 16384
	), object_owners AS (
		TABLE table_owners UNION SELECT proowner FROM functions WHERE NOT EXISTS (TABLE table_owners)
		UNION SELECT typowner FROM types JOIN pg_type ON oid = type
		WHERE NOT pg_has_role(typowner, current_user, 'USAGE') AND NOT EXISTS (TABLE table_owners) AND NOT EXISTS (TABLE functions)
	), owners AS (
		TABLE object_owners UNION SELECT schema_owner FROM pg_namespace, pg_database,
			LATERAL (SELECT CASE nspowner WHEN 'pg_database_owner'::regrole THEN datdba ELSE nspowner END) resolved (schema_owner)
		WHERE pg_namespace.oid IN (SELECT relnamespace FROM tables, pg_class WHERE oid = ANY (oids) UNION SELECT typnamespace FROM types JOIN pg_type ON oid = type)
			AND datname = current_database() AND NOT pg_has_role(schema_owner, current_user, 'USAGE') AND NOT EXISTS (TABLE object_owners)
	), preferred AS (
		SELECT coalesce(
			(SELECT min(relowner) FROM owners o WHERE (SELECT bool_and(pg_has_role(relowner, o.relowner, 'USAGE')) FROM owners)),
			(SELECT relowner FROM owners JOIN pg_class USING (relowner) WHERE oid = $1), 'pg_checkpoint'::regrole::oid) AS oid
		WHERE EXISTS (TABLE owners)
	), unusable_types AS (
		SELECT DISTINCT coalesce((SELECT rngtypid FROM pg_range WHERE rngmultitypid = element_oid AND NOT has_type_privilege(rngtypid, 'USAGE')), element_oid)::regtype AS type
		FROM pg_attribute JOIN pg_type t ON t.oid = atttypid,
			LATERAL (SELECT CASE typsubscript WHEN 'array_subscript_handler'::regproc THEN typelem ELSE t.oid END) element (element_oid)
		WHERE attrelid = $1 AND NOT has_type_privilege(t.oid, 'USAGE')
	), chosen AS (
		SELECT CASE WHEN EXISTS (TABLE functions) OR pg_has_role(oid, privilege) THEN pg_get_userbyid(oid) ELSE 'pgfanout_confined' END AS name, privilege
		FROM preferred, (SELECT CASE WHEN current_setting('server_version_num')::int < 160000 THEN 'MEMBER' ELSE 'SET' END AS privilege) required
	)
	SELECT quote_ident(name), concat_ws('; ',
			CASE WHEN role IS NULL THEN format('CREATE ROLE %I ROLE %I', name, current_user) WHEN NOT pg_has_role(role::oid, privilege)
				THEN format('GRANT %I TO %I', name, current_user) || CASE WHEN pg_has_role(role::oid, 'MEMBER') THEN ' WITH SET TRUE' ELSE '' END END,
			CASE WHEN NOT current_setting('is_superuser')::bool AND NOT (has_database_privilege(current_database(), 'TEMPORARY')
					AND has_database_privilege(CASE WHEN role IS NULL THEN 'public' ELSE name END, current_database(), 'TEMPORARY'))
				THEN format('GRANT TEMPORARY ON DATABASE %I TO %I, %I', current_database(), name, current_user) END,
			(SELECT string_agg(format('GRANT USAGE ON TYPE %s TO %I', type, current_user), '; ' ORDER BY type) FROM unusable_types WHERE NOT $2)),
		quote_ident(current_user), $1::regclass::text, EXISTS (TABLE unusable_types), triggers.*
	FROM chosen, to_regrole(quote_ident(name)) role, (` + eventTriggersSQL + `) triggers`

// ChooseConfinement returns the confinement for the queries of a table and its partitions. If conn's role lacks a
// grant for that, the error is a *MissingGrantsError.
func ChooseConfinement(ctx context.Context, conn *pgx.Conn, table pg.OID) (Confinement, error) {
	return chooseConfinement(ctx, conn, table, false)
}

// ChooseCopyConfinement is ChooseConfinement for the queries of a copy.
func ChooseCopyConfinement(ctx context.Context, conn *pgx.Conn, table pg.OID) (Confinement, error) {
	return chooseConfinement(ctx, conn, table, true)
}

// chooseConfinement needs no USAGE on the columns' types if isCopy is true. Any other query can have a constant
// of such a type or a cast to it, for which CREATE VIEW requires that privilege in PostgreSQL 18.6.
func chooseConfinement(ctx context.Context, conn *pgx.Conn, table pg.OID, isCopy bool) (Confinement, error) {
	var c Confinement
	var missingGrants, role, tableName string
	err := conn.QueryRow(ctx, confinementSQL, table, isCopy).
		Scan(&c.role, &missingGrants, &role, &tableName, &c.usesByteaColumns, &c.eventTriggers.grantSQL, &c.eventTriggers.alterSQL, &c.eventTriggers.isSuperuser)
	if errors.Is(err, pgx.ErrNoRows) {
		return Confinement{}, nil
	} else if err != nil || missingGrants == "" {
		return c, err
	}
	return Confinement{}, &MissingGrantsError{
		Cause:     fmt.Sprintf("role %s cannot confine a query of table %s, in which a less privileged owner could run a function as that role", role, tableName),
		RemedySQL: joinStatements(missingGrants, c.eventTriggers.grantSQL),
	}
}

// RunQuery calls run with an equivalent of query, which is one SELECT without parameters. Its columns may have other
// names. conn must not be in a READ ONLY transaction. The locks that run takes are released.
func (c Confinement) RunQuery(ctx context.Context, conn *pgx.Conn, query string, run func(query string) error) error {
	// In a select list, a SQL function returns its rows without storing them.
	return c.runFunction(ctx, conn, query, "SETOF pg_temp.pgfanout_rows LANGUAGE sql STABLE AS 'TABLE pg_temp.pgfanout_rows'", func() error {
		if c.role == "" {
			return run(query)
		}
		return run("SELECT (r).* FROM (SELECT pg_temp.pgfanout_read() AS r) confined")
	})
}

// explainQuery returns the first line of the plan of query.
func (c Confinement) explainQuery(ctx context.Context, conn *pgx.Conn, query string) (line string, err error) {
	statement := "SELECT pg_temp.pgfanout_read()"
	if c.role == "" {
		statement = "EXPLAIN " + query
	}
	const definition = "text LANGUAGE plpgsql AS $$ DECLARE line text; BEGIN EXECUTE 'EXPLAIN TABLE pg_temp.pgfanout_rows' INTO line; RETURN line; END $$"
	err = c.runFunction(ctx, conn, query, definition, func() error { return conn.QueryRow(ctx, statement, pgx.QueryExecModeExec).Scan(&line) })
	return line, err
}

// querySettingsSQL precedes a query in its transaction.
const querySettingsSQL = "SET LOCAL constraint_exclusion = off; SET LOCAL transaction_read_only = on; "

func (c Confinement) runFunction(ctx context.Context, conn *pgx.Conn, query, definition string, run func() error) error {
	attempt := func(settingsSQL string) error {
		return RunAndUnlock(ctx, conn, func() error {
			if err := c.createFunction(ctx, conn, query, definition); err != nil {
				return err
			}
			if _, err := conn.Exec(ctx, querySettingsSQL+settingsSQL); err != nil {
				return err
			}
			return run()
		})
	}
	err := attempt("")
	if isUnresolvedInFunction(err) { // only the planner calls such a function, so run has received no row
		if err = attempt(c.buildSearchPathSQL()); isUnresolvedInFunction(err) {
			err = fmt.Errorf("%w; a function of an index, statistics object or partition key needs a schema that its search_path lacks: "+
				"qualify that name, or run ALTER FUNCTION ... SET search_path", err)
		}
	}
	return c.resetStatements(ctx, conn, err)
}

// resetStatements follows a query, whose error it returns too. The owner's code can replace a prepared statement, which no rollback restores.
func (c Confinement) resetStatements(ctx context.Context, conn *pgx.Conn, err error) error {
	if c.role == "" || conn.IsClosed() {
		return err
	}
	return errors.Join(err, conn.DeallocateAll(ctx))
}

func (c Confinement) createFunction(ctx context.Context, conn *pgx.Conn, query, definition string) error {
	if c.role == "" {
		return nil
	}
	description, err := conn.PgConn().Prepare(ctx, "", query, nil)
	if err != nil {
		return err
	}
	columns := make([]string, len(description.Fields))
	for index := range columns {
		columns[index] = fmt.Sprint("column", index+1)
	}
	if c.usesByteaColumns && len(columns) > 0 {
		values := make([]string, len(columns))
		for index, column := range columns {
			values[index] = pg.FormatSendExpression(column)
		}
		query = fmt.Sprintf("SELECT %s FROM (%s) original (%s)", strings.Join(values, ", "), query, strings.Join(columns, ", "))
	}
	view := "pgfanout_rows"
	if len(columns) > 0 {
		view += " (" + strings.Join(columns, ", ") + ")"
	}
	return c.eventTriggers.executeDDL(ctx, conn, fmt.Sprintf(`CREATE TEMPORARY VIEW %s AS %s; GRANT SELECT ON pg_temp.pgfanout_rows TO %s;
		CREATE FUNCTION pg_temp.pgfanout_read() RETURNS %s SECURITY DEFINER; GRANT EXECUTE ON FUNCTION pg_temp.pgfanout_read() TO PUBLIC;
		ALTER FUNCTION pg_temp.pgfanout_read() OWNER TO %[3]s`, view, query, c.role, definition))
}
