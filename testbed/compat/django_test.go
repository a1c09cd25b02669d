//go:build django

package compat_test

import (
	"cmp"
	"os"
	"os/exec"
	"testing"

	"pgfanout/testbed/topology"
)

// TestDjangoMigrations needs Django and psycopg2 in the interpreter that PYTHON names.
func TestDjangoMigrations(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, topology.Options{
		Schema: "CREATE TABLE receipt (id bigint PRIMARY KEY)",
		PublisherSQL: `CREATE PUBLICATION everything FOR ALL TABLES; CREATE PUBLICATION filtered FOR TABLE receipt WHERE (id % 2 = 0);
			CREATE PUBLICATION listed FOR TABLE receipt`,
		Subscriptions: []topology.Subscription{
			{Name: "stopped", Publications: []string{"everything"}},
			{Name: "additive", Publications: []string{"everything"}},
			{Name: "all", Publications: []string{"everything"}, Keys: topology.Keys{"schema_changes": "all"}},
			{Name: "filtered", Publications: []string{"filtered"}},
			{Name: "listed", Publications: []string{"listed"}},
		},
	})
	runMigrations := func(first, last string) {
		command := exec.CommandContext(t.Context(), cmp.Or(os.Getenv("PYTHON"), "python3"), "testdata/django/migrate.py", top.Publisher.GetDSN(), first, last)
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("migrations %s to %s: %v\n%s", first, last, err, output)
		}
	}
	runMigrations("0", "1")
	top.Publisher.MustExec(t, "ALTER PUBLICATION filtered ADD TABLE shop_order WHERE (id % 2 = 0); ALTER PUBLICATION listed ADD TABLE shop_order (id, amount)")
	top.RequireConverged(t)
	migrateUnderLoad(t, top, migrationLoad{
		transactionFormat: "INSERT INTO shop_order VALUES (%d, 1, 2, 'note'); INSERT INTO receipt VALUES (%[1]d)",
		differenceSQL:     "SELECT (SELECT count(*) FROM shop_order) - (SELECT count(*) FROM receipt)",
	}, func(func()) { runMigrations("1", "100") })
	if count := top.Subscribers[0].MustQueryText(t, "SELECT count(*) FROM django_migrations"); count != "33" {
		t.Fatalf("replicated migration records: expected 33, actual %s", count)
	}
}
