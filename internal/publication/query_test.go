package publication

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/decode/catalog"
	"pgfanout/testbed/pgserver"
)

const sampleDatabase = `
	CREATE SCHEMA other;
	CREATE TABLE "Quoted ""name""" (id int PRIMARY KEY, dropped int, "a b" text, doubled int GENERATED ALWAYS AS (id * 2) STORED);
	ALTER TABLE "Quoted ""name""" DROP COLUMN dropped;
	CREATE TABLE other.child () INHERITS ("Quoted ""name""");
	CREATE TABLE root (id int, note text) PARTITION BY RANGE (id);
	CREATE TABLE other.middle PARTITION OF root FOR VALUES FROM (0) TO (10) PARTITION BY RANGE (id);
	CREATE TABLE leaf (note text, id int);
	ALTER TABLE other.middle ATTACH PARTITION leaf DEFAULT;
	CREATE UNLOGGED TABLE unlogged PARTITION OF root FOR VALUES FROM (20) TO (30);
	CREATE TABLE second_leaf PARTITION OF root FOR VALUES FROM (10) TO (20);
	INSERT INTO "Quoted ""name""" VALUES (1, 'x'), (2, 'y'), (3, 'it''s');
	INSERT INTO other.child VALUES (1, 'child');
	INSERT INTO root VALUES (1, 'a'), (2, 'b'), (11, 'c'), (21, 'd');
	CREATE PUBLICATION first FOR TABLE ONLY "Quoted ""name""" WHERE (id = 1);
	CREATE PUBLICATION second FOR TABLE ONLY "Quoted ""name""" WHERE ("a b" LIKE '%''s') WITH (publish = 'insert');
	CREATE PUBLICATION leaves FOR TABLE root, leaf (id) WHERE (id = 2);
	CREATE PUBLICATION via_root FOR TABLE root WHERE (id % 2 = 1) WITH (publish_via_partition_root);
	CREATE PUBLICATION in_schema FOR TABLES IN SCHEMA other WITH (publish_via_partition_root);
	CREATE PUBLICATION everything FOR ALL TABLES`

func TestSliceOnServer(t *testing.T) {
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		conn := pgserver.StartForTest(t, pgserver.Options{Version: version}).ConnectForTest(t, "postgres")
		pgserver.MustExec(t, conn, sampleDatabase)
		state := must(catalog.LoadState(t.Context(), conn))
		queryStrings := func(sql string, arguments ...any) []string {
			return must(pgx.CollectRows(must(conn.Query(t.Context(), sql, arguments...)), pgx.RowTo[string]))
		}

		for _, publication := range state.Publications {
			var actual []string
			for _, target := range must(ResolveSlice(state, []string{publication.Name})) {
				actual = append(actual, target.Table.Name.String())
			}
			expected := queryStrings(`SELECT DISTINCT schemaname || '.' || tablename FROM pg_publication_tables
				WHERE pubname = $1 AND tablename <> 'unlogged' ORDER BY 1`, publication.Name)
			if !slices.Equal(actual, expected) {
				t.Errorf("publication %s: expected tables %q, actual %q", publication.Name, expected, actual)
			}
		}

		for publications, expected := range map[string]string{
			"first second":              "[(1,x) (3,it's)]",
			"leaves":                    "[(2)][(11,c)]",
			"in_schema":                 "[(1,child)][(1,a) (2,b)]",
			"leaves in_schema via_root": "[(1,child)][(1,a) (11,c)]",
		} {
			actual := ""
			for _, target := range must(ResolveSlice(state, strings.Fields(publications))) {
				actual += fmt.Sprint(queryStrings("SELECT r::text FROM (" + must(target.BuildQuery(t.Context(), conn)) + ") r ORDER BY 1"))
			}
			if actual != expected {
				t.Errorf("publications %s: expected rows %s, actual %s", publications, expected, actual)
			}
		}

		// The same filter at another offset of its statement is not a change.
		target := must(ResolveSlice(state, []string{"via_root"}))[0]
		for _, step := range []struct {
			condition string
			expected  error
		}{{"", ErrFilterChanged}, {"WHERE (id % 2 = 0)", ErrFilterChanged}, {"WHERE (id % 2 = 1)", nil}} {
			pgserver.MustExec(t, conn, "ALTER PUBLICATION via_root SET TABLE root "+step.condition)
			if _, err := target.BuildQuery(t.Context(), conn); !errors.Is(err, step.expected) {
				t.Errorf("condition %q: expected error %v, actual %v", step.condition, step.expected, err)
			}
		}
	})
}
