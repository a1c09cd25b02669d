package apply_test

import (
	"fmt"
	"strings"
	"testing"

	"pgfanout/testbed/topology"
)

// A composite value is sent as text, and so is a value whose column has another type on the subscriber.
func TestTriggerCannotChangeSettingsOfLaterRows(t *testing.T) {
	const typeSQL = "CREATE TYPE pair AS (words text[], fragment xml); "
	publisherSQL := typeSQL + "CREATE TABLE plain (id int PRIMARY KEY, value pair)"
	subscriberSQL := publisherSQL + `; CREATE ROLE app; CREATE FUNCTION change_settings() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		SET array_nulls = off; SET xmloption = document; SET DateStyle = SQL; SET IntervalStyle = iso_8601; RETURN CASE WHEN TG_OP = 'DELETE' THEN OLD ELSE NEW END; END $$`
	var names, insertions, changes []string
	for _, owner := range []string{"app", "CURRENT_USER"} {
		for _, level := range []string{"ROW", "STATEMENT"} {
			for kind, keySQL := range map[string]string{"keyed": "ADD PRIMARY KEY (id, words)", "keyless": "REPLICA IDENTITY FULL"} {
				name := strings.ToLower(owner + "_" + level + "_" + kind)
				names = append(names, name)
				publisherSQL += fmt.Sprintf("; CREATE TABLE %s (id int, words varchar[], value pair, day date, duration interval); ALTER TABLE %[1]s %s", name, keySQL)
				subscriberSQL += fmt.Sprintf(`; CREATE TABLE %s (id int, words text[], value pair, day text, duration text); ALTER TABLE %[1]s %s, OWNER TO %s;
					CREATE TRIGGER change_settings BEFORE INSERT OR UPDATE OR DELETE ON %[1]s FOR EACH %[4]s EXECUTE FUNCTION change_settings();
					ALTER TABLE %[1]s ENABLE REPLICA TRIGGER change_settings`, name, keySQL, owner, level)
				insertions = append(insertions, fmt.Sprintf(`INSERT INTO %s SELECT id, '{NULL}', '({NULL},a)', '2020-01-02', '1 day' FROM generate_series(1, 60) id;
					INSERT INTO plain VALUES (%d, '({NULL},a)')`, name, len(names)))
				changes = append(changes, fmt.Sprintf("UPDATE %s SET duration = '2 days' WHERE id <= 20; DELETE FROM %[1]s WHERE id > 40", name))
			}
		}
	}
	top, subscriber := start(t, publisherSQL, subscriberSQL)
	declareRowLocal(t, top, "public.change_settings")
	for _, statements := range [][]string{insertions, changes} {
		commitBacklog(t, top, statements...)
		topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
		requireText(t, subscriber.Database, "SELECT count(*) FROM plain WHERE value::text = '({NULL},a)'", "8")
	}
	for _, name := range names {
		requireText(t, subscriber.Database, "SELECT string_agg(concat(row, count), ' ' ORDER BY row) FROM (SELECT (words, value, day, duration)::text AS row, count(*) FROM "+name+" GROUP BY 1) rows",
			`({NULL},"({NULL},a)",2020-01-02,"1 day")20 ({NULL},"({NULL},a)",2020-01-02,"2 days")20`)
	}
	requireNoReplay(t, subscriber)
}
