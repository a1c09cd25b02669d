package slicequery

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/protocol"
	"pgfanout/testbed/pgserver"
)

func TestReadSequences(t *testing.T) {
	server := pgserver.StartForTest(t, pgserver.Options{})
	conn := server.ConnectForTest(t, "postgres")
	pgserver.MustExec(t, conn, `CREATE TABLE items (denied serial, unused serial, used serial, unpublished serial);
		INSERT INTO items (unused) VALUES (0), (0);
		CREATE ROLE relay; GRANT SELECT ON items_unused_seq, items_used_seq, items_unpublished_seq TO relay; SET ROLE relay`)
	tables := []Table{{OID: pgserver.MustQueryValue[pg.OID](t, conn, "SELECT 'items'::regclass::oid"), Name: "items", ColumnNumbers: []int16{1, 2, 3}}}

	actual, err := ReadSequences(t.Context(), conn, tables)
	slices.SortFunc(actual, func(a, b protocol.SequenceValue) int { return strings.Compare(a.Column, b.Column) })
	expected := []protocol.SequenceValue{
		{Table: "items", Column: "denied"},
		{Table: "items", Column: "unused", IsReadable: true},
		{Table: "items", Column: "used", IsReadable: true, Value: new(int64(2))},
	}
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("expected %+v, actual %+v, error %v", expected, actual, err)
	}

	pgserver.MustExec(t, server.ConnectForTest(t, "postgres"), "BEGIN; ALTER SEQUENCE items_used_seq RESTART")
	actual, err = ReadSequences(t.Context(), conn, tables)
	slices.SortFunc(actual, func(a, b protocol.SequenceValue) int { return strings.Compare(a.Column, b.Column) })
	expected[2] = protocol.SequenceValue{Table: "items", Column: "used"}
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("locked sequence: expected %+v, actual %+v, error %v", expected, actual, err)
	}
}
