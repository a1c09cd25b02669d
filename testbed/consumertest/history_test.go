package consumertest

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgfanout/testbed/history"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// equalTagLockSQL makes a writer of history.tag, which has no key, wait for the end of each transaction that wrote an equal row.
// PostgreSQL's apply worker deletes the first equal row, and waits forever if that belongs to a transaction which it has prepared.
// A real slot causes the same deadlock.
const equalTagLockSQL = `
	CREATE FUNCTION history.lock_tag() RETURNS trigger LANGUAGE plpgsql AS $$
	BEGIN
		PERFORM pg_advisory_xact_lock(coalesce(NEW.region, OLD.region), coalesce(NEW.value, OLD.value));
		RETURN NULL;
	END $$;
	CREATE TRIGGER lock_tag AFTER INSERT OR DELETE ON history.tag FOR EACH ROW EXECUTE FUNCTION history.lock_tag()`

// The history checker verifies P1 and P2 on built-in subscribers, whose GIDs are not the publisher's.
func TestHistoryThroughKillsAndFailover(t *testing.T) {
	t.Parallel()
	newServerOptions := func() pgserver.Options { return pgserver.Options{Settings: map[string]string{"wal_keep_size": "1GB"}} }
	f := createFixture(t, topology.Options{
		Schema: history.GetSchema(history.PublicationAll), PublisherSQL: history.PublisherSQL + equalTagLockSQL,
		RelayCount: 2, PublisherOptions: newServerOptions(),
	}, history.PublicationAll, history.PublicationRegion1)
	standby := f.addStandby()
	f.logStateAfterFailure(&f.Publisher, publisherStateSQL)
	f.Publisher.MustExec(t, "ALTER SYSTEM SET synchronous_standby_names = 'standby'")
	f.Publisher.MustExec(t, "SELECT pg_reload_conf()")
	f.startRelays()
	options := history.Options{
		PublisherDSN: f.Keys["publisher"].(topology.Keys)["dsn"].(string), Rate: 150, ClientCount: 6, TwoPhaseShare: 0.2, MaxVerdictDelay: 2 * time.Second, Seed: 1,
	}
	var subscribers []topology.Database
	for index, publication := range []string{history.PublicationAll, history.PublicationRegion1} {
		subscriber := f.createSubscriber(newServerOptions(), history.GetSchema(publication))
		f.createSubscription(subscriber, publication, publication, fmt.Sprintf("two_phase = %t, binary = %[1]t", index == 0))
		f.waitUntilSynchronized(subscriber)
		subscribers = append(subscribers, subscriber)
		options.Subscribers = append(options.Subscribers, history.SubscriberOptions{Subscriber: history.Subscriber{Name: publication, Publication: publication}, DSN: subscriber.GetDSN()})
	}
	recorder, err := history.Start(f.ctx, options)
	requireNoError(t, err)
	defer recorder.Close()
	waitForProgress := func() {
		t.Helper()
		minCount := recorder.CountCommits() + 100
		f.waitUntil(func(context.Context) error {
			if count := recorder.CountCommits(); count < minCount {
				return fmt.Errorf("expected %d commits, actual %d", minCount, count)
			}
			return nil
		})
		id, err := recorder.CommitMarker(f.ctx)
		requireNoError(t, err)
		f.waitUntil(func(context.Context) error {
			if !recorder.HasReached(0, id) || !recorder.HasReached(1, id) {
				return fmt.Errorf("a subscriber lacks transaction %d", id)
			}
			return nil
		})
	}
	waitForProgress()
	for _, relay := range f.Relays {
		relay.Kill()
		waitForProgress()
		f.startRelays()
	}
	for _, subscriber := range subscribers {
		subscriber.Server.Kill()
		requireNoError(t, subscriber.Server.Start(f.ctx))
		waitForProgress()
	}
	f.waitUntilStandbyIsReady(standby)
	requireNoError(t, recorder.ReadWAL(f.ctx))
	f.Publisher.Server.Kill()
	requireNoError(t, standby.Promote(f.ctx))
	f.Publisher.Server = standby
	waitForProgress()
	f.Relays[0].Kill()
	waitForProgress()

	record, err := recorder.Finish(f.ctx, topology.DefaultTimeout)
	requireNoError(t, err)
	result := history.Check(record)
	result.Violations = slices.DeleteFunc(result.Violations, func(violation history.Violation) bool {
		return violation.Kind == history.KindNotPrepared && violation.Subscriber == history.PublicationAll // P3 under other GIDs
	})
	t.Log(result)
	requireNoError(t, result.GetError())
	if result.PreparedCount == 0 || result.ChecksumCount == 0 {
		t.Fatal("the history has no prepared transaction, or no checksum")
	}
}
