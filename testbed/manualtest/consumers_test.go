package manualtest

import (
	"context"
	"fmt"
	"net"
	"os"
	"strings"
	"testing"

	"pgfanout/testbed/topology"
)

func TestConsumers(t *testing.T) {
	t.Parallel()
	const page = "docs/consumers.md"
	top := topology.CreateForTest(t, newRunbookOptions())
	s := newShell(t, top, top.Directory, top.Binary)
	subscriber := top.Subscribers[0]
	address, err := top.ReserveAddress()
	topology.RequireNoError(t, err)
	host, port, _ := net.SplitHostPort(address)
	s.environment = append(s.environment, "REPORTS_PASSWORD=secret", fmt.Sprintf("RELAY=host=%s port=%s dbname=publisher", host, port))
	top.Subscribers = nil
	topology.RequireNoError(t, top.WriteConfig())
	up := top.AddCommand("up", "up")
	topology.RequireNoError(t, up.Start())
	t.Cleanup(func() { topology.RequireNoError(t, up.Stop(context.Background())) })
	waitForSuccess := func(condition string) {
		s.requireSuccess("for _ in $(seq 1200); do if " + condition + "; then exit 0; fi; sleep 0.1; done 2>/dev/null; exit 1")
	}
	waitForRowCount := func(count int) {
		waitForSuccess(fmt.Sprintf(`[ "$(psql "$SUBSCRIBER" -Atc 'SELECT count(*) FROM orders, pg_subscription_rel WHERE srsubstate = $$r$$')" = %d ]`, count))
	}
	disableSubscription := func() {
		subscriber.MustExec(t, "ALTER SUBSCRIPTION orders DISABLE")
		waitForSuccess("pgfanout status reports/orders --json | grep -q disconnected")
	}

	s.runScript = func(script string) {
		if strings.Contains(script, "CREATE SUBSCRIPTION") { // the preceding block of TOML
			text, err := os.ReadFile(top.ConfigPath)
			topology.RequireNoError(t, err)
			text = []byte(strings.Replace(string(text), "[[relay]]", fmt.Sprintf("[[relay]]\npgoutput_address = %q", address), 1))
			topology.RequireNoError(t, os.WriteFile(top.ConfigPath, text, 0o644))
			waitForSuccess(`psql "$RELAY user=reports password=secret" -c ''`)
		}
		s.requireSuccess(script)
	}
	s.runSection(page, "Adding a consumer")
	s.requireOutput("ok       consumer reports: may stream 1 tables")
	if strings.Contains(s.output, "warning  consumer") {
		t.Error("check finds the role of the example too wide or too narrow")
	}
	waitForRowCount(10)

	disableSubscription()
	top.Publisher.MustExec(t, "INSERT INTO orders VALUES (11), (12)")
	lsn, err := top.MarkPosition(t.Context())
	topology.RequireNoError(t, err)
	top.Publisher.MustExec(t, "INSERT INTO orders VALUES (13)")
	s.environment = append(s.environment, "LSN="+lsn.String())
	s.runSection(page, "Skipping a transaction")
	subscriber.MustExec(t, "ALTER SUBSCRIPTION orders ENABLE")
	waitForRowCount(11)

	disableSubscription()
	s.runSection(page, "Slots")
	s.requireOutput("reports/orders: disconnected: no client is streaming", "dropped slot reports/orders")
}
