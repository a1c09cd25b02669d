package pg

import "strings"

// FormatRowBytes returns an expression that can be compared and hashed, whatever the types in valueList are.
func FormatRowBytes(valueList string) string { return "textsend(ROW(" + valueList + ")::text)" }

// FormatRowDigest is FormatRowBytes with a result of a fixed size.
func FormatRowDigest(valueList string) string { return "sha256(" + FormatRowBytes(valueList) + ")" }

// FormatAnyNotNull returns the condition that one of values, which must not be empty, is not NULL. Each has its
// own call, because a function accepts at most 100 arguments.
func FormatAnyNotNull(values []string) string {
	return "pg_catalog.num_nonnulls(" + strings.Join(values, ") + pg_catalog.num_nonnulls(") + ") > 0"
}
