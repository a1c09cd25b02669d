package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgfanout/internal/apply/target"
)

// listExecutedIDs plans each element of transactions into one batch, and returns the rows' IDs in execution order.
func listExecutedIDs(t *testing.T, table *target.Table, transactions ...[]target.Operation) (ids []string) {
	var planner Planner
	batch := NewBatch(1, false, 0)
	for _, operations := range transactions {
		for _, operation := range operations {
			if err := planner.Add(batch, table, operation); err != nil {
				t.Fatal(err)
			}
		}
		planner.FinishTransaction(batch)
	}
	for _, statement := range batch.GetStatements(nil) {
		for _, operation := range statement.Operations {
			ids = append(ids, decodeRow(t, operation.GetIdentity())[idColumn])
		}
	}
	return ids
}

func TestOnlyIndependentRowsAreSortedByKey(t *testing.T) {
	for _, v := range loadVariants(t) {
		for kind, sortedNames := range map[target.OperationKind][]string{
			target.Insert: {"key", "checked_body", "unique_code", "full_identity"},
			target.Update: {"key", "checked_body"},
		} {
			var expected []string
			var operations []target.Operation
			for _, number := range rand.New(rand.NewPCG(1, 2)).Perm(3 * minSortedCount) {
				id := fmt.Sprintf("id%03d", number)
				expected = append(expected, id)
				operations = append(operations, target.Operation{Kind: kind, New: row{id, id, "0"}.encode()})
			}
			if slices.Contains(sortedNames, v.name) {
				slices.Sort(expected)
			}
			if actual := listExecutedIDs(t, v.table, operations); !slices.Equal(actual, expected) {
				t.Errorf("order of the operations of kind %d on %s: expected %v, actual %v", kind, v.name, expected, actual)
			}
		}
	}
}

func TestInsertFollowsOnlyProbableReleases(t *testing.T) {
	table := loadVariants(t)[2].table
	update := target.Operation{Kind: target.Update, New: row{"1", "a", "0"}.encode()}
	deletion := target.Operation{Kind: target.Delete, Old: row{"1"}.encode()}
	insert := target.Operation{Kind: target.Insert, New: row{"2", "b", "0"}.encode()}
	for index, test := range []struct {
		transactions [][]target.Operation
		expected     string
	}{
		{[][]target.Operation{{update}, {insert}}, "21"},
		{[][]target.Operation{{update, insert}}, "12"},
		{[][]target.Operation{{deletion}, {insert}}, "12"},
		{[][]target.Operation{{insert}, {deletion}}, "21"},
	} {
		if actual := strings.Join(listExecutedIDs(t, table, test.transactions...), ""); actual != test.expected {
			t.Errorf("order of the rows in case %d: expected %s, actual %s", index, test.expected, actual)
		}
	}
}
