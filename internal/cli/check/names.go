package check

import (
	"context"
	"regexp"

	"github.com/jackc/pgx/v5"
)

// referencePattern matches the way in which package rowfilter, which has no catalog of functions, refers to
// an object: "the function that SELECT 1622::regprocedure names".
var referencePattern = regexp.MustCompile(`that (SELECT \d+::reg(?:procedure|operator|type|collation)) names`)

// resolveObjectNames replaces each reference in text by the object's name.
func resolveObjectNames(ctx context.Context, conn *pgx.Conn, text string) string {
	return referencePattern.ReplaceAllStringFunc(text, func(reference string) string {
		var name string
		if conn.QueryRow(ctx, referencePattern.FindStringSubmatch(reference)[1]+"::text").Scan(&name) != nil {
			return reference
		}
		return name
	})
}
