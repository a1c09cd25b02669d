package triggersource

import (
	"strings"
	"testing"

	"pgfanout/internal/format/schema"
)

func describeSummary(summary Summary) string {
	listNames := func(tables []schema.TableName) (names []string) {
		for _, table := range tables {
			names = append(names, table.String())
		}
		return names
	}
	var parts []string
	for index, names := range [][]string{summary.FunctionNames, listNames(summary.TableNames), listNames(summary.WrittenTables), summary.AssignedColumns} {
		if names != nil {
			parts = append(parts, []string{"functions ", "tables ", "writes ", "columns "}[index]+strings.Join(names, " "))
		}
	}
	if summary.ChangesRows {
		parts = append(parts, "changes rows")
	}
	if summary.MaySkipChange {
		parts = append(parts, "skips")
	}
	return strings.Join(parts, "; ")
}

func TestSummaryListsNamesAndEffects(t *testing.T) {
	t.Parallel()
	for source, expected := range map[string]string{
		"BEGIN RETURN NEW; END":                                                                             "",
		"begin return coalesce(new, old); end;":                                                             "",
		"BEGIN NEW.At = Now(); RETURN NEW; END":                                                             "functions now; columns at",
		`BEGIN NEW."At" := CURRENT_TIMESTAMP AT TIME ZONE 'UTC'; RETURN NEW; END`:                           "functions now; columns At",
		"BEGIN NEW.a := 'unknown'; NEW.b := ' NOW '; RETURN OLD; END":                                       "functions now; columns a b; skips",
		"BEGIN /* a ** b / c */ NEW.a := s.f(g(OLD.a)) -- h(); '\n + 1.5; NULL; END":                        "functions f g; columns a",
		"BEGIN PERFORM (NEW).f.g, t.h, NEW.a, s.t.i FROM s.t; END":                                          "functions f g h i perform t; tables s.t",
		"BEGIN NEW.a := 1. FROM a, (ONLY b JOIN c USING (id)), LATERAL (TABLE d) e; END":                    "functions lateral; tables .a .only .b .c .id .lateral .table .d; columns a",
		"DECLARE n int := (SELECT 1 FROM a); BEGIN SELECT 1, 2 INTO STRICT n, NEW.a FROM b FOR UPDATE; END": "tables .a .b; columns a",
		"BEGIN WITH d AS (DELETE FROM a USING b RETURNING *) UPDATE ONLY s.c SET n = 1; END":                "functions as; tables .a .b s.c; writes .a s.c; changes rows",
		"BEGIN INSERT INTO a (b) VALUES (NEW.b) ON CONFLICT (b) DO UPDATE SET n = a.n + 1; END":             "functions conflict n values; tables .a; writes .a; changes rows",
		`DECLARE image jsonb := to_jsonb(NEW); BEGIN
			IF TG_OP = 'DELETE' THEN INSERT INTO audit.log (a, "B") VALUES (TG_TABLE_NAME::text, 'it''s; x()'), (DEFAULT, image ->> 'a');
			ELSIF NEW.* IS DISTINCT FROM OLD.* THEN image := NULL; INSERT INTO history SELECT current_user, NEW.*;
			ELSE RAISE NOTICE 'equal %', OLD.id; END IF; RETURN NULL; END`: "functions to_jsonb values; tables audit.log .history; writes audit.log .history; skips",
	} {
		summary, isSupported := Summarize(source)
		actual := describeSummary(summary)
		if !isSupported || actual != expected {
			t.Errorf("%s: expected %s, actual %s, supported %t", source, expected, actual, isSupported)
		}
	}
}

func TestSummaryReportsJoins(t *testing.T) {
	t.Parallel()
	for statement, expected := range map[string]bool{
		"PERFORM FROM a JOIN b USING (id)":                                                                     true,
		"PERFORM FROM a, a other WHERE a.id = other.parent":                                                    true,
		"n := (SELECT count(*) FROM a WHERE id IN (SELECT id FROM b))":                                         true,
		"UPDATE a SET n = b.n FROM b":                                                                          true,
		"DELETE FROM a USING b":                                                                                true,
		"PERFORM FROM a; DELETE FROM b; UPDATE c SET n = 1, m = 2":                                             false,
		"SELECT f(a, b), c INTO n FROM a WHERE a IS DISTINCT FROM b FOR UPDATE":                                false,
		"UPDATE a SET hour = extract(hour FROM NEW.at) RETURNING 1, 2":                                         false,
		"INSERT INTO a SELECT 1, 2 FROM b ORDER BY 1, 2 ON CONFLICT (id) DO UPDATE SET n = 1, m = 'from a, b'": false,
	} {
		if summary, isSupported := Summarize("DECLARE n int; BEGIN " + statement + "; END"); !isSupported || summary.MayJoin != expected {
			t.Errorf("%s: expected MayJoin = %t, actual %t, supported %t", statement, expected, summary.MayJoin, isSupported)
		}
	}
}

func TestStatementsOutsideTheSubsetAreRejected(t *testing.T) {
	t.Parallel()
	for _, statement := range []string{
		"NEW := OLD", "OLD.a := 1", "NEW.a[1] := 1", "image.new := 1", "f.new.a := 1", "RETURN image", "RETURN NEW.a", "NEW.a := NEW.xmin",
		"EXECUTE 'SELECT'", "SELECT * INTO NEW FROM t", "SELECT 1, 2 INTO image, OLD.a", "NOTIFY a", "SET LOCAL a = 1", "CALL p()", "LOCK t", "BEGIN NULL; END",
		"WITH a AS (SELECT) MERGE INTO image USING a ON true WHEN MATCHED THEN DO NOTHING", "INSERT INTO (1)", "IF true THEN NOTIFY a; END IF", "IF true THEN NULL; ELSE NOTIFY a; END IF",
		`NEW.a := E'\'' || f() || '\''`, `NEW.a := '\'`, "NEW.a := $$'$$ || f() || $$'$$", "NEW.a := 1 /* /* */ ' */ + f() -- '\n", `NEW.a := "f""g"()`, `NEW.a := U&"f"()`,
		"NEW.a := fé()", "NEW.a := " + strings.Repeat("f", 64) + "()", "NEW.a := (1", "NULL; EXCEPTION WHEN OTHERS THEN NULL",
	} {
		if summary, isSupported := Summarize("DECLARE image jsonb; BEGIN " + statement + "; END"); isSupported {
			t.Errorf("%s: expected a rejection, actual %+v", statement, summary)
		}
	}
	for _, source := range []string{"", "DECLARE a ALIAS FOR NEW; BEGIN END", "DECLARE new record; BEGIN END", "#variable_conflict use_column BEGIN END", "BEGIN END; BEGIN END"} {
		if summary, isSupported := Summarize(source); isSupported {
			t.Errorf("%s: expected a rejection, actual %+v", source, summary)
		}
	}
}

func FuzzSummarize(f *testing.F) {
	f.Add("DECLARE a int := 1; BEGIN IF a > 1 THEN INSERT INTO t (a) VALUES (f(NEW.a)::text); END IF; RETURN NEW; END")
	f.Fuzz(func(t *testing.T, source string) {
		summary, _ := Summarize(source)
		for _, name := range summary.FunctionNames {
			if name != "now" && !strings.Contains(strings.ToLower(source), strings.ToLower(name)) {
				t.Fatalf("function name %q: expected a part of the source %q", name, source)
			}
		}
	})
}
