package compat

import (
	"math/rand/v2"
	"slices"
	"strings"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/values"
)

func chooseItem[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }

func drawPercent(random *rand.Rand, percent int) bool { return random.IntN(100) < percent }

// listTypes returns the types whose values keep their text on all servers from the given version on.
// The server's own text of some jsonpath values does not read back as the same path.
func listTypes(version int) []values.Type {
	return slices.DeleteFunc(values.ListTypes(version), func(t values.Type) bool {
		isPgvector := slices.Contains([]string{"vector", "halfvec", "sparsevec"}, strings.TrimSuffix(t.SQL, "[]"))
		return strings.HasPrefix(t.SQL, "jsonpath") || (isPgvector && slices.Contains(pgserver.Versions, 19))
	})
}

// generateValue omits XML declarations, which output and input functions normalize.
func generateValue(random *rand.Rand, t values.Type) string {
	for {
		if value := t.Generate(random); !strings.Contains(value, "<?xml ") {
			return value
		}
	}
}

// generateIncompressibleText returns hexadecimal digits, which the server stores out of line from a
// length of about 2,000.
func generateIncompressibleText(random *rand.Rand, length int) string {
	text := make([]byte, length)
	for index := range text {
		text[index] = "0123456789abcdef"[random.IntN(16)]
	}
	return string(text)
}
