package consumertest

import (
	"context"
	"time"

	"pgfanout/testbed/topology"
)

// subscriberStateSQL has a line for each worker, origin and prepared transaction, and for each awaited lock or lock of a
// prepared transaction. The GID pg_gid_SUBSCRIPTION_XID ends with the publisher's XID.
const subscriberStateSQL = `SELECT array_to_string(
	ARRAY(SELECT 'pg_stat_subscription: ' || to_jsonb(s)::text || ', wait event ' || coalesce(a.wait_event, 'none')
		FROM pg_stat_subscription s LEFT JOIN pg_stat_activity a USING (pid)) ||
	ARRAY(SELECT 'pg_replication_origin_status: ' || to_jsonb(o)::text FROM pg_replication_origin_status o) ||
	ARRAY(SELECT 'pg_prepared_xacts: ' || to_jsonb(p)::text FROM pg_prepared_xacts p ORDER BY prepared) ||
	ARRAY(SELECT 'pg_locks: ' || jsonb_strip_nulls(to_jsonb(l) || jsonb_build_object('relation', relation::regclass))::text FROM pg_locks l
		WHERE pid IS NULL OR pid IN (SELECT pid FROM pg_stat_subscription) ORDER BY virtualtransaction), E'\n')`

// publisherStateSQL has a line for each slot and prepared transaction.
const publisherStateSQL = `SELECT array_to_string(
	ARRAY(SELECT 'pgfanout.slots: ' || to_jsonb(s)::text FROM pgfanout.slots s) ||
	ARRAY(SELECT 'pg_prepared_xacts: ' || to_jsonb(p)::text FROM pg_prepared_xacts p ORDER BY prepared), E'\n')`

// logStateAfterFailure prints the result of query if the test fails. A failover may replace the server of database until then.
func (f *fixture) logStateAfterFailure(database *topology.Database, query string) {
	f.t.Cleanup(func() {
		if !f.t.Failed() {
			return
		}
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		defer cancel()
		state, err := topology.QueryValue[string](ctx, database.GetDSN(), query)
		if err != nil {
			state = err.Error()
		}
		f.t.Logf("state of database %s on port %d:\n%s", database.DatabaseName, database.Server.Port, state)
	})
}
