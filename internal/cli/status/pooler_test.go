package status_test

import (
	"fmt"
	"strings"
	"testing"

	"pgfanout/internal/format/failure"
	"pgfanout/testbed/topology"
)

func createPooledTopology(t *testing.T, settings ...string) (*topology.Topology, *topology.Subscriber) {
	t.Parallel()
	top := topology.CreateForTest(t, newOptions())
	subscriber := top.Subscribers[0]
	dsn, err := top.StartPgBouncer(t.Context(), subscriber.Database, settings...)
	topology.RequireNoError(t, err)
	subscriber.Keys["dsn"] = dsn
	topology.RequireNoError(t, top.WriteConfig())
	return top, subscriber
}

func TestBacklogThroughPgBouncer(t *testing.T) {
	for _, poolSize := range []int{20, 7} {
		t.Run(fmt.Sprint(poolSize), func(t *testing.T) {
			top, subscriber := createPooledTopology(t, fmt.Sprint("default_pool_size = ", poolSize))
			topology.RequireNoError(t, top.StartDaemons(t.Context()))
			subscriber.Applier.Kill()
			for index := 1; index <= 40; index++ {
				top.Publisher.MustExec(t, "INSERT INTO item SELECT $1 * 10000 + generate_series(1, 2000)", index)
				top.Publisher.MustExec(t, fmt.Sprintf("BEGIN; DELETE FROM item WHERE id = %d; PREPARE TRANSACTION '%[1]d'", index))
				top.Publisher.MustExec(t, fmt.Sprintf("COMMIT PREPARED '%d'", index))
			}
			topology.RequireNoError(t, subscriber.Applier.Start())
			requireWaitIsTrue(t, top)
			top.MustRunCommand(t, "resync", subscriptionName)
			top.MustRunCommand(t, "verify")
		})
	}
}

// The statement outlasts the time after which a connection without a working backend counts as silent.
func TestLongStatementThroughPgBouncer(t *testing.T) {
	top, subscriber := createPooledTopology(t)
	subscriber.MustExec(t, `CREATE FUNCTION delay_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN COPY (SELECT) TO PROGRAM 'cat; sleep 12'; RETURN OLD; END $$;
		CREATE TRIGGER delay BEFORE DELETE ON item FOR EACH ROW EXECUTE FUNCTION delay_row(); ALTER TABLE item ENABLE ALWAYS TRIGGER delay`)
	topology.RequireNoError(t, top.StartDaemons(t.Context()))
	top.Publisher.MustExec(t, "DELETE FROM item WHERE id = 1")
	requireWaitIsTrue(t, top)
	if strings.Contains(subscriber.Applier.ReadLog(), "has been silent") {
		t.Error("the applier restarted during the statement")
	}
}

func TestTransactionPoolingIsRefused(t *testing.T) {
	top, subscriber := createPooledTopology(t, "pool_mode = transaction")
	topology.RequireNoError(t, top.Relays[0].Start())
	topology.RequireNoError(t, subscriber.Applier.Start())
	requireSubstring(t, requireFailure(t, top, failure.CodeConnectionPool).Error, "pool_mode = session")
}
