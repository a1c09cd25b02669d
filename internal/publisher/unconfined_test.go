package publisher

import (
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
