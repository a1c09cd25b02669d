package upgradetest

import (
	"encoding/json"
	"strings"
	"testing"

	"pgfanout/internal/cli/check"
	"pgfanout/testbed/topology"
)

// Release 0.4.0 needed no role of a table's owner unless the table had functions.
func TestCheckReportsConfinementRolesBeforeUpgrade(t *testing.T) {
	t.Parallel()
	currentBinary, err := topology.GetBinary("pgfanout")
	topology.RequireNoError(t, err)
	top := topology.CreateForTest(t, topology.Options{
		Binary: buildPreviousRelease(t, "10f5c061"),
		Schema: `CREATE ROLE app; CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE payments (id int PRIMARY KEY); ALTER TABLE orders OWNER TO app;
			ALTER TABLE payments OWNER TO app, ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
			CREATE ROLE pgfanout LOGIN REPLICATION BYPASSRLS; CREATE SCHEMA pgfanout AUTHORIZATION pgfanout; GRANT ALL ON orders, payments TO pgfanout;
			GRANT SET ON PARAMETER session_replication_role TO pgfanout`,
		PublisherSQL:  "INSERT INTO orders VALUES (0); CREATE PUBLICATION slice FOR TABLE orders, payments",
		Subscriptions: []topology.Subscription{{Name: "warehouse", Publications: []string{"slice"}}},
	})
	subscriber := top.Subscribers[0]
	top.Keys = topology.Keys{"publisher": topology.Keys{"dsn": top.Publisher.GetDSN() + " user=pgfanout"}}
	subscriber.Keys = topology.Keys{"dsn": subscriber.GetDSN() + " user=pgfanout"}
	topology.RequireNoError(t, top.WriteConfig())
	topology.RequireNoError(t, top.StartDaemons(t.Context()))
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO orders VALUES (1); INSERT INTO payments VALUES (1); PREPARE TRANSACTION 'payment'")
	subscriber.RequirePreparedGIDs(t, "payment")
	initialLogSize := len(subscriber.Applier.ReadLog())

	top.Binary = currentBinary
	result, err := top.RunCommand(t.Context(), "check", "--json")
	topology.RequireNoError(t, err)
	var report struct{ Findings []check.Finding }
	topology.RequireNoError(t, json.Unmarshal([]byte(result.Stdout), &report))
	for _, finding := range report.Findings {
		if sql, isFix := strings.CutPrefix(finding.Fix, "on the publisher: "); isFix {
			top.Publisher.MustExec(t, sql)
		} else if _, sql, isFix = strings.Cut(finding.Message+finding.Fix, "on the subscriber: "); isFix {
			subscriber.MustExec(t, sql)
		}
	}

	c := &cluster{Topology: top, subscriber: subscriber, currentBinary: currentBinary}
	c.upgradeDaemons(t)
	top.Publisher.MustExec(t, "INSERT INTO orders VALUES (2); INSERT INTO payments VALUES (2)")
	top.Publisher.MustExec(t, "COMMIT PREPARED 'payment'")
	top.RequireConverged(t)
	if strings.Contains(subscriber.Applier.ReadLog()[initialLogSize:], "staging tables") {
		t.Fatal("expected no copy, actual staged tables")
	}
	top.MustRunCommand(t, "verify")
}
