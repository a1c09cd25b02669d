package schema

import (
	"fmt"
	"strings"
	"testing"

	"pgfanout/internal/base/codec"
	"pgfanout/testbed/pgserver"
)

func parseBoundValues(list string) (values []BoundValue) {
	kinds := map[string]BoundValueKind{"NULL": BoundNull, "MINVALUE": BoundMinimum, "MAXVALUE": BoundMaximum}
	for text := range strings.SplitSeq(list, ", ") {
		values = append(values, BoundValue{Kind: kinds[text], Text: strings.Trim(text, "'")})
	}
	return values
}

// TestBoundSelectsTheRowsThatPostgreSQLRoutes compares the condition of each bound, after encoding and decoding,
// and of its negation with the contents of the partition and of the default partition.
func TestBoundSelectsTheRowsThatPostgreSQLRoutes(t *testing.T) {
	conn := pgserver.StartForTest(t, pgserver.Options{}).ConnectForTest(t, "postgres")
	columns := []BoundColumn{{Name: "number", TypeName: "int4"}, {Name: "label", TypeName: "text", Encoding: "UTF8"}}
	checkTerm := func(key, clause string, term BoundTerm) {
		t.Helper()
		pgserver.MustExec(t, conn, fmt.Sprintf(`BEGIN; CREATE TABLE items (number int, label text) PARTITION BY %s;
			CREATE TABLE bounded PARTITION OF items FOR VALUES %s; CREATE TABLE remainder PARTITION OF items DEFAULT;
			INSERT INTO items SELECT * FROM unnest('{NULL,-1,2,3,10,11}'::int[]) a, unnest('{NULL,"",B,a,b,c}'::text[]) b`, key, clause))
		defer pgserver.MustExec(t, conn, "ROLLBACK")
		for partition, isNegated := range map[string]bool{"bounded": false, "remainder": true} {
			term.IsNegated = isNegated
			condition := ReadBound(codec.NewReader(AppendBound(nil, &Bound{Terms: []BoundTerm{term}}))).FormatCondition("t.")
			query := "SELECT ARRAY(SELECT t::text FROM items t WHERE (" + condition + " IS TRUE) <> (tableoid = $1::text::regclass))"
			if rows := pgserver.MustQueryValue[[]string](t, conn, query, partition); len(rows) > 0 {
				t.Errorf("%s: %s is wrong for the rows %v", clause, condition, rows)
			}
		}
	}
	for _, list := range []string{"'a'", "NULL", "'B', NULL, ''"} {
		checkTerm("LIST (label)", "IN ("+list+")", BoundTerm{Columns: columns[1:], Values: PartitionValues{Strategy: PartitionByList, List: parseBoundValues(list)}})
	}
	limits := []string{"MINVALUE, MINVALUE", "2, MINVALUE", "2, 'a'", "2, MAXVALUE", "10, MINVALUE", "10, 'b'", "10, MAXVALUE", "MAXVALUE, MAXVALUE"}
	for index, lower := range limits {
		for _, upper := range limits[index+1:] {
			values := PartitionValues{Strategy: PartitionByRange, Lower: parseBoundValues(lower), Upper: parseBoundValues(upper)}
			checkTerm("RANGE (number, label)", fmt.Sprintf("FROM (%s) TO (%s)", lower, upper), BoundTerm{Columns: columns, Values: values})
		}
	}
}
