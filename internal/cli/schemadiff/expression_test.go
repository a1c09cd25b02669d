package schemadiff

import (
	"strings"
	"testing"
)

func TestExpressionsAreEqualOnlyApartFromReprinting(t *testing.T) {
	for _, test := range []struct {
		left, right string
		expected    bool
	}{
		{"(((a >= 0) AND (a <= 9)) AND (a <> 5))", "((a >= 0) AND (a <= 9) AND (a <> 5))", true},
		{"((s)::text = ANY ((ARRAY['a'::character varying])::text[]))", "((s)::text = ANY (ARRAY[('a'::character varying)::text]))", true},
		{"((a AND b) OR c)", "(a AND (b OR c))", false},
		{"((NOT (a AND b)) AND c)", "((NOT a) AND b AND c)", false},
		{"((a + b) * c)", "(a + (b * c))", false},
		{"'a::text'::text", "'a'::text", false},
		{"'a  b'", "'a b'", false},
	} {
		if actual := isSameExpression(test.left, test.right); actual != test.expected {
			t.Errorf("%s and %s: expected %t, actual %t", test.left, test.right, test.expected, actual)
		}
	}
}

func TestANameCannotEndItsComment(t *testing.T) {
	difference := Difference{Description: "table \"a\nSELECT 1;\rSELECT 2;\" is missing"}
	for _, line := range strings.FieldsFunc(difference.Format(), func(r rune) bool { return r == '\n' || r == '\r' }) {
		if !strings.HasPrefix(line, "-- ") {
			t.Errorf("expected a comment, actual %q", line)
		}
	}
}
