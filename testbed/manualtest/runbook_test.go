package manualtest

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

const runbookPage = "docs/runbook.md"

func newRunbookOptions() topology.Options {
	return topology.Options{
		Schema:        "CREATE TABLE orders (id int PRIMARY KEY, note text)",
		PublisherSQL:  "INSERT INTO orders SELECT generate_series(1, 10); CREATE PUBLICATION warehouse FOR TABLE orders",
		Subscriptions: []topology.Subscription{{Name: "warehouse", Publications: []string{"warehouse"}}},
	}
}

// scenario is the situation in which a section of the runbook is followed.
type scenario struct {
	*shell
	top              *topology.Topology
	subscriber       *topology.Subscriber
	endsSubscription bool
}

// scenarios maps each section that has commands to a function that creates its situation, and
// returns texts that the commands must print.
var scenarios = map[string]func(*scenario) []string{
	"Conflict": func(s *scenario) []string {
		s.causeConflict()
		return []string{`"new":{"id":"42","note":"publisher"}`, "equal, 12 rows"}
	},
	"Repairing the rows that differ": func(s *scenario) []string {
		s.causeConflict()
		return []string{"extra (id)=(42)", "equal, 12 rows\n"}
	},
	"Skipping a transaction": func(s *scenario) []string {
		s.causeConflict()
		return []string{"different (id)=(42)", "missing (id)=(43)"}
	},
	"Saved rows": func(s *scenario) []string {
		s.startUp()
		s.subscriber.MustExec(s.t, "INSERT INTO orders VALUES (42, 'subscriber')")
		s.top.MustRunCommand(s.t, "resync", "warehouse", "--table", "public.orders")
		s.top.RequireConverged(s.t)
		return []string{"deleted | 42 | subscriber", "SELECT 1\n", "DELETE 1\n"}
	},
	"Maintenance on the subscriber": func(s *scenario) []string {
		s.startUp()
		s.runScript = func(script string) {
			s.requireSuccess(script)
			if actual := s.subscriber.MustQueryText(s.t, "SELECT count(*) FROM pgfanout.copies"); actual != "1" {
				s.t.Errorf("expected only the initial copy, actual copy count %s", actual)
			}
		}
		return []string{"ALTER TABLE", "applied "}
	},
	"Long outage of all relays":      (*scenario).outlastRetainedWAL,
	"Major upgrade of the publisher": (*scenario).prepareMajorUpgrade,
	"Rolling upgrade":                (*scenario).startPreviousRelease,
	"Lost slot":                      (*scenario).loseSlot,
	"Schema change":                  func(s *scenario) []string { s.startUp(); return []string{"public.orders: equal, 10 rows"} },
	"Applier loss":                   (*scenario).prepareApplierLoss,
	"Subscriber failover":            (*scenario).prepareSubscriberFailover,
	"Publisher failover":             (*scenario).prepareFailover,
	"Erased transactions":            (*scenario).eraseCommits,
	"Asynchronous standbys":          (*scenario).stopAsynchronousStandby,
	"Replacing a credential": func(s *scenario) []string {
		s.top.Keys = topology.Keys{"credentials_directory": "credentials"}
		topology.RequireNoError(s.t, s.top.WriteConfig())
		s.top.MustRunCommand(s.t, "credentials")
		s.startUp()
		return []string{"revoked the previous credentials"}
	},
	"Upgrade": func(s *scenario) []string {
		up := s.startUp()
		s.runConsoleBlock = func() { topology.RequireNoError(s.t, errors.Join(up.Stop(s.t.Context()), up.Start())) }
		return []string{"streaming"}
	},
}

func TestRunbook(t *testing.T) {
	t.Parallel()
	runScenarios(t, runbookPage, scenarios)
}

func TestSchemaChanges(t *testing.T) {
	t.Parallel()
	runScenarios(t, "docs/schema-changes.md", map[string]func(*scenario) []string{
		"Common migrations": func(s *scenario) []string {
			s.startUp()
			return []string{" 10000\n", "years: {2026}", "public.carriers: equal, 1 rows"}
		},
	})
}

func runScenarios(t *testing.T, page string, scenarios map[string]func(*scenario) []string) {
	for _, block := range readBlocks(t, page) {
		if scenarios[block.section] == nil && block.language != "sql" {
			t.Errorf("section %q has commands but no scenario", block.section)
		}
	}
	for section, setUp := range scenarios {
		t.Run(section, func(t *testing.T) {
			t.Parallel()
			top := topology.CreateForTest(t, newRunbookOptions())
			s := &scenario{shell: newShell(t, top, t.TempDir(), top.Binary), top: top, subscriber: top.Subscribers[0]}
			s.environment = append(s.environment, "PGFANOUT_CONFIG="+top.ConfigPath)
			expectedTexts := setUp(s)
			s.runSection(page, section)
			s.requireOutput(expectedTexts...)
			if s.endsSubscription {
				return
			}
			top.Publisher.MustExec(t, "INSERT INTO orders VALUES (1000)")
			top.RequireConverged(t)
		})
	}
}

func (s *scenario) startUp() *topology.Daemon {
	up := s.top.AddCommand("up", "up")
	topology.RequireNoError(s.t, up.Start())
	s.t.Cleanup(func() { topology.RequireNoError(s.t, up.Stop(context.Background())) })
	s.top.RequireConverged(s.t)
	return up
}

// requireStatus waits for a state, and checks the exit code of status and the command it suggests.
func (s *scenario) requireStatus(state string, exitCode int, nextCommand string) {
	s.top.RequireState(s.t, "warehouse", state)
	s.requireSuccess(fmt.Sprintf("pgfanout status && code=0 || code=$?; test $code = %d", exitCode))
	s.requireOutput(nextCommand)
}

func (s *scenario) causeConflict() {
	s.startUp()
	s.subscriber.MustExec(s.t, "INSERT INTO orders VALUES (42, 'subscriber')")
	s.top.Publisher.MustExec(s.t, "INSERT INTO orders VALUES (42, 'publisher'), (43, 'publisher')")
	s.requireStatus("conflict", 5, "pgfanout skip warehouse --lsn ")
}

func (s *scenario) loseSlot() []string {
	s.top.Keys = topology.Keys{"max_slot_lag": "32MiB"}
	topology.RequireNoError(s.t, s.top.WriteConfig())
	s.startUp()
	s.top.Publisher.MustExec(s.t, "BEGIN; UPDATE orders SET note = 'paid' WHERE id = 1; PREPARE TRANSACTION 'payment'")
	s.subscriber.RequirePreparedGIDs(s.t, "payment")
	s.subscriber.MustExec(s.t, "DELETE FROM orders WHERE id = 2")
	s.top.Publisher.MustExec(s.t, "UPDATE orders SET note = 'conflict' WHERE id = 2")
	s.top.Publisher.MustExec(s.t, "COMMIT PREPARED 'payment'")
	for range 4 {
		s.top.Publisher.MustExec(s.t, "UPDATE orders SET note = note WHERE id = 3; SELECT pg_switch_wal()")
	}
	s.requireStatus("lost", 3, "pgfanout resync warehouse")
	return []string{`in doubt: GID "payment"`, `prepared transaction "payment" (the publisher's verdict: `}
}

// startStandby sets $STANDBY, and returns the standby and a DSN that lists both servers.
func (s *scenario) startStandby(primary topology.Database) (standby topology.Database, dsn string) {
	server, err := primary.Server.StartStandby(s.t.Context(), "standby", pgserver.Options{})
	topology.RequireNoError(s.t, err)
	server.CloseAfterTest(s.t)
	standby = topology.Database{Server: server, DatabaseName: primary.DatabaseName}
	s.environment = append(s.environment, "STANDBY="+standby.GetDSN())
	return standby, fmt.Sprintf("%s host=%s,%s port=%d,%d", primary.GetDSN(), primary.Server.Host, server.Host, primary.Server.Port, server.Port)
}

func (s *scenario) prepareSubscriberFailover() []string {
	standby, dsn := s.startStandby(s.subscriber.Database)
	s.subscriber.Keys = topology.Keys{"dsn": dsn}
	topology.RequireNoError(s.t, s.top.WriteConfig())
	s.startUp()
	s.runConsoleBlock = func() {
		topology.RequireNoError(s.t, s.subscriber.Server.Stop(s.t.Context()))
		s.subscriber.Database = standby
		s.top.Publisher.MustExec(s.t, "INSERT INTO orders VALUES (11)")
	}
	return []string{"equal, 11 rows"}
}

func (s *scenario) prepareFailover() []string {
	ctx := s.t.Context()
	primary := s.top.Publisher
	standby, dsn := s.startStandby(primary)
	s.top.Keys = topology.Keys{"publisher": topology.Keys{"dsn": dsn}}
	topology.RequireNoError(s.t, s.top.WriteConfig())
	s.startUp()
	s.runConsoleBlock = func() {
		topology.RequireNoError(s.t, primary.Server.Stop(ctx))
		s.top.Publisher = standby
	}
	return []string{"streaming"}
}
