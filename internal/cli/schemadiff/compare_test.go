package schemadiff

import (
	"testing"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/config"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestStatementsGiveTheSubscriberThePublishersBehavior(t *testing.T) {
	ctx := t.Context()
	server := pgserver.StartForTest(t, pgserver.Options{})
	topology.RequireNoError(t, server.CreateDatabase(ctx, "subscriber"))
	pgserver.MustExec(t, server.ConnectForTest(t, "postgres"), `CREATE TABLE customer (id serial PRIMARY KEY, name text NOT NULL UNIQUE);
		CREATE TABLE invoice (customer_id int REFERENCES customer, amount int DEFAULT 7 CHECK (amount > 0), secret text NOT NULL);
		CREATE PUBLICATION slice FOR TABLE customer, invoice (customer_id, amount)`)
	client := server.ConnectForTest(t, "subscriber")
	pgserver.MustExec(t, client, "CREATE TABLE customer (id int, name text); CREATE TABLE invoice (customer_id int, amount int, note text)")
	publisher, err := published.OpenPublisher(ctx, &config.Config{Publisher: config.Publisher{DSN: server.GetDSN("postgres")}})
	topology.RequireNoError(t, err)
	defer publisher.Close(ctx)
	subscription := &config.Subscription{DSN: server.GetDSN("subscriber"), Publications: []string{"slice"}}
	subscriber, err := publisher.ConnectSubscriber(ctx, subscription)
	topology.RequireNoError(t, err)
	defer sqlconn.Close(subscriber)

	for _, expected := range []bool{true, false} {
		result, err := Compare(ctx, publisher, subscriber, subscription)
		topology.RequireNoError(t, err)
		if actual := len(result.Differences) > 0; actual != expected {
			t.Fatalf("expected differences: %t, actual %+v", expected, result.Differences)
		}
		for _, difference := range result.Differences {
			pgserver.MustExec(t, client, difference.SQL)
		}
	}
	pgserver.MustExec(t, client, "INSERT INTO customer (name) VALUES ('a')")
	if amount := pgserver.MustQueryValue[int](t, client, "INSERT INTO invoice (customer_id, note) VALUES (1, '') RETURNING amount"); amount != 7 {
		t.Errorf("amount: expected the default 7, actual %d", amount)
	}
	for sql, expected := range map[string]string{
		"INSERT INTO customer (name) VALUES (NULL)": "23502",
		"INSERT INTO invoice VALUES (100, 1)":       "23503",
		"INSERT INTO customer (name) VALUES ('a')":  "23505",
		"INSERT INTO invoice VALUES (1, 0)":         "23514",
	} {
		if _, err := client.Exec(ctx, sql); sqlconn.GetErrorCode(err) != expected {
			t.Errorf("%s: expected SQLSTATE %s, actual %v", sql, expected, err)
		}
	}
}
