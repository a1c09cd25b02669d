package values

import (
	"math/rand/v2"
	"testing"
	"unicode/utf8"
)

func TestValuesAreUTF8AndDependOnlyOnSeed(t *testing.T) {
	otherTypes := ListTypes(18)
	for _, valueType := range ListTypes(18) {
		first, second := rand.New(rand.NewPCG(1, 2)), rand.New(rand.NewPCG(1, 2))
		for range 20 {
			expected, actual := valueType.Generate(first), FindType(otherTypes, valueType.SQL).Generate(second)
			if actual != expected || !utf8.ValidString(actual) {
				t.Fatalf("type %s: expected %.80q in valid UTF-8, actual %.80q", valueType.SQL, expected, actual)
			}
		}
	}
}
