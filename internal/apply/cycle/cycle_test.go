package cycle

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
	"pgfanout/internal/relay/slicequery"
	"pgfanout/testbed/pgserver"
)

func readOrigins(t *testing.T, publisher *pgx.Conn, table string) []protocol.TableOrigins {
	t.Helper()
	oid := pgserver.MustQueryValue[pg.OID](t, publisher, "SELECT $1::text::regclass::oid", table)
	origins, err := slicequery.ReadOrigins(t.Context(), publisher, []slicequery.Table{{OID: oid, Name: table}})
	if err != nil {
		t.Fatal(err)
	}
	return origins
}

func TestCycleThroughThreeDatabases(t *testing.T) {
	ctx := t.Context()
	server := pgserver.StartForTest(t, pgserver.Options{})
	openDatabase := func(name string) *store.Store {
		if err := server.CreateDatabase(ctx, name); err != nil {
			t.Fatal(err)
		}
		conn := server.ConnectForTest(t, name)
		pgserver.MustExec(t, conn, "CREATE TABLE items (id int) PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF items DEFAULT; CREATE TABLE other ()")
		opened, err := store.Open(ctx, conn, "test")
		if err != nil {
			t.Fatal(err)
		}
		return opened
	}
	subscribe := func(subscriber *store.Store, origins []protocol.TableOrigins) {
		t.Helper()
		if _, err := FindRoute(ctx, subscriber.Conn, origins); err != nil {
			t.Fatal(err)
		}
		if err := subscriber.ID.RecordOrigins(ctx, subscriber.Conn, origins); err != nil {
			t.Fatal(err)
		}
	}
	first := openDatabase("a")
	second := openDatabase("b")
	third := openDatabase("c")
	subscribe(second, readOrigins(t, first.Conn, "items"))
	subscribe(third, readOrigins(t, second.Conn, "items"))

	for _, table := range []string{"items", "leaf"} {
		if _, err := FindRoute(ctx, first.Conn, readOrigins(t, third.Conn, table)); !failure.HasCode(err, failure.CodeReplicationCycle) {
			t.Errorf("table %s returns to its origin: error %v", table, err)
		}
	}
	subscribe(first, readOrigins(t, third.Conn, "other"))

	// The table leaves the third database's slice, so that database is its only origin.
	subscribe(third, []protocol.TableOrigins{})
	subscribe(first, readOrigins(t, third.Conn, "items"))
}
