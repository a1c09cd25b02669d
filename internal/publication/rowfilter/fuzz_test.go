package rowfilter

import (
	"math/rand/v2"
	"testing"

	"pgfanout/testbed/pgserver"
)

// FuzzEvaluate requires that no tree and no tuple causes a panic, and that the shortcut for a single
// column agrees with the general evaluator.
func FuzzEvaluate(f *testing.F) {
	g := generator{rand.New(rand.NewPCG(1, 1))}
	server := pgserver.StartForTest(f, pgserver.Options{})
	table := newSampleTable(f, server, cDatabase, g)
	for range 200 {
		f.Add(table.readTree(g.generateExpression("bool", 3)), []byte(pick(g, table.tuples)))
	}
	if err := server.Stop(f.Context()); err != nil {
		f.Fatal(err)
	}
	f.Fuzz(func(t *testing.T, tree string, tuple []byte) {
		predicate, err := Compile([]string{tree}, &table.database, table.resolveColumn)
		if err != nil {
			return
		}
		actual, _ := predicate.Evaluate(tuple)
		predicate.test = columnTest{}
		if expected, err := predicate.Evaluate(tuple); err == nil && actual != expected {
			t.Errorf("expected %t, actual %t", expected, actual)
		}
	})
}
