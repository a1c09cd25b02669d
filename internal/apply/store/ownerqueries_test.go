package store

import (
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// The planner evaluates the constant in the index's predicate. A rollback does not undo PREPARE, and probe_rows ignores errors.
func TestProbeLeavesNoStatementOfAnOwner(t *testing.T) {
	for name, finalSQL := range map[string]string{"the code returns": "RETURN true", "the code fails": "RAISE 'failure'"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			conn := pgserver.StartForTest(t, pgserver.Options{}).ConnectForTest(t, "postgres")
			_, err := Open(t.Context(), conn, "probed")
			topology.RequireNoError(t, err)
			pgserver.MustExec(t, conn, `CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app; SET ROLE app; CREATE SEQUENCE public.call_count;
				CREATE FUNCTION public.replace_statement() RETURNS boolean LANGUAGE sql RETURN true;
				CREATE FUNCTION public.is_indexed() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN public.replace_statement(); END';
				CREATE TABLE public.item AS SELECT 1 AS id; CREATE INDEX ON public.item (id) WHERE public.is_indexed();
				CREATE OR REPLACE FUNCTION public.replace_statement() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
					PERFORM nextval('public.call_count');
					IF NOT EXISTS (SELECT FROM pg_prepared_statements WHERE from_sql) THEN EXECUTE 'PREPARE stmtcache_0 AS SELECT current_user'; END IF;
					`+finalSQL+`; END $$;
				RESET ROLE; SELECT pgfanout.provide_executor('app', true)`)
			pgserver.MustExec(t, conn, "SELECT pgfanout.probe_rows('public.item')")
			const resultSQL = "SELECT concat(is_called, ' ', (SELECT count(*) FROM pg_prepared_statements WHERE from_sql)) FROM public.call_count"
			if actual, expected := pgserver.MustQueryValue[string](t, conn, resultSQL), "t 0"; actual != expected {
				t.Fatalf("whether the owner's code has run, and the number of its statements: expected %q, actual %q", expected, actual)
			}
		})
	}
}

// Each handler catches the error of code that has prepared a statement under one of the applier's names.
func TestHandlersDeallocateReplacedStatements(t *testing.T) {
	t.Parallel()
	conn := pgserver.StartForTest(t, pgserver.Options{}).ConnectForTest(t, "postgres")
	_, err := Open(t.Context(), conn, "handled")
	topology.RequireNoError(t, err)
	pgserver.MustExec(t, conn, `CREATE SEQUENCE public.call_count;
		CREATE FUNCTION public.fail_once() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
			IF nextval('public.call_count') > 1 THEN RETURN 0; END IF;
			PREPARE "7" AS SELECT; PREPARE stmtcache_0 AS SELECT; PREPARE unrelated AS SELECT;
			RAISE unique_violation; END $$`)
	for _, sql := range []string{
		"SELECT pgfanout.replace_rows('SELECT public.fail_once()', 'SELECT', false)",
		"SELECT pgfanout.change_key(ARRAY['SELECT public.fail_once()'], 'SELECT')",
		"SELECT pgfanout.try_update('SELECT public.fail_once()')",
		"DO $$ " + FormatExceptionBlock("PERFORM public.fail_once();", "unique_violation", "") + " $$",
	} {
		pgserver.MustExec(t, conn, "ALTER SEQUENCE public.call_count RESTART;"+sql)
		if actual := pgserver.MustQueryValue[string](t, conn, "SELECT string_agg(name, ' ') FROM pg_prepared_statements WHERE from_sql"); actual != "unrelated" {
			t.Fatalf("prepared statements after %s: expected only \"unrelated\", actual %q", sql, actual)
		}
		pgserver.MustExec(t, conn, "DEALLOCATE unrelated")
	}
}
