package compat_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

const stepTimeout = time.Minute

// TestScenarios runs the scenarios in testdata. Each starts with "== name", and has one subscription,
// "copy", of the publication "p". A line that starts with a tab continues the previous step:
//
//	server publisher|subscriber VERSION ARGUMENT...  selects a version and initdb arguments; must come first
//	p> SQL, s> SQL, both> SQL                        runs SQL on the publisher, the subscriber or both
//	a> SQL                                           runs SQL in a second session on the publisher
//	publications NAME...                             changes the subscription in the configuration file
//	key NAME VALUE                                   sets a key of the subscription
//	subscriber_role NAME                             selects the applier's role
//	repair                                           runs on the subscriber the SQL that the last stop or failure step has read
//	role NAME                                        selects the relay's role on the publisher
//	start                                            starts the daemons that are not running
//	start_relay                                      starts the relay, and waits until it decodes
//	stop_relay                                       stops the relay with a checkpoint, so that it decodes no earlier WAL again
//	restore_dump                                     runs the publisher's pg_dump --schema-only on the subscriber
//	restore_subscriber [ARGUMENT...]                 replaces the subscriber's contents by their pg_dump; --data-only follows --schema-only,
//	                                                 and --format=custom is restored in parallel
//	restore_publisher                                replaces the publisher's tables, types and publications by their pg_dump
//	kill relay|applier
//	count_escapes                                    creates probe.report_escape() on both servers; any call of it fails the scenario
//	pgfanout ARGUMENT...                             runs a command
//	converge                                         waits, and compares the subscriber with its slice
//	stop FRAGMENT                                    waits for a stop whose error contains the fragment
//	absent FRAGMENT                                  checks that the applier has not logged the fragment
//	expect SQL => TEXT                               waits for the result of a query on the subscriber
//
// runCommandStep has the steps that check commands and remedies.
func TestScenarios(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatalf("list the scenario files: %v, %v", paths, err)
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		topology.RequireNoError(t, err)
		for _, text := range strings.Split("\n"+string(content), "\n== ")[1:] {
			lines := strings.Split(strings.ReplaceAll(strings.TrimSpace(text), "\n\t", " "), "\n")
			t.Run(lines[0], func(t *testing.T) {
				t.Parallel()
				s, steps := createScenario(t, lines[1:])
				s.runSteps(steps...)
				s.requireNoEscape()
			})
		}
	}
}

var metaCommandPattern = regexp.MustCompile(`(?m)^\\(un)?restrict .*$`)

type scenario struct {
	t     *testing.T
	top   *topology.Topology
	conns map[string]*pgx.Conn
	stop  reportedStop

	repairSQL     string // of the last stop or failure step
	countsEscapes bool
}

// createScenario consumes the server steps, and returns the others.
func createScenario(t *testing.T, steps []string) (*scenario, []string) {
	options := topology.Options{Subscriptions: []topology.Subscription{{Name: "copy", Publications: []string{"p"}, Keys: topology.Keys{}}}}
	servers := map[string]*pgserver.Options{"publisher": &options.PublisherOptions, "subscriber": &options.SubscriberOptions}
	for ; len(steps) > 0 && strings.HasPrefix(steps[0], "server "); steps = steps[1:] {
		fields := strings.Fields(steps[0])
		version, err := strconv.Atoi(fields[2])
		topology.RequireNoError(t, err)
		*servers[fields[1]] = pgserver.Options{Version: version, InitdbArguments: fields[3:]}
	}
	return &scenario{t: t, top: topology.CreateForTest(t, options), conns: map[string]*pgx.Conn{}}, steps
}

func (s *scenario) runSteps(steps ...string) {
	for _, step := range steps {
		ctx, cancel := context.WithTimeout(s.t.Context(), stepTimeout)
		err := s.runStep(ctx, step)
		cancel()
		if err != nil {
			s.t.Fatalf("%s: %v", step, err)
		}
	}
}

func (s *scenario) getConn(name string) *pgx.Conn {
	if s.conns[name] == nil {
		database := s.top.Publisher
		if name == "s>" {
			database = s.top.Subscribers[0].Database
		}
		s.conns[name] = database.ConnectForTest(s.t)
		pgserver.MustExec(s.t, s.conns[name], "SET client_encoding = UTF8")
	}
	return s.conns[name]
}

func (s *scenario) runStep(ctx context.Context, step string) error {
	subscriber := s.top.Subscribers[0]
	switch verb, argument, _ := strings.Cut(step, " "); verb {
	case "#":
	case "p>", "s>", "a>":
		return s.getConn(verb).PgConn().Exec(ctx, argument).Close()
	case "both>":
		s.runSteps("s> "+argument, "p> "+argument)
	case "count_escapes":
		s.countsEscapes = true
		s.runSteps("both> " + escapeProbeSQL)
	case "publications":
		subscriber.Publications = strings.Fields(argument)
		return s.top.WriteConfig()
	case "key":
		name, value, _ := strings.Cut(argument, " ")
		subscriber.Keys[name] = value
		if isSet, err := strconv.ParseBool(value); err == nil {
			subscriber.Keys[name] = isSet
		}
		return s.top.WriteConfig()
	case "subscriber_role":
		return s.runStep(ctx, "key dsn "+subscriber.GetDSN()+" user="+argument)
	case "repair":
		return s.runRepair(ctx)
	case "role":
		s.top.Keys["publisher"] = topology.Keys{"dsn": s.top.Publisher.GetDSN() + " user=" + argument}
		return s.top.WriteConfig()
	case "start":
		topology.RequireNoError(s.t, s.top.Relays[0].Start())
		return subscriber.Applier.Start()
	case "start_relay":
		topology.RequireNoError(s.t, s.top.Relays[0].Start())
		return s.top.WaitUntilDecoded(ctx)
	case "stop_relay":
		return errors.Join(s.top.WaitUntilDecoded(ctx), s.top.Relays[0].Stop(ctx))
	case "restore_dump":
		dump, err := s.top.Publisher.Server.RunProgram(ctx, "pg_dump", "--schema-only", "--exclude-schema=pgfanout", s.top.Publisher.GetDSN())
		if err != nil {
			return err
		}
		return subscriber.Exec(ctx, metaCommandPattern.ReplaceAllString(dump, ""))
	case "restore_subscriber":
		return s.restoreSubscriber(ctx, strings.Fields(argument))
	case "restore_publisher":
		return s.restorePublisher(ctx)
	case "kill":
		map[string]*topology.Daemon{"relay": s.top.Relays[0].Daemon, "applier": subscriber.Applier}[argument].Kill()
	case "pgfanout":
		s.top.MustRunCommand(s.t, strings.Fields(argument)...)
	case "converge":
		if err := s.top.WaitUntilApplied(ctx); err != nil {
			return err
		}
		return s.top.CompareSlices(ctx)
	case "absent":
		if log := subscriber.Applier.ReadLog(); strings.Contains(log, argument) {
			return fmt.Errorf("the applier's log has the fragment:\n%s", log)
		}
	case "stop":
		return topology.WaitUntil(ctx, func(ctx context.Context) error { return s.checkStop(ctx, argument) })
	case "expect":
		query, expected, _ := strings.Cut(argument, " => ")
		return topology.WaitUntil(ctx, func(context.Context) error {
			// A cached plan keeps a child table if it was made while NO INHERIT held that table's lock.
			if actual := pgserver.MustQueryValue[string](s.t, s.getConn("s>"), "SELECT coalesce(("+query+")::text, 'NULL')", pgx.QueryExecModeExec); actual != expected {
				return fmt.Errorf("expected %q, actual %q", expected, actual)
			}
			return nil
		})
	default:
		return s.runCommandStep(ctx, verb, argument)
	}
	return nil
}

func (s *scenario) checkStop(ctx context.Context, fragment string) error {
	status, err := s.top.GetStatus(ctx)
	if err != nil {
		return err
	}
	actual := status.GetSubscription("copy")
	if isStopped := actual.State == "blocked" || actual.State == "conflict" || actual.State == "lost"; !isStopped || !strings.Contains(actual.Error, fragment) {
		return fmt.Errorf("expected a stop with %q, actual %+v", fragment, actual)
	}
	s.repairSQL = actual.Failure.RepairSQL
	return nil
}

// runRepair does not read the status again, because the steps since the stop can have led the next attempt to another.
func (s *scenario) runRepair(ctx context.Context) error {
	sql := s.repairSQL
	if s.repairSQL = ""; sql == "" {
		return errors.New("expected repair_sql in the status of the last stop or failure step")
	}
	return s.runStep(ctx, "s> "+sql)
}
