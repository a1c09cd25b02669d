package compat_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/testbed/compat"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// failureTimeout allows for the delays with which a cycle is probed on a busy machine.
const failureTimeout = 4 * stepTimeout

// reportedStop is the part of `pgfanout status --json` that describes a stop.
type reportedStop struct {
	Error     string        `json:"error"`
	Failure   failure.Error `json:"failure"`
	NextSteps []string      `json:"next_steps"`
}

// runCommandStep runs these steps of a scenario:
//
//	exit CODE ARGUMENT... [=> FRAGMENT]  runs a command, and checks its exit code and output
//	until CODE ARGUMENT... [=> FRAGMENT] repeats that until the check passes
//	fix_schema [CODE]                    runs the SQL of `verify --schema`, which must then exit with CODE, by default 0
//	subscribe NAME OPTIONS               creates a built-in subscription of "p", and waits for its copy
//	start_relay                          starts only the relay, and waits for its change log
//	restart_publisher [NAME VALUE]       restarts the server with a setting; stop_publisher stops it
//	restart_subscriber [NAME VALUE]      does the same for the subscriber
//	create_database NAME                 adds a database to the subscriber's server, in which "NAME> SQL" runs SQL
//	subscribe_built_in TO> FROM> NAME    creates the built-in subscription "to_TO" of a publication, without a copy
//	start_pooler MODE                    configures a new PgBouncer as the subscriber
//	failure CODE                         waits until status reports the code
//	remedy_sql p>|s>                     runs the repair_sql of that failure on the publisher or the subscriber
//	remedy COMMAND                       runs those of its next steps that use the command, in a shell
func (s *scenario) runCommandStep(ctx context.Context, verb, argument string) error {
	switch verb {
	case "exit":
		return s.checkExit(ctx, argument)
	case "until":
		return topology.WaitUntil(ctx, func(ctx context.Context) error { return s.checkExit(ctx, argument) })
	case "fix_schema":
		result, err := s.top.RunCommand(ctx, "verify", "copy", "--schema")
		if err != nil || result.ExitCode != 7 {
			return fmt.Errorf("expected exit code 7, actual %+v: %w", result, err)
		}
		s.t.Log(result.Stdout)
		if err := s.runStep(ctx, "s> "+result.Stdout); err != nil {
			return err
		}
		return s.checkExit(ctx, cmp.Or(argument, "0")+" verify copy --schema")
	case "subscribe":
		name, options, _ := strings.Cut(argument, " ")
		s.runSteps("s> ALTER SYSTEM SET wal_retrieve_retry_interval = '50ms'", "s> SELECT pg_reload_conf()",
			fmt.Sprintf("s> CREATE SUBSCRIPTION %s CONNECTION %s PUBLICATION p %s", name, pg.QuoteLiteral(s.top.Publisher.GetDSN()), options),
			"expect SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel => true")
		return nil
	case "start_relay":
		topology.RequireNoError(s.t, s.top.Relays[0].Start())
		return topology.WaitUntil(ctx, func(ctx context.Context) error { return s.checkExit(ctx, "0 dump") })
	case "restart_publisher", "restart_subscriber":
		server, connName := s.top.Publisher.Server, "p>"
		if verb == "restart_subscriber" {
			server, connName = s.top.Subscribers[0].Server, "s>"
		}
		if name, value, hasSetting := strings.Cut(argument, " "); hasSetting {
			server.SetSetting(name, value)
		}
		delete(s.conns, connName)
		return server.Restart(ctx)
	case "stop_publisher":
		return s.top.Publisher.Server.Stop(ctx)
	case "failure":
		ctx, cancel := context.WithTimeout(s.t.Context(), failureTimeout)
		defer cancel()
		err := topology.WaitUntil(ctx, func(ctx context.Context) error { return s.readStop(ctx, failure.Code(argument)) })
		s.repairSQL = s.stop.Failure.RepairSQL
		return err
	case "remedy_sql":
		if sql := s.stop.Failure.RepairSQL; sql != "" && strings.Contains(s.stop.Error, sql) {
			return s.runStep(ctx, argument+" "+sql)
		}
		return fmt.Errorf("expected repair_sql, also in the error, actual %+v", s.stop)
	case "remedy":
		return s.runNextStep(ctx, argument)
	case "create_database":
		database, err := topology.CreateDatabase(ctx, s.top.Subscribers[0].Server, argument, "")
		topology.RequireNoError(s.t, err)
		s.conns[argument+">"] = database.ConnectForTest(s.t)
		return nil
	case "subscribe_built_in":
		fields := strings.Fields(argument)
		name := "to_" + strings.TrimSuffix(fields[0], ">")
		// Within one server, CREATE SUBSCRIPTION would wait for itself to create the slot.
		s.runSteps(fields[0]+" ALTER SYSTEM SET wal_retrieve_retry_interval = '50ms'", fields[0]+" SELECT pg_reload_conf()",
			fmt.Sprintf("%s SELECT pg_create_logical_replication_slot('%s', 'pgoutput')", fields[1], name),
			fmt.Sprintf("%s CREATE SUBSCRIPTION %s CONNECTION %s PUBLICATION %s WITH (create_slot = false, copy_data = false, synchronous_commit = local)",
				fields[0], name, pg.QuoteLiteral(s.getConn(fields[1]).Config().ConnString()), fields[2]))
		return nil
	case "start_pooler":
		dsn, err := s.top.StartPgBouncer(ctx, s.top.Subscribers[0].Database, "pool_mode = "+argument)
		topology.RequireNoError(s.t, err)
		return s.runStep(ctx, "key dsn "+dsn)
	default:
		if conn := s.conns[verb]; conn != nil {
			return conn.PgConn().Exec(ctx, argument).Close()
		}
		return fmt.Errorf("unknown step %q", verb)
	}
}

func (s *scenario) checkExit(ctx context.Context, argument string) error {
	commandLine, fragment, _ := strings.Cut(argument, " => ")
	fields := strings.Fields(commandLine)
	result, err := s.top.RunCommand(ctx, fields[1:]...)
	if err == nil && (strconv.Itoa(result.ExitCode) != fields[0] || !strings.Contains(strings.ReplaceAll(result.Stdout+result.Stderr, "\n", " "), fragment)) {
		err = fmt.Errorf("actual exit code %d:\n%s%s", result.ExitCode, result.Stdout, result.Stderr)
	}
	return err
}

func (s *scenario) readStop(ctx context.Context, expected failure.Code) error {
	result, err := s.top.RunCommand(ctx, "status", "copy", "--json")
	if err != nil {
		return err
	}
	var report struct{ Subscriptions []reportedStop }
	if err := json.Unmarshal([]byte(result.Stdout), &report); err != nil {
		return err
	}
	if s.stop = report.Subscriptions[0]; s.stop.Failure.Code != expected {
		return fmt.Errorf("expected code %s, actual %+v", expected, s.stop)
	}
	return nil
}

var quotedResyncPattern = regexp.MustCompile("`(pgfanout resync [^`]*)`")

func (s *scenario) runNextStep(ctx context.Context, command string) error {
	index := slices.IndexFunc(s.stop.NextSteps, func(step string) bool { return strings.HasPrefix(step, "pgfanout "+command) })
	if index < 0 {
		return fmt.Errorf("expected the command among the next steps, actual %+v", s.stop)
	}
	step := s.stop.NextSteps[index]
	if match := quotedResyncPattern.FindStringSubmatch(s.stop.Error); match != nil && !strings.HasPrefix(step, match[1]+"  #") {
		return fmt.Errorf("the error names the command %q, but the next step is %q", match[1], step)
	}
	shell := exec.CommandContext(ctx, "sh", "-c", step)
	shell.Env = append(os.Environ(), "PATH="+filepath.Dir(s.top.Binary), "PGFANOUT_CONFIG="+s.top.ConfigPath)
	if output, err := shell.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", step, err, output)
	}
	return nil
}

// TestEveryFailureCodeHasAScenario keeps a new code from having a remedy that nothing runs.
func TestEveryFailureCodeHasAScenario(t *testing.T) {
	t.Parallel()
	source, err := os.ReadFile("../../internal/format/failure/code.go")
	topology.RequireNoError(t, err)
	scenarios, err := os.ReadFile("testdata/remedies.txt")
	topology.RequireNoError(t, err)
	for _, match := range regexp.MustCompile(`Code += "(\w+)"`).FindAllStringSubmatch(string(source), -1) {
		if !strings.Contains(string(scenarios), "\nfailure "+match[1]+"\n") {
			t.Errorf("code %s: expected a scenario in testdata/remedies.txt that provokes it and runs its remedy", match[1])
		}
	}
}

func TestClaimsOfCommands(t *testing.T) {
	t.Parallel()
	pgserver.AcquirePermit(t)
	_, err := compat.Run(t.Context(), compat.Options{HasCommands: true, RoundCount: 9, ParallelRoundCount: 3, Output: t.Output()})
	topology.RequireNoError(t, err)
}
