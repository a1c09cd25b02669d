package compat_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// TestRandomSwaps writes a table during its copy, while a slow reader of the subscriber delays the swap.
func TestRandomSwaps(t *testing.T) {
	t.Parallel()
	pgserver.SkipIfShort(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runSwapCase(t, seed)
		})
	}
}

func runSwapCase(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	s, _ := createScenario(t, nil)
	s.runSteps("key max_copy_rate 2MiB", "both> CREATE TABLE other (id int); CREATE TABLE keyed (id int PRIMARY KEY, amount int); CREATE TABLE event (kind int, payload text)",
		"p> ALTER TABLE event REPLICA IDENTITY FULL; INSERT INTO keyed SELECT generate_series(0, 9), 0; CREATE PUBLICATION p FOR TABLE other",
		"p> INSERT INTO event SELECT g % 10, '' FROM generate_series(1, 300) g; INSERT INTO event SELECT -g, repeat('x', 900) FROM generate_series(1, 6000) g")
	if isFirstCopy := seed%2 == 0; !isFirstCopy {
		s.runSteps("start", "converge")
	}
	reader := s.top.Subscribers[0].ConnectForTest(t)
	pgserver.MustExec(t, reader, []string{"BEGIN; TABLE event", "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"}[random.IntN(2)])
	s.runSteps("p> ALTER PUBLICATION p ADD TABLE event, keyed", "start")
	killCount := int(seed / 2 * 2)
	attemptCount := strings.Count(s.top.Subscribers[0].Applier.ReadLog(), "copying tables")
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
		s.runSteps(fmt.Sprintf("p> UPDATE keyed SET amount = amount + 1 WHERE id = %d; "+[]string{
			"INSERT INTO event VALUES (%[1]d, '')", "DELETE FROM event WHERE ctid = (SELECT ctid FROM event WHERE kind = %[1]d LIMIT 1)",
			"UPDATE event SET kind = 9 - kind WHERE ctid = (SELECT ctid FROM event WHERE kind = %[1]d LIMIT 1)",
		}[random.IntN(3)], random.IntN(10)))
		if count := strings.Count(s.top.Subscribers[0].Applier.ReadLog(), "copying tables"); count > attemptCount && killCount > 0 {
			attemptCount, killCount = count, killCount-1
			s.runSteps(fmt.Sprintf("p> SELECT pg_sleep(%f)", random.Float64()/2), "kill applier", "start")
		}
		_, err := topology.QueryValue[int](ctx, s.top.Subscribers[0].GetDSN(), "SELECT 1 FROM event LIMIT 1")
		return err
	}))
	s.runSteps("converge")
}
