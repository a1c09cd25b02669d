package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pgfanout/testbed/history"
	"pgfanout/testbed/topology"
)

// scenarioInjections exclude each other, and failoverInjections.
var scenarioInjections = []injection{
	{"conflict", 6, func(a *actor) error { return a.injectStop(a.random.IntN(len(a.Subscribers)), choose(a, conflictKinds)) }},
	{"resync", 4, func(a *actor) error { return a.requireNoHarm(a.resyncSubscriber) }},
	{"copy-table", 8, func(a *actor) error { return a.requireNoHarm(a.copyTable) }},
	{"add-swapped-subscription", 2, (*actor).addSwappedSubscription},
	{"correct-publications", 2, (*actor).correctPublications},
	{"switch-publications", 3, (*actor).switchPublications},
	{"exceed-narrow-key", 2, (*actor).exceedNarrowKey},
	{"change-regions", 3, (*actor).changeRegions},
	{"widen-slice", 3, (*actor).widenSlice},
	{"remove-partition", 1, (*actor).removePartition},
	{"attach-beside-prepared", 3, (*actor).attachBesidePrepared},
	{"lock-subscriber-table", 2, (*actor).lockSubscriberTable},
	{"verify-and-repair", 3, (*actor).verifyAndRepair},
	{"report-stall", 1, (*actor).reportStall},
	{"delay-verdict", 2, (*actor).delayVerdict},
	{"exceed-slot-limit", 2, (*actor).exceedSlotLimit},
	{"restore-subscriber", 2, (*actor).restoreSubscriber},
	{"fail-over-subscriber", 3, (*actor).failOverSubscriber},
	{"fail-over-subscriber-asynchronously", 2, (*actor).failOverSubscriberAsynchronously},
	{"take-over-applier", 3, (*actor).takeOverApplier},
	{"crash-inside-record", 2, (*actor).crashInsideRecord},
	{"restore-publisher", 2, (*actor).restorePublisher},
	{"corrupt-relay-files", 2, (*actor).corruptRelayFiles},
	{"erase-relay-disk", 1, (*actor).eraseRelayDisk},
	{"outlast-retained-wal", 2, (*actor).outlastRetainedWAL},
	{"restore-relay-disk", 1, (*actor).restoreRelayDisk},
}

// failoverInjections are the scenarios that need Options.HasStandby.
var failoverInjections = []injection{
	{"fail-over-publisher", 2, (*actor).failOverPublisher},
	{"fail-over-publisher-twice", 3, (*actor).failOverPublisherTwice},
	{"fail-over-publisher-asynchronously", 2, (*actor).failOverPublisherAsynchronously},
	{"fail-over-to-lagging-standby", 3, (*actor).failOverToLaggingStandby},
	{"fail-over-beside-lagging-relay", 2, (*actor).failOverBesideLaggingRelay},
	{"promote-two-standbys", 2, (*actor).promoteTwoStandbys},
}

// missingColumnInjection is the scenario that needs FeatureOptions.
var missingColumnInjection = injection{"missing-column", 2, func(a *actor) error { return a.injectStop(columnsIndex, missingColumnKind) }}

func (o *Options) listScenarios() []injection {
	scenarios := slices.Clone(scenarioInjections)
	if o.HasStandby {
		scenarios = append(scenarios, failoverInjections...)
	}
	if o.hasFeature(FeatureOptions) {
		scenarios = append(scenarios, missingColumnInjection)
	}
	return scenarios
}

// delayVerdict keeps a transaction in doubt until every two-phase subscriber, also one that coalesces, has prepared it.
func (a *actor) delayVerdict() error {
	a.logf("  %s", a.name)
	_, err := a.commitChange(history.Change{IsTwoPhase: true, WhilePrepared: func(gid string) error {
		return a.waitUntil(a.ctx, func(ctx context.Context) error {
			for index, subscriber := range a.Subscribers {
				gids, err := subscriber.ListPreparedGIDs(ctx)
				if a.subscriptions[index].IsTwoPhase && !a.mayBeLost[index] && !slices.Contains(gids, gid) {
					return errors.Join(err, fmt.Errorf("%s has not prepared %s", subscriber.Name, gid))
				}
			}
			return nil
		})
	}})
	return err
}

// exceedSlotLimit lowers a limit while an applier is down, until its slot is lost.
func (a *actor) exceedSlotLimit() error {
	a.permitLossOfAll() // the round's faults may delay the other subscribers as much
	subscriber := choose(a, a.Subscribers)
	limit := choose(a, [][2]string{{"max_slot_lag", "32MiB"}, {"max_log_size", "1MiB"}})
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
