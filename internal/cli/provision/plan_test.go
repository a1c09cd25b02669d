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
