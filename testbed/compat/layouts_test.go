package compat_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"pgfanout/internal/format/failure"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

const layoutChildCount = 3

// tableLayout relates the table "event" to the tables "event_N", each of which has the rows whose region is N.
type tableLayout struct{ parentClause, attachFormat, detachFormat string }

var (
	inheritanceLayout = tableLayout{"", "ALTER TABLE event_%d INHERIT event", "ALTER TABLE event_%d NO INHERIT event"}
	partitionLayout   = tableLayout{"PARTITION BY LIST (region)", "ALTER TABLE event ATTACH PARTITION event_%d FOR VALUES IN (%[1]d)", "ALTER TABLE event DETACH PARTITION event_%d"}
)

// layoutCase changes the publisher's hierarchy, in the stream and before a resync, while the subscriber starts with
// another one. It runs the remedy of each stop, and compares all tables.
type layoutCase struct {
	*scenario
	random           *rand.Rand
	layout           tableLayout // of the publisher
	isAttached       [layoutChildCount]bool
	subscriberLayout tableLayout // zero if the applier creates the tables
}

func TestRandomSubscriberLayouts(t *testing.T) {
	t.Parallel()
	pgserver.SkipIfShort(t)
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := &layoutCase{random: rand.New(rand.NewPCG(seed, 0)), layout: []tableLayout{inheritanceLayout, partitionLayout}[seed%2]}
			c.scenario, _ = createScenario(t, nil)
			c.subscriberLayout = []tableLayout{partitionLayout, inheritanceLayout, {}}[seed/2%3]
			c.isAttached = c.createTables("p>", c.layout)
			c.runLogged(fmt.Sprintf("p> CREATE SEQUENCE ids; CREATE PUBLICATION p FOR ALL TABLES WITH (publish_via_partition_root = %t)", c.random.IntN(2) == 0),
				fmt.Sprint("key two_phase ", c.random.IntN(3) > 0))
			for phase := range 5 {
				c.runPhase(phase == 0, phase > 0 && c.random.IntN(2) == 0)
			}
		})
	}
}

func (c *layoutCase) runLogged(steps ...string) {
	for _, step := range steps {
		c.t.Log(step)
		c.runSteps(step)
	}
}

func (c *layoutCase) createTables(server string, layout tableLayout) (isAttached [layoutChildCount]bool) {
	const columns = "(region int, id int, PRIMARY KEY (region, id))"
	sql := "CREATE TABLE event " + columns + layout.parentClause
	for index := range layoutChildCount {
		sql += fmt.Sprintf("; CREATE TABLE event_%d %s", index, columns)
		// The comparison of a parent would include a child that only the subscriber has.
		mayAttach := server == "p>" || layout == partitionLayout || c.isAttached[index]
		if isAttached[index] = c.random.IntN(4) > 0 && mayAttach; isAttached[index] {
			sql += "; " + fmt.Sprintf(layout.attachFormat, index)
		}
	}
	c.runLogged(server + " " + sql)
	return isAttached
}

func (c *layoutCase) generateStatement() string {
	index := c.random.IntN(layoutChildCount)
	switch choice := c.random.IntN(6); {
	case choice == 0:
		return fmt.Sprintf("ALTER PUBLICATION p SET (publish_via_partition_root = %t)", c.random.IntN(2) == 0)
	case choice == 1 && c.layout == inheritanceLayout:
		return "TRUNCATE ONLY event"
	// A partitioned parent cannot follow an INHERIT.
	case choice <= 2, c.layout == inheritanceLayout && c.subscriberLayout == partitionLayout && !c.isAttached[index]:
		return fmt.Sprintf("TRUNCATE event_%d", index)
	}
	if c.isAttached[index] = !c.isAttached[index]; c.isAttached[index] {
		return fmt.Sprintf(c.layout.attachFormat, index)
	}
	return fmt.Sprintf(c.layout.detachFormat, index)
}

func (c *layoutCase) runPhase(isFirst, endsWithResync bool) {
	if endsWithResync || c.random.IntN(3) == 0 {
		c.runLogged("kill applier")
	}
	for range 1 + c.random.IntN(3) {
		if sql := c.generateStatement(); c.random.IntN(4) == 0 {
			c.runLogged("p> BEGIN; "+sql+"; PREPARE TRANSACTION 'step'", "p> COMMIT PREPARED 'step'")
		} else {
			c.runLogged("p> " + sql)
		}
		for index := range layoutChildCount {
			c.runSteps(fmt.Sprintf("p> INSERT INTO event_%d SELECT %[1]d, nextval('ids') FROM generate_series(0, %d)", index, c.random.IntN(600)))
		}
	}
	if isFirst && c.subscriberLayout != (tableLayout{}) {
		c.createTables("s>", c.subscriberLayout)
	}
	if endsWithResync {
		c.runLogged("pgfanout resync copy")
	}
	c.runLogged("start")
	c.followRemedies()
	c.runSteps("converge", "expect SELECT count(*) - count(DISTINCT id) FROM event => 0")
}

// followRemedies returns once the subscriber has applied all changes. A status can be outdated, so repair SQL may fail.
func (c *layoutCase) followRemedies() {
	lsn, err := c.top.MarkPosition(c.t.Context())
	topology.RequireNoError(c.t, err)
	topology.RequireNoError(c.t, topology.WaitUntil(c.t.Context(), func(ctx context.Context) error {
		status, err := c.top.GetStatus(ctx)
		if err != nil {
			return err
		}
		actual := status.GetSubscription("copy")
		if actual.State == "streaming" && actual.AppliedLSN >= lsn {
			return nil
		}
		if actual.Failure.Code == failure.CodeForeignRows {
			c.runLogged("pgfanout resync copy --table " + actual.Failure.Table.String())
		} else if sql := actual.Failure.RepairSQL; sql != "" && c.top.Subscribers[0].Exec(ctx, sql) == nil {
			c.t.Log("s> " + sql)
		}
		return fmt.Errorf("expected state streaming and applied_lsn >= %s, actual %+v", lsn, actual)
	}))
}
