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

func TestScanWithColumnPrivileges(t *testing.T) {
	t.Parallel()
	ctx, server := t.Context(), pgserver.StartForTest(t, pgserver.Options{})
	admin, conn := server.ConnectForTest(t, "postgres"), server.ConnectForTest(t, "postgres")
	pgserver.MustExec(t, admin, `CREATE ROLE reader; CREATE TABLE root (id int, secret text) PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF root DEFAULT;
		INSERT INTO root SELECT generate_series(1, 1000); GRANT SELECT (id) ON root, leaf TO reader`)
	pgserver.MustExec(t, conn, "SET SESSION AUTHORIZATION reader")
	newScan := func(name string) Scan {
		const query = "SELECT $1::text::regclass::oid"
		table := &schema.Table{Name: schema.TableName{Namespace: "public", Name: name}, OID: pgserver.MustQueryValue[pg.OID](t, admin, query, name)}
		return Scan{Table: table, IsPartitioned: name == "root", LeafOIDs: []pg.OID{pgserver.MustQueryValue[pg.OID](t, admin, query, "leaf")}}
	}
	exported, err := ExportSnapshot(ctx, server.ConnectForTest(t, "postgres"))
	requireEqual(t, "snapshot", nil, err, nil)
	for name, expected := range map[string]string{"leaf": "leaf", "root": "leaf root"} {
		err := ImportSnapshot(ctx, conn, exported.Name, newScan(name))
		const lockSQL = "SELECT concat(string_agg(relation::regclass::text, ' ' ORDER BY relation DESC)) FROM pg_locks WHERE relation >= 16384"
		requireEqual(t, "locks of "+name, expected, pgserver.MustQueryValue[string](t, admin, lockSQL), err)
		pgserver.MustExec(t, conn, "ROLLBACK")
	}
	readStorage := func() Storage {
		scan := newScan("leaf")
		_, err := scan.ChooseAccess(ctx, conn)
		requireEqual(t, "access", nil, err, nil)
		storage, err := ReadStorage(ctx, conn, scan)
		requireEqual(t, "storage", nil, err, nil)
		return storage
	}
	whole := readStorage()
	pgserver.MustExec(t, admin, "GRANT SELECT (ctid, tableoid) ON leaf TO reader")
	divided := readStorage()
	requireEqual(t, "block counts, and whether the ranges are interchangeable", []any{int64(1), true, false}, []any{whole.BlockCount, divided.BlockCount > 1, whole.FileID == divided.FileID}, nil)
}
