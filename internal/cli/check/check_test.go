package check

import (
	"fmt"
	"strings"
	"testing"

	"pgfanout/internal/cli/published"
	"pgfanout/internal/config"
	"pgfanout/internal/format/schema"
	"pgfanout/testbed/pgserver"
)

func TestEachSubscriberProblemHasOneFinding(t *testing.T) {
	healthy := server{
		Instance: "own", MaxPreparedCount: 10, MaxConnectionCount: 200, MaxLockCount: 64, HasFsync: true, CanSetReplicationRole: true, CanWriteOwnSchema: true,
	}
	neighbor := &subscriber{Subscription: &config.Subscription{Name: "neighbor"}, server: server{Instance: "shared"}}
	for expected, change := range map[string]func(*subscriber){
		"error max_prepared_transactions is 0":   func(s *subscriber) { s.MaxPreparedCount = 0 },
		"warning max_prepared_transactions is 9": func(s *subscriber) { s.MaxPreparedCount = 9 },
		"warning the subscriber has fsync = off": func(s *subscriber) { s.HasFsync = false },
		"cannot set session_replication_role":    func(s *subscriber) { s.CanSetReplicationRole = false },
		"in the publisher's cluster":             func(s *subscriber) { s.Instance = "primary" },
		"with subscription neighbor":             func(s *subscriber) { s.Instance = "shared" },
		"but it permits 20":                      func(s *subscriber) { s.MaxConnectionCount = 20 },
		"has room for 210":                       func(s *subscriber) { s.MaxLockCount = 1 },
	} {
		c := &checker{
			primary: server{Instance: "primary", MaxPreparedCount: 10}, subscribers: []*subscriber{neighbor},
			publisher: &published.Publisher{State: &schema.State{Database: schema.Database{Encoding: "UTF8"}}},
		}
		s := &subscriber{Subscription: &config.Subscription{}, server: healthy}
		change(s)
		c.checkSettings(s)
		c.checkSharedCluster(s)
		c.checkLockTable("subscriber", &s.server, 1000)
		if len(c.findings) != 1 || !strings.Contains(fmt.Sprintln(c.findings[0].Severity, c.findings[0].Message), expected) {
			t.Errorf("expected one finding with %q, actual %v", expected, c.findings)
		}
	}
}

func TestUnsupportedFilterObjectsAreNamed(t *testing.T) {
	server := pgserver.StartForTest(t, pgserver.Options{})
	conn := server.ConnectForTest(t, "postgres")
	pgserver.MustExec(t, conn, "CREATE TABLE item (code text PRIMARY KEY); CREATE PUBLICATION slice")
	cfg := &config.Config{Publisher: config.Publisher{DSN: server.GetDSN("postgres")}}
	options := Options{Subscriptions: []*config.Subscription{{Publications: []string{"slice"}}}}
	for filter, expected := range map[string]string{
		"code = repeat('0', 8)": "function repeat(text,integer)", "code ~ 'a'": "operator ~(text,text)", "code = '' OR '::1'::inet IS NULL": "type inet",
	} {
		pgserver.MustExec(t, conn, "ALTER PUBLICATION slice SET TABLE item WHERE ("+filter+")")
		if actual := fmt.Sprint(Run(t.Context(), cfg, options)); !strings.Contains(actual, expected) {
			t.Errorf("%s: expected %q in %s", filter, expected, actual)
		}
	}
}

func TestCopyNeedsPrivilegesOnPublishedColumns(t *testing.T) {
	server := pgserver.StartForTest(t, pgserver.Options{})
	conn := server.ConnectForTest(t, "postgres")
	pgserver.MustExec(t, conn, `CREATE TABLE payment (id int PRIMARY KEY, card text); CREATE PUBLICATION slice FOR TABLE payment (id);
		CREATE ROLE relay LOGIN REPLICATION; CREATE SCHEMA pgfanout AUTHORIZATION relay`)
	cfg := &config.Config{Publisher: config.Publisher{DSN: server.GetDSN("postgres") + " user=relay"}}
	options := Options{Subscriptions: []*config.Subscription{{Publications: []string{"slice"}}}}
	for index, grant := range []string{"GRANT SELECT (ctid) ON payment TO relay", "GRANT SELECT (id) ON payment TO relay"} {
		pgserver.MustExec(t, conn, grant)
		if actual := fmt.Sprint(Run(t.Context(), cfg, options)); strings.Contains(actual, "cannot copy table") != (index == 0) {
			t.Errorf("after %s: unexpected findings %s", grant, actual)
		}
	}
}
