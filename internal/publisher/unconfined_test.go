package publisher

import (
	"fmt"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/testbed/pgserver"
)

func TestTableWithoutOwnerCodeNeedsNoGrant(t *testing.T) {
	t.Parallel()
	conn := pgserver.StartForTest(t, pgserver.Options{}).ConnectForTest(t, "postgres")
	pgserver.MustExec(t, conn, `CREATE ROLE app; CREATE ROLE reader IN ROLE pg_read_all_data; CREATE TABLE item (id int PRIMARY KEY); ALTER TABLE item OWNER TO app;
		SET SESSION AUTHORIZATION reader`)
	confinement, err := ChooseConfinement(t.Context(), conn, pgserver.MustQueryValue[pg.OID](t, conn, "SELECT 'item'::regclass::oid"))
	requireEqual(t, "confinement", Confinement{}, confinement, err)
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
