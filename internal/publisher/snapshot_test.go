package publisher

import (
	"errors"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestImportSnapshotRefusesReplacedObjects(t *testing.T) {
	t.Parallel()
	server := pgserver.StartForTest(t, pgserver.Options{})
	writer := server.ConnectForTest(t, "postgres")
	for actions, expected := range map[string]error{
		"ALTER TABLE shop.item ADD other int":                                                         nil,
		`ALTER TABLE shop.item DROP "Weight", ADD "Weight" int`:                                       ErrRewritten,
		"ALTER TABLE shop.item RENAME TO old; CREATE TABLE shop.item (LIKE shop.old)":                 ErrRewritten,
		"ALTER SCHEMA shop RENAME TO old; CREATE SCHEMA shop; CREATE TABLE shop.item (LIKE old.item)": ErrRewritten,
	} {
		pgserver.MustExec(t, writer, `DROP SCHEMA IF EXISTS shop CASCADE; CREATE SCHEMA shop; CREATE TABLE shop.item (id int, "Weight" bigint)`)
		oid := pgserver.MustQueryValue[pg.OID](t, writer, "SELECT 'shop.item'::regclass::oid")
		scan := Scan{Table: &schema.Table{OID: oid, Name: schema.TableName{Namespace: "shop", Name: "item"}}, LeafOIDs: []pg.OID{oid}}
		exported, err := ExportSnapshot(t.Context(), server.ConnectForTest(t, "postgres"))
		topology.RequireNoError(t, err)
		pgserver.MustExec(t, writer, actions)
		reader := server.ConnectForTest(t, "postgres")
		if actual := ImportSnapshot(t.Context(), reader, exported.Name, scan); !errors.Is(actual, expected) {
			t.Errorf("%s: expected %v, actual %v", actions, expected, actual)
		}
		pgserver.MustExec(t, reader, "ROLLBACK")
	}
}
