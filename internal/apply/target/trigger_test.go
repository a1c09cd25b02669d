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

func TestOnlyLogFunctionsAreRecognized(t *testing.T) {
	for statements, expected := range map[string]bool{
		"INSERT INTO audit.log (a, b) VALUES (to_jsonb(OLD), now());":                                             true,
		"IF TG_OP = 'DELETE' THEN INSERT INTO log VALUES (OLD.id); ELSE INSERT INTO log VALUES (NEW.id); END IF;": true,
		"INSERT INTO log VALUES ((SELECT 1 FROM item));":                                                          false,
		"INSERT INTO log VALUES (count_rows());":                                                                  false,
		"IF EXISTS (TABLE item) THEN INSERT INTO log VALUES (1); END IF;":                                         false,
		"UPDATE log SET total = 1;":                                                                               false,
	} {
		if actual := isLogFunction("BEGIN " + statements + " RETURN NULL; END;"); actual != expected {
			t.Errorf("recognition of %q: expected %t, actual %t", statements, expected, actual)
		}
	}
}
