package apply_test

import (
	"context"
	"slices"
	"strings"
	"testing"

	"pgfanout/testbed/topology"
)

func TestLossOfRelayKeepsSubscriberConnections(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(*topology.Relay)
		keys        map[string]any
	}{
		"kill":              {injectFault: (*topology.Relay).Kill},
		"pause":             {injectFault: (*topology.Relay).Pause},
		"without two_phase": {(*topology.Relay).Kill, map[string]any{"two_phase": false}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			top := topology.StartForTest(t, topology.Options{
				Schema: coalescedSchema, PublisherSQL: "CREATE PUBLICATION everything FOR ALL TABLES", RelayCount: 2,
				Subscriptions: []topology.Subscription{{Name: "copy", Publications: []string{"everything"}, Keys: test.keys}},
			})
			subscriber := top.Subscribers[0]
			top.RequireConverged(t)
			for _, sql := range []string{getPaymentSQL(1), getPaymentSQL(2), "INSERT INTO payment VALUES (3)"} {
				top.Publisher.MustExec(t, sql)
			}
			topology.RequireNoError(t, top.WaitUntilDecoded(t.Context()))
			top.RequireConverged(t)
			const startSQL = "SELECT min(backend_start)::text FROM pg_stat_activity WHERE datname = current_database() AND application_name LIKE 'pgfanout%'"
			expectedStart := subscriber.MustQueryText(t, startSQL)

			serving := slices.MaxFunc(top.Relays, func(left, right *topology.Relay) int {
				return strings.Compare(findLastStreamStart(left), findLastStreamStart(right))
			})
			test.injectFault(serving)
			for _, sql := range []string{"COMMIT PREPARED '1'", "ROLLBACK PREPARED '2'", "UPDATE payment SET id = id + 10"} {
				top.Publisher.MustExec(t, sql)
			}
			topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error { return top.CompareSlices(ctx) }))
			subscriber.RequirePreparedGIDs(t)
			requireText(t, subscriber.Database, startSQL, expectedStart)

			// The remaining relay must accept the session's reports.
			serving.Kill()
			top.MustRunCommand(t, "wait", "copy")
		})
	}
}

// findLastStreamStart returns a line of the log, which begins with its time, or "".
func findLastStreamStart(relay *topology.Relay) (last string) {
	for line := range strings.Lines(relay.ReadLog()) {
		if strings.Contains(line, "stream started") {
			last = line
		}
	}
	return last
}
