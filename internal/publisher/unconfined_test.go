package publisher

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/testbed/pgserver"
)

// requireRemedy runs the remedy of err, which must be expected.
func requireRemedy(t *testing.T, admin *pgx.Conn, expected string, err error) {
	t.Helper()
	refusal, isRefused := errors.AsType[*MissingGrantsError](err)
	if !isRefused {
		t.Fatalf("expected the remedy %q, actual error %v", expected, err)
	}
	requireEqual(t, "remedy", expected, refusal.RemedySQL, nil)
	pgserver.MustExec(t, admin, refusal.RemedySQL)
}

func TestQueryThatCannotBeConfinedIsRefused(t *testing.T) {
	t.Parallel()
	server := pgserver.StartForTest(t, pgserver.Options{})
	admin, conn := server.ConnectForTest(t, "postgres"), server.ConnectForTest(t, "postgres")
	pgserver.MustExec(t, admin, `CREATE ROLE app; CREATE ROLE reader IN ROLE pg_read_all_data; CREATE TYPE color AS ENUM ('red');
		CREATE TABLE item (color color); ALTER TABLE item OWNER TO app; CREATE TABLE trusted (color color)`)
	pgserver.MustExec(t, conn, "SET SESSION AUTHORIZATION reader")
	chooseRole := func(table string) (string, error) {
		confinement, err := ChooseConfinement(t.Context(), conn, pgserver.MustQueryValue[pg.OID](t, conn, "SELECT $1::text::regclass::oid", table))
		return confinement.role, err
	}
	role, err := chooseRole("trusted")
	requireEqual(t, "role for a superuser's table", "", role, err)
	for _, step := range []struct{ sql, remedy string }{
		{"SELECT", "CREATE ROLE pgfanout_confined ROLE reader"},
		{"REVOKE pgfanout_confined FROM reader", "GRANT pgfanout_confined TO reader"},
		{"REVOKE USAGE ON TYPE color FROM PUBLIC", "GRANT USAGE ON TYPE color TO reader"},
		{"REVOKE TEMPORARY ON DATABASE postgres FROM PUBLIC", "GRANT TEMPORARY ON DATABASE postgres TO pgfanout_confined, reader"},
	} {
		pgserver.MustExec(t, admin, step.sql)
		_, err = chooseRole("item")
		requireRemedy(t, admin, step.remedy, err)
		role, err = chooseRole("item")
		requireEqual(t, "role after "+step.remedy, "pgfanout_confined", role, err)
	}
}

func TestEventTriggerRefusesOnlyIfItFails(t *testing.T) {
	t.Parallel()
	for version, alwaysRemedy := range map[int]string{15: "ALTER EVENT TRIGGER on_ddl ENABLE", 18: "GRANT SET ON PARAMETER event_triggers TO reader"} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			t.Parallel()
			server := pgserver.StartForTest(t, pgserver.Options{Version: version})
			admin, conn := server.ConnectForTest(t, "postgres"), server.ConnectForTest(t, "postgres")
			pgserver.MustExec(t, admin, `CREATE ROLE app; CREATE ROLE reader IN ROLE pg_read_all_data; CREATE ROLE pgfanout_confined ROLE reader;
				CREATE TABLE item AS SELECT 1 AS id; ALTER TABLE item OWNER TO app;
				CREATE FUNCTION on_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN NOTIFY schema_changed; END';
				CREATE EVENT TRIGGER on_ddl ON ddl_command_end EXECUTE FUNCTION on_ddl()`)
			pgserver.MustExec(t, conn, "SET SESSION AUTHORIZATION reader")
			var role string
			readRole := func() error {
				confinement, err := ChooseConfinement(t.Context(), conn, pgserver.MustQueryValue[pg.OID](t, conn, "SELECT 'item'::regclass::oid"))
				requireEqual(t, "confinement", nil, err, nil)
				return confinement.RunQuery(t.Context(), conn, "SELECT current_user FROM item", func(query string) error { return conn.QueryRow(t.Context(), query).Scan(&role) })
			}
			for _, step := range []struct{ sql, remedy string }{
				{"SELECT", ""},
				{"CREATE OR REPLACE FUNCTION on_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN ASSERT current_user <> ''reader''; END'",
					"GRANT SET ON PARAMETER session_replication_role TO reader"},
				{"ALTER EVENT TRIGGER on_ddl ENABLE ALWAYS", alwaysRemedy},
			} {
				pgserver.MustExec(t, admin, step.sql)
				if step.remedy != "" {
					requireRemedy(t, admin, step.remedy, readRole())
				}
				err := readRole()
				requireEqual(t, "role after "+step.sql, "pgfanout_confined", role, err)
			}
		})
	}
}

func TestLaterOwnerCodeRunsAsUnprivilegedRole(t *testing.T) {
	t.Parallel()
	for _, version := range []int{15, 18} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			t.Parallel()
			server := pgserver.StartForTest(t, pgserver.Options{Version: version})
			admin, conn := server.ConnectForTest(t, "postgres"), server.ConnectForTest(t, "postgres")
			pgserver.MustExec(t, admin, `CREATE ROLE app; CREATE ROLE reader IN ROLE pg_read_all_data; CREATE ROLE pgfanout_confined ROLE reader;
				CREATE SCHEMA app AUTHORIZATION app; SET ROLE app; CREATE TABLE app.item AS SELECT 1 AS id`)
			pgserver.MustExec(t, conn, "SET SESSION AUTHORIZATION reader")
			confinement, err := ChooseConfinement(t.Context(), conn, pgserver.MustQueryValue[pg.OID](t, conn, "SELECT 'app.item'::regclass::oid"))
			requireEqual(t, "confinement", nil, err, nil)
			var id int
			readID := func() error {
				return confinement.RunQuery(t.Context(), conn, "TABLE app.item", func(query string) error { return conn.QueryRow(t.Context(), query).Scan(&id) })
			}
			err = readID()
			requireEqual(t, "id", 1, id, err)
			pgserver.MustExec(t, admin, `CREATE FUNCTION app.report_role() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RAISE 'executed as %', current_user; END $$;
				CREATE STATISTICS app.reporting ON (id + app.report_role()) FROM app.item`)
			requireEqual(t, "error", "ERROR: executed as pgfanout_confined (SQLSTATE P0001)", fmt.Sprint(readID()), nil)
		})
	}
}

const unusableTypesSQL = `CREATE ROLE app; CREATE ROLE reader IN ROLE pg_read_all_data; CREATE ROLE pgfanout_confined ROLE reader;
	CREATE EXTENSION citext; CREATE TYPE color AS ENUM ('red', 'blue'); CREATE DOMAIN shade AS color NOT NULL; CREATE DOMAIN code AS char(3);
	CREATE DOMAIN email AS citext; CREATE TYPE pair AS (color color, size int); CREATE DOMAIN pairs AS pair[]; CREATE TYPE color_range AS RANGE (subtype = color);
	CREATE TABLE item (shade shade, pair pair, color color, shades shade[], code code, email email, name citext, pairs pairs, span color_range, spans color_multirange, note json);
	INSERT INTO item VALUES ('blue', '(red,1)', 'red', '[2:2]={red}', 'a', 'A@b', 'Name', '{"(red,)",NULL}', '[red,blue]', '{[red,blue)}', '{ }');
	INSERT INTO item (shade, pair, name) VALUES ('red', '(,)', ''), ('red', NULL, NULL); ALTER TABLE item OWNER TO app;
	REVOKE USAGE ON TYPE color, shade, code, email, pair, pairs, color_range, citext FROM PUBLIC; REVOKE EXECUTE ON FUNCTION citextsend FROM PUBLIC`

func TestConfinedCopyNeedsNoTypePrivilege(t *testing.T) {
	t.Parallel()
	for _, version := range []int{15, 18} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			t.Parallel()
			ctx, server := t.Context(), pgserver.StartForTest(t, pgserver.Options{Version: version})
			admin, conn := server.ConnectForTest(t, "postgres"), server.ConnectForTest(t, "postgres")
			pgserver.MustExec(t, admin, unusableTypesSQL)
			pgserver.MustExec(t, conn, "SET SESSION AUTHORIZATION reader; SET search_path = pg_catalog")
			const queryFormat = "SELECT %s::text, * FROM public.item"
			var expected, actual strings.Builder
			requireEqual(t, "direct copy", nil, CopyRows(ctx, admin, fmt.Sprintf(queryFormat, "'pgfanout_confined'"), &expected), nil)
			confinement, err := chooseConfinement(ctx, conn, pgserver.MustQueryValue[pg.OID](t, conn, "SELECT 'public.item'::regclass::oid"), true)
			requireEqual(t, "confinement", nil, err, nil)
			err = confinement.RunQuery(ctx, conn, fmt.Sprintf(queryFormat, "current_user"), func(query string) error { return CopyRows(ctx, conn, query, &actual) })
			requireEqual(t, "role and rows", expected.String(), actual.String(), err)
		})
	}
}
