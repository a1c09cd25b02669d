package copier_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/jackc/pgx/v5"

	"pgfanout/testbed/topology"
)

// A row that commits during a merge is either saved or left in the table. The publisher's concurrent updates are not saved.
func TestCopiesLoseNoRowOfConcurrentWriter(t *testing.T) {
	for name, schema := range map[string]string{
		"key":          "CREATE TABLE item (id int PRIMARY KEY, quantity int)",
		"unique index": "CREATE TABLE item (id int PRIMARY KEY, quantity int, UNIQUE (quantity))",
	} {
		t.Run(name, func(t *testing.T) {
			top, subscriber := createTopology(t, topology.Options{
				Schema:       schema,
				PublisherSQL: "INSERT INTO item SELECT g, g FROM generate_series(1, 20000) g; CREATE PUBLICATION items FOR TABLE item WHERE (id > 5)",
			}, topology.Subscription{})
			startAndConverge(t, top)
			subscriber.MustExec(t, "CREATE TABLE inserted (id serial)")
			stopInserts := repeatUntilStopped(t, subscriber.Database, func(conn *pgx.Conn) error {
				_, err := conn.Exec(t.Context(), "WITH added AS (INSERT INTO inserted DEFAULT VALUES RETURNING id) INSERT INTO item SELECT -id, -id FROM added, pg_sleep(0.001)")
				return err
			})
			stopUpdates := repeatUntilStopped(t, top.Publisher, func(conn *pgx.Conn) error {
				_, err := conn.Exec(t.Context(), "UPDATE item SET quantity = quantity + 20000 FROM pg_sleep(0.001) WHERE id = $1", 10+rand.IntN(10000))
				return err
			})
			filter := "id > 5"
			for id := 1; id <= 5; id++ {
				filter += fmt.Sprint(" OR id = ", id)
				top.Publisher.MustExec(t, "ALTER PUBLICATION items SET TABLE item WHERE ("+filter+")")
				waitForRow(t, subscriber.Database, fmt.Sprint("item WHERE id = ", id))
			}
			stopInserts()
			stopUpdates()
			requireText(t, subscriber.Database, `WITH saved AS (SELECT saved.id FROM pgfanout.saved_rows, pgfanout.parse_saved_row(column_names, row_text, NULL::item) saved)
				SELECT (EXISTS (TABLE saved), ARRAY(TABLE saved UNION ALL SELECT id FROM item WHERE id < 0 ORDER BY 1) = ARRAY(SELECT -id FROM inserted ORDER BY 1))::text`, "(t,t)")
		})
	}
}
