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
	mistakenStopPattern   = regexp.MustCompile("division by zero")
	differentFilesPattern = regexp.MustCompile("the applier's file has")
	duplicateKeyPattern   = regexp.MustCompile("several published rows have the same")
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

// switchPublications adds a publication to the configuration of a subscription until its table is copied and streaming, and then removes it.
func (a *actor) switchPublications() error {
	index := a.random.IntN(len(a.Subscribers))
	subscriber, name := a.Subscribers[index], fmt.Sprint("switched_", a.random.Int32())
	a.logf("  %s: %s", a.name, subscriber.Name)
	a.permittedStops[index] = differentFilesPattern // the files are written one after another
	commitChange := func(sql string) error {
		_, err := a.commitChange(history.Change{SQL: "DO $$ BEGIN " + strings.ReplaceAll(sql, "$name", name) + "; END $$"})
		return err
	}
	requireRowCount := func(expected int) error {
		return a.waitUntil(a.ctx, func(ctx context.Context) error {
			if err := a.tryWait(ctx, index); err != nil {
				return err
			}
			actual, err := topology.QueryValue[int](ctx, subscriber.GetDSN(), "SELECT count(*) FROM public."+name)
			if err == nil && actual != expected {
				err = fmt.Errorf("%w: row count of %s on %s: expected %d, actual %d", errFatal, name, subscriber.Name, expected, actual)
			}
			return err
		})
	}
	setPublications := func(added ...string) error {
		subscriber.Publications = append(a.subscriptions[index].listPublications(), added...)
		for _, view := range a.views {
			view.Subscribers[index].Publications = subscriber.Publications
		}
		return a.writeConfigs()
	}
	const insertSQL = "INSERT INTO public.$name SELECT count(*) + generate_series(1, 1000) FROM public.$name"
	err := errors.Join(a.execDurably(subscriber, "CREATE TABLE IF NOT EXISTS public."+name+" (id int PRIMARY KEY)"),
		commitChange("CREATE TABLE public.$name (id int PRIMARY KEY); CREATE PUBLICATION $name FOR TABLE public.$name, history.conflict; "+insertSQL))
	if err != nil {
		return err
	}
	if err = errors.Join(setPublications(name), commitChange(insertSQL), a.interruptCopy(index), commitChange(insertSQL), requireRowCount(3000)); err != nil {
		return err
	}
	if err = errors.Join(setPublications(), requireRowCount(3000), commitChange(insertSQL), requireRowCount(3000)); err != nil {
		return err
	}
	return commitChange("DROP PUBLICATION $name; DROP TABLE public.$name")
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
