package target

import (
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
	"pgfanout/testbed/pgserver"
)

func TestDefinitionIsReadByIndexLookups(t *testing.T) {
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		// Without autovacuum, the catalogs keep the statistics of an empty database.
		server := pgserver.StartForTest(t, pgserver.Options{Version: version, Settings: map[string]string{"autovacuum": "off"}})
		conn := server.ConnectForTest(t, "postgres")
		pgserver.MustExec(t, conn, `CREATE DOMAIN amount AS int CHECK (VALUE > 0); CREATE TYPE mood AS ENUM ('a');
			CREATE TABLE item (id int PRIMARY KEY, name text, price amount CHECK (price < 9), moods mood[], span int4multirange) PARTITION BY HASH (id);
			CREATE TABLE item_0 PARTITION OF item FOR VALUES WITH (MODULUS 1, REMAINDER 0); CREATE UNIQUE INDEX ON item_0 (lower(name))`)
		pgserver.MustExec(t, conn, `DO $$ BEGIN FOR i IN 1..300 LOOP
				EXECUTE format('CREATE TABLE other_%1$s (LIKE item INCLUDING ALL) PARTITION BY HASH (id);
					CREATE TABLE other_%1$s_0 PARTITION OF other_%1$s FOR VALUES WITH (MODULUS 1, REMAINDER 0);
					CREATE TYPE span_%1$s AS RANGE (subtype = int)', i);
				COMMIT;
			END LOOP; END $$`)
		catalogOIDs := pgserver.MustQueryValue[[]pg.OID](t, conn, "SELECT array_agg(oid) FROM pg_class WHERE relnamespace = 'pg_catalog'::regnamespace")
		// The first iterations fill the backend's caches.
		var readCounts [3]int64
		for index := range readCounts {
			if _, err := readDefinitions(t.Context(), conn, []schema.TableName{{Namespace: "public", Name: "item"}}, 0); err != nil {
				t.Fatal(err)
			}
			pgserver.MustExec(t, conn, "SELECT pg_stat_force_next_flush()")
			readCounts[index] = pgserver.MustQueryValue[int64](t, conn, "SELECT sum(pg_stat_get_tuples_returned(oid)) FROM unnest($1::oid[]) oid", catalogOIDs)
		}
		if actual := readCounts[2] - readCounts[1]; actual == 0 || actual > 280 {
			t.Errorf("catalog rows and index entries read for one of 301 tables: expected 1 to 280, actual %d", actual)
		}
	})
}
