package target

import "testing"

func TestOnlyRowLocalFunctionsAreRecognized(t *testing.T) {
	for statements, expected := range map[string]bool{
		"":                true,
		"NEW.at = now();": true,
		"NEW.a := OLD.a + 1;\n new.b = lower(NEW.name) || ' select '::text; NEW.c = NEW.d;": true,
		"NEW.a = (SELECT 1 FROM item);":     false,
		"NEW.a = 1 FROM item;":              false,
		"NEW.a = nextval('numbers');":       false,
		"NEW.a = now_or_later();":           false,
		"NEW.a = nowlower();":               false,
		"NEW.a = public.now();":             false,
		"NEW.a = text.now();":               false,
		"NEW.a = new.count_rows();":         false,
		"NEW.a = 1 --'\n + f() --'\n;":      false,
		"INSERT INTO audit VALUES (1);":     false,
		"IF true THEN RETURN NULL; END IF;": false,
	} {
		if _, actual := findAssignedColumns("BEGIN " + statements + " RETURN NEW; END"); actual != expected {
			t.Errorf("recognition of %q: expected %t, actual %t", statements, expected, actual)
		}
	}
}
