package compat_test

import (
	"fmt"
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// Two transactions with older XIDs are open at a move. One deletes the row's value, and the other gives its OID to a value of the same size.
// A reader of the subscriber must never see that value in the moved row. pg_resetwal stands for the wraparound of the OID counter.
func TestReusedToastOIDIsNotDelivered(t *testing.T) {
	t.Parallel()
	s, _ := createScenario(t, nil)
	publisher := s.top.Publisher
	s.runSteps("both> CREATE TABLE document (id int, region int, body text, PRIMARY KEY (id, region)); ALTER TABLE document ALTER body SET STORAGE EXTERNAL",
		"p> CREATE PUBLICATION p FOR TABLE document WHERE (region = 2); SELECT count(lo_create(0)) FROM generate_series(1, 2000)",
		"p> SELECT lo_unlink(oid) FROM pg_largeobject_metadata; INSERT INTO document VALUES (1, 1, repeat('a', 5000))",
		`s> CREATE TABLE seen (body text); CREATE FUNCTION record_body() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO public.seen VALUES (left(NEW.body, 1)); RETURN NULL; END $$;
			CREATE TRIGGER record_body AFTER INSERT ON document FOR EACH ROW EXECUTE FUNCTION record_body(); ALTER TABLE document ENABLE ALWAYS TRIGGER record_body`)
	valueOIDQuery := "SELECT min(chunk_id) FROM " + publisher.MustQueryText(t, "SELECT reltoastrelid::regclass FROM pg_class WHERE relname = 'document'")
	valueOID := publisher.MustQueryText(t, valueOIDQuery)
	nextOID := publisher.MustQueryText(t, "SELECT "+valueOID+" - 2000")
	topology.RequireNoError(t, publisher.Server.Stop(t.Context()))
	_, err := publisher.Server.RunProgram(t.Context(), "pg_resetwal", "-o", nextOID, publisher.Server.DataDirectory)
	topology.RequireNoError(t, err)
	topology.RequireNoError(t, publisher.Server.Start(t.Context()))
	s.runSteps("start", "converge", "stop_relay")

	deleter, inserter := publisher.ConnectForTest(t), publisher.ConnectForTest(t)
	pgserver.MustExec(t, deleter, "BEGIN; SELECT pg_current_xact_id()")
	pgserver.MustExec(t, inserter, "BEGIN; SELECT pg_current_xact_id()")
	publisher.MustExec(t, "UPDATE document SET region = 2")
	pgserver.MustExec(t, deleter, "UPDATE document SET body = 'c'; COMMIT")
	publisher.MustExec(t, "VACUUM (INDEX_CLEANUP ON) document")
	pgserver.MustExec(t, inserter, fmt.Sprintf("DO $$ BEGIN WHILE lo_create(0) < %s - 1 LOOP END LOOP; END $$; INSERT INTO document VALUES (2, 1, repeat('b', 5000)); COMMIT", valueOID))
	if actual := publisher.MustQueryText(t, valueOIDQuery); actual != valueOID {
		t.Fatalf("expected a new value with OID %s, actual %s", valueOID, actual)
	}
	s.runSteps("start", "converge", "expect SELECT string_agg(body, '') FROM seen => c")
}
