package published

import (
	"fmt"
	"strings"
	"testing"

	"pgfanout/internal/config"
	"pgfanout/internal/format/schema"
	"pgfanout/testbed/pgserver"
)

func TestMatchTablesAcceptsOnlyAnUnambiguousName(t *testing.T) {
	candidates := []schema.TableName{{Namespace: "a", Name: "b.c"}, {Namespace: "a.b", Name: "c"}, {Namespace: "a", Name: "Item"}, {Namespace: "b", Name: "Item"}}
	for typed, expected := range map[string]string{
		"c": "[a.b.c]", "b.Item": "[b.Item]", `"a"."b.c"`: "[a.b.c]", "a.b.c": "ambiguous", "Item": "ambiguous", "a.item": "not in the subscription",
	} {
		if actual := fmt.Sprint(matchTables(candidates, []string{typed})); !strings.Contains(actual, expected) {
			t.Errorf("%s: expected %s, actual %s", typed, expected, actual)
		}
	}
}

func TestReadKeysReturnsOnlyPublishedKeyColumns(t *testing.T) {
	server := pgserver.StartForTest(t, pgserver.Options{})
	pgserver.MustExec(t, server.ConnectForTest(t, "postgres"), `CREATE TABLE item (id int PRIMARY KEY, a int NOT NULL, b int NOT NULL);
		CREATE UNIQUE INDEX identity ON item (b, a) INCLUDE (id); ALTER TABLE item REPLICA IDENTITY USING INDEX identity;
		CREATE PUBLICATION whole FOR TABLE item; CREATE PUBLICATION part FOR TABLE item (a, b)`)
	publisher, err := OpenPublisher(t.Context(), &config.Config{Publisher: config.Publisher{DSN: server.GetDSN("postgres")}})
	if err != nil {
		t.Fatal(err)
	}
	defer publisher.Close(t.Context())
	for name, expected := range map[string]string{"whole": "[b a][id]", "part": "[b a]"} {
		targets, err := publisher.ResolveTargets(&config.Subscription{Publications: []string{name}})
		if err != nil {
			t.Fatal(err)
		}
		keys, err := publisher.ReadKeys(t.Context(), targets[0].Table)
		var actual strings.Builder
		for _, key := range keys {
			fmt.Fprint(&actual, key)
		}
		if err != nil || actual.String() != expected {
			t.Errorf("%s: expected %s, actual %s, error %v", name, expected, &actual, err)
		}
	}
}
