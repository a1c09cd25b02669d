package publisher

import (
	"errors"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestImportSnapshotRefusesReplacedColumn(t *testing.T) {
	t.Parallel()
	server := pgserver.StartForTest(t, pgserver.Options{})
	writer := server.ConnectForTest(t, "postgres")
	pgserver.MustExec(t, writer, `CREATE TABLE item (id int, "Weight" bigint)`)
	scan := Scan{Relation: "item", LeafOIDs: []pg.OID{pgserver.MustQueryValue[pg.OID](t, writer, "SELECT 'item'::regclass::oid")}}
	for actions, expected := range map[string]error{"ADD other int": nil, `DROP "Weight", ADD "Weight" int`: ErrRewritten} {
		exported, err := ExportSnapshot(t.Context(), server.ConnectForTest(t, "postgres"))
		topology.RequireNoError(t, err)
		pgserver.MustExec(t, writer, "ALTER TABLE item "+actions)
		reader := server.ConnectForTest(t, "postgres")
		if actual := ImportSnapshot(t.Context(), reader, exported.Name, scan); !errors.Is(actual, expected) {
			t.Errorf("%s: expected %v, actual %v", actions, expected, actual)
		}
		pgserver.MustExec(t, reader, "ROLLBACK")
	}
}
