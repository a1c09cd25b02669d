package apply_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestStatusNamesVerdictFlushesAsTheLimit(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, topology.Options{
		Schema: coalescedSchema, PublisherSQL: "INSERT INTO total VALUES (0); CREATE PUBLICATION everything FOR ALL TABLES",
		Subscriptions:     []topology.Subscription{{Name: "copy", Publications: []string{"everything"}}},
		SubscriberOptions: pgserver.Options{FlushDelay: 50 * time.Millisecond, Settings: map[string]string{"fsync": "on"}},
	})
	top.RequireConverged(t)
	conn := top.Publisher.ConnectForTest(t)
	for id := range 1000 {
		pgserver.MustExec(t, conn, getPaymentSQL(id))
		pgserver.MustExec(t, conn, fmt.Sprintf("COMMIT PREPARED '%d'", id))
	}
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(context.Context) error {
		if output := top.MustRunCommand(t, "status"); !strings.Contains(output, "limited by verdict flushes") {
			return fmt.Errorf("status names no limit:\n%s", output)
		}
		return nil
	}))
}
