package coordinator

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/process"
	"pgfanout/testbed/workload"
)

const (
	// optionsVariable holds Options as JSON, and makes the test binary run a coordinator.
	optionsVariable = "COORDINATOR_TEST_OPTIONS"
	testTimeout     = 2 * time.Minute
)

func TestMain(m *testing.M) {
	encoded := os.Getenv(optionsVariable)
	if encoded == "" {
		os.Exit(m.Run())
	}
	var options Options
	err := json.Unmarshal([]byte(encoded), &options)
	if err == nil {
		ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
		err = Run(ctx, options, slog.Default())
		stop()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout in the wait until %s", description)
		}
	}
}

// cluster is the two participants, and the options of the next coordinator process.
type cluster struct {
	t       *testing.T
	servers map[string]*pgserver.Server
	options Options
	logPath string
}

func startCluster(t *testing.T) *cluster {
	t.Parallel()
	freight, err := workload.Load("freight")
	if err != nil {
		t.Fatal(err)
	}
	directory := t.TempDir()
	c := &cluster{t: t, servers: map[string]*pgserver.Server{}, options: NewOptions(), logPath: filepath.Join(directory, "log")}
	for _, name := range []string{ParticipantPublisher, ParticipantLedger} {
		c.servers[name] = pgserver.StartForTest(t, pgserver.Options{Settings: map[string]string{"max_prepared_transactions": "2100"}})
	}
	c.execute(ParticipantPublisher, freight.GetPublisherSQL())
	c.options.PublisherDSN = c.servers[ParticipantPublisher].GetDSN("postgres")
	c.options.LedgerDSN = c.servers[ParticipantLedger].GetDSN("postgres")
	c.options.DataDirectory = filepath.Join(directory, "data")
	c.options.HistoryPath = filepath.Join(directory, "history")
	c.options.Rate = 5000
	c.options.AbortShare = 0
	return c
}

func (c *cluster) execute(participant, sql string) {
	c.t.Helper()
	if err := c.servers[participant].Exec(c.t.Context(), "postgres", sql); err != nil {
		c.t.Fatal(err)
	}
}

// queryTexts returns the first column of a query, sorted. It uses a new connection, since servers restart.
func (c *cluster) queryTexts(participant, sql string) []string {
	c.t.Helper()
	conn := c.servers[participant].ConnectForTest(c.t, "postgres")
	defer conn.Close(c.t.Context())
	return slices.Sorted(slices.Values(pgserver.MustQueryValue[[]string](c.t, conn, "SELECT ARRAY("+sql+")")))
}

func (c *cluster) waitForPrepared(participant string, count int) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprintf("the %s has %d prepared transactions", participant, count), func() bool {
		return len(c.queryTexts(participant, "SELECT gid FROM pg_prepared_xacts")) == count
	})
}

func (c *cluster) restartServer(participant string) {
	c.t.Helper()
	if err := c.servers[participant].Start(c.t.Context()); err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) startCoordinator() *process.Process {
	c.t.Helper()
	encoded, err := json.Marshal(c.options)
	if err != nil {
		c.t.Fatal(err)
	}
	coordinator, err := process.Start(process.Options{Path: os.Args[0], Environment: []string{optionsVariable + "=" + string(encoded)}, LogPath: c.logPath})
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(coordinator.Kill)
	return coordinator
}

// startInDoubt returns a coordinator whose count payments are prepared and wait for SIGTERM.
func (c *cluster) startInDoubt(count int) *process.Process {
	c.options.Count = count
	c.options.MaxInDoubt = count
	c.options.VerdictDelay = time.Hour
	coordinator := c.startCoordinator()
	c.waitForEvents(OperationPrepare, 2*count)
	return coordinator
}

func (c *cluster) requestStop(coordinator *process.Process) {
	c.t.Helper()
	if err := syscall.Kill(coordinator.GetPID(), syscall.SIGTERM); err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) waitForSuccess(coordinator *process.Process) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	if exitCode, err := coordinator.Wait(ctx); exitCode != 0 || err != nil {
		c.t.Fatalf("exit code %d, error %v, log:\n%s", exitCode, err, process.ReadLogTail(c.logPath, pgserver.LogTailLength))
	}
}

func (c *cluster) runRecovery() {
	c.t.Helper()
	c.options.IsRecoveryOnly = true
	c.waitForSuccess(c.startCoordinator())
}

// listEvents returns the payment of each history event with the given operation and outcome.
func (c *cluster) listEvents(operation Operation, outcome Outcome) (keys []string) {
	c.t.Helper()
	contents, err := os.ReadFile(c.options.HistoryPath)
	if err != nil && !os.IsNotExist(err) {
		c.t.Fatal(err)
	}
	// Decoding every line under the race detector is slower than a coordinator writes them.
	pattern := fmt.Appendf(nil, `"operation":%q,"outcome":%q`, operation, outcome)
	for line := range bytes.Lines(contents[:bytes.LastIndexByte(contents, '\n')+1]) {
		if !bytes.Contains(line, pattern) {
			continue
		}
		var event Event
		if err := json.Unmarshal(line, &event); err != nil {
			c.t.Fatal(err)
		}
		keys = append(keys, event.Payment)
	}
	return keys
}

func (c *cluster) waitForEvents(operation Operation, count int) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprintf("%d %s requests are acknowledged", count, operation), func() bool {
		return len(c.listEvents(operation, OutcomeAcknowledged)) >= count
	})
}

// checkAtomicity checks that nothing is in doubt, and that both databases hold the same payments,
// which agree with the history. It returns their number.
func (c *cluster) checkAtomicity() int {
	c.t.Helper()
	for name := range c.servers {
		if gids := c.queryTexts(name, "SELECT gid FROM pg_prepared_xacts WHERE gid LIKE 'payments:%'"); len(gids) > 0 {
			c.t.Errorf("the %s has prepared transactions %v", name, gids)
		}
	}
	const columns = ", payment_id, order_id, region, amount) FROM "
	payments := c.queryTexts(ParticipantPublisher, "SELECT concat_ws(' ', card_token"+columns+"payments")
	if entries := c.queryTexts(ParticipantLedger, "SELECT concat_ws(' ', payment_key"+columns+"ledger_entries"); !slices.Equal(payments, entries) {
		c.t.Errorf("the publisher's %d payments differ from the ledger's %d", len(payments), len(entries))
	}
	if total := c.queryTexts(ParticipantPublisher, "SELECT (sum(paid_amount) / 10)::int::text FROM orders")[0]; total != fmt.Sprint(len(payments)) {
		c.t.Errorf("expected paid_amount to reflect %d payments, actual %s", len(payments), total)
	}
	keys := c.queryTexts(ParticipantPublisher, "SELECT card_token FROM payments")
	for _, key := range c.listEvents(OperationDecideCommit, OutcomeAcknowledged) {
		if _, isFound := slices.BinarySearch(keys, key); !isFound {
			c.t.Errorf("payment %s is absent although its verdict is commit", key)
		}
	}
	for _, key := range c.listEvents(OperationRollback, OutcomeSent) {
		if _, isFound := slices.BinarySearch(keys, key); isFound {
			c.t.Errorf("payment %s is present although a rollback was sent", key)
		}
	}
	return len(payments)
}

func (c *cluster) checkPaymentCount(expected int) {
	c.t.Helper()
	if actual := c.checkAtomicity(); actual != expected {
		c.t.Errorf("expected %d committed payments, actual %d", expected, actual)
	}
}
