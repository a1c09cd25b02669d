package upgradetest

import (
	"strings"
	"testing"

	"pgfanout/testbed/topology"
)

func TestRewriteAcrossUpgradeKeepsLocalValues(t *testing.T) {
	t.Parallel()
	c := startCluster(t, buildPreviousRelease(t, "eb54f0b"))
	c.subscriber.MustExec(t, "ALTER TABLE orders ADD shelf text; UPDATE orders SET shelf = 'local'")
	conn := c.Publisher.ConnectForTest(t)
	_, err := conn.Exec(t.Context(), "BEGIN; ALTER TABLE orders ADD weight float8 DEFAULT random()")
	topology.RequireNoError(t, err)
	topology.RequireNoError(t, c.WaitUntilDecoded(t.Context()))
	c.upgradeDaemons(t)
	_, err = conn.Exec(t.Context(), "COMMIT")
	topology.RequireNoError(t, err)
	c.requireHealthy(t)
	c.MustRunCommand(t, "wait", "--timeout", "1m")
	if actual := c.subscriber.MustQueryText(t, "SELECT count(shelf) FROM orders WHERE weight IS NOT NULL"); actual != "1" {
		t.Errorf("rows with a subscriber-only value: expected 1, actual %s", actual)
	}
}

// convertKeySQL gives the same rows, and no conversion of position, as "USING 4 - id, ALTER position TYPE int USING 40 - position"
// does if 0.4.0 decodes it from a publisher with attribute versions. That statement exchanges two rows.
const convertKeySQL = "ALTER TABLE seat ALTER id TYPE int USING id + 0"

func TestRewriteOfEarlierReleaseCountsAsConversion(t *testing.T) {
	t.Parallel()
	currentBinary, err := topology.GetBinary("pgfanout")
	topology.RequireNoError(t, err)
	const setNotesSQL = "UPDATE seat SET note = 'former id ' || id"
	for name, test := range map[string]struct {
		subscriberSQL, beforeUpgradeSQL, afterUpgradeSQL string
		shouldStop                                       bool
	}{
		"backlog":          {setNotesSQL, convertKeySQL, "SELECT", true},
		"open transaction": {setNotesSQL, "BEGIN; " + convertKeySQL, "COMMIT", true},
		"present release":  {setNotesSQL, "SELECT", convertKeySQL, false},
		"null values":      {"SELECT", convertKeySQL, "SELECT", false},
		"no local column":  {"ALTER TABLE seat DROP note", convertKeySQL, "SELECT", false},
		"kept index":       {setNotesSQL, "ALTER TABLE seat ALTER position TYPE int USING 40 - position", "SELECT", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			top := topology.StartForTest(t, topology.Options{
				Binary:        buildPreviousRelease(t, "10f5c061"),
				RelayCount:    2,
				Schema:        "CREATE TABLE seat (id int PRIMARY KEY, position int)",
				PublisherSQL:  "INSERT INTO seat VALUES (1, 10), (2, 20), (3, 30); CREATE PUBLICATION slice FOR TABLE seat",
				Subscriptions: []topology.Subscription{{Name: "warehouse", Publications: []string{"slice"}}},
			})
			c := &cluster{Topology: top, subscriber: top.Subscribers[0], currentBinary: currentBinary}
			c.RequireConverged(t)
			c.subscriber.MustExec(t, "ALTER TABLE seat ADD note text; "+test.subscriberSQL)
			topology.RequireNoError(t, c.subscriber.Applier.Stop(t.Context()))
			conn := c.Publisher.ConnectForTest(t)
			_, err := conn.Exec(t.Context(), test.beforeUpgradeSQL)
			topology.RequireNoError(t, err)
			c.waitUntilWALReleased(t)
			c.upgradeDaemons(t)
			_, err = conn.Exec(t.Context(), test.afterUpgradeSQL)
			topology.RequireNoError(t, err)
			if test.shouldStop {
				c.RequireState(t, "warehouse", "blocked")
				if result, _ := c.RunCommand(t.Context(), "status"); !strings.Contains(result.Stdout, "may have exchanged the keys") {
					t.Errorf("status: expected the stop for ambiguous rows, actual %+v", result)
				}
				return
			}
			c.MustRunCommand(t, "wait", "--timeout", "1m")
			if test.subscriberSQL != setNotesSQL {
				return
			}
			if actual := c.subscriber.MustQueryText(t, "SELECT count(*) FROM seat WHERE note = 'former id ' || id"); actual != "3" {
				t.Errorf("rows with their subscriber-only value: expected 3, actual %s", actual)
			}
		})
	}
}
