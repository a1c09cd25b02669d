package publisher

import (
	"strings"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// A member of pg_read_all_data can name the functions in the schema pgfanout, and so alter the one that it owns.
func TestAlteredReaderRunsNoQuery(t *testing.T) {
	server := pgserver.StartForTest(t, pgserver.Options{})
	conn, err := Connect(t.Context(), server.GetDSN("postgres"))
	topology.RequireNoError(t, err)
	defer sqlconn.Close(conn)
	pgserver.MustExec(t, conn, "CREATE SCHEMA pgfanout; CREATE ROLE app IN ROLE pg_read_all_data; CREATE TABLE public.item AS SELECT 1 AS id; ALTER TABLE public.item OWNER TO app")
	confinement, err := ChooseCopyConfinement(t.Context(), conn, pgserver.MustQueryValue[pg.OID](t, conn, "SELECT 'public.item'::regclass::oid"))
	topology.RequireNoError(t, err)
	for _, change := range []string{"COST 1", "SECURITY INVOKER", "SECURITY INVOKER SET role = app", "SECURITY INVOKER SET session_authorization = app"} {
		readers, err := CreateReaders(t.Context(), conn, []Confinement{confinement})
		topology.RequireNoError(t, err)
		function := pgserver.MustQueryValue[string](t, conn, "SELECT oid::regprocedure::text FROM pg_proc WHERE proowner = 'app'::regrole")
		pgserver.MustExec(t, conn, "SET ROLE app; ALTER FUNCTION "+function+" "+change+"; RESET ROLE")
		var role string
		err = readers.RunQuery(t.Context(), conn, confinement, "SELECT current_user FROM public.item", func(query string) error {
			return conn.QueryRow(t.Context(), query).Scan(&role)
		})
		if isInvoker := strings.Contains(change, "INVOKER"); isInvoker != sqlconn.HasErrorCode(err, sqlconn.CodeInsufficientPrivilege) || !isInvoker && role != "app" {
			t.Errorf("after %s: expected a refusal (%t) or else the role app, actual role %q and error %v", change, isInvoker, role, err)
		}
		topology.RequireNoError(t, readers.Drop(t.Context(), conn))
	}
}
