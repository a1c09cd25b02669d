package faults

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"pgfanout/internal/base/task"
	"pgfanout/testbed/history"
	"pgfanout/testbed/topology"
)

const (
	// The table of changeRegions has regionRowCount rows, of which those with odd IDs start in region 1.
	regionRowCount     = 2000
	regionMoveCount    = 12
	regionReadInterval = 20 * time.Millisecond
)

// changeRegions widens a filter by a region while rows move between the two regions and the copy is interrupted, and then narrows
// it again. A reader must find either region 1 or all rows, and the rows that stay in the slice must keep their subscriber-only values.
func (a *actor) changeRegions() error {
	subscriber := a.Subscribers[columnsIndex]
	a.logf("  %s: %s", a.name, subscriber.Name)
	table := fmt.Sprintf("public.regions_%d", a.random.Int32())
	replacer := strings.NewReplacer("$table", table, "$alter", "ALTER PUBLICATION "+history.PublicationColumns, "$count", fmt.Sprint(regionRowCount))
	commitChange := func(sql string, isTwoPhase bool) error {
		_, err := a.commitChange(history.Change{SQL: "DO $$ BEGIN " + replacer.Replace(sql) + "; END $$", IsTwoPhase: isTwoPhase})
		return err
	}
	requireRows := func(condition string) error {
		return a.waitUntil(a.ctx, func(ctx context.Context) error {
			if err := a.tryWait(ctx, columnsIndex); err != nil {
				return err
			}
			return requireCondition(ctx, subscriber, replacer.Replace(condition))
		})
	}
	// A table below 1 MiB would be copied for the narrower filter.
	err := a.execDurably(subscriber, "CREATE TABLE IF NOT EXISTS "+table+" (region int, id int, note int, padding text DEFAULT repeat('x', 600), PRIMARY KEY (region, id))")
	if err == nil {
		err = commitChange(`CREATE TABLE $table (region int, id int, PRIMARY KEY (region, id)); $alter ADD TABLE $table WHERE (region = 1);
			INSERT INTO $table SELECT 2 - id % 2, id FROM generate_series(1, $count) id`, false)
	}
	if err == nil {
		err = errors.Join(a.runWait(columnsIndex), a.execDurably(subscriber, "UPDATE "+table+" SET note = id"))
	}
	if err != nil {
		return err
	}
	readerCtx, stopReader := context.WithCancel(a.ctx)
	defer stopReader()
	var reader, mover errgroup.Group
	reader.Go(func() error {
		for task.Sleep(readerCtx, regionReadInterval) == nil {
			err := requireCondition(readerCtx, subscriber, replacer.Replace("SELECT count(*) = $count OR max(region) = 1 FROM $table"))
			if errors.Is(err, errFatal) {
				return err
			}
		}
		return nil
	})
	if err = commitChange("$alter DROP TABLE $table; $alter ADD TABLE $table WHERE (region IN (1, 2))", false); err != nil {
		return err
	}
	mover.Go(func() (err error) {
		for index := 0; err == nil && index < regionMoveCount; index++ {
			err = commitChange(fmt.Sprintf("UPDATE $table SET region = 3 - region WHERE id %% 100 = %d", index%5), index%3 == 0)
		}
		return err
	})
	if err = errors.Join(a.interruptCopy(columnsIndex), mover.Wait()); err == nil {
		err = requireRows("SELECT count(*) = $count AND bool_and(note IS NOT DISTINCT FROM CASE id % 2 WHEN 1 THEN id END) FROM $table")
	}
	if err == nil {
		err = commitChange("$alter DROP TABLE $table; $alter ADD TABLE $table WHERE (region = 1)", false)
	}
	if err == nil { // the rows with the remainders 0 and 1 have moved three times, and the others twice
		err = requireRows("SELECT count(*) = $count / 2 AND bool_and(region = 1 AND (id % 2 = 1) <> (id % 100 < 2)) FROM $table")
	}
	stopReader()
	if err = errors.Join(err, reader.Wait()); err != nil {
		return err
	}
	a.countEffect("a region was added and removed")
	return commitChange("DROP TABLE $table", false)
}

// requireCondition returns errFatal if a query of the subscriber returns false.
func requireCondition(ctx context.Context, subscriber *topology.Subscriber, query string) error {
	isMet, err := topology.QueryValue[bool](ctx, subscriber.GetDSN(), query)
	if err == nil && !isMet {
		err = fmt.Errorf("%w: %s on %s: expected true, actual false", errFatal, query, subscriber.Name)
	}
	return err
}
