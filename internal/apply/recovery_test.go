package apply_test

import (
	"fmt"
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// A recovery that is quadratic in their number never finishes within its timeout.
func TestApplierResumesWithManyPreparedTransactions(t *testing.T) {
	t.Parallel()
	const preparedCount = 5000
	options := pgserver.Options{Settings: map[string]string{"max_prepared_transactions": fmt.Sprint(preparedCount)}}
	top := topology.StartForTest(t, topology.Options{
		Schema: "CREATE TABLE payment (id int PRIMARY KEY)", PublisherSQL: "CREATE PUBLICATION p FOR ALL TABLES",
		PublisherOptions: options, SubscriberOptions: options, Subscriptions: []topology.Subscription{{Name: "copy", Publications: []string{"p"}}},
	})
	conn := top.Publisher.ConnectForTest(t)
	for id := range preparedCount {
		pgserver.MustExec(t, conn, getPaymentSQL(id))
	}
	top.RequireConverged(t)
	commitBacklog(t, top, "COMMIT PREPARED '7'")
	top.RequireConverged(t)
	requireText(t, top.Subscribers[0].Database, "SELECT count(*) FROM pg_prepared_xacts", fmt.Sprint(preparedCount-1))
}
