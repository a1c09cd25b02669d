package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"pgfanout/testbed/history"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

const failoverName = "fail-over-publisher"

// scenarioInjections exclude each other.
var scenarioInjections = []injection{
	{"conflict", 6, (*actor).injectConflict},
	{"resync", 3, (*actor).resyncSubscriber},
	{"copy-table", 4, (*actor).copyTable},
	{"exceed-slot-limit", 2, (*actor).exceedSlotLimit},
	{"restore-subscriber", 2, (*actor).restoreSubscriber},
	{"crash-inside-record", 2, (*actor).crashInsideRecord},
	{failoverName, 4, (*actor).failOverPublisher},
	{"corrupt-relay-files", 2, (*actor).corruptRelayFiles},
	{"erase-relay-disk", 1, (*actor).eraseRelayDisk},
	{"restore-relay-disk", 1, (*actor).restoreRelayDisk},
}

// resyncSubscriber exposes an initial copy to the round's faults.
func (a *actor) resyncSubscriber() error {
	index := a.random.IntN(len(a.Subscribers))
	a.logf("  %s: %s", a.name, a.Subscribers[index].Name)
	a.mayBeLost[index] = true // the applier sees the new slot before the command resets the subscriber
	a.sleepUpTo(maxFaultDelay)
	if a.random.IntN(4) == 0 {
		if err := a.runCommand(a.ctx, "drop", a.Subscribers[index].Name); err != nil {
			return err
		}
	}
	if err := a.runCommand(a.ctx, "resync", a.Subscribers[index].Name); err != nil {
		return err
	}
	lsn, _, err := a.markPosition(a.ctx)
	if err != nil {
		return err
	}
	applier := a.Subscribers[index].Applier
	return a.waitUntil(a.ctx, func(ctx context.Context) error {
		// The applier exits if the faults have delayed the command's second step.
		unlock := a.lockQuietly(applier.Name)
		err := errors.Join(requireNoCrash(ctx, applier), applier.Start())
		unlock()
		if err != nil {
			return fmt.Errorf("%w: %w", errFatal, err)
		}
		return a.requireConfirmed(ctx, index, lsn)
	})
}

// accountDefinitions holds each publication's entry for history.account. %d is a negative bound, so
// every value selects the same rows.
var accountDefinitions = map[string]string{
	history.PublicationAll:     "WHERE (id > %d)",
	history.PublicationColumns: "(id, region, code) WHERE (id > %d)",
	history.PublicationRegion1: "WHERE (region = 1 AND id > %d)",
	history.PublicationRegion2: "WHERE (region = 2 AND id > %d)",
}

// copyTable copies one table again, on request or because its row filter changes.
func (a *actor) copyTable() (err error) {
	index, table := a.random.IntN(len(a.Subscribers)), choose(a, []string{"account", "counter"})
	subscriber, publication := a.Subscribers[index], subscriptions[index].Publication
	a.logf("  %s: %s of %s", a.name, table, subscriber.Name)
	a.sleepUpTo(maxFaultDelay)
	if table == "account" && a.random.IntN(3) > 0 {
		sql := fmt.Sprintf("ALTER PUBLICATION %[1]s DROP TABLE history.account; ALTER PUBLICATION %[1]s ADD TABLE history.account %s",
			publication, fmt.Sprintf(accountDefinitions[publication], -1-a.random.Int32N(1<<30)))
		err = a.waitUntil(a.ctx, func(ctx context.Context) error { return a.execOnPublisher(ctx, sql) })
	} else {
		err = a.runCommand(a.ctx, "resync", subscriber.Name, "--table", "history."+table)
	}
	if err != nil {
		return err
	}
	return a.waitUntilConfirmed(a.ctx, index)
}

// exceedSlotLimit lowers a limit while an applier is down, until its slot is lost.
func (a *actor) exceedSlotLimit() error {
	a.permitLossOfAll() // the round's faults may delay the other subscribers as much
	subscriber, limit := choose(a, a.Subscribers), choose(a, [][2]string{{"max_slot_lag", "32MiB"}, {"max_log_size", "1MiB"}})
	a.logf("  %s: %s = %s", a.name, limit[0], limit[1])
	err := a.restartDaemon(subscriber.Applier, func() error {
		if err := a.setKey(limit[0], limit[1]); err != nil {
			return err
		}
		return a.waitUntil(a.ctx, func(ctx context.Context) error {
			emitErr := a.execOnPublisher(ctx, "SELECT pg_logical_emit_message(false, 'faults', repeat('x', 1000000))")
			_, err := a.requireState(ctx, subscriber.Name, "lost")
			if err != nil {
				return errors.Join(err, emitErr)
			}
			return nil
		})
	})
	return errors.Join(err, a.setKey(limit[0], ""))
}

// restoreSubscriber returns a subscriber to a base backup that is some seconds old. It resumes from
// there if a relay still has that position, and is otherwise lost.
func (a *actor) restoreSubscriber() error {
	index := a.random.IntN(len(a.Subscribers))
	subscriber := a.Subscribers[index]
	a.mayBeLost[index] = true
	unlock := a.lockTarget(subscriber.Name)
	path, err := subscriber.Server.Backup(a.ctx, "restore")
	unlock()
	if err != nil {
		return err
	}
	a.sleepUpTo(maxSilence)
	// The backup has no older WAL, so the recorder must have read it.
	if err := a.recorder.ReadWAL(a.ctx); err != nil {
		return err
	}
	defer a.lockTarget(subscriber.Name)()
	return errors.Join(subscriber.Server.Restore(a.ctx, path), os.RemoveAll(path))
}

func (a *actor) lockHosts() (unlock func()) {
	var unlocks []func()
	for index := range a.hosts {
		unlocks = append(unlocks, a.lockHost(index))
	}
	return func() {
		for _, unlock := range unlocks {
			unlock()
		}
	}
}

// crashInsideRecord kills the publisher when a part of a record of several segments is flushed.
func (a *actor) crashInsideRecord() error {
	defer a.lockHosts()()
	server := a.Publisher.Server
	conn, err := a.Publisher.Connect(a.ctx)
	if err != nil {
		return err
	}
	defer conn.Close(a.ctx)
	isEmitted := make(chan struct{})
	go func() {
		defer close(isEmitted)
		_ = a.Publisher.Exec(a.ctx, "SELECT pg_logical_emit_message(false, 'faults', repeat('x', 64000000))") // the crash interrupts it
	}()
	ctx, cancel := context.WithTimeout(a.ctx, 5*time.Second)
	defer cancel()
	// The insert position jumps to the end of the record before its pages are written.
	for unflushed := int64(0); unflushed < 16<<20 && ctx.Err() == nil; {
		_ = conn.QueryRow(ctx, "SELECT (pg_current_wal_insert_lsn() - pg_current_wal_flush_lsn())::bigint").Scan(&unflushed) // a miss is a plain crash
	}
	var start string
	_ = conn.QueryRow(ctx, "SELECT pg_current_wal_flush_lsn()::text").Scan(&start)
	for isFlushed := false; !isFlushed && ctx.Err() == nil; {
		_ = conn.QueryRow(ctx, "SELECT pg_current_wal_flush_lsn() > $1::pg_lsn + 1000000", start).Scan(&isFlushed)
	}
	a.sleepUpTo(10 * time.Millisecond)
	err = a.crashServer(server)
	<-isEmitted
	if err != nil || start == "" {
		return err
	}
	isOverwritten, err := topology.QueryValue[bool](a.ctx, a.Publisher.GetDSN(), `SELECT EXISTS (
		SELECT FROM pg_get_wal_records_info($1::pg_lsn, pg_current_wal_flush_lsn()) WHERE record_type = 'OVERWRITE_CONTRECORD')`, start)
	if err == nil && isOverwritten {
		a.countEffect("publisher overwrote an incomplete record")
	}
	return nil
}

// failOverPublisher kills the primary, promotes the synchronous standby and gives it a new standby.
func (a *actor) failOverPublisher() error {
	a.sleepUpTo(maxFaultDelay)
	defer a.lockHosts()()
	oldIndex := 0
	if a.hosts[1] == a.Publisher.Server {
		oldIndex = 1
	}
	old, promoted := a.hosts[oldIndex], a.hosts[1-oldIndex]
	old.Kill()
	if err := errors.Join(old.Close(), promoted.Promote(a.ctx)); err != nil {
		return err
	}
	a.Publisher.Server = promoted
	standby, err := promoted.StartStandby(a.ctx, standbyName, pgserver.Options{Port: old.Port})
	if err != nil {
		return err
	}
	a.hosts[oldIndex] = standby
	return a.recorder.ReadWAL(a.ctx) // the new standby has no older WAL
}
