package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pgfanout/internal/apply/target"
)

func TestOnlyIndependentRowsAreSortedByKey(t *testing.T) {
	for _, v := range loadVariants(t) {
		var planner Planner
		var expected, actual []string
		batch := NewBatch(1, false, 0)
		for _, number := range rand.New(rand.NewPCG(1, 2)).Perm(3 * minSortedCount) {
			id := fmt.Sprintf("id%03d", number)
			expected = append(expected, id)
			if err := planner.Add(batch, v.table, target.Operation{Kind: target.Insert, New: row{id, id, "0"}.encode()}); err != nil {
				t.Fatal(err)
			}
		}
		for _, statement := range batch.GetStatements(nil) {
			for _, operation := range statement.Operations {
				actual = append(actual, decodeRow(t, operation.New)[idColumn])
			}
		}
		if v.name == "key" || v.name == "checked_body" {
			slices.Sort(expected)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("order of the rows of %s: expected %v, actual %v", v.name, expected, actual)
		}
	}
}
