package faults

import (
	"context"
	"fmt"
	"sync"
	"time"

	"pgfanout/testbed/history"
	"pgfanout/testbed/topology"
)

// stopKind holds statements in which %d is the key.
type stopKind struct {
	name      string
	isBlocked bool // the state is blocked instead of conflict, and skip does not apply
	// setup runs on the publisher before damage runs on the subscriber, and change runs afterwards.
	setup, damage, change string
	// repair lets the subscriber apply change; afterSkip makes it equal the publisher without it.
	repair, afterSkip string
}

const (
	insertKey = "INSERT INTO history.conflict VALUES (%d) ON CONFLICT DO NOTHING"
	deleteKey = "DELETE FROM history.conflict WHERE id = %d"
	// replaceRow writes the row that insertKey creates on the publisher, where each column of
	// missingColumnKind has the default 7. The subscribers' columns have no default.
	replaceRow = `DO $$ BEGIN
		DELETE FROM history.conflict WHERE id = %[1]d;
		INSERT INTO history.conflict SELECT * FROM jsonb_populate_record(NULL::history.conflict, (
			SELECT jsonb_object_agg(attname, CASE attname WHEN 'id' THEN %[1]d ELSE 7 END)
			FROM pg_attribute WHERE attrelid = 'history.conflict'::regclass));
	END $$`
)

var conflictKinds = []stopKind{
	{name: "duplicate key", damage: insertKey, change: insertKey, repair: deleteKey, afterSkip: replaceRow},
	{name: "missing row", setup: insertKey, damage: deleteKey, change: deleteKey, repair: insertKey, afterSkip: deleteKey},
	{
		name: "duplicate key that is deleted again", damage: insertKey, repair: deleteKey, afterSkip: deleteKey,
		change: "DO $$ BEGIN INSERT INTO history.conflict VALUES (%[1]d); DELETE FROM history.conflict WHERE id = %[1]d; END $$",
	},
}

// missingColumnKind stops a subscriber with schema_changes = "none".
var missingColumnKind = stopKind{
	name: "missing column", isBlocked: true, repair: "ALTER TABLE history.conflict ADD IF NOT EXISTS column_%d integer",
	change: "DO $$ BEGIN ALTER TABLE history.conflict ADD column_%[1]d integer DEFAULT 7; INSERT INTO history.conflict VALUES (%[1]d); END $$",
}

// injectStop makes one transaction fail on one subscriber, records the stop, requires that the
// other subscribers continue, and then repairs the row or skips the transaction.
func (a *actor) injectStop(index int, kind stopKind) error {
	subscriber := a.Subscribers[index]
	key := a.random.Int64()
	// A coalescing subscriber stops at the PREPARE or at the verdict, depending on the attempt.
	isTwoPhase := a.random.IntN(2) == 0 && !a.subscriptions[index].IsCoalescing
	isSkipped := a.random.IntN(3) == 0 && !kind.isBlocked
	a.logf("  %s: %s on %s, two-phase %t, skip %t", a.name, kind.name, subscriber.Name, isTwoPhase, isSkipped)
	a.permittedStops[index] = injectedStopPattern
	// A migration that is prepared at the stop would block the query that records it.
	resumeMigrations := sync.OnceFunc(a.recorder.PauseMigrations())
	defer resumeMigrations()
	execOnSubscriber := func(format string) error { return a.execDurably(subscriber, fmt.Sprintf(format, key)) }
	if kind.setup != "" {
		if _, err := a.commitChange(history.Change{SQL: fmt.Sprintf(kind.setup, key)}); err != nil {
			return err
		}
	}
	// This also waits for the copy of an attached partition, with which the transaction would otherwise commit.
	if err := a.waitUntilConfirmed(a.ctx, index); err != nil {
		return err
	}
	state := "blocked"
	if !kind.isBlocked {
		state = "conflict"
		if err := execOnSubscriber(kind.damage); err != nil {
			return err
		}
	}
	id, err := a.commitConflict(subscriber, history.Change{SQL: fmt.Sprintf(kind.change, key), IsTwoPhase: isTwoPhase})
	if err != nil {
		return err
	}
	resumeMigrations()
	stop, err := a.waitForState(a.ctx, subscriber.Name, state)
	if err != nil {
		return err
	}
	if err := a.waitForOthers(index); err != nil {
		return err
	}
	a.sleepUpTo(maxSilence)
	if err := a.recorder.RecordStop(a.ctx, index, id, stop.ErrorLSN, isSkipped); err != nil {
		return err
	}
	if !isSkipped {
		err = execOnSubscriber(kind.repair)
	} else if err = a.skipTransaction(subscriber, stop); err == nil {
		if err = a.waitUntilConfirmed(a.ctx, index); err == nil {
			err = execOnSubscriber(kind.afterSkip)
		}
	}
	if err != nil {
		return err
	}
	return a.waitUntilConfirmed(a.ctx, index)
}

// commitConflict puts half of the conflicts into a backlog, where a commit is part of a batch and a PREPARE is deferred.
func (a *actor) commitConflict(subscriber *topology.Subscriber, change history.Change) (id int, err error) {
	change.WhilePrepared = func(string) error {
		a.sleepUpTo(maxSilence)
		return nil
	}
	if a.random.IntN(2) == 0 {
		return a.commitChange(change)
	}
	err = a.restartDaemon(subscriber.Applier, func() (err error) {
		id, err = a.commitChange(change)
		return err
	})
	return id, err
}

// skipTransaction repeats the command, which may fail after it took effect.
func (a *actor) skipTransaction(subscriber *topology.Subscriber, stop topology.SubscriptionStatus) error {
	return a.waitUntil(a.ctx, func(ctx context.Context) error {
		if status, err := a.requireState(ctx, subscriber.Name, "streaming"); err == nil && status.AppliedLSN > stop.ErrorLSN {
			return nil
		}
		return a.tryCommand(ctx, "skip", subscriber.Name, "--lsn", stop.ErrorLSN.String())
	})
}

// commitChange repeats a statement until one attempt has committed, and returns that transaction.
func (a *actor) commitChange(change history.Change) (id int, err error) {
	for isCommitted := false; !isCommitted; {
		if id, isCommitted, err = a.recorder.CommitChange(a.ctx, change); err == nil && !isCommitted {
			// Another attempt must not start while this one can still commit or stay prepared.
			ctx, cancel := context.WithTimeout(a.ctx, recoveryTimeout+time.Minute)
			isCommitted, err = a.recorder.ResolveOutcome(ctx, id)
			cancel()
		}
		if err != nil {
			return 0, err
		}
	}
	return id, nil
}

func (a *actor) waitForOthers(stoppedIndex int) error {
	id, err := a.recorder.CommitMarker(a.ctx)
	if err != nil {
		return err
	}
	return a.waitUntil(a.ctx, func(context.Context) error {
		for index, subscriber := range a.Subscribers {
			if index != stoppedIndex && !a.mayBeLost[index] && !a.recorder.HasReached(index, id) {
				return fmt.Errorf("%s does not advance during the conflict of another subscriber", subscriber.Name)
			}
		}
		return nil
	})
}
