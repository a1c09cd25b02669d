package workload

import (
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
)

const twoPhaseScript = `\set first random(1, 10)
\set second random(-5, 5)
BEGIN;
UPDATE item SET value = :second::int
WHERE id = :first;
PREPARE TRANSACTION 'item_:first';
\if :second > 0
`

func TestParseScript(t *testing.T) {
	script, err := parseScript(twoPhaseScript)
	if err != nil {
		t.Fatal(err)
	}
	expected := []Statement{{SQL: "UPDATE item SET value = $1::int\nWHERE id = $2", VariableIndexes: []int{1, 0}}}
	if !script.IsTwoPhase || !reflect.DeepEqual(script.Statements, expected) {
		t.Errorf("expected a two-phase script with %+v, actual %+v", expected, script)
	}
	for _, text := range []string{"", "\\sleep 1\nSELECT 1;", "\\set id random(2, 1)\nSELECT 1;", "\\set id random_zipfian(1, 9, 0.5)\nSELECT 1;"} {
		if _, err := parseScript(text); err == nil {
			t.Errorf("%q: expected an error", text)
		}
	}
}

func TestDistributionsHaveTheirShareOfTheLowestValue(t *testing.T) {
	for _, testCase := range []struct {
		function, parameter string
		expected            float64
	}{
		{"random", "", 0.25},
		{"random_exponential", "4", (1 - math.Exp(-1)) / (1 - math.Exp(-4))},
		{"random_zipfian", "2", 1 / (1 + 1.0/4 + 1.0/9 + 1.0/16)},
	} {
		draw, err := parseDistribution(testCase.function, "11", "14", testCase.parameter)
		if err != nil {
			t.Fatal(err)
		}
		const drawCount = 100_000
		random := rand.New(rand.NewPCG(1, 2))
		shares := map[int64]float64{}
		for range drawCount {
			shares[draw(random)] += 1.0 / drawCount
		}
		if len(shares) != 4 || math.Abs(shares[11]-testCase.expected) > 0.01 {
			t.Errorf("%s: expected 4 values and a share of %.3f for 11, actual %v", testCase.function, testCase.expected, shares)
		}
	}
}

func FuzzParseScript(f *testing.F) {
	f.Add(twoPhaseScript)
	f.Fuzz(func(t *testing.T, text string) {
		script, err := parseScript(text)
		if err != nil {
			return
		}
		for _, statement := range script.Statements {
			for _, index := range statement.VariableIndexes {
				if index >= len(script.Variables) {
					t.Fatalf("variable index %d of %d", index, len(script.Variables))
				}
			}
		}
	})
}
