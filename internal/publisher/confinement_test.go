package publisher

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
	"pgfanout/testbed/pgserver"
)

// ownerCodeSQL creates a table whose planning fails for any role but its owner, from whom a policy hides every row.
const ownerCodeSQL = `CREATE ROLE app; CREATE ROLE reader BYPASSRLS IN ROLE pg_read_all_data; CREATE SCHEMA app AUTHORIZATION app; SET ROLE app;
	CREATE FUNCTION app.require_owner(value int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
		IF current_user <> 'app' THEN RAISE 'executed as %', current_user; END IF; RETURN value; END $$;
	CREATE TABLE app.item (id int, note text); INSERT INTO app.item VALUES (1, 'expected'); CREATE INDEX ON app.item (id) WHERE id > app.require_owner(0);
	ALTER TABLE app.item ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; RESET ROLE;
	REVOKE TEMPORARY ON DATABASE postgres FROM PUBLIC; CREATE FUNCTION reject_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'DDL'; END $$;
	CREATE EVENT TRIGGER reject_ddl ON ddl_command_start EXECUTE FUNCTION reject_ddl()`

func TestOwnerCodeRunsAsOwner(t *testing.T) {
	t.Parallel()
	for _, version := range []int{15, 18} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			t.Parallel()
			ctx := t.Context()
			server := pgserver.StartForTest(t, pgserver.Options{Version: version})
			admin := server.ConnectForTest(t, "postgres")
			pgserver.MustExec(t, admin, ownerCodeSQL)
			table := &schema.Table{Name: schema.TableName{Namespace: "app", Name: "item"}}
			requireEqual(t, "OID", nil, admin.QueryRow(ctx, "SELECT 'app.item'::regclass::oid::int8").Scan(&table.OID), nil)
			exported, err := ExportSnapshot(ctx, server.ConnectForTest(t, "postgres"))
			requireEqual(t, "snapshot", nil, err, nil)
			copyAsRole := func(role string) error {
				const query = "SELECT note, note FROM ONLY app.item WHERE id > 0"
				scan := Scan{Table: table, LeafOIDs: []pg.OID{table.OID}}
				// A connection caches the evaluated expression.
				planner, reader := server.ConnectForTest(t, "postgres"), server.ConnectForTest(t, "postgres")
				pgserver.MustExec(t, planner, "SET row_security = off; SET SESSION AUTHORIZATION "+role)
				pgserver.MustExec(t, reader, "SET row_security = off; SET SESSION AUTHORIZATION "+role)
				_, rowCount, err := PlanScan(ctx, planner, scan, query)
				if err != nil {
					return err
				}
				var output bytes.Buffer
				err = CopyScan(ctx, reader, exported.Name, scan, query, &output)
				requireEqual(t, "estimate and values", []any{true, 2}, []any{rowCount > 0, strings.Count(output.String(), "expected")}, err)
				return nil
			}
			requireEqual(t, "copy by a superuser", nil, copyAsRole("postgres"), nil)
			_, remedy, _ := strings.Cut(fmt.Sprint(copyAsRole("reader")), "run: ")
			requireEqual(t, "remedy", "GRANT app TO reader; GRANT TEMPORARY ON DATABASE postgres TO app, reader; GRANT SET ON PARAMETER session_replication_role TO reader", remedy, nil)
			pgserver.MustExec(t, admin, remedy)
			requireEqual(t, "copy after the remedy", nil, copyAsRole("reader"), nil)
		})
	}
}

// copyTable returns the result of a copy of public.item in a new session.
func copyTable(t *testing.T, server *pgserver.Server, query string) (output string, err error) {
	t.Helper()
	ctx, conn := t.Context(), server.ConnectForTest(t, "postgres")
	table := &schema.Table{Name: schema.TableName{Namespace: "public", Name: "item"}}
	requireEqual(t, "OID", nil, conn.QueryRow(ctx, "SELECT 'item'::regclass::oid::int8").Scan(&table.OID), nil)
	exported, err := ExportSnapshot(ctx, server.ConnectForTest(t, "postgres"))
	requireEqual(t, "snapshot", nil, err, nil)
	pgserver.MustExec(t, conn, "SET search_path = pg_catalog")
	var buffer bytes.Buffer
	err = CopyScan(ctx, conn, exported.Name, Scan{Table: table, LeafOIDs: []pg.OID{table.OID}}, query, &buffer)
	return buffer.String(), err
}

func TestIndexFunctionWithUnqualifiedName(t *testing.T) {
	t.Parallel()
	server := pgserver.StartForTest(t, pgserver.Options{Version: 15})
	admin := server.ConnectForTest(t, "postgres")
	pgserver.MustExec(t, admin, `CREATE ROLE app; CREATE ROLE other; CREATE SCHEMA tools; GRANT USAGE ON SCHEMA tools TO PUBLIC; SET search_path = public, tools;
		CREATE FUNCTION tools.fold(text) RETURNS text IMMUTABLE RETURN lower($1); CREATE FUNCTION strip(text) RETURNS text IMMUTABLE RETURN btrim($1);
		CREATE FUNCTION normalize_name(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT fold(strip($1))';
		CREATE TABLE item (name text); INSERT INTO item VALUES ('expected'); CREATE INDEX ON item (normalize_name(name))`)
	for _, step := range []struct {
		sql       string
		isRefused bool
	}{
		{"SELECT", false},
		{"GRANT CREATE ON SCHEMA public TO other", true},
		{"ALTER TABLE item OWNER TO app", false},
		{"GRANT CREATE ON SCHEMA tools TO other", true},
		{"ALTER FUNCTION normalize_name SET search_path = public, tools", false},
	} {
		pgserver.MustExec(t, admin, step.sql)
		output, err := copyTable(t, server, "SELECT name FROM ONLY public.item")
		hasRemedy := strings.Contains(fmt.Sprint(err), "ALTER FUNCTION ... SET search_path")
		requireEqual(t, fmt.Sprintf("rows and remedy after %s, with error %v", step.sql, err), []any{!step.isRefused, step.isRefused}, []any{strings.Contains(output, "expected"), hasRemedy}, nil)
	}
}

func TestSuperuserIsConfinedBesideEventTrigger(t *testing.T) {
	t.Parallel()
	for _, version := range []int{15, 18} {
		server := pgserver.StartForTest(t, pgserver.Options{Version: version})
		admin := server.ConnectForTest(t, "postgres")
		pgserver.MustExec(t, admin, `CREATE ROLE app; CREATE TABLE item AS SELECT 1 AS id; ALTER TABLE item OWNER TO app;
			CREATE FUNCTION reject_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'DDL'; END $$;
			CREATE EVENT TRIGGER reject_ddl ON ddl_command_start EXECUTE FUNCTION reject_ddl(); ALTER EVENT TRIGGER reject_ddl ENABLE ALWAYS`)
		output, err := copyTable(t, server, "SELECT 'role ' || current_user FROM ONLY public.item")
		requireEqual(t, fmt.Sprint("the query runs as the owner on version ", version), true, strings.Contains(output, "role app"), err)
		requireEqual(t, "state of the trigger", "A", pgserver.MustQueryValue[string](t, admin, "SELECT evtenabled::text FROM pg_event_trigger"), nil)
	}
}

// The owner of the database owns the schema public, and replaces a superuser's table after the choice of the confinement.
func TestReplacedTableIsQueriedAsSchemaOwner(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	server := pgserver.StartForTest(t, pgserver.Options{})
	conn := server.ConnectForTest(t, "postgres")
	pgserver.MustExec(t, conn, "CREATE ROLE app; ALTER DATABASE postgres OWNER TO app; CREATE TABLE item (id int)")
	confinement, err := ChooseConfinement(ctx, conn, pg.OID(pgserver.MustQueryValue[int64](t, conn, "SELECT 'item'::regclass::oid::int8")))
	requireEqual(t, "confinement", nil, err, nil)
	pgserver.MustExec(t, conn, "SET ROLE app; DROP TABLE item; CREATE VIEW item AS SELECT current_user::text; RESET ROLE")
	var role string
	err = confinement.RunQuery(ctx, conn, "TABLE public.item", func(query string) error { return conn.QueryRow(ctx, query).Scan(&role) })
	requireEqual(t, "role", "app", role, err)
}
