package relay_test

import (
	"testing"
	"time"

	"pgfanout/testbed/topology"
)

func TestRefusedSwitchStaysBlockedDuringRetries(t *testing.T) {
	t.Parallel()
	options := newItemOptions("items")
	options.Schema += "; CREATE TABLE keyless (id int)"
	options.PublisherSQL = "CREATE PUBLICATION items FOR TABLE item WITH (publish = 'insert')"
	top := topology.StartForTest(t, options)
	subscriber := top.Subscribers[0]
	stopApplier(t, top, subscriber)
	top.Publisher.MustExec(t, "ALTER PUBLICATION items ADD TABLE keyless")
	top.Publisher.MustExec(t, "INSERT INTO keyless VALUES (1); DELETE FROM keyless")
	requireNoError(t, subscriber.Applier.Start())
	top.RequireState(t, subscriber.Name, "blocked")
	for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline); {
		status, err := top.GetStatus(t.Context())
		requireNoError(t, err)
		requireContains(t, status.GetSubscription(subscriber.Name).Error, "--table public.keyless")
	}
}
