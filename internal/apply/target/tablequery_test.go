package target

import (
	"reflect"
	"testing"

	"pgfanout/internal/format/schema"
	"pgfanout/testbed/pgserver"
)

func TestDefinitionIsIndependentOfOtherTables(t *testing.T) {
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		conn := pgserver.StartForTest(t, pgserver.Options{Version: version}).ConnectForTest(t, "postgres")
		pgserver.MustExec(t, conn, `CREATE DOMAIN positive AS int CHECK (VALUE > 0);
			CREATE TABLE computed (id positive PRIMARY KEY, code text CHECK (code <> ''), received_at timestamptz DEFAULT now());
			CREATE UNIQUE INDEX ON computed (lower(code)); CREATE TABLE plain (id int, code text);
			CREATE TABLE parent (id int PRIMARY KEY, code text) PARTITION BY LIST (id); CREATE TABLE child PARTITION OF parent DEFAULT;
			CREATE TRIGGER skip BEFORE UPDATE ON child FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
			ALTER TABLE child ENABLE REPLICA TRIGGER skip`)
		var names []schema.TableName
		for _, name := range []string{"computed", "plain", "absent", "parent", "plain", "child", "computed"} {
			names = append(names, schema.TableName{Namespace: "public", Name: name})
		}
		definitions, err := readDefinitions(t.Context(), conn, names, 0)
		if err != nil {
			t.Fatal(err)
		}
		for index, actual := range definitions {
			if expected, err := readDefinition(t.Context(), conn, names[index]); err != nil || !reflect.DeepEqual(expected, actual) {
				t.Errorf("table %s: expected %+v, actual %+v (%v)", names[index], expected, actual, err)
			}
		}
	})
}
