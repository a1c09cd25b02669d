package faults

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pgfanout/testbed/history"
	"pgfanout/testbed/proxy"
)

const (
	// copyRoundTripTime makes the copy of a small table last long enough for a fault.
	copyRoundTripTime = 8 * time.Millisecond
	copyStartTimeout  = 6 * time.Second
	maxCopyFaultDelay = time.Second
)

// accountDefinitions holds each publication's entry for history.account. %d is a negative bound, so
// every value selects the same rows.
var accountDefinitions = map[string]string{
	history.PublicationAll:     "WHERE (id > %d)",
	history.PublicationColumns: "(id, region, code) WHERE (id > %d)",
	history.PublicationRegion1: "WHERE (region = 1 AND id > %d)",
	history.PublicationRegion2: "WHERE (region = 2 AND id > %d)",
}

// interruptCopy waits until a subscriber is copying, and then disturbs a process that the copy needs.
// It does nothing if the round's other faults delay the copy.
func (a *actor) interruptCopy(index int) error {
	subscriber := a.Subscribers[index]
	subscriberLink := a.subscriberLinks[index]
	subscriberLink.updateProxies(func(p *proxy.Proxy) { p.SetRoundTripTime(copyRoundTripTime) })
	ctx, cancel := context.WithTimeout(a.ctx, copyStartTimeout)
	defer cancel()
	_, err := a.waitForState(ctx, subscriber.Name, "copying")
	if err == nil {
		a.sleepUpTo(maxCopyFaultDelay)
		_, err = a.requireState(a.ctx, subscriber.Name, "copying")
	}
	subscriberLink.updateProxies(func(p *proxy.Proxy) { p.SetRoundTripTime(0) })
	if err != nil {
		return a.ctx.Err()
	}
	a.countEffect("copy was interrupted")
	switch a.random.IntN(5) {
	case 0:
		return a.restartDaemon(subscriber.Applier, nil)
	case 1:
		return a.restartDaemon(choose(a, a.Relays).Daemon, nil)
	case 2:
		return a.disturbHost(a.crashServer)
	case 3:
		subscriberLink.updateProxies((*proxy.Proxy).Cut)
		return nil
	default:
		defer a.lockTarget(subscriber.Name)()
		return a.crashServer(subscriber.Server)
	}
}

// resyncSubscriber copies all tables again.
func (a *actor) resyncSubscriber(index int) error {
	a.logf("  %s: %s", a.name, a.Subscribers[index].Name)
	a.mayBeLost[index] = true // the applier sees the new slot before the command resets the subscriber
	a.sleepUpTo(maxFaultDelay)
	// drop refuses while a transaction is in doubt, as one nearly always is under this load.
	if a.random.IntN(2) == 0 && !a.subscriptions[index].IsTwoPhase {
		if err := a.runCommand(a.ctx, "drop", a.Subscribers[index].Name); err != nil {
			return err
		}
	}
	if err := errors.Join(a.runResync(a.ctx, a.Subscribers[index].Name), a.interruptCopy(index)); err != nil {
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

// copyTable copies one table again, on request or because its row filter changes.
func (a *actor) copyTable(index int) (err error) {
	subscriber := a.subscriptions[index]
	tables := []string{"account", "account", "counter"}
	if subscriber.Publication != history.PublicationColumns {
		tables = append(tables, "tag", "document", "item", "event")
	}
	table := choose(a, tables)
	a.logf("  %s: %s of %s", a.name, table, subscriber.Name)
	a.sleepUpTo(maxFaultDelay)
	if table == "account" && a.random.IntN(3) > 0 {
		sql := fmt.Sprintf("ALTER PUBLICATION %[1]s DROP TABLE history.account; ALTER PUBLICATION %[1]s ADD TABLE history.account %s",
			subscriber.Publication, fmt.Sprintf(accountDefinitions[subscriber.Publication], -1-a.random.Int32N(1<<30)))
		err = a.waitUntil(a.ctx, func(ctx context.Context) error { return a.execOnPublisher(ctx, sql) })
	} else {
		err = a.runCommand(a.ctx, "resync", subscriber.Name, "--table", "history."+table)
	}
	if err != nil {
		return err
	}
	return errors.Join(a.interruptCopy(index), a.runWait(index))
}

// widenSlice adds tables to a publication until they are copied and streaming, and then removes them.
func (a *actor) widenSlice() error {
	a.logf("  %s: %s", a.name, a.Subscribers[columnsIndex].Name)
	const alterSQL = "ALTER PUBLICATION " + history.PublicationColumns
	additionID, err := a.commitChange(history.Change{SQL: alterSQL + " ADD TABLE " + history.OptionalTables, IsTwoPhase: a.random.IntN(4) == 0})
	if err != nil {
		return err
	}
	if err := errors.Join(a.interruptCopy(columnsIndex), a.runWait(columnsIndex)); err != nil {
		return err
	}
	firstID, err := a.recorder.CommitMarker(a.ctx)
	if err != nil {
		return err
	}
	a.sleepUpTo(maxSilence)
	// Without the lock, a transaction that is prepared before the removal could commit its rows after it.
	removalID, err := a.commitChange(history.Change{SQL: fmt.Sprintf("DO $$ BEGIN LOCK %s IN SHARE MODE; %s DROP TABLE %[1]s; END $$", history.OptionalTables, alterSQL)})
	if err != nil {
		return err
	}
	a.recorder.RecordWidening(history.Widening{AdditionID: additionID, FirstID: firstID, RemovalID: removalID})
	return a.runWait(columnsIndex)
}
