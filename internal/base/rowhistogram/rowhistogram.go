// Package rowhistogram counts the rows of a table by a hash of their values, which is the same on all servers.
package rowhistogram

import (
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

const bucketCount = 1 << 16

// Histogram has the row count of each hash bucket that is not empty.
type Histogram map[int]int64

// BuildQuery returns the query for Collect. source is the part of a SELECT after FROM.
func BuildQuery(columnNames []string, source string) string {
	hashes := []string{"0::pg_catalog.int8"}
	for index, name := range columnNames {
		hashes = append(hashes, fmt.Sprintf(`coalesce(pg_catalog.hashtextextended(%s::pg_catalog.text COLLATE pg_catalog."C", %d), 0)`, pg.QuoteIdentifier(name), index))
	}
	return fmt.Sprintf("SELECT (%s) OPERATOR(pg_catalog.&) %d, pg_catalog.count(*) FROM %s GROUP BY 1", strings.Join(hashes, " OPERATOR(pg_catalog.#) "), bucketCount-1, source)
}

// Collect reads and closes the result of BuildQuery.
func Collect(rows pgx.Rows) (Histogram, error) {
	histogram := Histogram{}
	var bucket int
	var rowCount int64
	_, err := pgx.ForEachRow(rows, []any{&bucket, &rowCount}, func() error {
		histogram[bucket] = rowCount
		return nil
	})
	return histogram, err
}

// IsBelow reports whether some bucket has fewer rows than in both first and second.
func (h Histogram) IsBelow(first, second Histogram) bool {
	for bucket, rowCount := range first {
		if h[bucket] < min(rowCount, second[bucket]) {
			return true
		}
	}
	return false
}
