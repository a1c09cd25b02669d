package target

import (
	"fmt"
	"strings"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
	"pgfanout/testbed/pgserver"
)

const canonicalTypesSQL = `CREATE SCHEMA extensions; CREATE EXTENSION cube SCHEMA extensions; CREATE EXTENSION citext; CREATE EXTENSION hstore;
	CREATE EXTENSION ltree; CREATE EXTENSION vector;
	 CREATE TYPE mood AS ENUM ('a', 'b'); CREATE DOMAIN amounts AS numeric[]; CREATE TYPE nothing AS ();
	DO $$ BEGIN CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
	EXCEPTION WHEN feature_not_supported THEN CREATE COLLATION caseless FROM "C"; END $$; -- a build without ICU
	CREATE TYPE fee AS ("Rate" numeric, amount money, name text COLLATE caseless, count bigint);
	CREATE TYPE word_range AS RANGE (subtype = text, collation = caseless);`

// canonicalSamples holds, for each type, values that are equal with another text or distinct with one hash.
var canonicalSamples = map[string][]string{
	"bigint":                {"1", "4294967296"},
	"numeric":               {"1", "1.00", "-1", "10", "0", "0.0", "NaN", "Infinity"},
	"real":                  {"0", "-0", "NaN", "-NaN", "1", "1.0000001"},
	"float8":                {"0", "-0", "NaN", "-NaN", "1", "1.0000000000000002"},
	"interval":              {"1 year", "360 days", "365 days 6 hours", "-1 year", "-8640 hours", "1 mon -30 days", "0", "0.000001", "4294.967296"},
	"timetz":                {"12:00+00", "13:00+01"},
	"text":                  {"a", "A", "a ", ""},
	"bpchar":                {"a", "a ", ""},
	"text COLLATE caseless": {"a", "A", "b"},
	"citext":                {"a", "A", "b"},
	"mood":                  {"a", "b"},
	"money":                 {"1", "-1"},
	"varbit":                {"1", "10", ""},
	"int2vector":            {"1 2", "2 1"},
	"jsonb": {"1", "1.0", "-1", "10", "10.0", "0.50", "0.5", "0.05", "null", `"1.0"`, `"1"`, `["\"", 1.0, "1.0"]`, `["\"", 1, "1.0"]`, `["\"", 1, "1"]`,
		`["\\", 1.0]`, `["\\", 1]`, `{"1.0": [1.10]}`, `{"1.0": [1.1]}`, `{"1": [1.1]}`},
	"tsvector":        {"a:1", "a:1A", "a"},
	"tsquery":         {"a", "a:A", "a:*", "b", "!a", "a & b", "a:B & b:*C", "a | b", "a <-> b", "a <257> b", "a <258> b:A", "a & (b & c)", "(a & b) & c"},
	"extensions.cube": {"(0)", "(-0)", "(0),(0)", "(0, 0)", "(1),(2)", "(2),(1)", "(1, 4),(2, 3)", "(1, 3),(2, 4)", "()"},
	"ltree":           {"a.b", "ab", ""},
	"hstore":          {"a=>1,b=>2", "b=>2,a=>1", "a=>1.0,b=>2"},
	"numeric[]":       {"{}", "{NULL}", "{1}", "{1.0}", "{-1}", "[2:2]={1}", "{{1}}", "{1,2}", "{2,1}"},
	"amounts[]":       {`{"{1.0}"}`, `{"{1}"}`, `{"{}"}`, "{NULL}", `{"{1}","{2}"}`, `{"{1,2}"}`},
	"nothing":         {"()"},
	"fee":             {"(,,,)", "(1.0,1,a,1)", "(1.00,1,A,1)", "(-1,1,a,1)", "(1,2,a,1)", "(1,1,a,4294967296)"},
	"fee[]":           {`{"(,,,)"}`, "{NULL}", `{"(1.0,1,a,1)"}`, `{"(1,1,A,1)"}`},
	"numrange":        {"empty", "(,)", "[1,2)", "[1.0,2.0)", "[-1,2)", "[1,2]", "(1,2)", "[1,)", "[1,Infinity)"},
	"nummultirange":   {"{}", "{[1,2)}", "{[1.0,2)}", "{[-1,2)}", "{[1,2),[3,4)}"},
	"word_range":      {"[a,b)", "[A,B)", "[a,c)"},
	"vector":          {"[0,0]", "[-0,-0]", "[-0.5,0]", "[0.5,0]", "[1e-07,0]"},
	"halfvec":         {"[0,0]", "[-0,0]", "[1,0]"},
	"sparsevec":       {"{1:0}/2", "{}/2", "{1:1}/2", "{}/3"},
}

// TestCanonicalTextMatchesIndexEquality compares with ranks in sort order, which uses the B-tree operator class.
func TestCanonicalTextMatchesIndexEquality(t *testing.T) {
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		conn := pgserver.StartForTest(t, pgserver.Options{Version: version}).ConnectForTest(t, "postgres")
		pgserver.MustExec(t, conn, canonicalTypesSQL)
		for typeName, values := range canonicalSamples {
			if strings.HasSuffix(typeName, "vec") && pgserver.MustQueryValue[bool](t, conn, "SELECT to_regtype($1) IS NULL", typeName) {
				continue // pgvector before 0.7
			}
			pgserver.MustExec(t, conn, "DROP TABLE IF EXISTS sample; CREATE TABLE sample (value "+typeName+"); INSERT INTO sample VALUES (NULL)")
			for _, value := range values {
				pgserver.MustExec(t, conn, "INSERT INTO sample VALUES ("+pg.QuoteLiteral(value)+")")
			}
			definitions, err := readDefinitions(t.Context(), conn, []schema.TableName{{Namespace: "public", Name: "sample"}}, 0)
			if err != nil {
				t.Fatal(err)
			}
			mismatches := pgserver.MustQueryValue[[]string](t, conn, fmt.Sprintf(`
				WITH ranked AS (SELECT ROW(value)::text COLLATE "C" AS label, rank() OVER (ORDER BY value), ROW(%s)::text COLLATE "C" AS canonical FROM sample t)
				SELECT array_agg(format('%%s as %%s, %%s as %%s', a.label, a.canonical, b.label, b.canonical))
				FROM ranked a, ranked b WHERE (a.rank = b.rank) <> (a.canonical = b.canonical)`, definitions[0].columns[0].columnType.getCanonicalText("t.value")))
			if mismatches != nil {
				t.Errorf("type %s: expected equal texts exactly for equal values, actual %q", typeName, mismatches)
			}
		}
	})
}
