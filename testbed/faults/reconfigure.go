package faults

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"pgfanout/testbed/history"
	"pgfanout/testbed/topology"
)

// mistakenPublicationSQL selects some of the accounts of history.PublicationRegion1. Its second filter fails for
// every row, so a copy stages those accounts but never commits.
const mistakenPublicationSQL = `DROP PUBLICATION IF EXISTS mistaken;
	CREATE PUBLICATION mistaken FOR TABLE history.account WHERE (region = 1 AND id % 3 = 0), history.counter WHERE (1 / (region - region) = 0)`

var (
	mistakenStopPattern = regexp.MustCompile("division by zero")
	duplicateKeyPattern = regexp.MustCompile("several published rows have the same")
)

// configureSubscription changes a subscription in every daemon's configuration.
func (c *cluster) configureSubscription(index int, publications []string, maxCopyConnections int) error {
	for _, view := range c.views {
		view.Subscribers[index].Publications = publications
		view.Subscribers[index].Keys["max_copy_connections"] = maxCopyConnections
	}
	return c.writeConfigs()
}

// correctPublications starts a resync under the wrong publications, and corrects the configuration once rows are staged.
func (a *actor) correctPublications() error {
	index := choose(a, []int{everythingIndex, region1Index})
	subscriber := a.Subscribers[index]
	a.mayBeLost[index] = true // as in resyncSubscriber
	a.permittedStops[index] = mistakenStopPattern
	err := a.restartDaemon(subscriber.Applier, func() error {
		err := a.waitUntil(a.ctx, func(ctx context.Context) error { return a.execOnPublisher(ctx, mistakenPublicationSQL) })
		return errors.Join(err, a.configureSubscription(index, []string{"mistaken"}, 1), a.runResync(a.ctx, subscriber.Name))
	})
	if err == nil {
		err = a.waitUntil(a.ctx, func(ctx context.Context) error {
			if status, err := a.requireState(ctx, subscriber.Name, "blocked"); err != nil || !mistakenStopPattern.MatchString(status.Error) {
				return errors.Join(err, fmt.Errorf("expected a failure of the row filter, actual %q", status.Error))
			}
			return nil
		})
	}
	const stagedSQL = "SELECT EXISTS (SELECT FROM pgfanout.copy_ranges WHERE row_count > 0)"
	if hasStagedRows, _ := topology.QueryValue[bool](a.ctx, subscriber.GetDSN()+" connect_timeout=2", stagedSQL); hasStagedRows {
		a.countEffect("publications changed after rows were staged")
	}
	correct := func() error {
		return a.configureSubscription(index, a.subscriptions[index].listPublications(), choose(a, []int{4, 16}))
	}
	if err = errors.Join(err, a.restartDaemon(subscriber.Applier, correct)); err != nil {
		return err
	}
	if err = a.waitUntilConfirmed(a.ctx, index); err != nil {
		return err
	}
	return a.waitUntil(a.ctx, func(ctx context.Context) error { return a.execOnPublisher(ctx, "DROP PUBLICATION IF EXISTS mistaken") })
}

// exceedNarrowKey widens a filter until the rows violate a key that only the subscriber has. The subscription
// must stop, and deliver all rows after the repair that it names.
func (a *actor) exceedNarrowKey() error {
	subscriber := a.Subscribers[columnsIndex]
	a.logf("  %s: %s", a.name, subscriber.Name)
	a.permittedStops[columnsIndex] = duplicateKeyPattern
	table := fmt.Sprintf("public.narrow_%d", a.random.Int32())
	replacer := strings.NewReplacer("$table", table, "$alter", "ALTER PUBLICATION "+history.PublicationColumns)
	commitChange := func(sql string) error {
		_, err := a.commitChange(history.Change{SQL: "DO $$ BEGIN " + replacer.Replace(sql) + "; END $$"})
		return err
	}
	err := a.execDurably(subscriber, "CREATE TABLE IF NOT EXISTS "+table+" (region int, id int PRIMARY KEY)")
	if err == nil {
		err = errors.Join(commitChange(`CREATE TABLE $table (region int, id int, PRIMARY KEY (region, id)); $alter ADD TABLE $table WHERE (region = 1);
			INSERT INTO $table VALUES (1, 1), (2, 1), (2, 2)`), a.runWait(columnsIndex), commitChange("$alter DROP TABLE $table; $alter ADD TABLE $table"))
	}
	if err != nil {
		return err
	}
	err = a.waitUntil(a.ctx, func(ctx context.Context) error {
		if status, err := a.requireState(ctx, subscriber.Name, "blocked"); err == nil && status.Failure.Table.String() == table && status.Failure.RepairSQL != "" {
			a.countEffect("merge stopped at a duplicate key")
			if err = a.execDurably(subscriber, status.Failure.RepairSQL); err != nil {
				return err
			}
		}
		if err := a.tryWait(ctx, columnsIndex); err != nil {
			return err
		}
		rowCount, err := topology.QueryValue[int](ctx, subscriber.GetDSN(), "SELECT count(*) FROM "+table)
		if err == nil && rowCount != 3 {
			err = fmt.Errorf("%w: row count of %s on %s: expected 3, actual %d", errFatal, table, subscriber.Name, rowCount)
		}
		return err
	})
	if err != nil {
		return err
	}
	return commitChange("DROP TABLE $table")
}
