package faults

import (
	"context"
	"fmt"
	"sync"

	"pgfanout/testbed/history"
)

// attachBesidePrepared attaches an empty partition, whose parent only the subscribers lock exclusively. Either the
// DDL or a change of the parent stays prepared until all subscribers have applied the other.
func (a *actor) attachBesidePrepared() error {
	defer a.recorder.PauseMigrations()()
	number := 1 + a.random.Int32N(1<<30)
	committed := history.Change{IsMigration: true, SQL: fmt.Sprintf(`DO $$ BEGIN
		CREATE TABLE history.event_spare_%[1]d (LIKE history.event, PRIMARY KEY (id, region));
		ALTER TABLE history.event ATTACH PARTITION history.event_spare_%[1]d FOR VALUES FROM (-%[1]d) TO (1 - %[1]d); END $$`, number)}
	prepared := history.Change{SQL: fmt.Sprintf(`DO $$ BEGIN
		INSERT INTO history.event SELECT (SELECT max(day) FROM history.event_day), -%[1]d, region FROM generate_series(1, 2) region;
		DELETE FROM history.event WHERE id = -%[1]d; END $$`, number)}
	if a.random.IntN(2) == 0 {
		prepared, committed = committed, prepared
	}
	a.logf("  %s: the DDL is prepared: %t", a.name, prepared.IsMigration)
	prepared.IsTwoPhase = true
	commitOnce := sync.OnceValues(func() (int, error) { return a.commitChange(committed) })
	prepared.WhilePrepared = func(string) error {
		if _, err := commitOnce(); err != nil {
			return err
		}
		return a.waitForOthers(-1)
	}
	_, err := a.commitChange(prepared)
	return err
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
