package target_test

import (
	"testing"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/schema"
	"pgfanout/testbed/pgserver"
)

// Each statement lets a trigger read a table, although the text of its function stays the same.
func TestIndirectCallsPreventBatching(t *testing.T) {
	t.Parallel()
	const setupSQL = `DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE TYPE mood AS ENUM ('a'); CREATE DOMAIN amount AS int;
		CREATE TABLE logged (id int PRIMARY KEY, total int, mood mood, result amount); CREATE TABLE computed (LIKE logged INCLUDING ALL);
		CREATE TABLE audit (result amount, number serial, logged_at timestamptz DEFAULT clock_timestamp());
		CREATE FUNCTION count_rows(mood) RETURNS int LANGUAGE sql AS 'SELECT count(*) FROM logged';
		CREATE FUNCTION has_rows(mood, mood) RETURNS bool LANGUAGE sql AS 'SELECT count(*) > 0 FROM logged';
		CREATE FUNCTION log_row() RETURNS trigger LANGUAGE plpgsql
			AS 'BEGIN INSERT INTO audit VALUES (NEW.total + concat(NEW.id)::int); RETURN NULL; END';
		CREATE FUNCTION compute_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.result := NEW.total + concat(NEW.id)::int; RETURN NEW; END';
		CREATE TRIGGER change AFTER INSERT ON logged FOR EACH ROW WHEN (NEW.id > 0) EXECUTE FUNCTION log_row();
		CREATE TRIGGER change BEFORE INSERT ON computed FOR EACH ROW EXECUTE FUNCTION compute_row();
		ALTER TABLE logged ENABLE REPLICA TRIGGER change; ALTER TABLE computed ENABLE REPLICA TRIGGER change`
	const body = ` RETURNS int LANGUAGE sql AS 'SELECT count(*) FROM logged';`
	conn := pgserver.StartForTest(t, pgserver.Options{}).ConnectForTest(t, "postgres")
	loadTable := func(name string) *target.Table {
		return target.LoadWithOwnTypes(t, conn, schema.TableName{Namespace: "public", Name: name})
	}
	for _, test := range []struct {
		sql             string
		affectsComputed bool
	}{
		{`ALTER TABLE logged DROP total; ALTER TABLE computed DROP total; CREATE FUNCTION total(anyelement)` + body, true},
		{`CREATE FUNCTION concat(int)` + body, true},
		{`CREATE FUNCTION add_count(int, amount)` + body + `CREATE OPERATOR + (LEFTARG = int, RIGHTARG = amount, FUNCTION = add_count)`, true},
		{`CREATE CAST (mood AS int) WITH FUNCTION count_rows AS IMPLICIT`, true},
		{`ALTER DOMAIN amount ADD CHECK (VALUE > count_rows('a'))`, true},
		{`ALTER TABLE audit ADD row_count int DEFAULT count_rows('a')`, false},
		{`ALTER TABLE audit ADD CHECK (result > count_rows('a'))`, false},
		{`ALTER TABLE audit ENABLE ROW LEVEL SECURITY`, false},
		{`CREATE OPERATOR <<< (LEFTARG = mood, RIGHTARG = mood, FUNCTION = has_rows);
			CREATE OR REPLACE TRIGGER change AFTER INSERT ON logged FOR EACH ROW WHEN (NEW.mood <<< 'a') EXECUTE FUNCTION log_row();
			ALTER TABLE logged ENABLE REPLICA TRIGGER change`, false},
	} {
		pgserver.MustExec(t, conn, setupSQL)
		previous := loadTable("logged")
		if !previous.HasLogTriggers || loadTable("computed").NeedsBarrier {
			t.Fatal("expected batching for triggers that call only built-in functions")
		}
		pgserver.MustExec(t, conn, test.sql)
		if logged := loadTable("logged"); logged.HasLogTriggers || logged.GetFingerprint() == previous.GetFingerprint() {
			t.Errorf("after %q: expected a new fingerprint and no HasLogTriggers, actual HasLogTriggers %t", test.sql, logged.HasLogTriggers)
		}
		if actual := loadTable("computed").NeedsBarrier; actual != test.affectsComputed {
			t.Errorf("NeedsBarrier after %q: expected %t, actual %t", test.sql, test.affectsComputed, actual)
		}
	}
}
