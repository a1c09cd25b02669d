package relay_test

import (
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// CREATE EXTENSION fills spatial_ref_sys on both servers, and a publication of all tables contains it.
func TestPostGISDatabaseIsReplicated(t *testing.T) {
	t.Parallel()
	const insertPlace = `INSERT INTO places (area, location, route)
		VALUES (ST_Buffer(ST_Point(random(), 2, 3857), 5, 300), 'POINT(-71.06 42.36)', ARRAY['POINT Z (1 2 3)', 'POLYGON EMPTY']::geometry[]);`
	serverOptions := pgserver.Options{Version: pgserver.PostGISVersion}
	top := topology.StartForTest(t, topology.Options{
		PublisherOptions: serverOptions, SubscriberOptions: serverOptions,
		Schema: `CREATE EXTENSION postgis; CREATE TABLE places (id serial PRIMARY KEY, area geometry(Polygon, 3857), location geography, route geometry[]);
			CREATE INDEX ON places USING gist (area); CREATE TABLE keyless (LIKE places); ALTER TABLE keyless REPLICA IDENTITY FULL`,
		PublisherSQL:  insertPlace + "CREATE PUBLICATION everything FOR ALL TABLES; INSERT INTO spatial_ref_sys (srid) VALUES (990001)",
		Subscriptions: []topology.Subscription{{Name: "copy", Publications: []string{"everything"}}},
	})
	top.Publisher.MustExec(t, insertPlace+"INSERT INTO keyless TABLE places; INSERT INTO spatial_ref_sys (srid) VALUES (990002)")
	top.RequireConverged(t)
	top.Publisher.MustExec(t, "UPDATE keyless SET location = 'POINT(0 0)' WHERE id = 1; DELETE FROM keyless WHERE id = 2; UPDATE places SET route = NULL")
	top.RequireConverged(t)
}

func TestUnsupportedTypeStopsOnlyAtValueThatIsNotNull(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, topology.Options{
		Schema: `CREATE EXTENSION seg; CREATE TABLE grants (id int PRIMARY KEY, access aclitem[], target regclass, span seg);
			CREATE TABLE keyless (LIKE grants); ALTER TABLE keyless REPLICA IDENTITY FULL`,
		PublisherSQL:  "INSERT INTO grants VALUES (1); CREATE PUBLICATION everything FOR ALL TABLES",
		Subscriptions: []topology.Subscription{{Name: "copy", Publications: []string{"everything"}}},
	})
	top.Publisher.MustExec(t, "INSERT INTO grants VALUES (2); UPDATE grants SET id = 3 WHERE id = 1; INSERT INTO keyless TABLE grants")
	top.RequireConverged(t)
	top.Publisher.MustExec(t, "DELETE FROM keyless WHERE id = 2")
	top.RequireConverged(t)
	top.Publisher.MustExec(t, "UPDATE grants SET target = 'pg_class'")
	status, err := top.WaitForState(t.Context(), "copy", "blocked")
	requireNoError(t, err)
	requireContains(t, status.Error, `column "target" of table public.grants`)
}
