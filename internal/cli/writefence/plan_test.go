package writefence

import "testing"

func TestQualifyColumns(t *testing.T) {
	for expression, expected := range map[string]string{
		`true`:                                     `true`,
		`("region" = 2)`:                           `(new."region" = 2)`,
		`("a""b" = 'it''s "text"'::"text")`:        `(new."a""b" = 'it''s "text"'::"text")`,
		`("it's" = "x(")`:                          `(new."it's" = new."x(")`,
		`("lower"("text") COLLATE "C" < 'a')`:      `("lower"(new."text") COLLATE "C" < 'a')`,
		`("s"."f"("n" => "v") = ("v")::"s"."t"[])`: `("s"."f"("n" => new."v") = (new."v")::"s"."t"[])`,
	} {
		if actual := qualifyColumns(expression, "new"); actual != expected {
			t.Errorf("%s: expected %s, actual %s", expression, expected, actual)
		}
	}
}
