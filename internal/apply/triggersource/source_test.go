package triggersource

import (
	"fmt"
	"strings"
	"testing"
)

func TestSummaryListsNamesAndEffects(t *testing.T) {
	t.Parallel()
	for source, expected := range map[string]string{
		"BEGIN RETURN NEW; END":                                                      "{[] [] [] false}",
		"begin return coalesce(new, old); end;":                                      "{[] [] [] false}",
		"BEGIN NEW.At = Now(); RETURN NEW; END":                                      "{[now] [] [at] false}",
		`BEGIN NEW."At" := CURRENT_TIMESTAMP AT TIME ZONE 'UTC'; RETURN NEW; END`:    "{[now] [] [At] false}",
		"BEGIN NEW.at := 'NOW'; RETURN OLD; END":                                     "{[now] [] [at] true}",
		"BEGIN /* a ** b / c */ NEW.a := s.f(g(OLD.a)) -- h(); '\n + 1.5; NULL; END": "{[f g] [] [a] false}",
		`DECLARE image jsonb := to_jsonb(NEW); amount numeric(9, 2); BEGIN
			IF TG_OP = 'DELETE' THEN INSERT INTO audit.log (a, "B") VALUES (TG_TABLE_NAME::text, 'it''s; x()'), (DEFAULT, image ->> 'a');
			ELSIF NEW.* IS DISTINCT FROM OLD.* THEN amount := NEW.amount; INSERT INTO history SELECT current_user, NEW.*;
			ELSE RAISE NOTICE 'equal %', OLD.id; END IF; RETURN NULL; END`: `{[to_jsonb] [audit.log .history] [] true}`,
	} {
		summary, isSupported := Summarize(source)
		var tables []string
		for _, table := range summary.InsertedTables {
			tables = append(tables, table.Namespace+"."+table.Name)
		}
		actual := fmt.Sprintf("{%v %v %v %t}", summary.FunctionNames, tables, summary.AssignedColumns, summary.MaySkipChange)
		if !isSupported || actual != expected {
			t.Errorf("%s: expected %s, actual %s, supported %t", source, expected, actual, isSupported)
		}
	}
}

func TestStatementsOutsideTheSubsetAreRejected(t *testing.T) {
	t.Parallel()
	for _, statement := range []string{
		"NEW.a := (SELECT 1)", "NEW.a := (SELECT (1))", "NEW.a := (TABLE image)", "NEW.a := (VALUES (1))", "NEW.a := 1 FROM image", "NEW.a := (NEW).f", "NEW.a := image.f",
		"NEW.a := unknown_name", "NEW.a := is(1, 2)", "NEW := OLD", "OLD.a := 1", "NEW.a[1] := 1", "image.a := 1", "RETURN image", "RETURN NEW.a",
		"PERFORM f()", "EXECUTE 'SELECT'", "SELECT 1 INTO image", "UPDATE t SET a = 1", "DELETE FROM t", "NOTIFY a", "SET LOCAL a = 1", "CALL p()", "BEGIN NULL; END",
		"INSERT INTO t SELECT 1 FROM image", "INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING", "INSERT INTO t VALUES (1) RETURNING a INTO image", "INSERT INTO t (TABLE image)",
		"INSERT INTO a.b.c VALUES (1)", "IF EXISTS (SELECT) THEN END IF", "IF true THEN PERFORM 1; END IF", "IF true THEN NULL; ELSE PERFORM 1; END IF",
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
