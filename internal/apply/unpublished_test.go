package apply_test

import (
	"strings"
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// Each case publishes a table after a transaction has written to it. A step that starts with "a> " runs on that
// transaction's connection. LARGE exceeds what a relay retains, and SMALL only what a Prepare entry has inline.
func TestTableIsPublishedAfterItsRowsWereWritten(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{
		"backlog":        "stop appliers|a> BEGIN; INSERT INTO item VALUES (1); LARGE; PREPARE|PUBLISH|COMMIT PREPARED 'a'",
		"before PREPARE": "a> BEGIN; LARGE|PUBLISH WHERE (id % 2 = 0)|converge|a> SMALL; PREPARE|kill relay|converge|COMMIT PREPARED 'a'",
		"own rollback":   "stop appliers|a> BEGIN; PUBLISH; SMALL; PREPARE|ROLLBACK PREPARED 'a'|restart relay",
		"insert only":    "a> BEGIN; ALTER PUBLICATION inserts ADD TABLE late; LARGE; COMMIT",
		"attach":         "a> BEGIN; LARGE; ALTER TABLE root ATTACH PARTITION late DEFAULT; PREPARE|restart relay|COMMIT PREPARED 'a'",
		"swap":           "PUBLISH; SMALL|converge|a> BEGIN; DROP TABLE late; CREATE TABLE late (id int PRIMARY KEY, body text); LARGE; PUBLISH; PREPARE|restart relay|COMMIT PREPARED 'a'",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			top := topology.StartForTest(t, topology.Options{
				Schema: `CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE late (id int PRIMARY KEY, body text);
					CREATE TABLE root (id int PRIMARY KEY, body text) PARTITION BY RANGE (id)`,
				PublisherSQL: "CREATE PUBLICATION items FOR TABLE item, root; CREATE PUBLICATION inserts WITH (publish = 'insert')",
				Subscriptions: []topology.Subscription{
					{Name: "prepared", Publications: []string{"items", "inserts"}},
					{Name: "committed", Publications: []string{"items", "inserts"}, Keys: topology.Keys{"two_phase": false}},
				},
			})
			conn := top.Publisher.ConnectForTest(t)
			for step := range strings.SplitSeq(strings.NewReplacer(
				"LARGE", "INSERT INTO late SELECT n, repeat('x', 100000) FROM generate_series(1, 200) n",
				"SMALL", "INSERT INTO late SELECT generate_series(-1000, -1)",
				"PUBLISH", "ALTER PUBLICATION items ADD TABLE late", "; PREPARE", "; PREPARE TRANSACTION 'a'",
			).Replace(script), "|") {
				switch sql, isInTransaction := strings.CutPrefix(step, "a> "); {
				case isInTransaction:
					pgserver.MustExec(t, conn, sql)
				case step == "converge":
					top.RequireConverged(t)
				case step == "stop appliers":
					for _, subscriber := range top.Subscribers {
						subscriber.Applier.Kill()
					}
				case step == "kill relay", step == "restart relay":
					topology.RequireNoError(t, top.WaitUntilDecoded(t.Context()))
					if step == "restart relay" {
						topology.RequireNoError(t, top.Relays[0].Stop(t.Context()))
					}
					top.Relays[0].Kill()
					topology.RequireNoError(t, top.Relays[0].Start())
				default:
					top.Publisher.MustExec(t, sql)
				}
			}
			for _, subscriber := range top.Subscribers {
				if !subscriber.Applier.IsRunning() {
					topology.RequireNoError(t, subscriber.Applier.Start())
				}
			}
			top.RequireConverged(t)
		})
	}
}
