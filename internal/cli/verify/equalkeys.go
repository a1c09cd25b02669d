package verify

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// Rows are compared by the text of their keys, but equal keys can have different texts, such as 1.0 and 1.00.
// Such a row is updated instead of replaced, so that it keeps its subscriber-only columns.

// pairEqualKeys sets r.expectedKeys.
func (r *tableRepair) pairEqualKeys(ctx context.Context, surplus, missing []mismatch) error {
	s := &r.subscriberSide
	if !s.hasKey() || len(surplus) == 0 || len(missing) == 0 {
		return nil
	}
	var fields [][]*string
	byKey := map[string]mismatch{}
	for _, found := range slices.Concat(surplus, missing) {
		fields = append(fields, splitRecord(found.key))
		byKey[found.key] = found
	}
	// GROUP BY finds the equality of any type without a search_path, and the table contributes its collations.
	query := fmt.Sprintf("SELECT (array_agg(%s))[1], (array_agg(%[1]s))[2] FROM (SELECT %s FROM %s AND false UNION ALL %s) keys GROUP BY %[2]s HAVING count(*) = 2",
		s.buildKey(), s.formatKeyNames(), s.source, buildValueList(s.listKeyColumns(), fields))
	return s.runQuery(ctx, query, func(keys [][]byte) error {
		for index, key := range keys {
			actual := byKey[string(key)]
			expected := byKey[string(keys[1-index])]
			if actual.actualCount == 1 && expected.actualCount < expected.expectedCount && (!expected.isOmitted() || expected.restoration.update != nil) {
				r.expectedKeys[actual.key] = expected.key
			}
		}
		return nil
	})
}

// buildKeyUpdate returns the statement that gives a row the text of its expected key.
func (r *tableRepair) buildKeyUpdate(actualKey string, location rowLocation) (sql string, arguments []any) {
	arguments = []any{location.tableOID, location.ctid}
	actualFields := splitRecord(actualKey)
	var assignments []string
	for keyIndex, field := range splitRecord(r.expectedKeys[actualKey]) {
		if index := r.subscriberSide.keyIndexes[keyIndex]; !reflect.DeepEqual(field, actualFields[keyIndex]) {
			arguments = append(arguments, field)
			assignments = append(assignments, r.columnNames[index]+" = "+r.buildParameter(len(arguments), index))
		}
	}
	return "UPDATE " + r.subscriberTable + " SET " + strings.Join(assignments, ", ") + locationCondition, arguments
}

// separatePairedRows divides the missing rows into those that a surplus row becomes, and the others.
func (r *tableRepair) separatePairedRows(missing []mismatch) (paired, unpaired []mismatch) {
	isPaired := map[string]bool{}
	for _, key := range r.expectedKeys {
		isPaired[key] = true
	}
	for _, found := range missing {
		if isPaired[found.key] {
			paired = append(paired, found)
		} else {
			unpaired = append(unpaired, found)
		}
	}
	return paired, unpaired
}
