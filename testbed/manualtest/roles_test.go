package manualtest

import (
	"context"
	"os"
	"regexp"
	"strings"
	"testing"

	"pgfanout/testbed/load"
	"pgfanout/testbed/topology"
	"pgfanout/testbed/workload"
)

var roleScriptPattern = regexp.MustCompile("(?s)\n## Roles\n.*?```sql\n(.*?)```.*?```sql\n(.*?)```")

// Every table belongs to an ordinary role, so every row statement runs in an executor.
func TestOrdinaryOwnerUnderLoadAndKills(t *testing.T) {
	t.Parallel()
	manual, err := os.ReadFile("../../docs/configuration.md")
	topology.RequireNoError(t, err)
	roleScripts := roleScriptPattern.FindStringSubmatch(string(manual))
	freight, err := workload.Load("freight")
	topology.RequireNoError(t, err)
	for _, role := range []string{"superuser", "minimal"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			options := topology.NewWorkloadOptions(freight, 2)
			options.Schema = "CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app; SET ROLE app;" + options.Schema + "\n;RESET ROLE"
			top := topology.CreateForTest(t, options)
			if role == "minimal" {
				top.Publisher.MustExec(t, roleScripts[1])
				top.Keys = topology.Keys{"publisher": topology.Keys{"dsn": top.Publisher.GetDSN() + " user=pgfanout"}}
				for _, subscriber := range top.Subscribers {
					subscriber.MustExec(t, roleScripts[2])
					subscriber.Keys = topology.Keys{"dsn": subscriber.GetDSN() + " user=pgfanout"}
				}
				topology.RequireNoError(t, top.WriteConfig())
			}
			top.MustRunCommand(t, "check")
			loadContext, stopLoad := context.WithCancel(t.Context())
			defer stopLoad()
			generator, err := load.Start(loadContext, load.Options{DSN: top.Publisher.GetDSN(), Workload: freight, Rate: 500, ConnectionCount: 8, TwoPhaseShare: 0.05, RollbackShare: 0.1, Seed: 1})
			topology.RequireNoError(t, err)
			topology.RequireNoError(t, top.StartDaemons(t.Context()))
			for killIndex := range 6 {
				topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
				applier := top.Subscribers[killIndex%len(top.Subscribers)].Applier
				applier.Kill()
				topology.RequireNoError(t, applier.Start())
			}
			stopLoad()
			<-generator.Done()
			if counts := generator.GetCounts(); counts.Prepared == 0 {
				t.Fatalf("expected prepared transactions, actual counts: %s", counts)
			}
			top.RequireConverged(t)
			top.MustRunCommand(t, "verify")
			for _, subscriber := range top.Subscribers {
				if log := subscriber.Applier.ReadLog(); strings.Contains(log, "level=ERROR") {
					t.Errorf("expected no error of applier %s, actual log:\n%s", subscriber.Name, log)
				}
			}
		})
	}
}

func TestMinimalRolesFollowSchemaChanges(t *testing.T) {
	t.Parallel()
	roleScripts := roleScriptPattern.FindStringSubmatch(readPage(t, "docs/configuration.md"))
	options := newRunbookOptions()
	options.Schema += "; CREATE TYPE state AS ENUM ('open'); ALTER TABLE orders ADD state state"
	top := topology.CreateForTest(t, options)
	subscriber := top.Subscribers[0]
	top.Publisher.MustExec(t, roleScripts[1])
	subscriber.MustExec(t, roleScripts[2])
	top.Keys = topology.Keys{"publisher": topology.Keys{"dsn": top.Publisher.GetDSN() + " user=pgfanout"}}
	subscriber.Keys = topology.Keys{"dsn": subscriber.GetDSN() + " user=pgfanout"}
	topology.RequireNoError(t, top.WriteConfig())
	const warning = "will block the subscription"
	if output := top.MustRunCommand(t, "check"); strings.Contains(output, warning) {
		t.Fatalf("expected no warning about ownership, actual output:\n%s", output)
	}
	topology.RequireNoError(t, top.StartDaemons(t.Context()))
	top.RequireConverged(t)
	changeSchema := func(name string) {
		top.Publisher.MustExec(t, "ALTER TYPE state ADD VALUE '"+name+"'")
		top.Publisher.MustExec(t, "ALTER TABLE orders ADD "+name+" int DEFAULT 1; CREATE TABLE "+name+" (id int PRIMARY KEY); ALTER PUBLICATION warehouse ADD TABLE "+name)
		top.MustRunCommand(t, "wait", "--timeout", "1m")
		top.MustRunCommand(t, "verify")
	}
	changeSchema("first")

	subscriber.MustExec(t, `ALTER TABLE orders OWNER TO postgres; GRANT ALL ON orders TO pgfanout; ALTER TYPE state OWNER TO postgres;
		REVOKE CREATE ON SCHEMA public FROM pgfanout`)
	output := top.MustRunCommand(t, "check")
	fix := regexp.MustCompile(warning + `.*\n.*?on the subscriber: (.*)`).FindStringSubmatch(output)
	if fix == nil {
		t.Fatalf("expected a warning about ownership, actual output:\n%s", output)
	}
	subscriber.MustExec(t, fix[1])
	changeSchema("second")
}
