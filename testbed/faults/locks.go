package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// attachBesidePrepared attaches an empty partition, whose parent only the subscribers lock exclusively. Either the
// DDL or a change of the parent stays prepared until all subscribers have applied the other. Neither has a receipt,
// so the checker still requires every transaction in doubt to be prepared at each recorded commit.
func (a *actor) attachBesidePrepared() error {
	defer a.recorder.PauseMigrations()()
	number := 1 + a.random.Int32N(1<<30)
	attachSQL := fmt.Sprintf(`DO $$ BEGIN IF to_regclass('history.event_spare_%[1]d') IS NULL THEN
		CREATE TABLE history.event_spare_%[1]d (LIKE history.event, PRIMARY KEY (id, region));
		ALTER TABLE history.event ATTACH PARTITION history.event_spare_%[1]d FOR VALUES FROM (-%[1]d) TO (1 - %[1]d); END IF; END $$`, number)
	changeSQL := fmt.Sprintf(`INSERT INTO history.event SELECT (SELECT max(day) FROM history.event_day), -%[1]d, region FROM generate_series(1, 2) region;
		DELETE FROM history.event WHERE id = -%[1]d`, number)
	preparedSQL, committedSQL := changeSQL, attachSQL
	if a.random.IntN(2) == 0 {
		preparedSQL, committedSQL = attachSQL, changeSQL
	}
	a.logf("  %s: the DDL is prepared: %t", a.name, preparedSQL == attachSQL)
	gid := fmt.Sprint("spare_", number)
	err := a.repeatUntilPrepared(gid, true, "BEGIN; "+preparedSQL+"; PREPARE TRANSACTION '"+gid+"'")
	if err == nil {
		err = a.waitUntil(a.ctx, func(ctx context.Context) error { return a.execOnPublisher(ctx, committedSQL) })
	}
	if err == nil {
		err = a.waitForOthers(-1)
	}
	return errors.Join(err, a.repeatUntilPrepared(gid, false, "COMMIT PREPARED '"+gid+"'"))
}

// repeatUntilPrepared runs sql on the publisher until it has the transaction exactly if isExpected.
func (a *actor) repeatUntilPrepared(gid string, isExpected bool, sql string) error {
	return a.waitUntil(a.ctx, func(ctx context.Context) error {
		execErr := a.execOnPublisher(ctx, sql)
		gids, err := a.Publisher.ListPreparedGIDs(ctx)
		if err == nil && slices.Contains(gids, gid) != isExpected {
			err = errors.Join(execErr, fmt.Errorf("%s is prepared on the publisher: expected %t", gid, isExpected))
		}
		return err
	})
}

// lockSubscriberTable requests the lock of CREATE INDEX on a subscriber. It waits for the prepared transactions,
// and the applier waits behind it. The round's faults may end the request.
func (a *actor) lockSubscriberTable() error {
	subscriber := choose(a, a.Subscribers)
	a.logf("  %s: %s", a.name, subscriber.Name)
	a.sleepUpTo(maxFaultDelay)
	ctx, cancel := context.WithTimeout(a.ctx, copyStartTimeout)
	defer cancel()
	if subscriber.Exec(ctx, "BEGIN; LOCK history.account IN SHARE MODE; COMMIT") == nil {
		a.countEffect("subscriber's table was locked")
	}
	return a.waitForOthers(-1)
}
