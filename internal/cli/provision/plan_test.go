package provision

import (
	"fmt"
	"testing"

	"pgfanout/internal/cli/published"
	"pgfanout/internal/config"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestPlanCreatesOnlyMissingTablesAfterTheirDependencies(t *testing.T) {
	ctx := t.Context()
	server := pgserver.StartForTest(t, pgserver.Options{})
	topology.RequireNoError(t, server.CreateDatabase(ctx, "subscriber"))
	pgserver.MustExec(t, server.ConnectForTest(t, "postgres"), `CREATE EXTENSION citext; CREATE TABLE existing (id int);
		CREATE TABLE container (id int PRIMARY KEY, secret text); CREATE TABLE element (label citext); ALTER TABLE container ADD content element;
		CREATE PUBLICATION slice FOR TABLE container (id, content), element, existing`)
	subscriber := server.ConnectForTest(t, "subscriber")
	pgserver.MustExec(t, subscriber, "CREATE TABLE existing (id bigint)")
	publisher, err := published.OpenPublisher(ctx, &config.Config{Publisher: config.Publisher{DSN: server.GetDSN("postgres")}})
	topology.RequireNoError(t, err)
	defer publisher.Close(ctx)
	targets, err := publisher.ResolveTargets(&config.Subscription{Publications: []string{"slice"}})
	topology.RequireNoError(t, err)

	for _, expected := range []string{"[public.element public.container]", "[]"} {
		plan, err := BuildPlan(ctx, publisher, subscriber, []string{"slice"}, targets)
		topology.RequireNoError(t, err)
		if actual := fmt.Sprint(plan.Tables); actual != expected {
			t.Fatalf("tables: expected %s, actual %s", expected, actual)
		}
		topology.RequireNoError(t, plan.Execute(ctx, subscriber))
	}
	const expected = `{"id":1,"content":{"label":"A"}}`
	actual := pgserver.MustQueryValue[string](t, subscriber, "INSERT INTO container VALUES (1, '(A)') ON CONFLICT (id) DO NOTHING RETURNING to_json(container)::text")
	if actual != expected {
		t.Errorf("row: expected %s, actual %s", expected, actual)
	}
}

func TestPlanCreatesParents(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	server := pgserver.StartForTest(t, pgserver.Options{})
	topology.RequireNoError(t, server.CreateDatabase(ctx, "subscriber"))
	pgserver.MustExec(t, server.ConnectForTest(t, "postgres"), `CREATE TABLE event (day int PRIMARY KEY) PARTITION BY RANGE (day);
		CREATE TABLE early PARTITION OF event FOR VALUES FROM (0) TO (10) PARTITION BY LIST (day); CREATE TABLE day_1 PARTITION OF early FOR VALUES IN (1);
		CREATE TABLE computed (day int) PARTITION BY LIST ((day % 2)); CREATE TABLE even PARTITION OF computed FOR VALUES IN (0);
		CREATE TABLE childless (day int) PARTITION BY HASH (day); CREATE TABLE base (day int); CREATE TABLE derived () INHERITS (base);
		CREATE PUBLICATION slice FOR ALL TABLES`)
	subscriber := server.ConnectForTest(t, "subscriber")
	publisher, err := published.OpenPublisher(ctx, &config.Config{Publisher: config.Publisher{DSN: server.GetDSN("postgres")}})
	topology.RequireNoError(t, err)
	defer publisher.Close(ctx)
	targets, err := publisher.ResolveTargets(&config.Subscription{Publications: []string{"slice"}})
	topology.RequireNoError(t, err)
	plan, err := BuildPlan(ctx, publisher, subscriber, []string{"slice"}, targets)
	topology.RequireNoError(t, err)
	topology.RequireNoError(t, plan.Execute(ctx, subscriber))

	pgserver.MustExec(t, subscriber, "INSERT INTO event VALUES (1) ON CONFLICT (day) DO NOTHING; INSERT INTO even VALUES (2); INSERT INTO derived VALUES (3)")
	const expected = "{1,2,3}"
	if actual := pgserver.MustQueryValue[string](t, subscriber, "SELECT ARRAY(TABLE day_1 UNION TABLE computed UNION TABLE childless UNION TABLE base ORDER BY 1)::text"); actual != expected {
		t.Errorf("days: expected %s, actual %s", expected, actual)
	}
}
