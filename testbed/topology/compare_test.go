package topology

import (
	"errors"
	"strings"
	"testing"

	"pgfanout/testbed/pgserver"
)

func TestCompareSliceReportsEachKindOfDifference(t *testing.T) {
	const schema = `CREATE TABLE "Item" (region int, value text, secret text) PARTITION BY LIST (region);
		CREATE TABLE item_default PARTITION OF "Item" DEFAULT;`
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		server := pgserver.StartForTest(t, pgserver.Options{Version: version})
		publisher, err := CreateDatabase(t.Context(), server, "publisher", schema+`
			INSERT INTO "Item" VALUES (1, 'a', 'x'), (2, NULL, 'x'), (3, 'c', 'x');
			CREATE PUBLICATION one FOR TABLE "Item" (region, value) WHERE (region = 1) WITH (publish_via_partition_root = true);
			CREATE PUBLICATION two FOR TABLE "Item" (region, value) WHERE (region = 2) WITH (publish_via_partition_root = true)`)
		RequireNoError(t, err)
		subscriber, err := CreateDatabase(t.Context(), server, "subscriber", schema)
		RequireNoError(t, err)
		for rows, expected := range map[string]string{
			"(1, 'a'), (2, NULL)":           "",
			"(1, 'a')":                      "(2,): 1 missing",
			"(1, 'a'), (2, '')":             `(2,""): 1 unexpected`,
			"(1, 'a'), (1, 'a'), (2, NULL)": "(1,a): 1 unexpected",
			"(1, 'a'), (2, NULL), (3, 'c')": "(3,c): 1 unexpected",
		} {
			subscriber.MustExec(t, `DELETE FROM "Item"; INSERT INTO "Item" VALUES `+rows)
			err := CompareSlice(t.Context(), publisher.GetDSN(), subscriber.GetDSN(), []string{"one", "two"})
			if expected == "" {
				RequireNoError(t, err)
			} else if !errors.Is(err, ErrDifferent) || !strings.Contains(err.Error(), expected) {
				t.Errorf("rows %s: expected a difference with %q, actual %v", rows, expected, err)
			}
		}
	})
}
