package verify

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"pgfanout/testbed/pgserver"
)

func TestSplitRecordReadsTheServersOutput(t *testing.T) {
	conn := pgserver.StartForTest(t, pgserver.Options{}).ConnectForTest(t, "postgres")
	for _, text := range []string{"", "plain", `"`, `""`, `\`, `\"`, `a"`, `,`, "(a b)", "é\n"} {
		fields := splitRecord(pgserver.MustQueryValue[string](t, conn, "SELECT ROW($1::text, NULL, $1::text)::text", text))
		if len(fields) != 3 || *fields[0] != text || fields[1] != nil || *fields[2] != text {
			t.Errorf("%q: actual fields %v", text, fields)
		}
	}
}

func FuzzSplitRecord(f *testing.F) {
	f.Add(`a"b\`, `(1,"x`)
	f.Fuzz(func(t *testing.T, text, arbitrary string) {
		splitRecord(arbitrary)
		literal := `("` + strings.NewReplacer(`"`, `""`, `\`, `\\`).Replace(text) + `")`
		if fields := splitRecord(literal); len(fields) != 1 || *fields[0] != text {
			t.Errorf("%s: expected the field %q", literal, text)
		}
	})
}

func TestKeyFileReturnsBoundedBatchesInOrder(t *testing.T) {
	file, err := newKeyFile()
	if err != nil {
		t.Fatal(err)
	}
	defer file.close()
	var expected, actual []string
	for index := range 2*maxBatchKeyCount + 1 {
		if expected = append(expected, strconv.Itoa(index)); file.add(expected[index]) != nil {
			t.Fatalf("cannot add key %d", index)
		}
	}
	batchCount := 0
	err = file.forEachBatch(func(keys []string) error {
		actual = append(actual, keys...)
		batchCount = batchCount + 1
		return nil
	})
	if err != nil || batchCount != 3 || !slices.Equal(actual, expected) {
		t.Errorf("expected %d keys in 3 batches, actual %d in %d, error %v", len(expected), len(actual), batchCount, err)
	}
}

func TestTransientRowsAreNotStable(t *testing.T) {
	newVersion := func(hash, xmin uint64) version { return version{content: content{1, hash}, xminSum: xmin} }
	var absent version
	for name, test := range map[string]struct {
		expected, actual [3]version // the first read, and two rounds
		isDifferent      bool
	}{
		"missing":                {[3]version{newVersion(1, 1), newVersion(1, 1), newVersion(1, 1)}, [3]version{}, true},
		"extra":                  {[3]version{}, [3]version{absent, newVersion(1, 7), newVersion(1, 7)}, true},
		"inserted and deleted":   {[3]version{}, [3]version{absent, newVersion(1, 7), newVersion(1, 8)}, false},
		"updated back and forth": {[3]version{newVersion(1, 1), newVersion(1, 3), newVersion(1, 5)}, [3]version{absent, newVersion(2, 7), newVersion(2, 8)}, false},
	} {
		row := &candidate{expected: test.expected[0]}
		isEqual := row.recordRound(test.expected[1], test.actual[1]) || row.recordRound(test.expected[2], test.actual[2])
		if isEqual || (row.stableRoundCount >= requiredStableRoundCount) != test.isDifferent {
			t.Errorf("%s: actual isEqual %v, stableRoundCount %d", name, isEqual, row.stableRoundCount)
		}
	}
}
