package nodetree_test

import (
	"testing"

	"pgfanout/internal/publication/nodetree"
	"pgfanout/testbed/pgserver"
)

// The server evaluates each pair of conditions on a grid of rows. A proof must never contradict it.
func TestImpliesAgreesWithServer(t *testing.T) {
	provable := [][2]string{
		{"a = 1", "a IN (2, 1)"}, {"a IN (2, 1)", "a = 1 OR a = 3 OR a = 2"}, {"a < -1", "a < 2"}, {"b >= 2", "b >= -2"},
		{"a > 1 AND t = 'x'", "t IN ('x', 'y') AND a > 0"}, {"d <= '1999-12-30'", "d <= '2000-01-02'"},
	}
	conditions := []string{"a NOT IN (1, 2)", "a <> 1", "NOT (a < 2)", "NOT (a < -1)", "b < 3", "2 < a", "1 < a", "a < NULL", "a = ANY (ARRAY[]::int[])"}
	for _, pair := range provable {
		conditions = append(conditions, pair[:]...)
	}
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		conn := pgserver.StartForTest(t, pgserver.Options{Version: version}).ConnectForTest(t, "postgres")
		pgserver.MustExec(t, conn, `CREATE PUBLICATION p; CREATE TABLE item AS SELECT nullif(a, 4) a, b::bigint, t, '2000-01-01'::date + b AS d
			FROM generate_series(-4, 4) a, generate_series(-4, 4) b, unnest('{x,y,z}'::text[]) t`)
		trees := map[string]*nodetree.Node{}
		for _, condition := range conditions {
			pgserver.MustExec(t, conn, "ALTER PUBLICATION p SET TABLE item WHERE ("+condition+")")
			tree, err := nodetree.Parse(pgserver.MustQueryValue[string](t, conn, "SELECT prqual::text FROM pg_publication_rel"))
			if err != nil {
				t.Fatal(err)
			}
			trees[condition] = tree
		}
		for _, inner := range conditions {
			for _, outer := range conditions {
				sql := "SELECT EXISTS (SELECT FROM item WHERE (" + inner + ") AND (" + outer + ") IS NOT TRUE)"
				if nodetree.Implies(trees[inner], trees[outer]) && pgserver.MustQueryValue[bool](t, conn, sql) {
					t.Errorf("%s does not imply %s, but a proof was found", inner, outer)
				}
			}
		}
		for _, pair := range provable {
			if !nodetree.Implies(trees[pair[0]], trees[pair[1]]) {
				t.Errorf("expected a proof that %s implies %s", pair[0], pair[1])
			}
		}
	})
}
