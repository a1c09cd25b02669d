package verify_test

import (
	"fmt"
	"testing"

	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/cli/verify"
	"pgfanout/internal/config"
	"pgfanout/testbed/topology"
)

// The backlog changes each key several times, in different sorted runs. The damaged rows are among its last keys.
func TestRepairBehindSpilledBacklog(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, topology.Options{
		Schema: `CREATE TABLE item (id int PRIMARY KEY, quantity int, document text); ALTER TABLE item ALTER document SET STORAGE EXTERNAL;
			CREATE TABLE event (kind numeric); ALTER TABLE event REPLICA IDENTITY FULL; CREATE TABLE label (name text PRIMARY KEY)`,
		PublisherSQL: `INSERT INTO item SELECT g, 0, repeat(md5(g::text), 100) FROM generate_series(1, 300) g; INSERT INTO event SELECT g % 50 FROM generate_series(1, 100) g;
			INSERT INTO label SELECT 'é "' || g FROM generate_series(1, 100) g; CREATE PUBLICATION items FOR ALL TABLES`,
		Subscriptions: []topology.Subscription{{Name: "copy", Publications: []string{"items"}}},
	})
	subscriber := top.Subscribers[0]
	topology.RequireNoError(t, top.StartDaemons(t.Context()))
	top.RequireConverged(t)
	subscriber.Applier.Kill()
	for _, sql := range []string{
		"UPDATE item SET quantity = 1", "INSERT INTO item SELECT generate_series(301, 600)", "DELETE FROM item WHERE id % 3 = 0", "UPDATE item SET id = -id WHERE id % 7 = 0",
		"DELETE FROM event WHERE kind >= 25", "INSERT INTO event SELECT g FROM generate_series(40, 60) g", "UPDATE label SET name = name || ','",
	} {
		top.Publisher.MustExec(t, sql)
	}
	subscriber.MustExec(t, `DELETE FROM item WHERE id = 298; INSERT INTO item VALUES (600), (601); UPDATE item SET document = 'edited' WHERE id = 299;
		DELETE FROM event WHERE kind = 49; DELETE FROM label WHERE name = 'é "99'`)

	cfg, err := config.Load(top.ConfigPath)
	topology.RequireNoError(t, err)
	options := verify.Options{Config: cfg}
	options.Subscription, err = cfg.GetSubscription("copy")
	topology.RequireNoError(t, err)
	options.Relays, err = relayset.New(cfg, relayset.Operator)
	topology.RequireNoError(t, err)
	defer options.Relays.Close()
	options.SetMaxBacklogSize(8 << 10)
	for _, expected := range []string{"[public.event 1 public.item 4 public.label 1]", "[public.event 0 public.item 0 public.label 0]"} {
		outcome, err := verify.Repair(t.Context(), options)
		topology.RequireNoError(t, err)
		counts := map[string]any{}
		for _, result := range outcome.Results {
			if counts[result.Table] = result.DifferenceCount; result.IsSkipped {
				t.Fatal(result.Format())
			}
		}
		if actual := fmt.Sprint([]any{"public.event", counts["public.event"], "public.item", counts["public.item"], "public.label", counts["public.label"]}); actual != expected {
			t.Fatalf("repaired rows: expected %s, actual %s", expected, actual)
		}
	}
	topology.RequireNoError(t, subscriber.Applier.Start())
	top.RequireConverged(t)
}
