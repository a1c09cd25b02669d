package publisher

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
)

// Readers replaces Confinement.RunQuery on a standby, which accepts no temporary view. It is a set of functions in the schema pgfanout that
// execute a query, one for each role of a Confinement. Unlike the view, such a function reads with that role's privileges.
//
// A function stores its result before it returns a row. A slow client therefore keeps no buffer pinned, which would stall the standby's replay.
// The names are random, so a standby that has one has replayed the primary's WAL up to its creation.
type Readers struct {
	// prefix has the process ID of the creating connection. The functions are abandoned once that has ended.
	prefix    string
	functions map[string]string // by Confinement.role
}

// readerDefinition takes a function's name, its further attributes, and its body.
const readerDefinition = "CREATE FUNCTION %s(query text) RETURNS SETOF record LANGUAGE plpgsql %s AS %s;"

// readerGuard holds only inside a SECURITY DEFINER call by the creator, in which no code can leave the role. The function's owner can make it
// SECURITY INVOKER and give it settings, but cannot replace its body. A restore can give it another owner.
const readerGuard = `IF (current_user OPERATOR(pg_catalog.=) %[1]s AND session_user OPERATOR(pg_catalog.=) %[2]s AND session_user OPERATOR(pg_catalog.<>) %[1]s
	AND pg_catalog.current_setting('role') OPERATOR(pg_catalog.<>) %[1]s) IS NOT TRUE THEN RAISE insufficient_privilege; END IF;`

// formatReaderRemoval returns the statement that drops the functions for which condition holds. It can use their proname.
func formatReaderRemoval(condition string) string {
	return "DO " + pg.QuoteLiteral(`DECLARE reader regprocedure; BEGIN
		FOR reader IN SELECT oid FROM pg_proc WHERE pronamespace = to_regnamespace('pgfanout') AND proname ~ '^read_[0-9]+_[0-9a-f]{16}_' AND (`+condition+`) LOOP
			EXECUTE 'DROP FUNCTION ' || reader;
		END LOOP; END`) + ";"
}

// changeReaders commits DDL without waiting for a synchronous standby.
func changeReaders(ctx context.Context, conn *pgx.Conn, sql string) error {
	return conn.PgConn().Exec(ctx, "SET LOCAL synchronous_commit = local; SET LOCAL lock_timeout = '5s';"+publisherSchema.LockSQL+";"+sqlconn.FormatEventTriggerSuppression(true)+
		"SELECT set_config('event_triggers', 'off', true) WHERE "+canDisableTriggersSQL+";"+sql).Close()
}

// DropAbandonedReaders drops the functions whose creator has disconnected.
func DropAbandonedReaders(ctx context.Context, conn *pgx.Conn) error {
	return changeReaders(ctx, conn, formatReaderRemoval("split_part(proname, '_', 2) NOT IN (SELECT pid::text FROM pg_stat_get_activity(NULL))"))
}

// CreateReaders creates the functions on the primary. conn must stay open until Drop.
func CreateReaders(ctx context.Context, conn *pgx.Conn, confinements []Confinement) (*Readers, error) {
	r := &Readers{prefix: fmt.Sprintf("read_%d_%016x_", sqlconn.GetBackendPID(conn.PgConn()), rand.Uint64()), functions: map[string]string{}}
	var script string
	for _, c := range append([]Confinement{{}}, confinements...) {
		if r.functions[c.role] != "" {
			continue
		}
		name := fmt.Sprint("pgfanout.", r.prefix, len(r.functions))
		r.functions[c.role] = name
		sql, err := c.formatReaderCreation(ctx, conn, name)
		if err != nil {
			return nil, err
		}
		script += sql
	}
	if err := changeReaders(ctx, conn, script); err != nil {
		return nil, fmt.Errorf("create the functions that confine queries on a standby: %w", err)
	}
	return r, nil
}

func (c Confinement) formatReaderCreation(ctx context.Context, conn *pgx.Conn, name string) (string, error) {
	guard, attributes, transfer := "", "", ""
	if c.role != "" {
		var owner, caller string
		var isSuperuser bool
		err := conn.QueryRow(ctx, "SELECT pg_get_userbyid($1::text::regrole)::text, session_user::text, current_setting('is_superuser')::bool", c.role).Scan(&owner, &caller, &isSuperuser)
		if err != nil {
			return "", err
		}
		guard, attributes = fmt.Sprintf(readerGuard, pg.QuoteLiteral(owner), pg.QuoteLiteral(caller)), "SECURITY DEFINER"
		transfer = fmt.Sprintf("GRANT EXECUTE ON FUNCTION %s TO PUBLIC; ALTER FUNCTION %[1]s OWNER TO %s;", name, c.role)
		if !isSuperuser { // no other transaction sees this privilege, which ALTER FUNCTION requires of the new owner
			transfer = fmt.Sprintf("GRANT CREATE ON SCHEMA pgfanout TO %s; %s REVOKE CREATE ON SCHEMA pgfanout FROM %[1]s;", c.role, transfer)
		}
	}
	return fmt.Sprintf(readerDefinition, name, attributes, pg.QuoteLiteral("BEGIN "+guard+" RETURN QUERY EXECUTE query; END")) + transfer, nil
}

// GetMarker returns the name of a function that CreateReaders has created.
func (r *Readers) GetMarker() string { return r.functions[""] }

// AddMarker creates a further function on the primary, and returns its name.
func (r *Readers) AddMarker(ctx context.Context, conn *pgx.Conn) (name string, err error) {
	name = "pgfanout." + r.prefix + "marker"
	return name, changeReaders(ctx, conn, "CREATE FUNCTION "+name+"() RETURNS boolean RETURN true")
}

// Drop drops the functions on the primary.
func (r *Readers) Drop(ctx context.Context, conn *pgx.Conn) error {
	return changeReaders(ctx, conn, formatReaderRemoval("starts_with(proname, '"+r.prefix+"')"))
}

// RunQuery is Confinement.RunQuery on a standby. A value of a user-defined type becomes a bytea with its binary format.
func (r *Readers) RunQuery(ctx context.Context, conn *pgx.Conn, c Confinement, query string, run func(query string) error) error {
	function := r.functions[c.role]
	if function == "" {
		return errors.New("the table has got another owner")
	}
	return c.resetStatements(ctx, conn, RunAndUnlock(ctx, conn, func() error {
		call, err := formatReaderCall(ctx, conn, function, query)
		if err == nil {
			_, err = conn.Exec(ctx, querySettingsSQL)
		}
		if err != nil {
			return err
		}
		return run(call)
	}))
}

func formatReaderCall(ctx context.Context, conn *pgx.Conn, function, query string) (string, error) {
	description, err := conn.PgConn().Prepare(ctx, "", query, nil)
	if err != nil {
		return "", err
	}
	if len(description.Fields) == 0 {
		return fmt.Sprintf("SELECT FROM %s(%s) AS result (exists boolean)", function, pg.QuoteLiteral("SELECT true FROM ("+query+") original")), nil
	}
	var typeOIDs []uint32
	for _, field := range description.Fields {
		typeOIDs = append(typeOIDs, field.DataTypeOID)
	}
	var typeNames, columns, values, definitions []string
	err = conn.QueryRow(ctx, "SELECT ARRAY(SELECT CASE WHEN type < $2 THEN format_type(type, -1) ELSE '' END FROM unnest($1::oid[]) type)", typeOIDs, pg.FirstNormalOID).Scan(&typeNames)
	for index, typeName := range typeNames {
		column := fmt.Sprint("column", index+1)
		value := column + "::" + typeName // the description has the base type of a domain
		if typeName == "" {
			value, typeName = pg.FormatSendExpression(column), "bytea"
		}
		columns, values, definitions = append(columns, column), append(values, value), append(definitions, column+" "+typeName)
	}
	query = fmt.Sprintf("SELECT %s FROM (%s) original (%s)", strings.Join(values, ", "), query, strings.Join(columns, ", "))
	return fmt.Sprintf("SELECT * FROM %s(%s) AS result (%s)", function, pg.QuoteLiteral(query), strings.Join(definitions, ", ")), err
}

// readerObstacleSQL takes a table and the role of its Confinement.
const readerObstacleSQL = `SELECT CASE
		WHEN has_schema_privilege(reader, to_regnamespace('pgfanout'), 'CREATE') THEN format('role %s could replace a function in the schema pgfanout', reader)
		WHEN NOT has_table_privilege(reader, c.oid, 'SELECT') OR NOT has_schema_privilege(reader, relnamespace, 'USAGE')
			THEN format('role %s, which confines the queries of table %s, cannot read it', reader, c.oid::regclass)
		WHEN relrowsecurity AND (relforcerowsecurity OR NOT pg_has_role(reader, relowner, 'USAGE')) AND NOT (SELECT rolbypassrls FROM pg_roles WHERE oid = reader)
			THEN format('the row security of table %s applies to role %s, which confines its queries', c.oid::regclass, reader)
		ELSE '' END,
	CASE WHEN reader = to_regrole('pgfanout_confined') AND NOT pg_has_role(relowner, current_user, 'USAGE') THEN format('GRANT %s TO %I', relowner::regrole, current_user) ELSE '' END
	FROM pg_class c, CAST($2::text AS regrole) reader WHERE c.oid = $1`

// FindReaderObstacle tells why Readers cannot run the queries of table, or returns "". remedySQL can be empty. The schema pgfanout may be absent.
func (c Confinement) FindReaderObstacle(ctx context.Context, conn *pgx.Conn, table pg.OID) (cause, remedySQL string, err error) {
	if c.role != "" {
		err = conn.QueryRow(ctx, readerObstacleSQL, table, c.role).Scan(&cause, &remedySQL)
	}
	return cause, remedySQL, err
}
